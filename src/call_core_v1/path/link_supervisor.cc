#include "path/link_supervisor.h"

#include <algorithm>

#include "call_core/link_description.h"

namespace roamlink {
namespace {

// Many connections notice one failure at about the same time, and share one probe.
constexpr Duration kMinProbeInterval = 400ms;
// A link that has been heard since its last probe and is quiet again has had a new failure.
constexpr Duration kAnsweredProbeInterval = 200ms;
// A link that is heard can have lost only its NAT mappings, which is rare. A gateway's link is
// probed as rarely, and only on suspicion, since that loads a crewmate's uplink.
constexpr Duration kRecentReceptionAge = 50ms;
constexpr Duration kHeardProbeInterval = 3s;
// Covers jitter, a loss burst and one repetition of the proof.
constexpr Duration kProbeMargin = 120ms;
// A working standby is heard more often than this during a talkspurt, so it is never polled.
constexpr Duration kUnheardDuration = 1700ms;
// A link that carries frames or their feedback is heard more often than this.
constexpr Duration kSpareLinkSilence = 130ms;
// A link that returns silently is a standby again within a second, for 1.5% of one stream's bytes.
constexpr Duration kPollInterval = 600ms;
// A link on which a peer was heard this recently works, even if no server answers on it.
constexpr Duration kPeerEvidenceDuration = 5s;

bool lacks_capacity(const SupervisedLink& link, TimePoint now) {
  return link.budget.is_congested(now) || link.overload.is_overloaded(now) ||
         is_gateway_link(link.get_id());
}

}  // namespace

void LinkSupervisor::add_link(LinkId id, const LinkConfig& config, TimePoint now) {
  if (last_generation_ > 0 && std::ranges::all_of(links_, &SupervisedLink::is_silent))
    loss_time_ = now;
  // A new link often replaces one that has failed silently.
  for (SupervisedLink* link : links_) {
    if (!is_gateway_link(link->get_id())) probe_link(*link, now);
  }
  std::unique_ptr<SupervisedLink>& slot = slots_.at(to_underlying(id));
  slot = std::make_unique<SupervisedLink>();
  slot->candidates = {.id = id, .kind = config.kind};
  slot->generation = ++last_generation_;
  slot->probe_time = slot->poll_time = slot->spare_probe_time = now;
  local_links_.insert(local_links_.begin(), slot.get());
  links_.insert(links_.begin(), slot.get());
  set_connection_count(connection_count_, kDistantPast);
  update_link(id, config, now);
}

void LinkSupervisor::update_link(LinkId id, const LinkConfig& config, TimePoint now) {
  find_link(id)->config = config;
  directory_.add_link(id, config, now);
  is_stale_ = true;
}

void LinkSupervisor::remove_link(LinkId id, TimePoint now) {
  std::erase(links_, find_link(id));
  std::erase(local_links_, find_link(id));
  slots_.at(to_underlying(id)).reset();
  directory_.remove_link(id, now);
  loss_time_ = now;
  is_stale_ = true;
}

void LinkSupervisor::set_connection_count(std::size_t connection_count, TimePoint now) {
  connection_count_ = connection_count;
  for (SupervisedLink* link : links_) link->control.set_connection_count(connection_count, now);
}

void LinkSupervisor::poll_link(SupervisedLink& link, TimePoint now) {
  if (lacks_capacity(link, now) ||
      now - std::max(link.probe_time, link.poll_time) < kAnsweredProbeInterval)
    return;
  link.poll_time = now;
  directory_.poll_relay(link.get_id(), now);
}

void LinkSupervisor::probe_link(SupervisedLink& link, TimePoint now) {
  const bool is_rare = lacks_capacity(link, now) || now - link.receive_time < kRecentReceptionAge;
  const Duration interval =
      link.receive_time > link.probe_time ? kAnsweredProbeInterval : kMinProbeInterval;
  if (now - link.probe_time < (is_rare ? kHeardProbeInterval : interval)) {
    if (!is_rare && link.receive_time > link.probe_time)
      link.deferred_probe_time = link.probe_time + interval;
    // Packets from the LAN, or from a peer that knows the new address, also arrive after a rebind.
    if (is_rare) poll_link(link, now);
    return;
  }
  link.probe_time = now;
  link.deferred_probe_time = kNever;
  directory_.refresh_bindings(link.get_id(), now);
  const std::optional<Duration> rtt = directory_.get_reachability(link.get_id()).server_rtt;
  if (rtt && !link.is_silent() && pool_loss_time_ == kNever) {
    link.probe_timeout = std::min(link.probe_timeout, now + *rtt * 3 / 2 + kProbeMargin);
  }
}

bool LinkSupervisor::has_overloaded_return(TimePoint time, TimePoint now) const {
  return std::ranges::any_of(links_, [&](const SupervisedLink* link) {
    const LinkReachability& reachability = directory_.get_reachability(link->get_id());
    // A full queue may drop every request, and then leaves no sample of its delay.
    return link->return_time > time && !link->is_silent() &&
           (link->overload.is_overloaded(now) || reachability.queueing_delay > kProbeMargin ||
            (!reachability.is_responsive && link->pool_return_time > time));
  });
}

void LinkSupervisor::probe_spare_links(TimePoint now) {
  for (SupervisedLink* link : links_) {
    if (link->is_silent() || !link->reaches_pool() || is_gateway_link(link->get_id()) ||
        now - link->receive_time < kSpareLinkSilence ||
        now - link->spare_probe_time < kPollInterval) {
      continue;
    }
    link->spare_probe_time = link->poll_time = now;
    directory_.poll_relay(link->get_id(), now);
  }
}

void LinkSupervisor::poll_unheard_links(TimePoint now) {
  for (SupervisedLink* link : links_) {
    if (is_gateway_link(link->get_id()) || now - link->receive_time < kUnheardDuration ||
        now - link->poll_time < kPollInterval)
      continue;
    link->poll_time = now;
    if (!is_unrouted_bridge(link->config, directory_.get_reachability(link->get_id())))
      directory_.poll_relay(link->get_id(), now);
  }
}

LinkCandidates LinkSupervisor::describe_link(const SupervisedLink& link, TimePoint now) const {
  const LinkReachability& reachability = directory_.get_reachability(link.get_id());
  const bool stays_silent = link.is_silent() && link.receive_time < link.probe_time;
  const bool is_unheard =
      !reachability.is_responsive && now - link.receive_time >= kPeerEvidenceDuration;
  return roamlink::describe_link(link, reachability,
                                 stays_silent || is_unheard || now >= link.probe_timeout);
}

CandidateChange LinkSupervisor::update_candidates(SupervisedLink& link, TimePoint now) {
  LinkCandidates candidates = describe_link(link, now);
  const CandidateChange change = classify_change(link.candidates, candidates);
  if (is_newly_reachable(link.candidates, candidates)) {
    link.move_version = candidate_set_.version + 1;
  }
  rebind_time_ = std::max(rebind_time_, directory_.get_reachability(link.get_id()).rebind_time);
  link.is_remapped = is_nat_rebind(link.candidates, candidates);
  if (link.is_remapped) loss_time_ = now;
  LinkCandidates previous = link.candidates;
  previous.is_silent = candidates.is_silent;
  if (previous != candidates || link.address_version == 0)
    link.address_version = candidate_set_.version + 1;
  if (candidates.is_silent && !link.is_silent()) {
    link.probe_time = loss_time_ = now;
    link.probe_timeout = kNever;
  }
  const bool is_responsive = directory_.get_reachability(link.get_id()).is_responsive;
  if (is_responsive && !link.was_responsive) link.pool_return_time = now;
  link.was_responsive = is_responsive;
  if (!candidates.is_silent && !is_responsive) {
    evidence_timeout_ = std::min(evidence_timeout_, link.receive_time + kPeerEvidenceDuration);
  }
  link.candidates = std::move(candidates);
  return change;
}

bool LinkSupervisor::is_pool_unresponsive() const {
  return has_reached_pool() && std::ranges::none_of(links_, [this](const SupervisedLink* link) {
           return link->reaches_pool() && directory_.get_reachability(link->get_id()).is_responsive;
         });
}

CandidateChange LinkSupervisor::advance(TimePoint now) {
  if (!is_stale_ && now < get_next_timeout()) return CandidateChange::kNone;
  for (SupervisedLink* link : links_) {
    if (now < link->deferred_probe_time) continue;
    link->deferred_probe_time = kNever;
    probe_link(*link, now);
  }
  is_stale_ = false;
  CandidateChange change = links_.size() == candidate_set_.links.size() ? CandidateChange::kNone
                                                                        : CandidateChange::kRemoval;
  candidate_set_.links.clear();
  evidence_timeout_ = kNever;
  for (SupervisedLink* link : links_) {
    change = std::max(change, update_candidates(*link, now));
    candidate_set_.links.push_back(link->candidates);
  }
  const bool had_pool = pool_loss_time_ == kNever;
  pool_loss_time_ = is_pool_unresponsive() ? std::min(pool_loss_time_, now) : kNever;
  if (change != CandidateChange::kNone) {
    encoded_candidate_set_ = encode_next_version(candidate_set_);
  }
  // The bindings stay in the set, but connections must plan without them.
  return had_pool && pool_loss_time_ != kNever ? std::max(change, CandidateChange::kRemoval)
                                               : change;
}

TimePoint LinkSupervisor::get_next_timeout() const {
  TimePoint timeout = evidence_timeout_;
  for (const SupervisedLink* link : links_)
    timeout = std::min({timeout, link->probe_timeout, link->deferred_probe_time});
  return timeout;
}

}  // namespace roamlink
