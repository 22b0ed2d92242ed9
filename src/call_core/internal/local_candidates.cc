#include "call_core/internal/local_candidates.h"

#include <algorithm>

#include "call_core/link_description.h"

namespace roamlink::call_core {
namespace {

/// Returns `link` without its port mapping if the servers observe another public IP address. A
/// router does not announce that its address has changed.
LocalLink remove_stale_mapping(LocalLink link, const LinkReachability& reachability) {
  std::optional<SocketAddress>& mapped = link.config.mapped_address;
  for (const SocketAddress& observed : reachability.reflexive_addresses) {
    if (mapped && mapped->get_family() == observed.get_family() && !mapped->has_same_ip(observed))
      mapped.reset();
  }
  return link;
}

}  // namespace

CandidateChange LocalCandidates::update_set(LinkTable& links, const DirectoryClient& directory,
                                            TimePoint now) {
  const auto is_down = [&](const LocalLink* link) {
    return links.get_monitor(link->get_id()).get_health().get_state() == LinkState::kDown;
  };
  for (const LocalLink* link : links.get_links()) {
    const Duration hidden_queue = links.get_monitor(link->get_id()).get_hidden_queue();
    is_stale_ |= std::exchange(hidden_queues_.at(to_underlying(link->get_id())), hidden_queue) !=
                 hidden_queue;
    is_stale_ |= link->is_silent() != is_down(link);
  }
  if (!std::exchange(is_stale_, false)) return CandidateChange::kNone;

  CandidateChange change = links.get_links().size() == set_.links.size()
                               ? CandidateChange::kNone
                               : CandidateChange::kRemoval;
  set_.links.clear();
  for (const LocalLink* link : links.get_links()) {
    const LinkId id = link->get_id();
    LinkReachability reachability = directory.get_reachability(id);
    reachability.min_server_rtt -= hidden_queues_.at(to_underlying(id));
    LinkCandidates candidates =
        describe_link(remove_stale_mapping(*link, reachability), reachability, is_down(link));
    change = std::max(change, classify_change(link->candidates, candidates));
    rebind_time_ = std::max(rebind_time_, reachability.rebind_time);
    if (link->is_silent() && !candidates.is_silent) links.find_link(id)->return_time = now;
    // A NAT often changes the mappings of all its phones, whose recoveries then share the link.
    if (is_nat_rebind(link->candidates, candidates)) links.handle_move(id, now);
    set_.links.push_back(candidates);
    links.find_link(id)->candidates = std::move(candidates);
  }
  if (change != CandidateChange::kNone) encoded_set_ = encode_next_version(set_);
  return change;
}

}  // namespace roamlink::call_core
