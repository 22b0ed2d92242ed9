#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <limits>

#include "transfer/peer_channel.h"

namespace roamlink {

/// Limits how many peers send file bytes to a device that has calls. Each sender keeps the queue
/// short by itself, but the probing and the minimum rates of many add up to a full link.
///
/// The limit grows while senders wait and the device's links have no queue, and falls when they
/// have one. The senders above it wait, and take turns. Performs no I/O and reads no clock.
class SenderAdmission {
 public:
  enum class State : std::uint8_t { kIdle, kAdmitted, kWaiting };

  /// Each peer whose state changes is inserted into `ready_peers`, which must outlive this object.
  explicit SenderAdmission(absl::btree_set<DeviceId>& ready_peers) : ready_peers_(ready_peers) {}

  /// Records that file bytes of `peer` arrived, and that about `remaining_size` will follow.
  void record_bytes(DeviceId peer, std::uint64_t remaining_size, TimePoint now);
  void remove_sender(DeviceId peer);
  [[nodiscard]] State get_state(DeviceId peer) const;

  /// Adapts the limit to `load` and ends turns, if that is due. Admits senders into free slots.
  void advance(const LinkLoad& load, TimePoint now);
  /// Returns when the session of `peer` must call `advance`.
  [[nodiscard]] TimePoint get_next_timeout(DeviceId peer) const;

 private:
  struct Sender {
    State state = State::kIdle;
    TimePoint key_time;  ///< Its position in `admitted_` or `waiting_`.
    TimePoint data_time;
    std::uint64_t remaining_size = 0;
  };
  using Queue = absl::btree_set<std::pair<TimePoint, DeviceId>>;

  [[nodiscard]] Queue& get_queue(State state) {
    return state == State::kAdmitted ? admitted_ : waiting_;
  }
  [[nodiscard]] std::size_t get_slot_count() const;
  void set_state(DeviceId peer, State state, TimePoint now);
  void update_limit(Duration backlog, TimePoint now);
  void end_turns(TimePoint now);

  absl::btree_set<DeviceId>& ready_peers_;
  absl::btree_map<DeviceId, Sender> senders_;
  Queue admitted_;  ///< By the start of the turn.
  Queue waiting_;   ///< The first is admitted next.
  bool has_calls_ = false;
  double limit_ = 0;
  /// Below it, `limit_` grows quickly.
  double growth_threshold_ = std::numeric_limits<double>::infinity();
  bool has_queue_ = false;                ///< At the last review.
  TimePoint review_time_ = kDistantPast;  ///< Of the next one.
};

}  // namespace roamlink
