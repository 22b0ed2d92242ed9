#pragma once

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

/// Returns whether `local` has measured the relay of `binding`.
[[nodiscard]] bool has_measured_relay(const LinkCandidates& local, const RelayBinding& binding);

/// Returns whether each link has measured the nearest relay of the other.
[[nodiscard]] bool shares_nearest_relays(const LinkCandidates& local, const LinkCandidates* remote);

}  // namespace roamlink
