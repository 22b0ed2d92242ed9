#include "call_core/internal/path_table.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "call_core/local_links.h"

namespace roamlink::call_core {
namespace {

// Three links at each end need at most 45 paths. Relayed paths are not subject to the limit.
constexpr std::size_t kMaxPathCount = 96;
// A peer behind symmetric NATs has one learned address per pair of links.
constexpr std::ptrdiff_t kMaxLearnedCount = 16;

template <typename List, typename Item>
bool contains_item(const List& list, const Item& item) {
  return std::ranges::find(list, item) != list.end();
}

bool lists_address(const LinkCandidates& link, const SocketAddress& address) {
  return contains_item(link.host_addresses, address) ||
         contains_item(link.reflexive_addresses, address);
}

bool lists_relay(const CandidateSet& set, ServerId relay) {
  return std::ranges::any_of(set.links, [relay](const LinkCandidates& link) {
    return std::ranges::count(link.bindings, relay, &RelayBinding::server) > 0;
  });
}

/// Returns whether a link has another address than before, or has returned or reached the pool.
bool has_moved(const LinkCandidates& before, const LinkCandidates& after) {
  return !after.is_silent && (before.is_silent || before.host_addresses != after.host_addresses ||
                              before.reflexive_addresses != after.reflexive_addresses);
}

PathKind classify_pair(const LocalLink& link, const SocketAddress& address, PairPriority priority) {
  if (is_virtual_link(link.get_id()) || link.config.is_tunnel) return PathKind::kDirect;
  const bool is_private =
      address.get_scope() != AddressScope::kGlobal && link.config.kind != LinkKind::kCellular;
  return is_private || priority == PairPriority::kHigh ? PathKind::kLocal : PathKind::kDirect;
}

std::size_t get_family_index(const SocketAddress& address) {
  return address.get_family() == AddressFamily::kIpv4 ? 0 : 1;
}

void forget_failures(Path& path) {
  path.challenge_count = 0;
  if (path.state != PathState::kFailed) return;
  path.state = PathState::kUnvalidated;
  path.suspect_time = kNever;
  path.lease_time = kDistantPast;
}

}  // namespace

PathTable::~PathTable() {
  for (Path& path : paths_) release_traffic(path);
}

const Path* PathTable::find_path(PathId id) const {
  const auto path = std::ranges::lower_bound(paths_, id, {}, &Path::id);
  return path != paths_.end() && path->id == id ? &*path : nullptr;
}

Path* PathTable::find_path(PathId id) {
  const auto path = std::ranges::lower_bound(paths_, id, {}, &Path::id);
  return path != paths_.end() && path->id == id ? &*path : nullptr;
}

const Path* PathTable::find_direct_path(LinkId link, const SocketAddress& address) const {
  const auto path = std::ranges::find_if(paths_, [&](const Path& other) {
    return other.link == link && !other.is_relayed() && other.get_address() == address;
  });
  return path == paths_.end() ? nullptr : &*path;
}

const LinkCandidates* PathTable::find_remote_link(const Path& path) const {
  return path.remote_link ? peer_candidates_.find_link(*path.remote_link) : nullptr;
}

std::optional<Duration> PathTable::find_backup_relay_delay(const Path& path) const {
  const LinkCandidates& local = context_.links.find_link(path.link)->candidates;
  const LinkCandidates* remote = find_remote_link(path);
  if (remote == nullptr || remote->bindings.empty() || remote->is_silent || local.is_silent ||
      local.pool_delay == Duration{} || remote->pool_delay == Duration{}) {
    return std::nullopt;
  }
  absl::InlinedVector<Duration, kHomeServerCount> delays;
  for (const RelayBinding& binding : remote->bindings)
    delays.push_back(links_.get_base_rtt(path.link, binding.server) / 2 + binding.extra_delay);
  std::ranges::sort(delays);
  return remote->pool_delay + delays[std::min<std::size_t>(1, delays.size() - 1)];
}

void PathTable::record_direct_gain(const Path& path) {
  if (path.kind != PathKind::kDirect) return;
  if (const std::optional<Duration> delay = find_backup_relay_delay(path))
    direct_gain_ = std::max(direct_gain_.value_or(Duration{}), *delay - path.base_rtt / 2);
}

void PathTable::release_traffic(Path& path) {
  if (path.traffic && path.traffic->flow) links_.close_hop(path.traffic->flow->get_hop());
  path.traffic.reset();
}

Path& PathTable::add_path(Path path) {
  path.id = PathId{next_path_id_++};
  // Most connections are silent for most of the time, so spare capacity would dominate their size.
  paths_.reserve(paths_.size() + 1);
  return paths_.emplace_back(std::move(path));
}

template <typename Predicate>
void PathTable::remove_paths(const Predicate& should_remove) {
  for (Path& path : paths_) {
    if (should_remove(path)) release_traffic(path);
  }
  std::erase_if(paths_, should_remove);
}

void PathTable::set_peer_candidates(CandidateSet set) {
  for (LinkCandidates& link : set.links) {
    const LinkCandidates* known = link.is_unchanged ? peer_candidates_.find_link(link.id) : nullptr;
    if (known == nullptr) continue;
    const bool is_silent = link.is_silent;
    link = *known;
    link.is_silent = is_silent;
  }
  remove_paths([&](const Path& path) {
    const LinkCandidates* previous = find_remote_link(path);
    if (previous == nullptr) return false;
    const LinkCandidates* link = set.find_link(previous->id);
    if (link == nullptr) return true;
    if (lists_address(*link, path.get_address())) return false;
    return path.origin != PathOrigin::kLearned || previous->host_addresses != link->host_addresses;
  });
  for (const LinkCandidates& link : set.links) {
    const LinkCandidates* previous = peer_candidates_.find_link(link.id);
    if (previous != nullptr && !has_moved(*previous, link)) continue;
    for (Path& path : paths_) {
      if (path.is_relayed() || path.remote_link == link.id) forget_failures(path);
    }
  }
  peer_candidates_ = std::move(set);
  update_paths();
}

absl::InlinedVector<ServerId, kHomeServerCount> PathTable::list_relays() const {
  const PoolMap& pool_map = context_.directory.get_pool_map();
  HomeServers relays = pool_map.get_home_servers(peer_);
  // The peer's map may be older or newer, and give it other homes.
  for (const LinkCandidates& link : peer_candidates_.links) {
    for (const RelayBinding& binding : link.bindings) {
      if (!contains_item(relays, binding.server) && pool_map.find_server(binding.server) != nullptr)
        relays.push_back(binding.server);
    }
  }
  return relays;
}

void PathTable::update_paths() {
  const auto relays = list_relays();
  remove_paths([&](const Path& path) {
    return path.is_relayed() && !contains_item(relays, path.get_relay());
  });
  for (const LocalLink* link : context_.links.get_links()) {
    apply_local_change(*link);
    update_relayed_paths(*link, relays);
    for (const LinkCandidates& remote : peer_candidates_.links) {
      for (const SocketAddress& address : remote.host_addresses)
        update_direct_path(*link, remote, address);
      for (const SocketAddress& address : remote.reflexive_addresses)
        update_direct_path(*link, remote, address);
    }
  }
}

void PathTable::apply_local_change(const LocalLink& link) {
  const auto& mappings = link.candidates.reflexive_addresses;
  LocalEnd current{
      {}, mappings.empty() ? 0 : absl::HashOf(mappings), link.get_id(), link.is_silent()};
  for (const SocketAddress& address : link.config.addresses)
    current.address_hashes.at(get_family_index(address)) = absl::HashOf(address);
  auto* const stored = std::ranges::find(local_ends_, current.link, &LocalEnd::link);
  if (stored == local_ends_.end()) return local_ends_.push_back(current);
  const LocalEnd previous = std::exchange(*stored, current);
  if (previous.address_hashes != current.address_hashes) {
    // A lease holds for one source address. New paths have new ids, so no old challenge counts.
    remove_paths([&](const Path& path) {
      if (path.link != current.link || path.is_relayed()) return false;
      const std::size_t index = get_family_index(path.get_address());
      return previous.address_hashes.at(index) != current.address_hashes.at(index);
    });
    retry_link(current.link);
  } else if ((current.mapping_hash != 0 && current.mapping_hash != previous.mapping_hash) ||
             (previous.is_silent && !current.is_silent)) {
    retry_link(current.link);
  }
}

void PathTable::update_relayed_paths(const LocalLink& link, std::span<const ServerId> relays) {
  // A mesh link rarely reaches the pool, so it counts only once a server has answered on it.
  const bool reaches_pool = link.reaches_pool() && (link.config.kind != LinkKind::kMesh ||
                                                    link.candidates.pool_delay != Duration{});
  for (const ServerId relay : relays) {
    const PathOrigin origin = reaches_pool && lists_relay(peer_candidates_, relay)
                                  ? PathOrigin::kCandidate
                                  : PathOrigin::kUnlisted;
    const auto path = std::ranges::find_if(paths_, [&](const Path& other) {
      return other.link == link.get_id() && other.is_relayed() && other.get_relay() == relay;
    });
    if (path != paths_.end()) {
      path->origin = origin;
    } else if (reaches_pool && context_.directory.find_relay_address(link.get_id(), relay)) {
      add_path(
          {.link = link.get_id(), .kind = PathKind::kRelayed, .origin = origin, .far_end = relay});
    }
  }
}

void PathTable::update_direct_path(const LocalLink& link, const LinkCandidates& remote,
                                   const SocketAddress& address) {
  const std::optional<PairPriority> priority =
      rate_direct_pair(link, context_.links.get_candidate_set(), address, remote, peer_candidates_);
  const Path* known = find_direct_path(link.get_id(), address);
  if (known != nullptr && known->remote_link.value_or(remote.id) != remote.id) return;
  if (!priority) {
    if (known != nullptr && known->origin == PathOrigin::kCandidate &&
        known->answer_time == kDistantPast) {
      remove_paths([id = known->id](const Path& path) { return path.id == id; });
    }
    return;
  }
  if (known == nullptr && paths_.size() >= kMaxPathCount) return;
  Path& path = known != nullptr ? *find_path(known->id)
                                : add_path({.link = link.get_id(), .far_end = address});
  const bool is_hint = path.origin == PathOrigin::kLearned && path.priority == PairPriority::kHigh;
  path.priority = is_hint ? PairPriority::kHigh : *priority;
  path.origin = PathOrigin::kCandidate;
  path.remote_link = remote.id;
  path.kind = classify_pair(link, address, path.priority);
  path.is_public = contains_item(remote.reflexive_addresses, address);
}

void PathTable::retry_link(LinkId link) {
  for (Path& path : paths_) {
    if (path.link == link) forget_failures(path);
  }
}

void PathTable::remove_link(LinkId link) {
  remove_paths([link](const Path& path) { return path.link == link; });
  auto* const stored = std::ranges::find(local_ends_, link, &LocalEnd::link);
  if (stored != local_ends_.end()) local_ends_.erase(stored);
}

Path& PathTable::learn_address(const LocalLink& link, const SocketAddress& address,
                               std::optional<LinkId> remote_link) {
  const Path* known = find_direct_path(link.get_id(), address);
  if (known == nullptr &&
      std::ranges::count(paths_, PathOrigin::kLearned, &Path::origin) >= kMaxLearnedCount) {
    const auto get_rank = [](const Path& path) {
      return path.origin == PathOrigin::kLearned ? path.answer_time : kNever;
    };
    const PathId oldest = std::ranges::min_element(paths_, {}, get_rank)->id;
    remove_paths([oldest](const Path& path) { return path.id == oldest; });
  }
  Path& path = known != nullptr
                   ? *find_path(known->id)
                   : add_path({.link = link.get_id(),
                               .kind = classify_pair(link, address, PairPriority::kNormal),
                               .origin = PathOrigin::kLearned,
                               .far_end = address});
  if (remote_link && path.remote_link != remote_link) {
    path.remote_link = remote_link;
    const LinkCandidates* remote = find_remote_link(path);
    path.is_public = remote == nullptr || !contains_item(remote->host_addresses, address) ||
                     contains_item(remote->reflexive_addresses, address);
  }
  return path;
}

}  // namespace roamlink::call_core
