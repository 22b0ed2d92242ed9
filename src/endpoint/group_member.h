#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "endpoint/connection_table.h"
#include "roamlink/group_types.h"

namespace roamlink {

using NameSet = std::set<std::string, std::less<>>;

/// Another member of a group call, and the call that connects this device to it.
class GroupMember {
 public:
  GroupMember(ConnectionTable& connections, std::string name)
      : connections_(connections), status_{std::move(name)} {}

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
  /// Adds the counts of all its calls so far to `stats`.
  void add_stats(CallStats& stats) const;

  /// `sequence` is the group's number of the next frame. Precondition: the member has no call.
  void attach_call(CallId id, std::uint64_t sequence);
  /// Closes the call if it is still open, and enters `state`.
  void detach_call(MemberState state, std::optional<CloseReason> reason);
  /// Returns the next delay before the call is opened again. Each is longer than the last.
  [[nodiscard]] Duration draw_redial_delay();

  /// Stores the key of the member's newest update, acknowledges that update and returns it, once.
  [[nodiscard]] std::optional<GroupUpdate> poll_update();
  /// Sends what the member lacks of `cipher` and of `names`, which is null unless this device is
  /// the owner. Does nothing but withdraw an old key while an update is unacknowledged.
  void send_update(const std::shared_ptr<GroupCipher>& cipher, const NameSet* names);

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
    bool has_sent_list = false;
    std::uint32_t sent_epoch = 0;
    double on_time_ratio = 1;
    bool is_refused = false;
    CallStats stats;  ///< As last seen, because a call that the peer closes is gone at once.
  };

  /// Adds the changes that fit, and returns whether the member then has all of `names`.
  bool add_changes(const NameSet& names, GroupUpdate& update);

  ConnectionTable& connections_;
  MemberStatus status_;
  bool has_new_status_ = true;
  std::optional<CallId> call_id_;
  Exchange exchange_;
  CallStats earlier_stats_;
  Duration redial_delay_{};
  bool has_frames_ = false;
  std::uint64_t sequence_base_ = 0;
  std::uint64_t sequence_limit_ = 0;  ///< Above every `sequence` that was returned.
};

}  // namespace roamlink
