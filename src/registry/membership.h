#pragma once

#include <span>
#include <string>

#include "crypto/fleet_authority.h"

// The steps of a membership change, as edits of a pool map. A change begins with one or more maps
// that all have the same old homes, and ends with a map in which every server is active.

namespace roamlink {

/// Pending servers do not count, because they have no part in the placement.
[[nodiscard]] bool is_membership_changing(const PoolMapContents& contents);

/// Returns whether a handoff that `earlier` does not describe may have completed before `later`.
/// Every server takes part in a handoff, so one that has `earlier` then got it from an old disk.
[[nodiscard]] bool may_skip_handoff(const PoolMapContents& earlier, const PoolMapContents& later);

/// Adds the servers as pending. One that is already pending or joining with the same settings is
/// skipped, so that an interrupted command can be repeated.
[[nodiscard]] Result<void> add_pending_servers(const FleetAuthority& authority,
                                               std::span<const ServerSpec> specs,
                                               PoolMapContents& contents);
[[nodiscard]] bool has_pending_servers(const PoolMapContents& contents);
/// Makes the pending servers joining. Quorums include them from then on, so they should be running.
void mark_pending_servers_joining(PoolMapContents& contents);
/// Gives the servers `state`, which is kLeaving or kLost. A pending or joining server holds no
/// record alone, so it is dropped at once. A lost server stays lost. If the servers that were to
/// remain are all lost or dropped, the other leaving servers become active again. If all are
/// lost, the pending servers become joining.
[[nodiscard]] Result<void> mark_servers_removed(std::span<const std::string> names,
                                                ServerState state, PoolMapContents& contents);
/// Starts a generation if `contents` declares the last servers with records of `previous` lost. No
/// server is left to report the highest epoch or generation, which a restored fleet directory
/// lacks. Epochs rise by less than one per millisecond, so the generation continues from
/// `unix_time_ms`.
void start_generation_if_rebuilt(const PoolMapContents& previous, std::uint64_t unix_time_ms,
                                 PoolMapContents& contents);
/// Returns the map after the change. Preconditions: no server is pending, and every server of
/// `contents` that is not lost has reported `is_handoff_complete` in its epoch.
[[nodiscard]] PoolMapContents complete_membership_change(PoolMapContents contents);

}  // namespace roamlink
