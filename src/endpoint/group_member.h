#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "endpoint/connection_table.h"
#include "endpoint/pair_deadline.h"
#include "roamlink/group_types.h"

namespace roamlink {

using NameSet = std::set<std::string, std::less<>>;

/// Another member of a group call, and the call that connects this device to it.
class GroupMember {
 public:
  /// The member's frames are numbered from `first_sequence`. `deadline` must outlive the object.
  GroupMember(ConnectionTable& connections, std::string name, std::uint64_t first_sequence,
              PairDeadline& deadline)
      : connections_(connections),
        deadline_(deadline),
        status_{std::move(name)},
        sequence_limit_(first_sequence) {}

  [[nodiscard]] const MemberStatus& get_status() const { return status_; }
  [[nodiscard]] std::optional<CallId> get_call_id() const { return call_id_; }
  /// Returns `std::nullopt` if the member has no call.
  [[nodiscard]] std::optional<OpenCall> find_call() const {
    return call_id_ ? connections_.find_call(*call_id_) : std::nullopt;
  }
  /// Returns whether the member has answered on its current call.
  [[nodiscard]] bool is_present() const {
    return status_.state == MemberState::kConnected || status_.state == MemberState::kHeld;
  }
  /// Returns whether the member has hung up, and its call stays open only for its last frames.
  [[nodiscard]] bool is_closing() const {
    const std::optional<OpenCall> open = find_call();
    return open && open->call.is_closing();
  }
  /// Returns whether the key of `epoch` may have reached the member on its current call.
  [[nodiscard]] bool may_have_key(std::uint32_t epoch) const {
    return exchange_.sent_epoch == epoch && (exchange_.has_had_channel || has_channel());
  }
  /// Records that the call's connection has had keys, so that its updates may have left.
  void record_channel() { exchange_.has_had_channel = true; }
  /// Returns a number above the `sequence` of every frame that `receive_frame` has returned.
  [[nodiscard]] std::uint64_t get_sequence_limit() const { return sequence_limit_; }
  /// Adds the counts of all its calls so far to `stats`.
  void add_stats(CallStats& stats) const;

  /// `sequence` is the group's number of the next frame. With `awaits_join`, the member gets no key
  /// and no frame before its first update, because it may have left. Precondition: it has no call.
  void attach_call(CallId id, std::uint64_t sequence, bool awaits_join);
  /// Enters kDisconnected, if the member has not answered yet, and keeps the call. Returns
  /// `kNever`, or instead a later timeout while the call waits for the member's keepalive.
  [[nodiscard]] TimePoint handle_connect_timeout(TimePoint now);
  /// Sets `MemberCall::is_retry` of the call, if there is one.
  void set_is_retry(bool is_retry);
  /// Gives the call the pair's deadline, if either end has changed it.
  void apply_deadline();
  /// Closes the call if it is still open, and enters `state`.
  void detach_call(MemberState state, std::optional<CloseReason> reason);
  /// Returns the next delay before the call is opened again. Each is longer than the last.
  [[nodiscard]] Duration draw_redial_delay();

  /// Acknowledges the member's newest update and returns it, once.
  [[nodiscard]] std::optional<GroupUpdate> poll_update(TimePoint now);
  /// Sends what the member lacks of `cipher` and of `names`, which is null unless this device is
  /// the owner. Does nothing but withdraw an old key while an update is unacknowledged.
  /// A key that replaces an acknowledged one is used at once: it leaves before the next frame.
  void send_update(const std::shared_ptr<GroupCipher>& cipher, const NameSet* names,
                   const MemberSession& session);

  /// Makes the next update add `name` again.
  void repeat_name(const std::string& name);

  /// Members with the same `rank_seed` refuse and pair the same talkspurts at the same share.
  /// Returns whether the frame is carried.
  bool send_frame(ByteView payload, const FrameOptions& options, std::uint64_t rank_seed,
                  TimePoint now);
  void handle_frame_event() { has_frames_ = true; }
  /// Its `sequence` keeps rising across the member's calls.
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame(FramePayload& storage, TimePoint now);
  void handle_report(double on_time_ratio) { exchange_.on_time_ratio = on_time_ratio; }

  /// Derives the status from the call. Returns whether it has changed since the last call.
  bool update_status();

 private:
  /// The state that lasts as long as one call.
  struct Exchange {
    NameSet sent_names;
    NameSet repeated_names;  ///< They are in `sent_names`, and due again.
    bool has_had_channel = false;
    bool awaits_join = false;
    bool awaits_key_acknowledgement = false;
    bool has_sent_list = false;
    std::uint32_t sent_epoch = 0;
    std::optional<DeadlineChange> sent_deadline_change;
    std::optional<Duration> sent_age;  ///< Of this device's session, until it is acknowledged.
    /// The longest wait for that acknowledgement after which the age is not sent again.
    Duration max_age_delay = 500ms;
    double on_time_ratio = 1;
    bool is_refused = false;
    CallStats stats;  ///< As last seen, because a call that the peer closes is gone at once.
  };

  [[nodiscard]] bool has_channel() const {
    const std::optional<OpenCall> open = find_call();
    return open && open->connection.get_channel() != nullptr;
  }
  void set_state(MemberState state, std::optional<CloseReason> reason);
  /// Adds the changes that fit, and returns whether the member then has all of `names`.
  bool add_changes(const NameSet& names, GroupUpdate& update);

  ConnectionTable& connections_;
  PairDeadline& deadline_;
  MemberStatus status_;
  bool has_new_status_ = true;
  std::optional<CallId> call_id_;
  Exchange exchange_;
  CallStats earlier_stats_;
  Duration redial_delay_{};
  bool has_frames_ = false;
  std::uint64_t sequence_base_ = 0;
  std::uint64_t sequence_limit_;
};

}  // namespace roamlink
