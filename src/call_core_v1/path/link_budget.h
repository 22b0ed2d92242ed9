#pragma once

#include "base/ids.h"
#include "link/delay_estimator.h"
#include "link/link_allocator.h"
#include "path/peer_witnesses.h"

namespace roamlink {

/// The share of one bottleneck; see link_allocator.h. It falls by a factor when a queue is
/// measured, and rises steadily while none is.
class LinkBudget {
 public:
  [[nodiscard]] float get_share(TimePoint now) const;
  /// Returns when a queue or a policer last lowered the share.
  [[nodiscard]] TimePoint get_decrease_time() const { return state_.decrease_time; }
  /// Returns when traffic last moved onto the bottleneck.
  [[nodiscard]] TimePoint get_restart_time() const { return restart_time_; }
  /// Returns whether a queue was measured so recently that it explains a late reply.
  [[nodiscard]] bool is_congested(TimePoint now) const;
  /// Returns whether a measured queue, and not only a restart, keeps voice below its maximum
  /// bitrate. Lower classes of traffic then get only a trickle.
  [[nodiscard]] bool limits_voice(TimePoint now) const {
    return state_.decrease_time > restart_time_ && get_share(now) < kMaximumBitrateShare;
  }

  /// Returns from when the traffic of other phones has moved here too, and upkeep may resume.
  [[nodiscard]] TimePoint get_settled_time() const;
  /// Returns from when the bottleneck has room for traffic below voice in priority: precautionary
  /// copies and exploration.
  [[nodiscard]] TimePoint get_spare_time() const;

  /// Starts again from the minimum bitrate, because traffic moved here at `move_time`. A measured
  /// queue would come too late. Has no effect if the budget has restarted since then.
  void restart(TimePoint move_time, TimePoint now);
  /// Records that a packet met no queue.
  void increase(TimePoint now);
  /// Lowers the share to `share`, because of a packet that was sent at `send_time`. A packet from
  /// before the last decrease does not show its effect yet, and only stops the share from rising.
  void decrease(float share, TimePoint send_time, TimePoint now);
  /// Takes back the decreases since the last increase, because their cause did not follow the rate.
  void undo_decreases();

 protected:
  /// Raises the share to `share`, and forgets the last decrease.
  void restore_share(float share, TimePoint now);

 private:
  struct State {
    TimePoint decrease_time = kDistantPast;
    float share = kFullShare;
    float calm_seconds = 0;  ///< The time that samples without a queue have covered since then.
  };

  State state_;
  State undo_state_;  ///< Before the decreases since the last increase.
  TimePoint update_time_ = kDistantPast;
  TimePoint restart_time_ = kDistantPast;
};

/// The budget of a local link, which all connections share. A queue on the paths to several peers
/// is the link's. One on the path to a single peer counts only until another peer is found without
/// it.
class LocalBudget : public LinkBudget {
 public:
  /// Records that a packet sent to `peer` at `send_time` met a queue. Returns whether that queue
  /// may be the link's.
  bool record_queue(DeviceId peer, TimePoint send_time, TimePoint now);
  /// Records that a packet sent to `peer` at `send_time` met none.
  void record_empty_queue(DeviceId peer, TimePoint send_time);
  /// Records that several packets in a row to `peer` met none, so that the recent queues to a
  /// single other peer were beyond the link.
  void record_timely_peer(DeviceId peer, TimePoint send_time, TimePoint now);
  /// Returns the latest `send_time` of such packets.
  [[nodiscard]] TimePoint get_timely_time() const { return timely_time_; }
  /// Returns whether the recent queues to `peer` have proven to be beyond the link.
  [[nodiscard]] bool is_slow_peer(DeviceId peer, TimePoint now) const;
  /// Returns for how long every packet has met a queue, if they went to several peers, or else 0.
  [[nodiscard]] Duration get_shared_queue_duration() const;

 private:
  PeerWitnesses witnesses_;  ///< By the send times of packets that met no queue.
  DeviceId queue_peer_{};    ///< Of the last packet that met a queue.
  TimePoint queue_time_ = kDistantPast;
  TimePoint timely_time_ = kDistantPast;
  TimePoint queue_start_time_ = kNever;         ///< Since when no packet has met an empty queue.
  TimePoint shared_queue_time_ = kDistantPast;  ///< When a second peer last met a queue.
  float previous_share_ = kFullShare;           ///< Before the queues to `queue_peer_`.
  TimePoint previous_share_time_ = kDistantPast;
  bool is_queue_peer_slow_ = false;
};

/// The budgets on the way to one peer: of the path, and of the local link unless that is bypassed.
struct PathBudgets {
  LinkBudget& path;
  LocalBudget* local = nullptr;

  [[nodiscard]] float get_share(TimePoint now) const {
    return std::min(path.get_share(now), local == nullptr ? kFullShare : local->get_share(now));
  }
};

/// Applies the newest samples of `estimate`, which is that of a path to `peer`, to its budgets.
/// `delay_limit` is the longest delay with which frames are on time.
void update_budgets(const PathBudgets& budgets, DelayEstimator& estimate, DeviceId peer,
                    Duration delay_limit, TimePoint now);

}  // namespace roamlink
