#include "sim/record/lease_checker.h"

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

LeaseChecker::LeaseChecker(const World& world, Index region, RunRecord& record,
                           ObserverRecord& observer_record)
    : world_(world), record_(record), observer_record_(observer_record) {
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

void LeaseChecker::observe_arrival(const Datagram& datagram, RunTime now) {
  const DatagramOrigin& origin = datagram.origin;
  // Media that is addressed to a device finds no evidence below.
  if (!origin.connection_id || (origin.is_addressed_to_device && !origin.has_media)) return;
  const auto entry = evidence_.find(origin.lease_key);
  LeaseEvidence* evidence = entry == evidence_.end() ? nullptr : &entry->second;
  bool is_first_media = false;
  if (origin.has_media) {
    ++observer_record_.arrived_media_count;
    if (origin.path_kind == PathKind::kRelayed) ++observer_record_.relayed_media_count;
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
  evidence->first_arrival_time = std::min(evidence->first_arrival_time, now);
  evidence->last_arrival_time = std::max(evidence->last_arrival_time, now);
  evidence->first_stray_send_time = kEndOfTime;
}

void LeaseChecker::observe_drop(const Datagram& datagram, RunTime now) {
  if (!datagram.origin.has_media) return;
  const auto entry = evidence_.find(datagram.origin.lease_key);
  check_lease(datagram, entry == evidence_.end() ? nullptr : &entry->second, now);
}

void LeaseChecker::check_lease(const Datagram& datagram, const LeaseEvidence* evidence,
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

void LeaseChecker::check_stray_media(const Datagram& datagram, LeaseEvidence& evidence,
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

void LeaseChecker::add_violation(Check check, const Datagram& datagram, RunTime now,
                                 std::string_view problem) {
  const DatagramOrigin& origin = datagram.origin;
  const auto entry = evidence_.find(origin.lease_key);
  observer_record_.violations.add(
      {check, now, origin.phone,
       entry == evidence_.end() ? datagram.target_phone : entry->second.receiver,
       fmt::format("{} sent at {:.3f} s to {}{}: {}",
                   kTrafficClassNames[to_underlying(origin.traffic_class)],
                   to_seconds(origin.send_time), datagram.destination.to_string(),
                   origin.path_kind == PathKind::kRelayed ? " through a relay" : "", problem)});
}

}  // namespace roamlink::sim
