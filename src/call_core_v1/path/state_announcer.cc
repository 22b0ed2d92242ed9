#include "path/state_announcer.h"

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

// A new link's reflexive addresses follow within one RTT, and share an announcement.
constexpr Duration kAdditionDelay = 150ms;
// After a move they serve only the direct paths, whose exploration waits longer without voice.
constexpr Duration kAdditionDelayAfterMove = 2s;
// A lost announcement delays a peer that waits to talk by this much. The next takes another relay.
constexpr Duration kHedgeDelay = 100ms;
// The bindings and registry updates of a crew's new links go before announcements to silent peers.
constexpr Duration kMinSilentDelay = 300ms;
constexpr Duration kMaxSilentJitter = 400ms;
constexpr Duration kRetryInterval = 220ms;
constexpr Duration kSilentRetryInterval = 800ms;
constexpr Duration kMaxRetryInterval = 2s;
// With no session, only the closing of the last call remains to be announced.
constexpr std::uint32_t kMaxIdleAttemptCount = 6;

/// Returns the links of `set` that have relay bindings.
std::bitset<kMaxLinkCount> get_bound_links(const CandidateSet& set) {
  std::bitset<kMaxLinkCount> links;
  for (const LinkCandidates& link : set.links)
    links[to_underlying(link.id)] = !link.bindings.empty();
  return links;
}

}  // namespace

bool StateAnnouncer::has_new_candidates() const {
  return context_.links.get_candidate_set().version > acknowledged_.candidate_version &&
         !context_.defects.waits_for_registry;
}

ByteView StateAnnouncer::encode_candidate_update() {
  CandidateSet set = context_.links.get_candidate_set();
  for (LinkCandidates& link : set.links) {
    const SupervisedLink* local = context_.links.find_link(link.id);
    link.is_unchanged =
        local != nullptr && local->address_version <= acknowledged_.candidate_version;
  }
  // The peer drops its routes to the other links, also if a newer set exists when it acknowledges.
  routed_links_ &= get_bound_links(set);
  candidate_update_ = encode_candidate_set(set);
  return candidate_update_;
}

void StateAnnouncer::schedule_announcement(TimePoint time) {
  announce_time_ = std::min(announce_time_, time);
  attempt_count_ = 0;
}

void StateAnnouncer::handle_candidate_change(CandidateChange change, TimePoint now) {
  // Other changes travel with the next check, or when voice makes them worth a packet.
  if (change == CandidateChange::kAddition) has_deferred_addition_ = true;
  if (change < CandidateChange::kReturn) {
    if (announce_time_ == kNever && is_unreachable()) schedule_announcement(now);
    return;
  }
  schedule_announcement(now);
  candidate_send_time_ = kDistantPast;
  silent_announce_time_ =
      now + kMinSilentDelay + generate_jitter(context_.random, kMaxSilentJitter);
  reachable_version_ = context_.links.get_candidate_set().version;
}

void StateAnnouncer::set_call_list(const CallList& list, TimePoint now) {
  call_version_ = list.version;
  call_list_ = encode_call_list(list);
  offered_numbers_.clear();
  for (const CallEntry& entry : list.calls) {
    if (entry.is_offer) offered_numbers_.push_back(entry.number);
  }
  schedule_announcement(now);
}

void StateAnnouncer::set_call_list_withheld(bool is_withheld, TimePoint now) {
  if (is_call_list_withheld_ && !is_withheld && has_new_calls()) schedule_announcement(now);
  is_call_list_withheld_ = is_withheld;
}

void StateAnnouncer::handle_acknowledgement(const StateAcknowledgement& acknowledgement) {
  if (acknowledgement.candidate_version > acknowledged_.candidate_version) {
    const CandidateSet& set = context_.links.get_candidate_set();
    const std::bitset<kMaxLinkCount> links = get_bound_links(set);
    routed_links_ =
        acknowledgement.candidate_version == set.version ? links : links & routed_links_;
  }
  acknowledged_.candidate_version =
      std::max(acknowledged_.candidate_version, acknowledgement.candidate_version);
  acknowledged_.call_version = std::max(acknowledged_.call_version, acknowledgement.call_version);
  if (has_new_calls() || acknowledged_.candidate_version < reachable_version_) return;
  announce_time_ = kNever;
  has_deferred_addition_ = has_new_candidates();
}

void StateAnnouncer::send_call_list(Path& path, RealtimePayload& payload, TimePoint now) {
  if (!has_new_calls() || is_call_list_withheld_) return;
  const bool is_required = std::ranges::any_of(payload.frames, [this](const VoiceFrame& frame) {
    return std::ranges::count(offered_numbers_, frame.call) > 0;
  });
  // A packet with a list cannot be shared with other listeners.
  if (prefers_fan_out_ && !is_required) return;
  if (estimate_encoded_size(payload) + call_list_.size() <= kMinMtuPayloadSize) {
    payload.call_list = call_list_;
  } else if (is_required) {
    RealtimePayload announcement{.call_list = call_list_};
    sender_.send_realtime(path, announcement, now);
  }
}

void StateAnnouncer::attach_call_list(RealtimePayload& payload) const {
  if (has_new_calls() && !is_call_list_withheld_ &&
      estimate_encoded_size(payload) + call_list_.size() <= kMaxRealtimePayloadSize) {
    payload.call_list = call_list_;
  }
}

void StateAnnouncer::attach_state(RealtimePayload& payload, TimePoint now) {
  attach_call_list(payload);
  if (!has_new_candidates() || now - candidate_send_time_ < kRetryInterval) return;
  const ByteView candidate_set = encode_candidate_update();
  if (!payload.call_list.empty() &&
      estimate_encoded_size(payload) + candidate_set.size() > kMinMtuPayloadSize) {
    omits_call_list_ = !omits_call_list_;
    if (!omits_call_list_) return;
    payload.call_list = {};
  }
  if (estimate_encoded_size(payload) + candidate_set.size() <= kMaxRealtimePayloadSize) {
    payload.candidate_set = candidate_set;
    candidate_send_time_ = now;
  }
}

void StateAnnouncer::attach_all_state(RealtimePayload& payload, TimePoint now) {
  candidate_send_time_ = kDistantPast;
  attach_state(payload, now);
}

bool StateAnnouncer::is_unreachable() const {
  return acknowledged_.candidate_version < reachable_version_ &&
         std::ranges::none_of(context_.links.get_links(), [this](const SupervisedLink* link) {
           return routed_links_.test(to_underlying(link->get_id())) && link->reaches_pool() &&
                  !link->is_silent();
         });
}

bool StateAnnouncer::has_unrouted_link() const {
  return std::ranges::any_of(context_.links.get_links(), [this](const SupervisedLink* link) {
    return is_unannounced(*link) && !routed_links_.test(to_underlying(link->get_id())) &&
           !is_virtual_link(link->get_id());
  });
}

bool StateAnnouncer::is_unannounced(const SupervisedLink& link) const {
  return link.move_version > acknowledged_.candidate_version && link.reaches_pool() &&
         !link.is_silent();
}

void StateAnnouncer::advance(const PathSelector& selector, const PathDemand& demand,
                             TimePoint now) {
  prefers_fan_out_ = demand.prefers_fan_out && !selector.is_recovering();
  // The peer needs the reflexive addresses to open the direct paths that replace slow relays.
  const bool needs_direct_paths = has_new_candidates() && selector.may_have_slow_relays();
  if (has_deferred_addition_ && (demand.has_media() || needs_direct_paths)) {
    has_deferred_addition_ = false;
    const TimePoint move_time = selector.is_recovering() ? now : selector.get_move_time();
    const TimePoint settled_time =
        needs_direct_paths || demand.has_voice ? now : move_time + kAdditionDelayAfterMove;
    announce_time_ = std::min(announce_time_, std::max(now + kAdditionDelay, settled_time));
  }
  if (is_paced_ && demand.has_media() && announce_time_ != kNever) announce_time_ = now;
  if (now < announce_time_) return;
  is_paced_ = false;
  const bool needs_candidates =
      needs_direct_paths ||
      (has_new_candidates() && (demand.has_media() || is_unreachable() || has_unrouted_link()));
  const bool is_needed = demand.has_sessions
                             ? needs_candidates || has_new_calls()
                             : has_new_calls() && attempt_count_ < kMaxIdleAttemptCount;
  if (!is_needed) {
    has_deferred_addition_ |= has_new_candidates() && !demand.has_media();
    announce_time_ = kNever;
    return;
  }
  const bool is_urgent = demand.has_voice || has_new_calls();
  // While paths are searched, those packets carry the state.
  if (attempt_count_ < 2 || is_urgent || !selector.is_recovering()) {
    const ControlClass control_class =
        is_urgent || demand.has_transfers ? ControlClass::kUrgent : ControlClass::kOverdue;
    const bool is_silent = control_class == ControlClass::kOverdue;
    announce_time_ = is_silent && now < silent_announce_time_
                         ? silent_announce_time_
                         : send_announcement(selector, control_class, now);
    is_paced_ = is_silent && announce_time_ > now;
    if (is_paced_) return;
  }
  const Duration interval =
      is_urgent ? kRetryInterval * (1 + attempt_count_ / 3) : kSilentRetryInterval;
  const bool is_hedged = attempt_count_++ == 0 && demand.has_voice && !demand.is_talking;
  announce_time_ = now + (is_hedged ? kHedgeDelay : std::min(interval, kMaxRetryInterval));
}

TimePoint StateAnnouncer::send_announcement(const PathSelector& selector,
                                            ControlClass control_class, TimePoint now) {
  RealtimePayload payload;
  TimePoint retry_time = kNever;
  const auto admit_packet = [&](SupervisedLink& link) {
    const TimePoint time = sender_.reserve_control(link, control_class, now);
    if (time <= now && retry_time > now) attach_all_state(payload, now);
    retry_time = std::min(retry_time, time);
    return time <= now;
  };
  // A new link suggests that the old ones have failed, so it announces itself. The home servers
  // copy the packet to all of the peer's links, which may have changed too.
  const auto& links = context_.links.get_links();
  const bool has_new_link = std::ranges::any_of(
      links, [this](const SupervisedLink* link) { return is_unannounced(*link); });
  Path* active = selector.get_active();
  if (has_new_link && (attempt_count_ % 3 != 2 || active == nullptr)) {
    for (SupervisedLink* link : links) {
      if (is_unannounced(*link) && admit_packet(*link))
        sender_.send_addressed_realtime(*link, payload, now);
    }
  } else if (active != nullptr) {
    const PathSelector::Paths& standbys = selector.get_standbys();
    const bool uses_standby = attempt_count_ % 2 == 1 && !standbys.empty();
    Path& path = uses_standby ? *standbys.front() : *active;
    if (admit_packet(*path.local)) sender_.send_realtime(path, payload, now);
  } else {
    // The packets of the search for a path carry the state instead.
    candidate_send_time_ = kDistantPast;
    return now;
  }
  return retry_time;
}

}  // namespace roamlink
