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
    if (!peer_) return own_ ? std::optional(own_->deadline) : std::nullopt;
    if (!own_) return peer_->deadline;
    const bool is_own_later = own_->seen_number >= peer_->number;
    const bool is_peer_later = peer_->seen_number >= own_->number;
    if (is_own_later == is_peer_later) return std::min(own_->deadline, peer_->deadline);
    return is_own_later ? own_->deadline : peer_->deadline;
  }
  [[nodiscard]] const std::optional<DeadlineChange>& get_own_change() const { return own_; }

  void record_own_change(Duration deadline, TimePoint time) {
    own_ = {++change_count_, peer_ ? peer_->number : 0, deadline};
    change_time_ = time;
  }
  void record_peer_change(const DeadlineChange& change) { peer_ = change; }

  /// A member that has joined or restarted inherits the pair's deadline from before its start.
  void record_peer_session(const MemberSession& session, TimePoint now) {
    if (std::exchange(peer_session_id_, session.id) == session.id) return;
    if (own_ && change_time_ >= now - session.age) {
      own_->seen_number = 0;
    } else if (const std::optional<Duration> deadline = get_deadline()) {
      own_ = {.deadline = *deadline};
    }
    peer_.reset();
  }

 private:
  std::optional<DeadlineChange> own_;
  std::optional<DeadlineChange> peer_;
  std::optional<std::uint32_t> peer_session_id_;
  std::uint32_t change_count_ = 0;
  TimePoint change_time_;
};

}  // namespace roamlink
