#include "directory/beacon_client.h"

#include <algorithm>

#include "base/random.h"
#include "crypto/relay_authentication.h"

namespace roamlink {
namespace {

// 30 beacons per second are about 40 kbit/s: 4% of the airtime at the lowest Wi-Fi rate. The burst
// covers a large crew whose members all call each other at once.
constexpr double kMulticastsPerSecond = 30;
constexpr double kMulticastBurstCount = 200;
// Periodic announcements only reveal links that merge with no event, so they are rare.
constexpr Duration kAnnouncementInterval = 60s;
constexpr double kPeriodicPerSecond = 0.5;
constexpr double kPeriodicBurstCount = 30;
// At most 0.6% of a core for signature checks.
constexpr double kReceivedPerSecond = 100;
// Spreads the announcements of devices that join a network together.
constexpr Duration kInitialJitter = 50ms;
// Multicast is not retransmitted, and a mesh has no server to fall back on.
constexpr unsigned kMeshInitialCount = 2;
constexpr Duration kInitialInterval = 500ms;

}  // namespace

BeaconClient::Link* BeaconClient::find_link(LinkId id) {
  const auto link = std::ranges::find(links_, id, &Link::id);
  return link == links_.end() ? nullptr : &*link;
}

void BeaconClient::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  const bool is_usable = has_beacons(config.kind) && !config.is_relay_only && !config.addresses.empty();
  const Link* existing = find_link(link);
  if (is_usable && existing != nullptr && existing->addresses == config.addresses) return;
  remove_link(link);
  if (!is_usable) return;
  links_.push_back(
      {.id = link,
       .addresses = config.addresses,
       .multicast_budget = {kMulticastsPerSecond, kMulticastBurstCount},
       .periodic_budget = {kPeriodicPerSecond, kPeriodicBurstCount},
       .receive_budget = {kReceivedPerSecond, kMulticastBurstCount},
       .announcement_time = now,
       .initial_announcement_time = now + generate_jitter(context_.get_random(), kInitialJitter),
       .remaining_initial_count = config.kind == LinkKind::kMesh ? kMeshInitialCount : 1});
}

void BeaconClient::remove_link(LinkId link) {
  std::erase_if(links_, [&](const Link& each) { return each.id == link; });
}

void BeaconClient::send_burst(TimePoint now) {
  for (Link& link : links_) {
    if (now - link.announcement_time >= kAnnouncementInterval &&
        link.periodic_budget.try_consume(1, now)) {
      announce_link(link, now);
    }
  }
}

void BeaconClient::announce_link(Link& link, TimePoint now) {
  link.announcement_time = now;
  if (!link.multicast_budget.try_consume(1, now)) return;
  // IPv4 if the link has it. A neighbor with only the other family still finds this one by a query.
  const AddressFamily family =
      std::ranges::min(link.addresses, {}, &SocketAddress::get_family).get_family();
  send_beacon({link.id, get_beacon_group(family)}, BeaconKind::kAnnouncement, {});
}

void BeaconClient::send_query(DeviceId peer, TimePoint now) {
  for (Link& link : links_) {
    for (const SocketAddress& address : link.addresses) {
      if (!link.multicast_budget.try_consume(1, now)) break;
      send_beacon({link.id, get_beacon_group(address.get_family())}, BeaconKind::kQuery, peer);
    }
  }
}

void BeaconClient::send_beacon(const Route& route, BeaconKind kind, DeviceId target) {
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_beacon(
      {kind, target, context_.get_pool_map().get_epoch(), context_.get_encoded_certificate()},
      writer);
  const Digest mac = compute_mac(context_.get_identity().beacon_key, {writer.get_written()});
  writer.write_bytes(ByteView(mac).first(kBeaconTagSize));
  context_.get_sink().send_datagram(route, TrafficClass::kCheck, writer.get_written());
}

std::optional<std::uint64_t> BeaconClient::handle_datagram(const Route& route, ByteView datagram,
                                                           TimePoint now) {
  DropCounters& drops = context_.get_drop_counters();
  Link* link = find_link(route.link);
  const std::optional<Beacon> beacon = decode_beacon(datagram);
  if (link == nullptr || !beacon) {
    ++drops.malformed_count;
    return std::nullopt;
  }
  const Digest mac = compute_mac(context_.get_identity().beacon_key,
                                 {datagram.first(datagram.size() - kBeaconTagSize)});
  if (!is_equal_in_constant_time(ByteView(mac).first(kBeaconTagSize),
                                 datagram.last(kBeaconTagSize))) {
    ++drops.unauthenticated_count;
    return std::nullopt;
  }
  if (std::ranges::equal(beacon->certificate, context_.get_encoded_certificate())) {
    return std::nullopt;  // Multicast loopback.
  }
  // A replay cannot put the budget into debt, so this device's queries keep a chance.
  (void)link->multicast_budget.try_consume(1, now);
  const bool is_query = beacon->kind == BeaconKind::kQuery;
  if (!is_query) (void)link->periodic_budget.try_consume(1, now);
  if (is_query && beacon->target != context_.get_identity().device_id) {
    return beacon->pool_map_epoch;
  }
  if (!link->receive_budget.try_consume(1, now)) {
    ++drops.rate_limited_count;
    return std::nullopt;
  }
  std::optional<Certificate> certificate = context_.verify_device_certificate(beacon->certificate);
  if (!certificate) return std::nullopt;
  if (is_query) send_beacon(route, BeaconKind::kAnnouncement, {});
  context_.raise_event(directory_event::CertificateFound{std::move(*certificate), route});
  return beacon->pool_map_epoch;
}

void BeaconClient::advance(TimePoint now) {
  for (Link& link : links_) {
    if (now < link.initial_announcement_time) continue;
    link.initial_announcement_time =
        --link.remaining_initial_count == 0 ? kNever : now + kInitialInterval;
    announce_link(link, now);
  }
}

TimePoint BeaconClient::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Link& link : links_) timeout = std::min(timeout, link.initial_announcement_time);
  return timeout;
}

}  // namespace roamlink
