#include "relay/downlink.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "relay/send_queue.h"

namespace roamlink {
namespace {

// Two of the intervals at which media requests reports.
constexpr Duration kReportLifetime = 560ms;
// Without a report, the ranks may be outdated. Further links are tried after this long.
constexpr Duration kStartTimeout = 100ms;
// A copy that arrives later has missed the usual deadline, and the listener discards it.
constexpr Duration kDuplicateWindow = 200ms;
constexpr Duration kFrameInterval = 20ms;
constexpr Duration kMaxEstimatedInterval = 3 * kFrameInterval;

TimePoint get_unanswered_time(const Binding& binding, const Downlink::Packet& packet) {
  return std::min(binding.hop->get_unanswered_time(binding.link, packet.delivery.handover),
                  binding.hop->get_unanswered_time(binding.link, packet.delivery.shared_media));
}

/// A gateway delivers to an address of the listener that the relay does not see. That may be the
/// address behind any other binding, or that of a direct path, so all have one limit.
Downlink::Packet add_shared_media(Downlink::Packet packet, const Downlink::Context& context) {
  if (std::ranges::none_of(context.bindings, is_gateway_link, &Binding::link)) return packet;
  HandoverRecord& shared = packet.delivery.shared_media = {};
  if (const HandoverRecord& handover = packet.delivery.handover; handover.suspended_links != 0)
    shared = {.unanswered_time = kDistantPast, .receive_time = handover.receive_time};
  for (const Binding* binding : context.bindings) binding->hop->share_unanswered_media(shared);
  return packet;
}

LimitExtension get_extension(const Downlink::Packet& packet) {
  if (!packet.delivery.options.allows_long_timeout) return LimitExtension::kNone;
  return packet.is_realtime() ? LimitExtension::kCurrentRtt : LimitExtension::kBaseRtt;
}

/// Returns when unanswered media suspends `binding`, if `packet` is sent at `now`.
TimePoint get_suspension_time(const Binding& binding, const Downlink::Packet& packet,
                              TimePoint now) {
  const TimePoint unanswered_time = std::min(get_unanswered_time(binding, packet), now);
  return unanswered_time +
         binding.hop->get_lease_rtt().get_limit(get_extension(packet), unanswered_time);
}

/// P1: returns the time from which `packet` must not be sent to the address of `binding`.
TimePoint get_expiry_time(const Binding& binding, const Downlink::Packet& packet, TimePoint now) {
  if (binding.has_moved) return kDistantPast;
  if (!packet.has_media()) return kNever;
  if (packet.header && !binding.covers_route(packet.header->connection_id)) return kDistantPast;
  return std::min(binding.proof_time + kMediaLeaseDuration,
                  get_suspension_time(binding, packet, now));
}

bool is_deliverable(const Binding& binding, const Downlink::Packet& packet, TimePoint now) {
  return now < get_expiry_time(binding, packet, now);
}

bool is_better_link(const Binding* left, const Binding* right) {
  if (left->hop->is_better_than(*right->hop)) return true;
  return !right->hop->is_better_than(*left->hop) && left->link < right->link;
}

void request_proof(const Binding& binding, const Downlink::Context& context) {
  if (!binding.has_moved && binding.hop->try_start_proof_request(context.now))
    context.output.request_proof(binding, context.now);
}

/// Returns whether only a proof can make or keep `binding` usable for `packet` and what follows.
bool needs_proof(const Binding& binding, const Downlink::Packet& packet, TimePoint now) {
  // An idle device is then ready for the media that may follow.
  if (!packet.has_media()) return now - binding.proof_time >= kMediaLeaseDuration;
  return !is_deliverable(binding, packet, now) || binding.hop->has_report_timed_out(now);
}

/// Returns whether the handover of `packet` soon suspends `binding`, which has no media to report.
bool is_handover_expiring(const Binding& binding, Downlink::Packet packet, TimePoint now) {
  // A link in use always has media in flight, which must not cost its standby a proof.
  packet.delivery.shared_media = {};
  return !binding.hop->has_unanswered_media() && get_unanswered_time(binding, packet) != kNever &&
         binding.hop->is_answer_due(get_suspension_time(binding, packet, now), now);
}

std::uint64_t read_last_bytes(ByteView packet) {
  const std::size_t size = std::min(packet.size(), sizeof(std::uint64_t));
  return ByteReader(packet.last(size)).read<std::uint64_t>(size);
}

}  // namespace

std::optional<DownlinkStatus> Downlink::get_status(TimePoint now) const {
  if (now - report_time_ >= kReportLifetime) return std::nullopt;
  return status_;
}

bool Downlink::is_unconfirmed(const Binding& binding, TimePoint now) const {
  return now - report_time_ >= kReportLifetime || binding.hop->get_answer_time() < start_time_;
}

DownlinkState Downlink::get_state(const Binding& preferred, const Packet& packet,
                                  TimePoint now) const {
  if (is_unconfirmed(preferred, now)) return DownlinkState::kStarting;
  const bool has_failed = preferred.hop->is_overdue() || preferred.hop->has_report_timed_out(now) ||
                          !is_deliverable(preferred, packet, now);
  return has_failed ? DownlinkState::kFailingOver : DownlinkState::kConfirmed;
}

Downlink::Selection Downlink::select_links(const Packet& packet, const Context& context) const {
  const std::span<Binding*> bindings = context.bindings;
  const TimePoint now = context.now;
  // The sender of transfer control cannot tell which link works, since no report answers it.
  if (!packet.is_realtime() && (packet.has_media() || !packet.header)) {
    const auto named = std::ranges::find(bindings, packet.delivery.link, &Binding::link);
    return named == bindings.end() ? Selection{} : Selection{{*named}};
  }
  if (bindings.size() < 2) return {{bindings.begin(), bindings.end()}};
  std::ranges::sort(bindings, is_better_link);
  Binding* const preferred = bindings[0];
  Binding* const second = bindings[1];
  const DownlinkState state = get_state(*preferred, packet, now);
  const FlowOptions& options = packet.delivery.options;
  // A copy would only double the load of the link that its direct primary reaches.
  if (options.is_copy && options.primary_link == second->link) return {{preferred}};
  if (state == DownlinkState::kConfirmed) {
    if (second->hop->get_rank() > LinkRank::kStandby || !packet.has_media()) return {{preferred}};
    if (options.is_copy && options.primary_link != preferred->link) return {{preferred}};
    if (options.is_copy && is_deliverable(*second, packet, now)) return {{second}};
    if (status_.has_copy_standby || options.is_emergency) return {{preferred, second}};
    return {{preferred}, second};
  }

  const bool is_starting = state == DownlinkState::kStarting;
  Links links{preferred};
  if (!is_starting || second->hop->get_rank() != LinkRank::kLastResort) links.push_back(second);
  const auto is_failing = [&](const Binding* binding) {
    return !is_deliverable(*binding, packet, now) ||
           (is_starting && packet.has_media() &&
            get_unanswered_time(*binding, packet) <= now - kStartTimeout);
  };
  if (std::ranges::all_of(links, is_failing)) links.assign(bindings.begin(), bindings.end());
  // The direct primary of a copy already takes one link.
  if (const FlowOptions& options = packet.delivery.options; options.is_copy) {
    const auto* taken = std::ranges::find(links, options.primary_link, &Binding::link);
    if (taken != links.end() && links.size() > 1) links.erase(taken);
  }
  return {std::move(links)};
}

bool Downlink::send_packet(const Packet& original, LinkMask& sent_links,
                           const Context& context) const {
  const TimePoint now = context.now;
  const Packet packet = add_shared_media(original, context);
  const Selection selection = select_links(packet, context);
  const Duration interval = packet.delivery.interval.value_or(Duration::zero());
  // A congested listener reports less often, and a lost report then delays a packet or two.
  // Media with a long deadline tolerates queues, in which its reports are late anyway.
  const bool saves_reports = status_.is_congested && !packet.delivery.options.allows_long_timeout;
  const TimePoint request_time = saves_reports ? now - kFrameInterval : now + interval;
  bool has_link = false;
  for (Binding* binding : selection.selected) {
    // The proof request goes second, so that its answer covers the packet.
    const bool is_proof_needed = needs_proof(*binding, packet, now);
    const TimePoint expiry_time = get_expiry_time(*binding, packet, now);
    has_link |= now < expiry_time;
    if (now < expiry_time && (sent_links & get_link_bit(binding->link)) == 0) {
      sent_links |= get_link_bit(binding->link);
      HopLink& hop = *binding->hop;
      // Frames with a long deadline are still of use when jitter delays the answers.
      const LimitExtension extension = get_extension(packet);
      const bool allows_jitter = extension == LimitExtension::kCurrentRtt;
      const bool is_due =
          is_unconfirmed(*binding, now) ||
          hop.is_answer_due(get_suspension_time(*binding, packet, now),
                            request_time + (allows_jitter ? hop.get_extra_rtt() : Duration{}));
      const bool requests_report =
          packet.has_media() && hop.needs_report(is_due, extension, interval, now);
      context.output.send_packet(
          *binding, packet, hop.record_packet(packet.has_media(), requests_report, interval, now),
          expiry_time);
    }
    if (is_proof_needed) request_proof(*binding, context);
  }
  // The report for the standby's last packets may still be in flight.
  if (const Binding* standby = selection.idle_standby;
      standby != nullptr && (is_handover_expiring(*standby, packet, now) ||
                             !is_deliverable(*standby, packet, now - kProofRequestInterval))) {
    request_proof(*standby, context);
  }
  return has_link;
}

bool Downlink::forward_packet(const Packet& packet, const Context& context) {
  input_time_ = context.now;
  if (packet.has_media() && context.now - packet.arrival_time > SendQueue::kMaxMediaAge) {
    ++context.stats.expired_count;
    return true;
  }
  if (packet.has_media() && packet.is_realtime()) return forward_voice(packet, context);
  LinkMask sent_links = 0;
  return send_packet(packet, sent_links, context);
}

bool Downlink::forward_voice(Packet packet, const Context& context) {
  const TimePoint now = context.now;
  remove_old_packets(now);
  const PacketKey key{packet.sender_serial, read_last_bytes(packet.bytes)};
  if (const auto entry = sent_links_.find(key); entry != sent_links_.end()) {
    ++context.stats.duplicate_count;
    send_packet(packet, entry->second, context);
    return true;
  }

  if (!packet.delivery.interval)
    packet.delivery.interval = estimate_interval(packet.sender_serial, now);
  if (now > announced_time_ + kFrameInterval) start_time_ = now;
  LinkMask sent_links = 0;
  if (!send_packet(packet, sent_links, context)) return false;
  announced_time_ = std::max(announced_time_, now + *packet.delivery.interval);
  sent_links_.emplace(key, sent_links);
  stored_packets_.emplace_back(recent_packets_.emplace_back(key, now), packet,
                               Bytes(packet.bytes.begin(), packet.bytes.end()));
  return true;
}

void Downlink::remove_old_packets(TimePoint now) {
  while (!recent_packets_.empty() && (recent_packets_.size() >= kMaxRecentPacketCount ||
                                      now - recent_packets_.front().send_time > kDuplicateWindow)) {
    sent_links_.erase(recent_packets_.front().key);
    recent_packets_.pop_front();
  }
  while (stored_packets_.size() > std::min(recent_packets_.size(), kMaxStoredPacketCount - 1))
    stored_packets_.pop_front();
}

// The longest recent spacing, because one that is too short causes false overdue reports.
Duration Downlink::estimate_interval(std::uint32_t sender_serial, TimePoint now) const {
  Duration spacing{};
  TimePoint next_time = now;
  for (const StoredPacket& stored : stored_packets_ | std::views::reverse) {
    if (stored.packet.sender_serial != sender_serial) continue;
    spacing = std::max({spacing, next_time - stored.identity.send_time, kFrameInterval});
    next_time = stored.identity.send_time;
  }
  const Duration rounded = (spacing + kFrameInterval / 2) / kFrameInterval * kFrameInterval;
  return std::min(rounded, kMaxEstimatedInterval);
}

void Downlink::handle_probe(const Packet& probe, const Context& context) {
  const TimePoint now = context.now;
  input_time_ = now;
  const Packet packet = add_shared_media(probe, context);
  for (const Binding* binding : select_links(packet, context).selected) {
    if (is_handover_expiring(*binding, packet, now) || needs_proof(*binding, packet, now))
      request_proof(*binding, context);
  }
}

void Downlink::handle_report(const LinkReport& report, const Binding& binding,
                             const Context& context) {
  input_time_ = report_time_ = context.now;
  const Duration verified_queue_delay = std::exchange(status_, report.status).queue_delay;
  // A step of the listener's clock looks like a queue to it, until a proof gives it a round trip.
  if (binding.link != report.preferred_link || report.is_from_other_source) {
    status_.queue_delay = std::min(status_.queue_delay, verified_queue_delay);
  } else if (binding.hop->contradicts_queue(status_.queue_delay)) {
    status_.queue_delay = {};
    request_proof(binding, context);
  }
  for (const Binding* each : context.bindings) {
    LinkRank rank = std::max(each->hop->get_rank(), LinkRank::kOther);
    if (each->link == report.standby_link) rank = LinkRank::kStandby;
    if (each->link == report.preferred_link) rank = LinkRank::kPreferred;
    each->hop->set_rank(rank, context.now);
  }
  if (!report.is_overdue) return;
  ++context.stats.overdue_report_count;
  retransmit_voice(binding, context);
}

void Downlink::retransmit_voice(const Binding& failed_binding, const Context& context) {
  for (StoredPacket& stored : stored_packets_) {
    LinkMask& sent_links = sent_links_.at(stored.identity.key);
    const LinkMask previous_links = sent_links;
    if ((sent_links & get_link_bit(failed_binding.link)) == 0 ||
        stored.identity.send_time <= failed_binding.hop->get_answer_time() ||
        context.now - stored.packet.arrival_time > SendQueue::kMaxMediaAge) {
      continue;
    }
    stored.packet.bytes = stored.bytes;
    send_packet(stored.packet, sent_links, context);
    if (sent_links != previous_links) ++context.stats.retransmitted_count;
  }
}

void Downlink::describe_links(const Packet& packet, const Context& context,
                              FlowReport& report) const {
  const TimePoint now = context.now;
  // Without a status, the speaker judges the listener by the unanswered age, and tries another
  // relay.
  const auto is_silent = [&](const Binding* binding) {
    return binding->hop->has_report_timed_out(now) || !is_deliverable(*binding, packet, now);
  };
  if (status_.is_congested || !packet.is_realtime() ||
      !std::ranges::all_of(select_links(packet, context).selected, is_silent)) {
    report.listener = get_status(now);
  }
  report.is_undeliverable = std::ranges::none_of(context.bindings, [&](const Binding* binding) {
    return (packet.is_realtime() || binding->link == packet.delivery.link) &&
           is_deliverable(*binding, packet, now);
  });
  // The speaker knows its handover. Repeated here, it would keep this relay's media unanswered.
  Packet own_packet = packet;
  own_packet.delivery.handover = {};
  Handover& unanswered = report.unanswered;
  for (const Binding* binding : context.bindings) {
    const bool is_suspended = now >= get_suspension_time(*binding, own_packet, now);
    // An answer at a new address does not vouch for the one that another relay still has.
    if (is_suspended || binding->hop->has_unanswered_former_address(now))
      unanswered.suspended_links |= get_link_bit(binding->link);
    if (is_suspended) continue;
    unanswered.unanswered_age = std::max(
        unanswered.unanswered_age, now - std::min(get_unanswered_time(*binding, own_packet), now));
  }
}

}  // namespace roamlink
