#pragma once

#include <optional>

#include "wire/candidate_set.h"

// Each link measures its pool delay to its own nearest relay. A detour is what the way through one
// relay adds to the sum of two pool delays.

namespace roamlink {

/// Returns the detour from `local` through the relay of the peer's `binding`.
[[nodiscard]] Duration get_relay_detour(const LinkCandidates& local, const RelayBinding& binding);

/// Returns the shorter detour through the nearest relay of either link. Returns 0 unless `remote`
/// is known and both links have measured both relays.
[[nodiscard]] Duration get_shortest_detour(const LinkCandidates& local,
                                           const LinkCandidates* remote);

/// What the way back through another relay adds.
struct ReturnDetour {
  Duration to_pool_delays{};  ///< To the sum of the two pool delays.
  /// To the way out, if a relay is nearer to both links by as much as to the one that measured it.
  Duration to_outbound_delay{};
};

/// Returns the detour of an answer through `relay` to a packet that `local` sent through
/// `outbound`, which is a binding of `remote`. Returns `std::nullopt` if no common relay relates
/// the two.
[[nodiscard]] std::optional<ReturnDetour> find_return_detour(const LinkCandidates& local,
                                                             const LinkCandidates& remote,
                                                             const RelayBinding& outbound,
                                                             ServerId relay);

/// Returns the most by which the way from `local` through `outbound` exceeds the way back through
/// `relay`. Returns 0 unless the extra delays show that it is longer.
[[nodiscard]] Duration get_outbound_detour(const LinkCandidates& local,
                                           const LinkCandidates& remote,
                                           const RelayBinding& outbound, ServerId relay);

/// Returns whether `local` has measured the relay of `binding`.
[[nodiscard]] bool has_measured_relay(const LinkCandidates& local, const RelayBinding& binding);

/// Returns whether each link has measured the nearest relay of the other.
[[nodiscard]] bool shares_nearest_relays(const LinkCandidates& local, const LinkCandidates* remote);

}  // namespace roamlink
