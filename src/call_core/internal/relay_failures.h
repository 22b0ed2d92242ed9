#pragma once

#include <absl/container/inlined_vector.h>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink::call_core {

/// The relays that some channel of the device has recently found dead.
class RelayFailures {
 public:
  /// A restarted server has its bindings back after one proof interval of its devices.
  static constexpr Duration kLifetime = 5s;

  void record_failure(ServerId relay, TimePoint now);
  void record_answer(ServerId relay);
  [[nodiscard]] bool has_failed(ServerId relay, TimePoint now) const;
  [[nodiscard]] absl::InlinedVector<ServerId, 2> list_failed_relays(TimePoint now) const;

 private:
  struct Failure {
    ServerId relay{};
    TimePoint expiry_time;
  };

  absl::InlinedVector<Failure, 2> failures_;
};

}  // namespace roamlink::call_core
