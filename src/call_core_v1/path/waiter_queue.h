#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// The connections that wait for tokens of one bucket, in order of arrival. Each has its own retry
/// time, one token after its predecessor's, so a token wakes one connection however many wait.
class WaiterQueue {
 public:
  /// Returns the retry time of `peer`, and appends it unless it is waiting. The next token is
  /// available at `token_time`, and a further one after each `token_interval`.
  [[nodiscard]] TimePoint add_waiter(DeviceId peer, TimePoint token_time, Duration token_interval,
                                     TimePoint now) {
    for (; !peers_.empty() && retry_times_.at(peers_.front()) <= now; peers_.pop_front())
      retry_times_.erase(peers_.front());
    const TimePoint free_time =
        peers_.empty() ? token_time : retry_times_.at(peers_.back()) + token_interval;
    const auto [entry, is_new] = retry_times_.try_emplace(peer, std::max(token_time, free_time));
    if (is_new) peers_.push_back(peer);
    return entry->second;
  }

 private:
  std::list<DeviceId> peers_;  ///< In ascending order of retry time.
  absl::flat_hash_map<DeviceId, TimePoint> retry_times_;
};

}  // namespace roamlink
