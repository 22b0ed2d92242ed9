#include "call_core/pair_rules.h"

#include <algorithm>

#include "wire/tunnel_messages.h"

namespace roamlink {
namespace {

template <typename Addresses>
const SocketAddress* find_address(const Addresses& addresses, AddressFamily family) {
  const auto address = std::ranges::find(addresses, family, &SocketAddress::get_family);
  return address == addresses.end() ? nullptr : &*address;
}

bool has_working_link(const CandidateSet& set, LinkKind kind) {
  return std::ranges::any_of(
      set.links, [kind](const auto& link) { return link.kind == kind && !link.is_silent; });
}

/// Returns whether two addresses have a common /24 (IPv4) or /64 (IPv6) prefix.
bool has_same_subnet(const SocketAddress& left, const SocketAddress& right) {
  const std::size_t size = left.get_family() == AddressFamily::kIpv4 ? 3 : 8;
  return std::ranges::equal(left.get_ip().first(size), right.get_ip().first(size));
}

/// Rates an address that the pool did not observe, so that it is valid only within some network.
std::optional<PairPriority> rate_local_address(const LocalLink& link, const SocketAddress& address,
                                               const LinkCandidates& remote) {
  const AddressFamily family = address.get_family();
  const SocketAddress* own_public = find_address(link.candidates.reflexive_addresses, family);
  const SocketAddress* peer_public = find_address(remote.reflexive_addresses, family);
  const bool is_on_link = has_same_subnet(*find_address(link.config.addresses, family), address);
  const bool is_cellular =
      link.config.kind == LinkKind::kCellular || remote.kind == LinkKind::kCellular;
  const bool has_same_kind = link.config.kind == remote.kind;
  if (own_public != nullptr && peer_public != nullptr) {
    if (own_public->has_same_ip(*peer_public) && !is_cellular) return PairPriority::kHigh;
    if (is_cellular || !is_on_link) return std::nullopt;
    return PairPriority::kLow;  // Private subnets overlap, so this is probably another network.
  }
  if (is_on_link && (has_same_kind || address.get_scope() != AddressScope::kLinkLocal)) {
    return is_cellular ? PairPriority::kNormal : PairPriority::kHigh;
  }
  if (link.config.kind == LinkKind::kMesh || remote.kind == LinkKind::kMesh) {
    return has_same_kind ? std::optional(PairPriority::kHigh) : std::nullopt;
  }
  if (address.get_scope() == AddressScope::kGlobal) return PairPriority::kNormal;
  return is_cellular ? std::nullopt : std::optional(PairPriority::kLow);
}

std::optional<PairPriority> rate_public_address(const LocalLink& link, const SocketAddress& address,
                                                const LinkCandidates& remote) {
  if (link.config.kind == LinkKind::kMesh && !link.reaches_pool()) return std::nullopt;
  const bool is_translated =
      std::ranges::find(remote.host_addresses, address) == remote.host_addresses.end();
  if (address.get_family() == AddressFamily::kIpv6 || !is_translated) return PairPriority::kNormal;
  // A symmetric NAT reaches only a NAT that does not filter by port. If that one filters by IP
  // address, a check of the symmetric NAT's mapping opens it, although the check itself is dropped.
  if (link.candidates.has_symmetric_nat != remote.has_symmetric_nat) return PairPriority::kLow;
  return remote.has_symmetric_nat ? std::nullopt : std::optional(PairPriority::kNormal);
}

}  // namespace

bool can_reach_address(const LocalLink& link, const SocketAddress& address) {
  const SocketAddress* source = find_address(link.config.addresses, address.get_family());
  const AddressScope scope = address.get_scope();
  if (source == nullptr || link.config.is_relay_only || scope == AddressScope::kMulticast ||
      address.get_port() == 0 ||
      find_addressed_member(address).has_value() != (link.get_id() == kCrewLinkId)) {
    return false;
  }
  const AddressScope source_scope = source->get_scope();
  if (source_scope == AddressScope::kLinkLocal) return scope == AddressScope::kLinkLocal;
  return (source_scope == AddressScope::kLoopback) == (scope == AddressScope::kLoopback);
}

std::optional<PairPriority> rate_direct_pair(const LocalLink& link, const CandidateSet& local_set,
                                             const SocketAddress& address,
                                             const LinkCandidates& remote,
                                             const CandidateSet& remote_set) {
  if (!can_reach_address(link, address)) return std::nullopt;
  const bool is_public =
      std::ranges::find(remote.reflexive_addresses, address) != remote.reflexive_addresses.end();
  const std::optional<PairPriority> priority = is_public
                                                   ? rate_public_address(link, address, remote)
                                                   : rate_local_address(link, address, remote);
  // A pair of different kinds fails with either network. It is needed only if one of its links has
  // no partner of its own kind; otherwise relay bindings cover it.
  const bool is_redundant = link.config.kind != remote.kind &&
                            has_working_link(remote_set, link.config.kind) &&
                            has_working_link(local_set, remote.kind);
  return priority == PairPriority::kNormal && is_redundant ? PairPriority::kLow : priority;
}

}  // namespace roamlink
