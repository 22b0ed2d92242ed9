#include "path/path_table.h"

#include <algorithm>

#include "call_core/pair_rules.h"
#include "call_core/relay_detour.h"

namespace roamlink {
namespace {

// Three links at each end need at most 63 paths. Relay paths are never subject to the limit.
constexpr std::size_t kMaxPathCount = 96;
// A peer behind symmetric NATs has one learned address per pair of links.
constexpr std::ptrdiff_t kMaxLearnedCandidateCount = 12;
// The assumed delay to the pool of a link that has not measured it yet.
constexpr Duration kDefaultPoolDelay = 28ms;

std::optional<Duration> get_pool_delay(const LinkCandidates* link) {
  if (link == nullptr || link->pool_delay == Duration{}) return std::nullopt;
  return link->pool_delay;
}

template <typename List, typename Item>
bool contains_item(const List& list, const Item& item) {
  return std::ranges::find(list, item) != list.end();
}

bool is_listed(const RemoteCandidate& candidate, const LinkCandidates& link) {
  if (candidate.kind == CandidateKind::kRelay)
    return std::ranges::count(link.bindings, candidate.binding.server, &RelayBinding::server) > 0;
  return contains_item(link.host_addresses, candidate.address) ||
         contains_item(link.reflexive_addresses, candidate.address);
}

/// Returns whether a link has another address than before, or has returned or reached the pool.
bool has_moved(const LinkCandidates& before, const LinkCandidates& after) {
  return !after.is_silent &&
         (before.is_silent || before.host_addresses != after.host_addresses ||
          has_new_mapping(before, after) ||
          (before.reflexive_addresses.empty() && !after.reflexive_addresses.empty()));
}

/// Returns whether `path` is direct and leads to a public IPv4 address.
bool may_cross_nat(const Path& path) {
  const SocketAddress& address = path.remote->address;
  return !path.is_relayed() && address.get_family() == AddressFamily::kIpv4 &&
         address.get_scope() == AddressScope::kGlobal;
}

/// Forgets the failed checks of `path`, because one of its links has returned.
void restart_checks(Path& path) {
  path.unanswered_challenge_count = 0;
  path.remote->unanswered_challenge_count = 0;
  path.is_check_requested = path.was_answered();
}

/// Returns whether the way back to the local link of `path` through `relay` may be longer than
/// `path`.
bool is_detour(const Path& path, ServerId relay) {
  const auto& bindings = path.local->candidates.bindings;
  const auto find_binding = [&](ServerId server) {
    return std::ranges::find(bindings, server, &RelayBinding::server);
  };
  const RelayBinding& outbound = path.remote->binding;
  if (path.is_relayed() && outbound.server == relay) return false;
  const auto* inbound = find_binding(relay);
  if (inbound != bindings.end() && inbound->extra_delay > outbound.extra_delay) return true;
  // Extra delays count from the nearest relay that answers, and a missing one may be nearer.
  return path.is_relayed() && bindings.size() < kHomeServerCount &&
         find_binding(outbound.server) == bindings.end();
}

}  // namespace

RouteBaseline PathTable::get_baseline(const Path& path) const {
  const bool has_same_links = arrival_links_ == std::pair(path.local->get_id(), path.remote->link);
  RouteBaseline baseline{.route = to_underlying(path.id),
                         .max_inbound_excess = link_excess_.inbound_delay,
                         .max_outbound_excess = link_excess_.outbound_delay,
                         .is_mixed = !has_same_links ||
                                     path.is_relayed() != arrival_relay_.has_value() ||
                                     (arrival_relay_ && is_detour(path, *arrival_relay_))};
  const std::optional<Duration> pool_delay = path.estimate.get_pool_delay();
  if (!pool_delay) return baseline;
  baseline.max_base_delay = *pool_delay;
  baseline.may_be_shorter = !path.is_relayed();
  const LinkCandidates& local = path.local->candidates;
  const LinkCandidates* remote = remote_set_.find_link(path.remote->link);
  if (path.is_relayed() && arrival_relay_ && remote != nullptr && has_same_links) {
    baseline.outbound_detour =
        get_outbound_detour(local, *remote, path.remote->binding, *arrival_relay_);
  }
  if (path.is_relayed() ? has_measured_relay(local, path.remote->binding)
                        : shares_nearest_relays(local, remote)) {
    if (path.is_relayed() && !baseline.is_mixed && link_excess_.inbound_delay == Duration{} &&
        link_excess_.outbound_delay == Duration{}) {
      baseline.idle_rtt = 2 * *pool_delay;
    }
    return baseline;
  }
  // The ends have measured different relays, so `pool_delay` lacks the distance between those.
  baseline.may_be_longer = true;
  if (path.is_relayed() && arrival_relay_ && remote != nullptr && has_same_links) {
    if (const auto detour =
            find_return_detour(local, *remote, path.remote->binding, *arrival_relay_))
      baseline.max_inbound_excess += std::max(detour->to_outbound_delay, Duration{});
  }
  return baseline;
}

Path* PathTable::find_path(PathId id) const {
  const auto path =
      std::ranges::lower_bound(paths_, id, {}, [](const auto& item) { return item->id; });
  return path != paths_.end() && (*path)->id == id ? path->get() : nullptr;
}

Path* PathTable::find_direct_path(const SupervisedLink& link, const SocketAddress& address) const {
  for (Path& path : get_paths()) {
    if (path.local == &link && !path.is_relayed() && path.remote->address == address) return &path;
  }
  return nullptr;
}

template <typename Predicate>
void PathTable::remove_candidates(const Predicate& should_remove) {
  for (const auto& candidate : candidates_) {
    const Lease& lease = candidate->relay_lease;
    if (should_remove(*candidate) && (lease.has_unanswered_media() || lease.needs_recent_proof()))
      unanswered_links_.set(to_underlying(candidate->link));
  }
  std::erase_if(paths_, [&](const auto& path) { return should_remove(*path->remote); });
  std::erase_if(candidates_, [&](const auto& candidate) { return should_remove(*candidate); });
  ++revision_;
}

void PathTable::set_remote_candidates(CandidateSet set, TimePoint now) {
  for (LinkCandidates& link : set.links) {
    const LinkCandidates* known = link.is_unchanged ? remote_set_.find_link(link.id) : nullptr;
    if (known == nullptr) continue;
    const bool is_silent = link.is_silent;
    link = *known;
    link.is_silent = is_silent;
  }
  remove_candidates([&](const RemoteCandidate& candidate) {
    if (!candidate.has_known_link) return false;
    const LinkCandidates* link = set.find_link(candidate.link);
    if (link == nullptr) return true;
    if (candidate.is_announced) return !is_listed(candidate, *link);
    const LinkCandidates* previous = remote_set_.find_link(candidate.link);
    return previous != nullptr && previous->host_addresses != link->host_addresses;
  });
  for (const auto& candidate : candidates_) {
    if (candidate->kind == CandidateKind::kRelay &&
        has_moved(*remote_set_.find_link(candidate->link), *set.find_link(candidate->link))) {
      restart_route(*candidate, now);
    }
  }
  remote_set_ = std::move(set);
  for (const LinkCandidates& link : remote_set_.links) {
    for (const RelayBinding& binding : link.bindings) {
      announce_candidate(link, {.kind = CandidateKind::kRelay, .binding = binding}, now);
    }
    for (const SocketAddress& address : link.host_addresses) {
      announce_candidate(link, {.kind = CandidateKind::kHost, .address = address}, now);
    }
    for (const SocketAddress& address : link.reflexive_addresses) {
      announce_candidate(link, {.kind = CandidateKind::kReflexive, .address = address}, now);
    }
  }
  for (const auto& candidate : candidates_) describe_remote_link(*candidate);
  update_pairs();
}

void PathTable::remove_departed_relays(const PoolMap& pool_map) {
  const auto has_departed = [&](const RemoteCandidate& candidate) {
    // An id from `next_server_id` on belongs to a later map, which the peer already has.
    return candidate.kind == CandidateKind::kRelay &&
           candidate.binding.server < pool_map.get_contents().next_server_id &&
           pool_map.find_server(candidate.binding.server) == nullptr;
  };
  if (std::ranges::any_of(candidates_, [&](const auto& each) { return has_departed(*each); }))
    remove_candidates(has_departed);
}

void PathTable::announce_candidate(const LinkCandidates& link, const RemoteCandidate& candidate,
                                   TimePoint now) {
  auto existing = std::ranges::find_if(candidates_, [&](const auto& other) {
    return other->address == candidate.address &&
           other->binding.server == candidate.binding.server &&
           (other->link == link.id || !other->has_known_link);
  });
  if (existing == candidates_.end()) {
    existing = candidates_.insert(existing, std::make_unique<RemoteCandidate>(candidate));
    if (candidate.kind == CandidateKind::kRelay) {
      (*existing)->relay_lease.grant_route(unanswered_links_.test(to_underlying(link.id)), now);
    }
  }
  RemoteCandidate& stored = **existing;
  if (!stored.is_announced) stored.kind = candidate.kind;
  stored.link = link.id;
  stored.binding = candidate.binding;
  stored.is_announced = stored.has_known_link = true;
}

void PathTable::describe_remote_link(RemoteCandidate& candidate) {
  if (!candidate.has_known_link) return;
  candidate.link_media = &link_media_[candidate.link];
  candidate.public_media =
      candidate.kind == CandidateKind::kHost ? nullptr : &public_media_[candidate.link];
  const LinkCandidates* link = remote_set_.find_link(candidate.link);
  if (link == nullptr) return;
  if (candidate.is_link_silent && !link->is_silent) {
    for (Path& path : get_paths()) {
      if (path.remote == &candidate) restart_checks(path);
    }
  }
  candidate.link_kind = link->kind;
  candidate.is_link_dependent = link->is_dependent;
  candidate.is_metered = link->is_metered;
  candidate.is_link_silent = link->is_silent;
}

void PathTable::update_pairs() {
  for (SupervisedLink* link : links_.get_links()) {
    for (const auto& candidate : candidates_) {
      if (candidate->is_announced) pair_candidate(*link, *candidate);
    }
  }
  for (Path& path : get_paths()) {
    if (path.was_local_link_silent && !path.local->is_silent()) restart_checks(path);
    path.was_local_link_silent = path.local->is_silent();
    set_initial_delay(path);
  }
  ++revision_;
}

void PathTable::set_initial_delay(Path& path) const {
  const std::optional<Duration> local_delay = get_pool_delay(&path.local->candidates);
  const LinkCandidates* remote = remote_set_.find_link(path.remote->link);
  const std::optional<Duration> remote_delay = get_pool_delay(remote);
  const Duration detour = path.is_relayed()
                              ? get_relay_detour(path.local->candidates, path.remote->binding)
                              : get_shortest_detour(path.local->candidates, remote);
  path.estimate.set_initial_delay(
      local_delay.value_or(kDefaultPoolDelay) + remote_delay.value_or(kDefaultPoolDelay) + detour,
      local_delay && remote_delay);
}

void PathTable::pair_candidate(SupervisedLink& link, RemoteCandidate& candidate) {
  const auto existing = std::ranges::find_if(
      paths_, [&](const auto& path) { return path->local == &link && path->remote == &candidate; });
  std::optional<PairPriority> priority;
  if (candidate.kind == CandidateKind::kRelay) {
    // A mesh link rarely reaches the pool, so it counts only once a server has answered on it.
    const bool is_unproven_mesh =
        link.config.kind == LinkKind::kMesh && link.candidates.pool_delay == Duration{};
    if (link.reaches_pool() && !is_unproven_mesh) priority = PairPriority::kNormal;
  } else if (existing != paths_.end() || paths_.size() < kMaxPathCount) {
    priority = rate_direct_pair(link, links_.get_candidate_set(), candidate.address,
                                *remote_set_.find_link(candidate.link), remote_set_);
  }
  if (priority) {
    (existing == paths_.end() ? add_path(link, candidate) : **existing).priority = *priority;
  } else if (existing != paths_.end() && !(*existing)->was_answered()) {
    paths_.erase(existing);
  }
}

Path& PathTable::add_path(SupervisedLink& link, RemoteCandidate& candidate) {
  ++revision_;
  return *paths_.emplace_back(std::make_unique<Path>(
      Path{.id = PathId{next_path_id_++}, .local = &link, .remote = &candidate}));
}

void PathTable::remove_local_link(const SupervisedLink& link) {
  std::erase_if(paths_, [&](const auto& path) { return path->local == &link; });
  ++revision_;
}

void PathTable::restart_route(RemoteCandidate& candidate, TimePoint now) {
  const auto has_failed = [&](const auto& path) {
    return path->remote == &candidate && (path->is_overdue() || !path->has_lease(now));
  };
  if (std::erase_if(paths_, has_failed) == 0) return;
  candidate.unanswered_challenge_count = 0;
  if (candidate.relay_lease.has_unanswered_media() || !candidate.relay_lease.is_valid(now)) {
    candidate.relay_lease.grant_route(/*needs_recent_proof=*/true, now);
  }
}

void PathTable::resume_route(LinkId remote_link, TimePoint now) {
  RemoteCandidate* nearest = nullptr;
  for (const auto& candidate : candidates_) {
    if (candidate->kind != CandidateKind::kRelay || candidate->link != remote_link) continue;
    if (nearest == nullptr || candidate->binding.extra_delay < nearest->binding.extra_delay)
      nearest = candidate.get();
  }
  if (nearest == nullptr || !nearest->relay_lease.has_unanswered_media()) return;
  nearest->relay_lease.grant_route(/*needs_recent_proof=*/true, now);
  ++revision_;
}

void PathTable::resume_heard_link(LinkId remote_link, TimePoint now) {
  if (std::ranges::any_of(get_paths(), [&](const Path& path) {
        return path.remote->link == remote_link && path.has_lease(now);
      }))
    return;
  for (const auto& candidate : candidates_) {
    if (candidate->kind != CandidateKind::kRelay || candidate->link != remote_link) continue;
    candidate->relay_lease.grant_route(/*needs_recent_proof=*/true, now);
    ++revision_;
  }
}

void PathTable::require_new_proofs(TimePoint now) {
  for (Path& path : get_paths()) {
    if (!path.has_lease(now)) continue;
    if (path.is_relayed()) {
      path.remote->relay_lease.grant_route(/*needs_recent_proof=*/true, now);
      // The relay would hold the first frames for its proof. An answered challenge replaces that.
      path.is_check_requested |= path.role != PathRole::kOther;
    } else {
      path.direct_lease.revoke();
      path.is_check_requested = true;
    }
  }
  ++revision_;
}

void PathTable::invalidate_remapped_paths(TimePoint now) {
  for (Path& path : get_paths()) {
    // The mapping changed before the request that revealed it, about one round trip ago.
    if (path.local->is_remapped && path.was_answered() && may_cross_nat(path))
      path.record_timeout(now - path.estimate.get_base_rtt(), now);
  }
  ++revision_;
}

void PathTable::restart_link_checks(const SupervisedLink& link) {
  for (Path& path : get_paths()) {
    if (path.local == &link && path.unanswered_challenge_count > 0) restart_checks(path);
  }
  ++revision_;
}

Path& PathTable::ensure_direct_path(SupervisedLink& link, const SocketAddress& address,
                                    std::optional<LinkId> remote_link) {
  Path* path = find_direct_path(link, address);
  if (path == nullptr) {
    auto candidate = std::ranges::find_if(candidates_, [&](const auto& other) {
      return other->address == address && other->kind != CandidateKind::kRelay &&
             other->link == remote_link.value_or(other->link);
    });
    if (candidate == candidates_.end()) {
      evict_learned_candidate();
      candidates_.push_back(std::make_unique<RemoteCandidate>(
          RemoteCandidate{.kind = remote_link ? CandidateKind::kReflexive : CandidateKind::kHost,
                          .link_kind = link.config.kind,
                          .has_known_link = false,
                          .address = address}));
      candidate = std::prev(candidates_.end());
    }
    path = &add_path(link, **candidate);
    set_initial_delay(*path);
  }
  if (remote_link && !path->remote->has_known_link) {
    path->remote->link = *remote_link;
    path->remote->has_known_link = true;
    describe_remote_link(*path->remote);
    set_initial_delay(*path);
  }
  return *path;
}

void PathTable::evict_learned_candidate() {
  const auto is_learned = [](const auto& candidate) { return !candidate->is_announced; };
  if (std::ranges::count_if(candidates_, is_learned) < kMaxLearnedCandidateCount) return;
  const auto get_answer_time = [this](const auto& candidate) {
    if (candidate->is_announced) return kNever;
    TimePoint answer_time = kDistantPast;
    for (const Path& path : get_paths()) {
      if (path.remote == candidate.get())
        answer_time = std::max(answer_time, path.answered_send_time);
    }
    return answer_time;
  };
  const RemoteCandidate* oldest = std::ranges::min_element(candidates_, {}, get_answer_time)->get();
  remove_candidates([oldest](const RemoteCandidate& candidate) { return &candidate == oldest; });
}

}  // namespace roamlink
