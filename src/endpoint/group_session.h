#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "endpoint/group_member.h"

namespace roamlink {

class GroupSession;

/// What all group calls of one Endpoint share.
struct GroupContext {
  const ConnectionContext& connections;
  EventQueue& events;  ///< The application's.
  /// For each call with a member whose CallClosedEvent is still to come: the group's CallId.
  absl::flat_hash_map<CallId, CallId> member_calls;
};

/// One group call. It has one call with each other member, so each listener has its own paths,
/// feedback and retransmissions. The application sees only the events of the whole.
///
/// The owner opens its calls as invitations and sends the member list over them. Of two other
/// members, the one with the lower name opens their call.
class GroupSession {
 public:
  struct Definition {
    CallId call{};
    GroupId group{};
    std::optional<std::string> owner;  ///< Absent if that is this device.
    CallOptions options;
  };

  GroupSession(GroupContext& context, Definition definition);

  [[nodiscard]] const Definition& get_definition() const { return definition_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] std::vector<MemberStatus> list_members() const;
  [[nodiscard]] CallStats get_stats() const;
  [[nodiscard]] std::uint32_t get_target_bitrate(TimePoint now) const;

  /// Precondition: `name` is a valid name of another device.
  Result<void> add_member(std::string_view name, TimePoint now);
  Result<void> remove_member(std::string_view name);
  void set_deadline(Duration deadline);
  Result<void> send_frame(ByteView payload, const FrameOptions& options, TimePoint now);
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame(FramePayload& storage, TimePoint now);
  /// The application has polled the FrameReadyEvent.
  void clear_frame_event() { has_frame_event_ = false; }
  void close(CloseReason reason, TimePoint now);

  /// Takes the incoming `call` if `peer` is the member that should open it.
  bool accept_call(CallId call, const std::string& peer, bool is_invitation);
  /// Takes an event of the member call `call`.
  void handle_event(CallId call, const Event& event, TimePoint now);
  /// Opens the calls that are due, exchanges updates and reports changes.
  void advance(TimePoint now);
  /// Returns `kDistantPast` if input waits for `advance`.
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  struct Slot {
    GroupMember member;
    TimePoint dial_time = kNever;
  };

  [[nodiscard]] bool is_owner() const { return !definition_.owner; }
  [[nodiscard]] bool opens_call_to(const std::string& name) const;
  /// Returns the share of the budgets at which the application should encode.
  [[nodiscard]] float get_share(TimePoint now) const;
  void insert_member(std::string_view name);
  void erase_member(std::string_view name);
  void attach_call(Slot& slot, CallId call);
  void detach_call(Slot& slot, MemberState state, CloseReason reason);
  void open_call(Slot& slot, TimePoint now);
  void handle_closure(Slot& slot, CloseReason reason, TimePoint now);
  void apply_member_list(const GroupUpdate& update);
  void replace_key();
  void send_updates();
  void report_status(GroupMember& member);
  void report_call_state(TimePoint now);

  GroupContext& context_;
  Definition definition_;
  std::map<std::string, Slot, std::less<>> slots_;
  NameSet listed_names_;   ///< What the owner has sent on its current call.
  NameSet blocked_names_;  ///< Removed by this device, which is not the owner.
  std::shared_ptr<GroupCipher> cipher_;
  CallRate rate_;
  CallStats stats_;  ///< Of this device's frames, and of the members that were removed.
  std::uint64_t rank_seed_;
  TimePoint timeout_ = kDistantPast;
  /// Why the owner's call has failed, and until when the group waits for a new invitation.
  std::optional<CloseReason> owner_failure_;
  TimePoint close_time_ = kNever;
  bool has_connected_ = false;
  bool is_held_ = false;
  bool is_refused_ = false;
  bool has_frame_event_ = false;
  bool is_closed_ = false;
};

}  // namespace roamlink
