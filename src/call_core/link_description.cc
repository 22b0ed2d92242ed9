#include "call_core/link_description.h"

#include <algorithm>

namespace roamlink {
namespace {

// A smaller change of the delay to the pool is not worth a new version of the candidate set.
constexpr Duration kPoolDelayTolerance = 8ms;

template <typename List>
bool has_addition(const List& before, const List& after) {
  return std::ranges::any_of(
      after, [&](const auto& item) { return std::ranges::find(before, item) == before.end(); });
}

}  // namespace

bool is_unrouted_bridge(const LinkConfig& config, const LinkReachability& reachability) {
  return config.kind == LinkKind::kWired && !reachability.server_rtt;
}

LinkCandidates describe_link(const LocalLink& link, const LinkReachability& reachability,
                             bool is_silent) {
  LinkCandidates candidates{.id = link.get_id(),
                            .kind = link.config.kind,
                            .is_metered = link.config.is_metered,
                            .is_dependent = link.config.is_tunnel || link.config.is_relay_only,
                            .is_silent = is_silent,
                            .has_symmetric_nat = reachability.has_symmetric_nat,
                            .pool_delay = reachability.min_server_rtt / 2,
                            .bindings = reachability.bindings};
  // Peers would check all the bindings of a bridge.
  if (is_unrouted_bridge(link.config, reachability)) candidates.bindings.clear();
  if (!link.config.is_relay_only) {
    candidates.reflexive_addresses = reachability.reflexive_addresses;
    std::ranges::remove_copy_if(link.config.addresses,
                                std::back_inserter(candidates.host_addresses), is_wildcard_address);
  }
  if (const std::optional<SocketAddress>& mapped = link.config.mapped_address) {
    auto& addresses = candidates.reflexive_addresses;
    const auto replaced =
        std::ranges::remove(addresses, mapped->get_family(), &SocketAddress::get_family);
    addresses.erase(replaced.begin(), replaced.end());
    addresses.push_back(*mapped);
    candidates.has_symmetric_nat = false;
  }
  const Duration known_delay = link.candidates.pool_delay;
  if (known_delay != Duration{} &&
      std::chrono::abs(candidates.pool_delay - known_delay) < kPoolDelayTolerance) {
    candidates.pool_delay = known_delay;
  }
  return candidates;
}

bool is_newly_reachable(const LinkCandidates& before, const LinkCandidates& after) {
  return has_addition(before.host_addresses, after.host_addresses) ||
         has_new_mapping(before, after) || (before.bindings.empty() && !after.bindings.empty());
}

bool is_nat_rebind(LinkCandidates before, const LinkCandidates& after) {
  before.has_symmetric_nat |= after.has_symmetric_nat;
  return has_new_mapping(before, after);
}

CandidateChange classify_change(const LinkCandidates& before, const LinkCandidates& after) {
  if (before == after) return CandidateChange::kNone;
  if (after.is_silent) return CandidateChange::kRemoval;
  if (is_newly_reachable(before, after)) return CandidateChange::kReachability;
  if (before.is_silent) return CandidateChange::kReturn;
  const bool is_addition = before.is_metered != after.is_metered ||
                           has_addition(before.bindings, after.bindings) ||
                           has_addition(before.reflexive_addresses, after.reflexive_addresses);
  return is_addition ? CandidateChange::kAddition : CandidateChange::kRemoval;
}

Bytes encode_next_version(CandidateSet& set) {
  ++set.version;
  // Links that reach the pool come first, so that the size limit drops the others.
  std::ranges::stable_partition(set.links, [](const auto& link) { return !link.bindings.empty(); });
  return encode_candidate_set(set);
}

}  // namespace roamlink
