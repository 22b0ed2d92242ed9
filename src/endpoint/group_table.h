#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "endpoint/group_session.h"
#include "roamlink/endpoint_core.h"

namespace roamlink {

/// The group calls of one Endpoint. The events of all connections pass through it, and it keeps
/// those of member calls from the application.
class GroupTable {
 public:
  /// Takes events from `connections.events` and adds the application's to `events`.
  GroupTable(const ConnectionContext& connections, EventQueue& events, StateCache& cache,
             const EndpointSettings& settings)
      : context_{connections, events, settings.is_allowed_member, settings.keeps_invitations},
        departures_(cache) {}

  /// Returns null if `call` is not an open group call.
  [[nodiscard]] GroupSession* find_group(CallId call);
  /// Returns the call of two devices that `member` has in the group call `group`.
  [[nodiscard]] std::optional<CallId> find_member_call(CallId group, std::string_view member);
  /// Precondition: `members` are valid names of other devices, and `options` is valid.
  [[nodiscard]] Result<CallId> open_group(std::span<const std::string> members,
                                          const CallOptions& options, TimePoint now);
  /// Closes every group, because the Endpoint closes.
  void close_groups(TimePoint now);
  /// Closes the groups whose owner is revoked, or all if this device is.
  void close_revoked_groups(TimePoint now);

  /// Processes the connections' events. Follows everything that can close a call, so that a key is
  /// replaced before the next frame.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// A call from a member that this device does not know of yet.
  struct PendingCall {
    IncomingCallEvent call;
    TimePoint expiry_time;
  };

  /// Closes the incoming call `open` in the way that `departure` states.
  void reject_call(const OpenCall& open, const Departure& departure);
  /// Deletes the closed groups, and remembers those that this device has left.
  void erase_closed_groups();
  GroupSession& add_group(GroupId group, std::optional<std::string> owner,
                          const CallOptions& options, TimePoint now);
  void route_event(Event event, TimePoint now);
  /// Returns false if the call must wait for an invitation or a member list.
  bool assign_call(const IncomingCallEvent& incoming, TimePoint now);
  /// Returns whether any call was assigned.
  bool assign_pending_calls(TimePoint now);

  GroupContext context_;
  std::map<CallId, GroupSession> groups_;
  std::vector<PendingCall> pending_calls_;
  DepartureLog departures_;
  std::uint32_t last_call_id_ = 0;  ///< No connection has the serial 0, so these ids are free.
  bool is_closing_ = false;
};

}  // namespace roamlink
