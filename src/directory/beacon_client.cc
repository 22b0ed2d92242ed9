#include "directory/beacon_client.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <iterator>
#include <ranges>

#include "base/random.h"

namespace roamlink {
namespace {

// 30 beacons per second are about 40 kbit/s: 4% of the airtime at the lowest Wi-Fi rate. The burst
// covers a large crew whose members all call each other at once.
constexpr double kMulticastsPerSecond = 30;
constexpr double kMulticastBurstCount = 200;
// All neighbors answer a member solicitation with a query at one instant. Queries leave this many
// tokens, so that such a round does not displace announcements and solicitations.
constexpr double kReservedMulticastCount = 32;
// Periodic announcements only reveal links that merge with no event, so they are rare.
constexpr Duration kAnnouncementInterval = 60s;
constexpr double kPeriodicPerSecond = 0.5;
constexpr double kPeriodicBurstCount = 30;
// At most 0.6% of a core for signature checks.
constexpr double kReceivedPerSecond = 100;
// Spreads the announcements of devices that see the same change.
constexpr Duration kScheduledJitter = 50ms;
// Multicast is not retransmitted, and a mesh has no server to fall back on.
constexpr unsigned kMeshScheduledCount = 2;
constexpr Duration kScheduledInterval = 500ms;
// On a crowded link, about this many devices answer a first uplink solicitation, and four times as
// many each later one.
constexpr double kExpectedOfferCount = 12;
constexpr Duration kCensusInterval = 600s;
// Exceeds the longest interval between a device's solicitations.
constexpr Duration kSolicitationMemory = 90s;
constexpr std::size_t kMaxOutdatedNeighborCount = 64;
constexpr std::size_t kMaxStoredNonceCount = 1024;

AddressFamily get_preferred_family(std::span<const SocketAddress> addresses) {
  // A wildcard address may stand for IPv4 through NAT64, which carries no multicast.
  return std::ranges::min(addresses, {},
                          [](const SocketAddress& address) {
                            return std::pair(is_wildcard_address(address), address.get_family());
                          })
      .get_family();
}

}  // namespace

BeaconClient::BeaconClient(DirectoryContext& context)
    : context_(context),
      stored_nonces_(context.get_cache(), "beacon-nonces", kMaxStoredNonceCount) {}

BeaconClient::Link* BeaconClient::find_link(LinkId id) {
  const auto link = std::ranges::find(links_, id, &Link::id);
  return link == links_.end() ? nullptr : &*link;
}

void BeaconClient::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  const bool is_usable = has_beacons(config.kind) && !config.is_relay_only;
  const Link* existing = find_link(link);
  if (is_usable && existing != nullptr && existing->addresses == config.addresses) return;
  remove_link(link);
  if (!is_usable || config.addresses.empty()) return;
  links_.push_back({.id = link,
                    .is_mesh = config.kind == LinkKind::kMesh,
                    .addresses = config.addresses,
                    .multicast_budget = {kMulticastsPerSecond, kMulticastBurstCount},
                    .periodic_budget = {kPeriodicPerSecond, kPeriodicBurstCount},
                    .receive_budget = {kReceivedPerSecond, kMulticastBurstCount},
                    .announcement_time = now});
  schedule_announcements(links_.back(), /*is_optional=*/false, now);
}

void BeaconClient::remove_link(LinkId link) {
  std::erase_if(links_, [&](const Link& each) { return each.id == link; });
}

void BeaconClient::send_burst(TimePoint now) {
  stored_nonces_.store_values_within_budget(now);
  for (Link& link : links_) {
    if (now - link.announcement_time >= kAnnouncementInterval &&
        link.periodic_budget.try_consume(1, now)) {
      announce_link(link, now);
    }
  }
}

void BeaconClient::announce_pool_map(TimePoint now) {
  for (Link& link : links_) schedule_announcements(link, /*is_optional=*/true, now);
}

void BeaconClient::announce_device(TimePoint now) {
  for (Link& link : links_) {
    if (link.is_scheduled_exempt && link.scheduled_count > 0) continue;
    link.scheduled_count = 0;
    schedule_announcements(link, /*is_optional=*/false, now);
    link.is_scheduled_exempt = true;
  }
}

void BeaconClient::set_offered_uplinks(LinkId link, const UplinkOffers& uplinks, TimePoint now) {
  Link* state = find_link(link);
  if (state == nullptr) return;
  if (state->uplinks.empty() && !uplinks.empty() &&
      now - state->solicitation_time < kSolicitationMemory) {
    schedule_announcements(*state, /*is_optional=*/true, now);
  }
  state->uplinks = uplinks;
}

void BeaconClient::schedule_announcements(Link& link, bool is_optional, TimePoint now) {
  if (link.scheduled_count > 0) return;
  link.scheduled_time = now + generate_jitter(context_.get_random(), kScheduledJitter);
  link.scheduled_count = link.is_mesh ? kMeshScheduledCount : 1;
  link.is_scheduled_optional = is_optional;
  link.is_scheduled_exempt = false;
}

void BeaconClient::announce_link(Link& link, TimePoint now) {
  link.announcement_time = now;
  multicast_beacon(link, {.uplinks = link.uplinks}, /*uses_every_family=*/false, now);
}

void BeaconClient::send_query(DeviceId peer, TimePoint now) {
  for (Link& link : links_) {
    multicast_beacon(link, {BeaconKind::kQuery, peer}, /*uses_every_family=*/true, now);
  }
}

void BeaconClient::send_version_1_query(DeviceId peer, TimePoint now) {
  for (Link& link : links_) {
    multicast_beacon(link, {.kind = BeaconKind::kQuery, .target = peer, .wire_version = 1},
                     /*uses_every_family=*/true, now);
  }
}

std::optional<std::uint8_t> BeaconClient::find_outdated_version(DeviceId peer,
                                                                TimePoint min_time) const {
  const auto neighbor = std::ranges::find(outdated_neighbors_, peer, &OutdatedNeighbor::device);
  if (neighbor == outdated_neighbors_.end() || neighbor->receive_time < min_time)
    return std::nullopt;
  return neighbor->wire_version;
}

void BeaconClient::record_outdated_neighbor(const Beacon& beacon, TimePoint now) {
  // The signature is not checked: the entry only names the reason of a handshake that fails.
  const std::optional<Certificate> certificate = decode_certificate(beacon.certificate);
  if (!certificate || context_.get_pool_map().is_revoked(*certificate)) return;
  const DeviceId device = compute_device_id(certificate->name);
  std::erase_if(outdated_neighbors_, [&](const auto& each) { return each.device == device; });
  if (outdated_neighbors_.size() == kMaxOutdatedNeighborCount) {
    outdated_neighbors_.erase(outdated_neighbors_.begin());
  }
  outdated_neighbors_.push_back({device, beacon.wire_version, now});
}

void BeaconClient::solicit_member(DeviceId peer, TimePoint now) {
  for (Link& link : links_) {
    if (!link.is_mesh) continue;
    multicast_beacon(link, {BeaconKind::kMemberSolicitation, peer}, /*uses_every_family=*/false,
                     now);
  }
}

void BeaconClient::solicit_uplinks(std::uint8_t attempt, TimePoint now) {
  for (Link& link : links_) {
    multicast_beacon(link, {.kind = BeaconKind::kUplinkSolicitation, .attempt = attempt},
                     /*uses_every_family=*/false, now);
  }
}

void BeaconClient::multicast_beacon(Link& link, const Beacon& beacon, bool uses_every_family,
                                    TimePoint now) {
  const AddressFamily preferred_family = get_preferred_family(link.addresses);
  if (beacon.kind == BeaconKind::kQuery &&
      link.multicast_budget.get_available_time(kReservedMulticastCount + 1, now) > now) {
    return;
  }
  for (const SocketAddress& address : link.addresses) {
    if ((uses_every_family || address.get_family() == preferred_family) &&
        link.multicast_budget.try_consume(1, now)) {
      send_beacon({link.id, get_beacon_group(address.get_family())}, beacon, now);
    }
  }
}

void BeaconClient::send_beacon(const Route& route, Beacon beacon, TimePoint now) {
  // The time separates the starts of one device, and the device id the devices.
  std::array<std::uint8_t, sizeof(DeviceId) + sizeof(std::uint64_t) + sizeof(sent_count_)> input{};
  ByteWriter writer(input);
  writer.write(context_.get_identity().device_id);
  writer.write(static_cast<std::uint64_t>(now.time_since_epoch().count()));
  writer.write(++sent_count_);
  beacon.nonce =
      static_cast<std::uint32_t>(compute_short_mac(context_.get_identity().beacon_key, input));
  const PoolMap& map = context_.get_pool_map();
  beacon.pool_map_epoch = map.get_epoch();
  if (map.get_epoch() > 1) beacon.map_fingerprint = map.get_fingerprint();
  std::ranges::copy(std::views::keys(map.get_other_maps()),
                    std::back_inserter(beacon.other_map_fingerprints));
  if (auto& fingerprints = beacon.other_map_fingerprints;
      fingerprints.size() > kMaxAnnouncedMapCount) {
    // Successive beacons name all of them.
    const auto offset = static_cast<std::ptrdiff_t>(beacon.nonce % fingerprints.size());
    std::ranges::rotate(fingerprints, fingerprints.begin() + offset);
    fingerprints.resize(kMaxAnnouncedMapCount);
  }
  beacon.certificate = context_.get_encoded_certificate();
  context_.send_local_message(route, beacon);
}

void BeaconClient::record_traffic(Link& link, const Beacon& beacon, TimePoint now) {
  // Devices that send at one instant all have a token, so the excess is a debt. An announcement may
  // have come by unicast, and causes none.
  if (beacon.kind == BeaconKind::kAnnouncement) {
    (void)link.multicast_budget.try_consume(1, now);
  } else {
    link.multicast_budget.consume(1, now);
  }
  if (beacon.kind == BeaconKind::kUplinkSolicitation) link.solicitation_time = now;
  if (now - link.census_time > kCensusInterval) {
    link.census.reset();
    link.census_time = now;
  }
  // A certificate ends with its signature, whose first half is uniformly distributed.
  if (beacon.certificate.size() >= sizeof(Signature)) {
    link.census.set(beacon.certificate.last(sizeof(Signature)).front());
  }
}

void BeaconClient::charge_announcement(Link& link, const Certificate& certificate, TimePoint now) {
  if (now - link.charge_time > kAnnouncementInterval / 2) {
    link.charged_devices.reset();
    link.charge_time = now;
  }
  const std::size_t hash = certificate.signature.front();
  if (!link.charged_devices.test(hash)) (void)link.periodic_budget.try_consume(1, now);
  link.charged_devices.set(hash);
}

bool BeaconClient::should_answer(const Link& link, const Beacon& beacon) {
  if (beacon.kind == BeaconKind::kAnnouncement) return false;
  if (beacon.kind != BeaconKind::kUplinkSolicitation) {
    return beacon.target == context_.get_identity().device_id;
  }
  if (link.uplinks.empty()) return false;
  const double rank = generate_random<std::uint16_t>(context_.get_random()) / 65536.0 *
                      static_cast<double>(link.census.count());
  return rank < std::ldexp(kExpectedOfferCount, 2 * beacon.attempt);
}

bool BeaconClient::handle_beacon(const Route& route, const Beacon& beacon, TimePoint now) {
  Link* link = find_link(route.link);
  const bool is_loopback =
      std::ranges::equal(beacon.certificate, context_.get_encoded_certificate());
  if (link == nullptr || is_loopback) return false;
  if (beacon.wire_version < kFirstVersionWithBeaconNonce) {
    record_outdated_neighbor(beacon, now);
    return false;
  }
  if (link->nonces.contains_value(beacon.nonce) ||
      stored_nonces_.contains_loaded_value(beacon.nonce)) {
    ++context_.get_drop_counters().replayed_count;
    return false;
  }
  link->nonces.add_value(beacon.nonce);
  stored_nonces_.add_value(beacon.nonce);
  stored_nonces_.store_values_within_budget(now);
  record_traffic(*link, beacon, now);
  const bool is_answered = should_answer(*link, beacon);
  const bool seeks_member = beacon.kind == BeaconKind::kMemberSolicitation && !is_answered;
  const std::uint64_t epoch = context_.get_pool_map().get_epoch();
  if (beacon.kind != BeaconKind::kAnnouncement && !is_answered && !seeks_member &&
      beacon.pool_map_epoch == epoch) {
    return false;
  }
  if (!link->receive_budget.try_consume(1, now)) {
    ++context_.get_drop_counters().rate_limited_count;
    return false;
  }
  std::optional<Certificate> certificate = context_.verify_device_certificate(beacon.certificate);
  if (!certificate) return false;
  if (beacon.kind == BeaconKind::kAnnouncement) charge_announcement(*link, *certificate, now);
  if (is_answered) send_beacon(route, {.uplinks = link->uplinks}, now);
  if (beacon.wire_version < kWireVersion) {
    // A handshake names the mismatch at both ends. Tunnels and pool maps need the same version.
    context_.raise_event(directory_event::CertificateFound{std::move(*certificate), route});
    return false;
  }
  if (!is_answered && beacon.pool_map_epoch < epoch)
    schedule_announcements(*link, /*is_optional=*/true, now);
  context_.raise_event(directory_event::CertificateFound{
      std::move(*certificate), route, beacon.uplinks,
      seeks_member ? std::optional(beacon.target) : std::nullopt});
  return true;
}

void BeaconClient::advance(TimePoint now) {
  for (Link& link : links_) {
    if (now < link.scheduled_time) continue;
    link.scheduled_time = --link.scheduled_count == 0 ? kNever : now + kScheduledInterval;
    if (link.is_scheduled_exempt) {
      link.announcement_time = now;
      send_beacon({link.id, get_beacon_group(get_preferred_family(link.addresses))},
                  {.uplinks = link.uplinks}, now);
    } else if (!link.is_scheduled_optional || link.periodic_budget.try_consume(1, now)) {
      announce_link(link, now);
    }
  }
}

TimePoint BeaconClient::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Link& link : links_) timeout = std::min(timeout, link.scheduled_time);
  return timeout;
}

}  // namespace roamlink
