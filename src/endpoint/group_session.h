#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "endpoint/departure_log.h"
#include "endpoint/group_member.h"

namespace roamlink {

class GroupSession;

/// What all group calls of one Endpoint share.
struct GroupContext {
  const ConnectionContext& connections;
  EventQueue& events;  ///< The application's.
  /// See EndpointOptions for these two.
  std::function<bool(const std::string& name)> is_allowed_member;
  bool keeps_invitations = false;
  /// For each call with a member whose CallClosedEvent is still to come: the group's CallId.
  absl::flat_hash_map<CallId, CallId> member_calls;
};

/// One group call. It has one call with each other member, so each listener has its own paths,
/// feedback and retransmissions. The application sees only the events of the whole.
///
/// The owner opens its calls as invitations and sends the member list over them. Of two other
/// members, the one with the lower name opens their call. A member without a call to the owner
/// queries it, to learn whether the group has ended.
class GroupSession {
 public:
  struct Definition {
    CallId call{};
    GroupId group{};
    std::optional<std::string> owner;  ///< Absent if that is this device.
    CallOptions options;
  };

  GroupSession(GroupContext& context, Definition definition, TimePoint now);

  [[nodiscard]] const Definition& get_definition() const { return definition_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// Returns the closure that the owner's redials must get, if this device has left the group.
  [[nodiscard]] std::optional<Departure> get_departure() const { return departure_; }
  /// Returns whether `name` is a member that has not left.
  [[nodiscard]] bool has_member(std::string_view name) const;
  [[nodiscard]] std::vector<MemberStatus> list_members() const;
  [[nodiscard]] CallStats get_stats() const;
  [[nodiscard]] std::uint32_t get_target_bitrate(TimePoint now) const;

  /// Precondition: `name` is a valid name of another device.
  Result<void> add_member(std::string_view name, TimePoint now);
  Result<void> remove_member(std::string_view name);
  void set_deadline(Duration deadline, TimePoint now);
  Result<void> send_frame(ByteView payload, const FrameOptions& options, TimePoint now);
  [[nodiscard]] std::optional<ReceivedFrame> receive_frame(FramePayload& storage, TimePoint now);
  /// The application has polled the FrameReadyEvent.
  void clear_frame_event() { has_frame_event_ = false; }
  /// With `is_temporary`, a member does not leave the group, and the owner invites it again.
  void close(CloseReason reason, TimePoint now, bool is_temporary = false);
  void decline(TimePoint now) { close(CloseReason::kDeclined, now, context_.keeps_invitations); }
  void decline_for(Duration duration, TimePoint now);

  /// Closes the call if its owner or this device is revoked.
  void check_revocation(TimePoint now);

  /// Takes the incoming call `open` if `peer` is the member that should open it.
  bool accept_call(const OpenCall& open, const std::string& peer);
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
    TimePoint connect_timeout = kNever;  ///< When a member that has not answered is disconnected.
    /// At the owner: the number from the last `add_member`, and that of the last call.
    std::uint32_t invitation_number = 0;
    std::uint32_t dialed_number = 0;
    std::chrono::milliseconds addition_age{};  ///< See GroupFields.
    bool is_absent = false;                    ///< Its last call ended without an answer.
  };

  [[nodiscard]] bool is_owner() const { return !definition_.owner; }
  [[nodiscard]] bool opens_call_to(const std::string& name) const;
  /// Returns the share of the budgets at which the application should encode.
  [[nodiscard]] float get_share(TimePoint now) const;
  /// Returns the age of the owner's session, or 0 if it is unknown. A member underestimates it.
  [[nodiscard]] std::chrono::milliseconds get_owner_age(TimePoint now) const;
  void insert_member(std::string_view name);
  void erase_member(std::string_view name);
  void attach_call(Slot& slot, CallId call, bool awaits_join);
  void detach_call(Slot& slot, MemberState state, std::optional<CloseReason> reason);
  [[nodiscard]] Result<CallId> dial_peer(std::string_view name, GroupFields fields, TimePoint now);
  void open_call(Slot& slot, TimePoint now);
  /// Makes the next attempts to reach the member soon, because it may be online again.
  static void expedite_call(Slot& slot, TimePoint now);
  /// Tells the other members that the owner has reached the absent member `name`.
  void announce_return(const std::string& name);
  void query_owner(TimePoint now);
  void cancel_query();
  void handle_query_closure(CloseReason reason, TimePoint now);
  void handle_closure(Slot& slot, CloseReason reason, TimePoint now, bool is_temporary = false);
  void apply_member_list(const GroupUpdate& update, TimePoint now);
  void replace_key();
  /// Sets `key_replacement_time_` to a random time if the key has become obsolete.
  void schedule_key_replacement(TimePoint now);
  void send_updates(TimePoint now);
  void report_status(GroupMember& member);
  void report_call_state(TimePoint now);

  GroupContext& context_;
  Definition definition_;
  std::map<std::string, Slot, std::less<>> slots_;
  NameSet listed_names_;   ///< What the owner has sent on its current call.
  NameSet blocked_names_;  ///< Removed by this device, which is not the owner.
  /// Of the members that were erased, so that their frames keep rising if they return.
  std::map<std::string, std::uint64_t, std::less<>> sequence_limits_;
  std::optional<Duration> own_deadline_;  ///< From the last `set_deadline`.
  TimePoint own_deadline_time_;
  std::map<std::string, PairDeadline> pair_deadlines_;  ///< Also of erased members.
  /// The last one that the owner has assigned, or that a member has accepted.
  std::uint32_t invitation_number_ = 0;
  std::optional<Departure> departure_;
  std::shared_ptr<GroupCipher> cipher_;
  bool is_key_obsolete_ = false;             ///< A former member may have the key of `cipher_`.
  TimePoint key_replacement_time_ = kNever;  ///< Of an obsolete key, unless a frame comes first.
  CallRate rate_;
  CallStats stats_;  ///< Of this device's frames, and of the members that were removed.
  std::uint64_t rank_seed_;
  TimePoint timeout_ = kDistantPast;
  std::optional<std::uint32_t> owner_serial_;
  InstanceId owner_instance_{};
  /// Why the owner's call has failed, and whether that ends the group.
  std::optional<CloseReason> owner_failure_;
  bool has_ended_ = false;
  std::optional<CallId> query_call_;
  TimePoint query_time_ = kNever;
  TimePoint start_time_;
  bool has_connected_ = false;
  bool is_held_ = false;
  bool is_refused_ = false;
  bool has_frame_event_ = false;
  bool is_closed_ = false;
};

}  // namespace roamlink
