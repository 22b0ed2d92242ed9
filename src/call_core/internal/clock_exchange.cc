#include "call_core/internal/clock_exchange.h"

#include <algorithm>
#include <utility>

#include "call_core/relay_detour.h"

namespace roamlink::call_core {
namespace {

// The peer does not know that its report is outdated, so it cannot ask again for a lost one.
constexpr std::uint8_t kReportCopyCount = 2;
// Stands for the handshake's response. It answers no challenge, so it grants no lease.
constexpr ChallengeToken kHandshakeToken{0};
// A longer round trip may be that of a repeated response, or of a retransmitted frame.
constexpr Duration kMaxHandshakeQueueDelay = 30ms;

/// Returns a value that is equal for packets that came over the same links, or over the same relay
/// and local link. A frame packet names no link of its sender, and must share the route of the
/// answers that measure its base delay.
std::uint64_t identify_route(const IncomingPacket& packet, const RealtimePayload& payload) {
  const std::uint64_t relay = packet.relay ? std::uint64_t{to_underlying(*packet.relay)} + 1 : 0;
  const std::uint64_t sender_link = packet.relay ? 0 : to_underlying(payload.sender_link);
  return relay << 16 | sender_link << 8 | to_underlying(packet.link);
}

/// Returns the least delay through a relay from any link of `peer` to `local`, which may be null.
Duration get_min_relayed_delay(const CandidateSet& peer, const LocalLink* local) {
  Duration delay = local == nullptr ? Duration{} : local->candidates.pool_delay;
  if (!peer.links.empty())
    delay += std::ranges::min_element(peer.links, {}, &LinkCandidates::pool_delay)->pool_delay;
  return delay;
}

RelayBinding get_binding(const LinkCandidates& link, ServerId server) {
  const auto* binding = std::ranges::find(link.bindings, server, &RelayBinding::server);
  return binding != link.bindings.end() ? *binding : RelayBinding{server};
}

/// Completes `baseline` for a request through the peer's relay `outbound`, and an answer through
/// `inbound` between the same links.
void add_relay_detours(const LinkCandidates& local, const LinkCandidates& remote,
                       const RelayBinding& outbound, ServerId inbound, RouteBaseline& baseline) {
  const bool is_measured = has_measured_relay(local, outbound);
  baseline.outbound_detour = get_outbound_detour(local, remote, outbound, inbound);
  // Extra delays count from the nearest relay that answers, and a missing one may be nearer.
  baseline.is_mixed = outbound.server != inbound &&
                      (get_binding(local, inbound).extra_delay > outbound.extra_delay ||
                       (!is_measured && local.bindings.size() < kHomeServerCount));
  if (!is_measured) {
    if (const auto detour = find_return_detour(local, remote, outbound, inbound))
      baseline.max_inbound_excess += std::max(detour->to_outbound_delay, Duration{});
  } else if (!baseline.is_mixed &&
             baseline.max_inbound_excess + baseline.max_outbound_excess == Duration{}) {
    baseline.idle_rtt = 2 * baseline.max_base_delay;
  }
}

}  // namespace

ClockExchange::ClockExchange(const CoreContext& context, DeviceId peer, const PathSet& paths,
                             const CompletedHandshake& handshake, TimePoint now)
    : context_(context),
      paths_(paths),
      peer_(peer),
      clock_(context.directory.get_clock(), handshake.paths.send_time),
      is_responder_(handshake.is_responder),
      has_direct_response_(handshake.has_direct_response),
      response_time_(is_responder_ ? handshake.paths.send_time
                                   : context.input_clock.get_arrival_time(now)) {
  const TimePoint discontinuity_time = context.input_clock.get_discontinuity_time();
  if (discontinuity_time <= handshake.paths.send_time) return;
  clock_.handle_local_discontinuity(discontinuity_time);
  response_time_ = kNever;
}

std::optional<PeerTime> ClockExchange::handle_payload(const IncomingPacket& packet,
                                                      const RealtimePayload& payload,
                                                      TimePoint now) {
  if (payload.clock_epoch > peer_epoch_) {
    peer_epoch_ = payload.clock_epoch;
    clock_.handle_peer_discontinuity();
  }
  if (packet.content.packet_number + 1 < peer_epoch_) return std::nullopt;
  const Duration min_delay = packet.relay
                                 ? get_min_relayed_delay(paths_.get_peer_candidates(),
                                                         context_.links.find_link(packet.link))
                                 : Duration{};
  const PeerTime send_time =
      clock_.record_inbound(payload.timestamp, context_.input_clock.get_arrival_time(now),
                            identify_route(packet, payload), min_delay);
  if (!payload.clock_report.empty()) clock_.record_report(payload.clock_report);
  if (payload.requests_clock_report)
    due_report_count_ = std::max<std::uint8_t>(due_report_count_, 1);
  for (const ChallengeResponse& response : payload.responses)
    record_response(packet, payload, response, send_time, now);
  if (!is_responder_) response_time_ = kNever;
  return send_time;
}

void ClockExchange::record_response(const IncomingPacket& packet, const RealtimePayload& payload,
                                    const ChallengeResponse& response, PeerTime send_time,
                                    TimePoint now) {
  if (response.token == kHandshakeToken)
    return record_handshake_answer(packet, payload, response.delay, send_time, now);
  const std::optional<SentChallenge> challenge = paths_.find_challenge(response.token);
  if (!challenge) return;
  if (challenge->send_time >= epoch_time_) epoch_ = 0;
  if (const std::optional<PathSnapshot> path = paths_.find_snapshot(challenge->path, now)) {
    clock_.record_outbound(challenge->send_time, send_time - response.delay,
                           make_baseline(*path, packet, payload));
  }
}

void ClockExchange::record_handshake_answer(const IncomingPacket& packet,
                                            const RealtimePayload& payload, Duration delay,
                                            PeerTime answer_time, TimePoint now) {
  // A response over a LAN may have taken any part of the time of a relayed answer.
  if (!is_responder_ || response_time_ == kNever || (has_direct_response_ && packet.relay)) return;
  const std::optional<PathId> id =
      packet.source ? paths_.find_reverse_path(packet) : paths_.find_control_path(now);
  const std::optional<PathSnapshot> path = id ? paths_.find_snapshot(*id, now) : std::nullopt;
  if (!path) return;
  RouteBaseline baseline = make_baseline(*path, packet, payload);
  // The response went to all links of the initiator, so it may have taken the fastest.
  for (const LinkCandidates& remote : paths_.get_peer_candidates().links) {
    for (const LocalLink* local : context_.links.get_links()) {
      if (remote.pool_delay != Duration{} && local->candidates.pool_delay != Duration{})
        baseline.max_base_delay =
            std::min(baseline.max_base_delay, local->candidates.pool_delay + remote.pool_delay);
    }
  }
  // A retransmitted answer keeps its timestamp, so the RTT alone shows no base delay.
  const Duration local_delay = context_.links.find_link(path->link)->candidates.pool_delay;
  if (baseline.max_base_delay == Duration::max() && packet.relay)
    baseline.max_base_delay = local_delay;
  baseline.route = UINT64_MAX;
  baseline.is_mixed = true;
  baseline.idle_rtt = {};
  const Duration rtt = context_.input_clock.get_arrival_time(now) - response_time_ - delay;
  if (rtt <= 2 * path->base_delay + kMaxHandshakeQueueDelay)
    clock_.record_outbound(std::exchange(response_time_, kNever), answer_time - delay, baseline);
}

void ClockExchange::attach_handshake_answer(RealtimePayload& payload, TimePoint now) const {
  if (is_responder_ || response_time_ == kNever || payload.frames.empty() ||
      now - response_time_ >= kMaxReportedAge)
    return;
  payload.responses.push_back(
      {kHandshakeToken, std::chrono::floor<std::chrono::milliseconds>(now - response_time_)});
  if (estimate_encoded_size(payload) > kMinMtuPayloadSize) payload.responses.pop_back();
}

RouteBaseline ClockExchange::make_baseline(const PathSnapshot& path, const IncomingPacket& packet,
                                           const RealtimePayload& payload) const {
  const LinkAsymmetry& own = context_.directory.get_reachability(packet.link).asymmetry;
  const LinkAsymmetry& peer = payload.link_asymmetry;
  const auto* relay = std::get_if<ServerId>(&path.far_end);
  // The peer answers from the link on which the challenge arrived.
  RouteBaseline baseline{
      .route = std::uint64_t{to_underlying(path.id)} << 8 | to_underlying(payload.sender_link),
      .max_inbound_excess = Duration(peer.max_uplink_excess) + own.max_downlink_excess,
      .max_outbound_excess = Duration(own.max_uplink_excess) + peer.max_downlink_excess,
      .is_mixed = path.link != packet.link || (relay != nullptr) != packet.relay.has_value()};
  const LinkCandidates& local = context_.links.find_link(path.link)->candidates;
  const LinkCandidates* remote = paths_.get_peer_candidates().find_link(payload.sender_link);
  if (remote == nullptr || local.pool_delay == Duration{} || remote->pool_delay == Duration{})
    return baseline;
  baseline.max_base_delay = local.pool_delay + remote->pool_delay;
  if (relay == nullptr) {
    baseline.max_base_delay += get_shortest_detour(local, remote);
    baseline.may_be_longer = !shares_nearest_relays(local, remote);
    return baseline;
  }
  const RelayBinding outbound = get_binding(*remote, *relay);
  baseline.max_base_delay += get_relay_detour(local, outbound);
  baseline.may_be_shorter = false;
  baseline.may_be_longer = !has_measured_relay(local, outbound);
  if (!baseline.is_mixed) add_relay_detours(local, *remote, outbound, *packet.relay, baseline);
  return baseline;
}

void ClockExchange::handle_discontinuity(std::uint64_t next_number, TimePoint now) {
  clock_.handle_local_discontinuity(now);
  epoch_ = next_number + 1;
  epoch_time_ = now;
  response_time_ = kNever;
}

void ClockExchange::stamp_payload(LinkId link, RealtimePayload& payload, TimePoint now) {
  payload.sender_link = link;
  payload.timestamp = PeerClock::make_timestamp(now);
  payload.clock_epoch = epoch_;
  attach_handshake_answer(payload, now);
  if (!payload.responses.empty())
    payload.link_asymmetry = context_.directory.get_reachability(link).asymmetry;
  payload.requests_clock_report = payload.challenge && clock_.needs_report(now);
  attach_report(payload, now);
}

void ClockExchange::attach_report(RealtimePayload& payload, TimePoint now) {
  const DeviceClock& device = context_.directory.get_clock();
  if (std::exchange(reported_revision_, device.get_revision()) != device.get_revision())
    due_report_count_ = kReportCopyCount;
  if (due_report_count_ == 0 && !payload.requests_clock_report) return;
  ClockReport report =
      device.make_report(context_.directory.get_pool_map().get_home_servers(peer_), now);
  // Without a clock that the peer could know too, the peer's report is of no use either.
  payload.requests_clock_report &= !report.empty();
  const std::size_t size =
      estimate_encoded_size(payload) + estimate_clock_report_size(report.size());
  if (due_report_count_ == 0 || size > kMinMtuPayloadSize) return;
  payload.clock_report = std::move(report);
  --due_report_count_;
}

}  // namespace roamlink::call_core
