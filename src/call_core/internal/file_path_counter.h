#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time_util.h"

namespace roamlink::call_core {

/// Counts the paths, of all connections, that send files on one link and so share its allowance.
class FilePathCounter {
 public:
  /// Longer than the packet interval of one path at the floor of the allowance.
  static constexpr Duration kPeriod = 2s;

  /// Records a packet of a path whose previous one left at `previous_send_time`.
  void record_packet(TimePoint previous_send_time, TimePoint now) {
    const std::int64_t period = get_period(now);
    if (period != period_) {
      previous_count_ = period == period_ + 1 ? count_ : 0;
      count_ = 0;
      period_ = period;
    }
    if (get_period(previous_send_time) != period) ++count_;
  }

  /// Returns the number of paths that sent in this period or the previous one, but at least 1.
  [[nodiscard]] std::size_t get_path_count(TimePoint now) const {
    const std::int64_t age = get_period(now) - period_;
    return std::max<std::size_t>({1, age <= 1 ? count_ : 0, age == 0 ? previous_count_ : 0});
  }

 private:
  static std::int64_t get_period(TimePoint time) { return time.time_since_epoch() / kPeriod; }

  std::int64_t period_ = 0;
  std::size_t count_ = 0;
  std::size_t previous_count_ = 0;
};

}  // namespace roamlink::call_core
