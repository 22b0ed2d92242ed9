#pragma once

#include <algorithm>
#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// The lowest of the samples of at least the last `kWindow`, and at most twice that time.
class WindowedMinimum {
 public:
  /// Exceeds the interval of a link's proofs, and that of a path's checks, during a session.
  static constexpr Duration kWindow = 5s;

  /// Returns the new minimum.
  Duration add_sample(Duration value, TimePoint now) {
    if (now - current_.start_time > kWindow) {
      previous_ = current_;
      current_ = {now, value};
    }
    current_.value = std::min(current_.value, value);
    return get_minimum(now).value_or(value);
  }

  [[nodiscard]] std::optional<Duration> get_minimum(TimePoint now) const {
    if (now - current_.start_time > 2 * kWindow) return std::nullopt;
    if (now - previous_.start_time > 2 * kWindow) return current_.value;
    return std::min(current_.value, previous_.value);
  }

 private:
  struct Bucket {
    TimePoint start_time = kDistantPast;
    Duration value{};
  };

  Bucket current_;
  Bucket previous_;
};

}  // namespace roamlink
