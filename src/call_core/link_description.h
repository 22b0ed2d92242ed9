#pragma once

#include "call_core/local_links.h"

// What peers are told about the local links.

namespace roamlink {

/// Most wired interfaces on which no server has answered are bridges without a route.
[[nodiscard]] bool is_unrouted_bridge(const LinkConfig& config,
                                      const LinkReachability& reachability);
/// Returns the current candidates of `link`, whose `candidates` are the previous ones.
[[nodiscard]] LinkCandidates describe_link(const LocalLink& link,
                                           const LinkReachability& reachability, bool is_silent);

/// Returns whether the link has a new address, or has reached the pool.
[[nodiscard]] bool is_newly_reachable(const LinkCandidates& before, const LinkCandidates& after);
/// Returns whether the NAT has replaced the link's mapping. A new port that first shows the NAT to
/// be symmetric is only the observation of another server.
[[nodiscard]] bool is_nat_rebind(LinkCandidates before, const LinkCandidates& after);
[[nodiscard]] CandidateChange classify_change(const LinkCandidates& before,
                                              const LinkCandidates& after);

/// Raises the version of `set`, and returns its encoding.
[[nodiscard]] Bytes encode_next_version(CandidateSet& set);

}  // namespace roamlink
