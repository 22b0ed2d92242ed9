#pragma once

#include <bitset>
#include <span>

#include "base/time_util.h"
#include "roamlink/environment.h"
#include "transfer/peer_channel.h"

namespace roamlink {

/// Throttles the files of one connection when a network fails under a group. All calls of that
/// network then move to the remaining ones, which they may fill by themselves, so files must yield
/// before a queue appears. See journal/file-headroom.md.
class FailoverGuard {
 public:
  /// The state of the connection's paths.
  struct Observation {
    std::span<const FilePath> paths;
    bool has_unresponsive_path = false;
    bool has_new_path = false;
    bool has_unused_path = false;  ///< One of `paths`, selected or not, has never carried files.
    bool is_in_group = false;
    TimePoint disturbance_time = kDistantPast;  ///< See PeerChannel::get_disturbance_time.
    /// The sum of the pacing rates of the paths that were recently used and are not local.
    double remote_rate = 0;
  };

  explicit FailoverGuard(TimePoint now) : start_time_(now) {}

  void handle_observation(const Observation& observation, RandomSource& random, TimePoint now);
  /// Returns whether the paths that are not local must send no more than progress needs.
  [[nodiscard]] bool is_throttling(TimePoint now) const { return now < throttle_end_; }

 private:
  using LinkPairSet = std::bitset<kMaxLinkCount * kMaxLinkCount>;

  [[nodiscard]] bool detect_failover(const Observation& observation, LinkPairSet link_pairs,
                                     TimePoint now);

  LinkPairSet known_link_pairs_;
  LinkPairSet failed_link_pairs_;  ///< The pairs that have had no path while throttling.
  TimePoint start_time_;
  TimePoint missing_time_ = kNever;  ///< Since when a known pair of links has had no path.
  TimePoint suspicion_time_ = kDistantPast;
  TimePoint throttle_end_ = kDistantPast;
};

}  // namespace roamlink
