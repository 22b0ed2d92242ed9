#include "sim/record/lease_checker.h"

#include <fmt/format.h>

#include "crypto/random_sources.h"
#include "sim/record/phone_random.h"
#include "wire/relay_messages.h"

namespace roamlink::sim {
namespace {

constexpr Duration kDirectLeaseDuration = 5s;
constexpr Duration kMaxUnansweredTime = 300ms;
/// Above this RTT, files and calls with a longer deadline get two more RTTs for an answer.
constexpr Duration kMaxVoiceRtt = 220ms;
/// The sender measures both limits on a clock that drifts.
constexpr Duration kClockTolerance = 1ms;
constexpr Duration kCookieLifetime = 60s;

/// Identifies the relay that sent `datagram` and the address that it sent it to.
std::uint64_t get_flow_key(const Datagram& datagram) {
  return mix_bits(pack_address(datagram.destination)) + datagram.origin.server;
}

/// A route keeps its id when the peer moves, so its evidence is per relay and address.
std::uint64_t get_evidence_key(const Datagram& datagram) {
  const DatagramOrigin& origin = datagram.origin;
  return origin.lease_key + (origin.path_kind == PathKind::kRelayed ? get_flow_key(datagram) : 0);
}

template <typename Message>
std::optional<Message> find_relay_message(const Datagram& datagram) {
  if (datagram.origin.connection_id || datagram.payload.empty()) return std::nullopt;
  const std::optional<RelayMessage> message =
      decode_relay_message(find_peer_packet(datagram.payload));
  const auto* found = message ? std::get_if<Message>(&*message) : nullptr;
  return found == nullptr ? std::nullopt : std::optional(*found);
}

/// Returns since when the target link has had the address that the datagram arrived at.
RunTime get_takeover_time(const World& world, const Datagram& datagram, RunTime now) {
  const Link& link =
      world.phones[datagram.target_phone].links[to_underlying(datagram.target_end.link)];
  const AddressFamily family = datagram.destination.get_family();
  const LinkEpoch* epoch = &link.get_epoch(now);
  while (epoch != link.epochs.data() &&
         std::prev(epoch)->get_address(family) == epoch->get_address(family))
    --epoch;
  return epoch->start;
}

/// Returns when the last party that limits unanswered media sent the packet: the relay if it added
/// a trailer, and otherwise the phone.
RunTime get_release_time(const DatagramOrigin& origin) {
  return origin.relay_delivery ? origin.relay_delivery->send_time : origin.send_time;
}

}  // namespace

void LeaseChecker::observe_send(const Datagram& datagram, RunTime now) {
  const std::optional<BindRequest> request = find_relay_message<BindRequest>(datagram);
  if (!request || request->route_proof == 0 || datagram.origin.is_from_gateway) return;
  const auto cookie = cookies_.find(to_underlying(request->cookie));
  if (cookie == cookies_.end()) return;
  std::vector<Proof>& proofs = proofs_[cookie->second.flow_key];
  const DatagramOrigin& origin = datagram.origin;
  const Link& link = world_.phones[origin.phone].links[to_underlying(origin.path_end.link)];
  const Duration delay = origin.is_for_gateway ? Duration{} : link.get_epoch(now).core_delay;
  const auto proof = std::ranges::find(proofs, origin.phone, &Proof::phone);
  if (proof != proofs.end()) {
    // A later proof over a faster link may overtake the first.
    proof->arrival_time = std::min(proof->arrival_time, now + delay);
    return;
  }
  proofs.push_back({origin.phone, now, now + delay});
  if (!origin.is_for_gateway) {
    record_.phones[origin.phone].sightings.push_back({.time = now + delay,
                                                      .sender = kNoIndex,
                                                      .kind = PathKind::kRelayed,
                                                      .receiver_end = origin.path_end});
  }
}

void LeaseChecker::observe_hop(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  if (origin.connection_id) connection_times_.try_emplace(*origin.connection_id, now);
  if (origin.server == kNoIndex) return;
  if (origin.has_media) return check_proof(datagram, now);
  const std::optional<BindResponse> response = find_relay_message<BindResponse>(datagram);
  const std::optional<ProofRequest> request = find_relay_message<ProofRequest>(datagram);
  if (!response && !request) return;
  if (now >= sweep_time_) {
    absl::erase_if(cookies_,
                   [now](const auto& entry) { return now - entry.second.time > kCookieLifetime; });
    sweep_time_ = now + kCookieLifetime;
  }
  cookies_[to_underlying(response ? response->cookie : request->cookie)] = {get_flow_key(datagram),
                                                                            now};
}

void LeaseChecker::check_proof(const Datagram& datagram, RunTime now) {
  const ConnectionId connection = *datagram.origin.connection_id;
  const RunTime connection_time = connection_times_.try_emplace(connection, now).first->second;
  const auto is_by_receiver = [&](const Proof& proof) {
    const auto precedes_proof = [&](const PhoneOutage& outage) {
      return outage.kind == PhoneFaultKind::kPowerOff && outage.interval.start > connection_time &&
             outage.interval.start <= proof.send_time;
    };
    return PhoneRandom::is_chosen_by(connection, proof.phone) && proof.arrival_time <= now &&
           std::ranges::none_of(world_.phones[proof.phone].outages, precedes_proof);
  };
  if (std::ranges::none_of(proofs_[get_flow_key(datagram)], is_by_receiver)) {
    add_violation(Check::kMediaWithoutLease, datagram, now,
                  "the peer has not proven that address to the relay");
  }
}

void LeaseChecker::observe_arrival(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  if (!origin.connection_id) return;
  const bool is_at_peer = PhoneRandom::is_chosen_by(*origin.connection_id, datagram.target_phone);
  if (origin.has_media) {
    ++observer_record_.arrived_media_count;
    if (origin.path_kind == PathKind::kRelayed) ++observer_record_.relayed_media_count;
    LeaseEvidence* evidence = check_lease(datagram, now);
    if (evidence != nullptr && !is_at_peer) check_stray_media(datagram, *evidence, now);
  }
  if (is_at_peer && !origin.is_addressed_to_device) add_evidence(datagram, now);
}

void LeaseChecker::observe_drop(const Datagram& datagram, RunTime now) {
  if (!datagram.origin.has_media) return;
  if (datagram.origin.server != kNoIndex) return check_proof(datagram, now);
  check_lease(datagram, now);
}

void LeaseChecker::add_evidence(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  const auto [entry, is_new] = evidence_.try_emplace(get_evidence_key(datagram));
  LeaseEvidence& evidence = entry->second;
  const bool is_first_media = origin.has_media && !std::exchange(evidence.has_carried_media, true);
  const bool is_renewal = origin.path_kind == PathKind::kRelayed ||
                          (evidence.sender_network == origin.path_end.network &&
                           now - evidence.last_arrival_time < kDirectLeaseDuration);
  if (is_new || is_first_media || !is_renewal) {
    record_.phones[datagram.target_phone].sightings.push_back(
        {now, origin.phone, *origin.connection_id, origin.path_kind, origin.path_end,
         datagram.target_end, origin.has_media});
  }
  evidence.first_arrival_time = std::min(evidence.first_arrival_time, now);
  evidence.last_arrival_time = std::max(evidence.last_arrival_time, now);
  evidence.last_transit_time = now - origin.send_time;
  evidence.min_transit_time = std::min(evidence.min_transit_time, evidence.last_transit_time);
  evidence.first_stray_time = kEndOfTime;
  evidence.receiver = datagram.target_phone;
  evidence.sender_network = origin.path_end.network;
}

LeaseChecker::LeaseEvidence* LeaseChecker::check_lease(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  // `check_proof` has checked the hop from the relay.
  if (origin.path_kind == PathKind::kRelayed) return &evidence_[get_evidence_key(datagram)];
  const auto entry = evidence_.find(get_evidence_key(datagram));
  LeaseEvidence* evidence = entry == evidence_.end() ? nullptr : &entry->second;
  if (evidence == nullptr || evidence->first_arrival_time > origin.send_time) {
    add_violation(Check::kMediaWithoutLease, datagram, now,
                  "no earlier packet reached the peer there");
  } else if (origin.send_time - evidence->last_arrival_time >
             kDirectLeaseDuration + kClockTolerance) {
    add_violation(Check::kMediaWithoutLease, datagram, now,
                  fmt::format("the last packet reached the peer there at {:.3f} s",
                              to_seconds(evidence->last_arrival_time)));
  }
  return evidence;
}

void LeaseChecker::check_stray_media(const Datagram& datagram, LeaseEvidence& evidence,
                                     RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  const RunTime release_time = get_release_time(origin);
  evidence.first_stray_time = std::min(evidence.first_stray_time, release_time);
  const RunTime takeover_time = get_takeover_time(world_, datagram, now);
  StrayStart& start = stray_starts_[{origin.phone, *origin.connection_id, datagram.target_phone,
                                     datagram.target_end.link, takeover_time}];
  start = {std::min(start.send_time, origin.send_time), std::min(start.release_time, release_time)};
  // The paths' uplinks differ in delay, which neither the phone nor a relay can see alone.
  const Duration all_paths_duration =
      std::min(origin.send_time - start.send_time, release_time - start.release_time);
  const Duration duration = std::max(release_time - evidence.first_stray_time, all_paths_duration);
  // The answers travel for about as long as the fastest packet did. Both terms are zero if no
  // packet has arrived.
  const Duration rtt =
      evidence.last_transit_time + std::min(evidence.min_transit_time, evidence.last_transit_time);
  const bool may_wait_longer = origin.traffic_class == TrafficClass::kFile ||
                               world_.scenario.voice.deadline > kDefaultFrameDeadline;
  const Duration limit =
      kMaxUnansweredTime + (may_wait_longer && rtt > kMaxVoiceRtt ? 2 * rtt : Duration::zero());
  if (duration <= limit + kClockTolerance &&
      release_time <= takeover_time + kDirectLeaseDuration + kClockTolerance) {
    return;
  }
  add_violation(
      Check::kStrayMedia, datagram, now,
      fmt::format("{} has had the address since {:.3f} s, and media to it began at {:.3f} s",
                  world_.phones[datagram.target_phone].name, to_seconds(takeover_time),
                  to_seconds(release_time - duration)));
}

void LeaseChecker::add_violation(Check check, const Datagram& datagram, RunTime now,
                                 std::string_view problem) {
  const DatagramOrigin& origin = datagram.origin;
  const auto entry = evidence_.find(get_evidence_key(datagram));
  observer_record_.violations.add(
      {check, now, origin.phone,
       entry == evidence_.end() || entry->second.receiver == kNoIndex ? datagram.target_phone
                                                                      : entry->second.receiver,
       fmt::format("{} sent at {:.3f} s to {}{}: {}",
                   kTrafficClassNames[to_underlying(origin.traffic_class)],
                   to_seconds(origin.send_time), datagram.destination.to_string(),
                   origin.path_kind == PathKind::kRelayed ? " through a relay" : "", problem)});
}

}  // namespace roamlink::sim
