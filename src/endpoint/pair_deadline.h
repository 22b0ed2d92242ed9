#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "wire/group_update.h"

namespace roamlink {

/// The last deadline changes of this device and of one other member of a group call. Both ends hold
/// the same two, and so select the same one.
class PairDeadline {
 public:
  /// Returns the deadline of the change that followed the other, or else the shorter one.
  [[nodiscard]] std::optional<Duration> get_deadline() const {
    const std::optional<DeadlineChange> own = get_own_change();
    if (!peer_) return own ? std::optional(own->deadline) : std::nullopt;
    if (!own) return peer_->deadline;
    const bool is_own_later = own->seen_number >= peer_->number;
    const bool is_peer_later = peer_->seen_number >= own->number;
    if (is_own_later == is_peer_later) return std::min(own->deadline, peer_->deadline);
    return is_own_later ? own->deadline : peer_->deadline;
  }
  /// A member that has joined or restarted inherits the pair's deadline from before its start.
  [[nodiscard]] std::optional<DeadlineChange> get_own_change() const {
    if (own_ && (!peer_start_time_ || change_time_ >= *peer_start_time_)) return own_;
    if (!inherited_deadline_) return std::nullopt;
    return DeadlineChange{.deadline = *inherited_deadline_};
  }
  /// Returns the latest time at which the member's session can have begun, once it has named one.
  [[nodiscard]] std::optional<TimePoint> get_peer_start_time() const { return peer_start_time_; }

  void record_own_change(Duration deadline, TimePoint time) {
    own_ = {++change_count_, peer_ ? peer_->number : 0, deadline};
    change_time_ = time;
  }
  void record_peer_change(const DeadlineChange& change) { peer_ = change; }

  void record_peer_session(const MemberSession& session, TimePoint now) {
    const TimePoint start_time = now - session.age;
    if (peer_start_time_ && peer_session_id_ == session.id) {
      peer_start_time_ = std::min(*peer_start_time_, start_time);
      return;
    }
    inherited_deadline_ = get_deadline();
    peer_session_id_ = session.id;
    peer_start_time_ = start_time;
    peer_.reset();
    if (own_) own_->seen_number = 0;
  }

 private:
  std::optional<DeadlineChange> own_;
  std::optional<DeadlineChange> peer_;
  std::optional<Duration> inherited_deadline_;
  std::optional<TimePoint> peer_start_time_;
  std::uint32_t peer_session_id_ = 0;
  std::uint32_t change_count_ = 0;
  TimePoint change_time_;
};

}  // namespace roamlink
