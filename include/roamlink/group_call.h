#pragma once

#include <string_view>
#include <vector>

#include "roamlink/call.h"
#include "roamlink/group_types.h"

namespace roamlink {

/// A handle of a call among up to `kMaxGroupSize` devices; see docs/group-calls.md. `send_frame`
/// reaches every member, `receive_frame` returns the frames of all with `Frame::speaker`, and
/// `get_stats` adds up the members.
///
/// The device that opens it is its owner, whose member list applies to all. If the owner closes it,
/// it ends for all. At another member, `close` and `decline` wait up to 250 ms for the disk, so
/// that the device stays out of the group after a restart.
class GroupCall : public Call {
 public:
  /// Invites `peer`, also after it has left. Another device than the owner can only undo its own
  /// `remove_member`, and otherwise gets kPermissionDenied.
  Result<void> add_member(std::string_view peer) const;
  /// `peer` can decrypt no later frame of this device. If this device is the owner, every member
  /// removes `peer` as soon as it learns of that.
  Result<void> remove_member(std::string_view peer) const;
  /// Closes an incoming call without leaving the group, so the owner invites this device again.
  /// Fails with kInvalidArgument at the owner.
  Result<void> disconnect() const;
  /// Like `disconnect`, but the owner gets kDeclined, also for its invitations within `duration`.
  Result<void> decline_for(Duration duration) const;
  /// Returns the other members in the order of their names.
  [[nodiscard]] Result<std::vector<MemberStatus>> list_members() const;

 private:
  friend class Endpoint;
  GroupCall(std::shared_ptr<EndpointDriver> driver, CallId id) : Call(std::move(driver), id) {}
};

}  // namespace roamlink
