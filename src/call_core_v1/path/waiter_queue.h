#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstddef>
#include <list>

#include "base/ids.h"
#include "base/time_util.h"

namespace roamlink {

/// The connections that wait for tokens of one bucket, in order of arrival. The first few all retry
/// at the next token, so none is delayed by a predecessor that no longer needs it. Each later one
/// retries one token after its predecessor, so the wake-ups per token are bounded however many
/// wait.
class WaiterQueue {
 public:
  /// Returns the retry time of `peer`, and appends it unless it is waiting. The next token is
  /// available at `token_time`, and a further one after each `token_interval`.
  [[nodiscard]] TimePoint add_waiter(DeviceId peer, TimePoint token_time, Duration token_interval,
                                     TimePoint now) {
    for (; !peers_.empty() && retry_times_.at(peers_.front()) <= now; peers_.pop_front())
      retry_times_.erase(peers_.front());
    const bool is_short = peers_.size() < kMaxContenderCount;
    const TimePoint last_time = peers_.empty() ? token_time : retry_times_.at(peers_.back());
    const auto [entry, is_new] = retry_times_.try_emplace(
        peer, std::max(token_time, last_time + (is_short ? Duration{} : token_interval)));
    if (is_new) peers_.push_back(peer);
    return is_short ? token_time : entry->second;
  }

 private:
  static constexpr std::size_t kMaxContenderCount = 8;

  std::list<DeviceId> peers_;  ///< In ascending order of retry time.
  absl::flat_hash_map<DeviceId, TimePoint> retry_times_;
};

}  // namespace roamlink
