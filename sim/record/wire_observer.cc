#include "sim/record/wire_observer.h"

#include <fmt/format.h>

namespace roamlink::sim {
namespace {

constexpr Duration kDirectLeaseDuration = 5s;
constexpr Duration kMaxUnansweredTime = 300ms;
/// The sender measures both limits on a clock that drifts.
constexpr Duration kClockTolerance = 1ms;

/// Returns since when the target link has been on the network that the datagram arrived through.
RunTime get_takeover_time(const World& world, const Datagram& datagram) {
  const Link& link =
      world.phones[datagram.target_phone].links[to_underlying(datagram.target_end.link)];
  const auto epoch = std::ranges::find_if(link.epochs, [&](const LinkEpoch& candidate) {
    return candidate.get_gateway(datagram.destination.get_family()) == datagram.target_end.network;
  });
  return epoch == link.epochs.end() ? RunTime::zero() : epoch->start;
}

}  // namespace

WireObserver::WireObserver(const World& world, Index region, RunRecord& record)
    : world_(world),
      record_(record),
      region_record_(record.regions[region]),
      sampled_interval_{world.scenario.measurement.steady_start,
                        world.scenario.measurement.fault_time + world.scenario.measurement.window} {
  for (Index index = 0; index < world.phones.size(); ++index) {
    const Phone& phone = world.phones[index];
    if (phone.region != region) continue;
    const auto add_pair = [&](const Session& session) {
      session_pairs_.emplace(index, session.source == index ? session.target : session.source);
    };
    for (const Index call : phone.calls) add_pair(world.calls[call]);
    for (const Index transfer : phone.transfers) add_pair(world.transfers[transfer]);
  }
}

void WireObserver::observe_send(const Datagram& datagram) {
  const DatagramOrigin& origin = datagram.origin;
  ++region_record_.sent_datagram_count;
  add_traffic(region_record_.sent_traffic, datagram, origin.send_time);
  if (origin.has_media && origin.is_addressed_to_device) {
    add_violation(Check::kMediaWithoutLease, datagram, origin.send_time, "addressed to a device");
  }
  if (origin.traffic_class == TrafficClass::kFile ||
      !sampled_interval_.contains(origin.send_time)) {
    return;
  }
  std::vector<TrafficSample>& samples = record_.phones[origin.phone].traffic;
  const auto bucket = static_cast<std::uint32_t>(origin.send_time / kBucketLength);
  const auto [entry, is_new] = sample_indexes_.try_emplace({origin.phone, origin.connection_id});
  if (is_new || samples[entry->second].bucket != bucket) {
    entry->second = static_cast<std::uint32_t>(samples.size());
    samples.push_back({origin.connection_id, bucket});
  }
  TrafficSample& sample = samples[entry->second];
  const auto size = static_cast<std::uint32_t>(datagram.get_ip_size());
  sample.total_bytes += size;
  if (origin.traffic_class == TrafficClass::kCheck) sample.check_bytes += size;
}

void WireObserver::observe_arrival(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  if (!origin.connection_id || origin.is_addressed_to_device) return;
  const auto entry = evidence_.find(origin.lease_key);
  LeaseEvidence* evidence = entry == evidence_.end() ? nullptr : &entry->second;
  bool is_first_media = false;
  if (origin.has_media) {
    ++region_record_.arrived_media_count;
    if (origin.path_kind == PathKind::kRelayed) ++region_record_.relayed_media_count;
    check_lease(datagram, evidence, now);
    if (evidence == nullptr) return;
    is_first_media = !std::exchange(evidence->has_carried_media, true);
    if (evidence->receiver != datagram.target_phone) check_stray_media(datagram, *evidence, now);
  }

  if (evidence == nullptr || evidence->receiver != datagram.target_phone) {
    // Until media flows, the phone that got the earlier packets may have been the wrong one.
    if (evidence != nullptr && evidence->has_carried_media) return;
    if (!session_pairs_.contains({datagram.target_phone, origin.phone})) return;
    evidence = &evidence_[origin.lease_key];
    *evidence = {.first_arrival_time = now, .receiver = datagram.target_phone};
  }
  const bool is_first = evidence->sender_network == kNoIndex;
  const bool is_renewal = origin.path_kind == PathKind::kRelayed ||
                          (evidence->sender_network == origin.path_end.network &&
                           now - evidence->last_arrival_time < kDirectLeaseDuration);
  if (is_first || is_first_media || !is_renewal) {
    record_.phones[datagram.target_phone].sightings.push_back(
        {now, origin.phone, *origin.connection_id, origin.path_kind, origin.path_end,
         datagram.target_end, origin.has_media});
  }
  evidence->sender_network = origin.path_end.network;
  evidence->last_arrival_time = now;
  evidence->first_stray_send_time = kEndOfTime;
}

void WireObserver::observe_drop(const Datagram& datagram, DropCause cause, DropSide side,
                                RunTime now) {
  ++region_record_.drop_counts[to_underlying(cause)][to_underlying(datagram.origin.traffic_class)];
  if (side != DropSide::kDestination || !datagram.origin.has_media) return;
  const auto entry = evidence_.find(datagram.origin.lease_key);
  check_lease(datagram, entry == evidence_.end() ? nullptr : &entry->second, now);
}

void WireObserver::check_lease(const Datagram& datagram, const LeaseEvidence* evidence,
                               RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  if (evidence == nullptr || evidence->first_arrival_time > origin.send_time) {
    add_violation(Check::kMediaWithoutLease, datagram, now,
                  "no earlier packet reached the peer there");
  } else if (origin.path_kind != PathKind::kRelayed &&
             origin.send_time - evidence->last_arrival_time >
                 kDirectLeaseDuration + kClockTolerance) {
    add_violation(Check::kMediaWithoutLease, datagram, now,
                  fmt::format("the last packet reached the peer there at {:.3f} s",
                              to_seconds(evidence->last_arrival_time)));
  }
}

void WireObserver::check_stray_media(const Datagram& datagram, LeaseEvidence& evidence,
                                     RunTime now) {
  const RunTime send_time = datagram.origin.send_time;
  evidence.first_stray_send_time = std::min(evidence.first_stray_send_time, send_time);
  const RunTime takeover_time = get_takeover_time(world_, datagram);
  if (send_time <= evidence.first_stray_send_time + kMaxUnansweredTime + kClockTolerance &&
      send_time <= takeover_time + kDirectLeaseDuration + kClockTolerance) {
    return;
  }
  add_violation(
      Check::kStrayMedia, datagram, now,
      fmt::format("{} has had the address since {:.3f} s, and media to it began at {:.3f} s",
                  world_.phones[datagram.target_phone].name, to_seconds(takeover_time),
                  to_seconds(evidence.first_stray_send_time)));
}

void WireObserver::add_violation(Check check, const Datagram& datagram, RunTime now,
                                 std::string_view problem) {
  const DatagramOrigin& origin = datagram.origin;
  const auto entry = evidence_.find(origin.lease_key);
  region_record_.violations.add(
      {check, now, origin.phone,
       entry == evidence_.end() ? datagram.target_phone : entry->second.receiver,
       fmt::format("{} sent at {:.3f} s to {}{}: {}",
                   kTrafficClassNames[to_underlying(origin.traffic_class)],
                   to_seconds(origin.send_time), datagram.destination.to_string(),
                   origin.path_kind == PathKind::kRelayed ? " through a relay" : "", problem)});
}

}  // namespace roamlink::sim
