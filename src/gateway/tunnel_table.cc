#include "gateway/tunnel_table.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/overloaded.h"
#include "base/random.h"
#include "crypto/relay_authentication.h"
#include "gateway/relay_request.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

// Longer than a round trip on a local link, and than a burst of loss.
constexpr Duration kHelloInterval = 60ms;
constexpr unsigned kMaxHelloCount = 5;
// An accepted hello costs a signature check and a key agreement: at most 0.2% of a core.
constexpr double kHellosPerSecond = 20;
constexpr double kHelloBurstCount = 40;
// Longer than the interval between the bursts of an idle device.
constexpr Duration kMinEvictionAge = 30s;
// Longer than the interval between the checks of a path.
constexpr Duration kMinMemberEvictionAge = 5s;
// A neighbor that was heard less recently may have restarted and lost the tunnel.
constexpr Duration kMaxReusedTunnelSilence = 1s;

TrafficClass get_traffic_class(const TunnelMessage& message) {
  return std::visit(
      Overloaded{[](const tunnel::ServerDatagram& carried) { return carried.traffic_class; },
                 [](const tunnel::MemberDatagram& carried) { return carried.traffic_class; },
                 [](const auto& /*control*/) { return TrafficClass::kCheck; }},
      message);
}

bool carries_media(const TunnelMessage& message) {
  return std::visit(
      Overloaded{
          [](const tunnel::ServerDatagram& carried) {
            if (!carried.is_outbound) return is_media_packet(carried.datagram);
            const std::optional<RelayRequestKind> kind = classify_relay_request(carried.datagram);
            return kind == RelayRequestKind::kVoice || kind == RelayRequestKind::kFile;
          },
          [](const tunnel::MemberDatagram& carried) { return is_media_packet(carried.datagram); },
          [](const auto& /*control*/) { return false; }},
      message);
}

}  // namespace

TunnelTable::TunnelTable(const GatewayContext& context)
    : context_(context), hello_budget_(kHellosPerSecond, kHelloBurstCount) {}

std::optional<SymmetricKey> TunnelTable::derive_pair_key(const Certificate& peer) const {
  const auto secret = compute_shared_secret(context_.identity.private_key, peer.public_key);
  if (!secret) return std::nullopt;
  return derive_key(*secret, "roamlink tunnel pair 1");
}

void TunnelTable::derive_packet_keys(Entry& entry) {
  std::array<std::uint8_t, 2 * sizeof(std::uint64_t)> nonces{};
  ByteWriter writer(nonces);
  writer.write(entry.initiator_nonce);
  writer.write(entry.responder_nonce);
  entry.send_key = derive_key(entry.pair_key, "initiator", nonces);
  entry.receive_key = derive_key(entry.pair_key, "responder", nonces);
  if (!entry.is_initiator) std::swap(entry.send_key, entry.receive_key);
}

std::optional<SymmetricKey> TunnelTable::find_pair_key(ByteView encoded_certificate) const {
  const std::optional<Certificate> certificate = decode_certificate(encoded_certificate);
  const auto entry = std::ranges::find(entries_, certificate, &Entry::peer_certificate);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->pair_key);
}

std::uint64_t TunnelTable::compute_fleet_tag(TunnelHello hello) const {
  hello.fleet_tag = 0;
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_tunnel_datagram(hello, writer);
  return compute_short_mac(context_.identity.beacon_key, writer.get_written());
}

std::optional<SocketAddress> TunnelTable::find_local_address(const Route& route) const {
  const LocalLink* link = context_.links.find_link(route.link);
  if (link == nullptr) return std::nullopt;
  const auto& addresses = link->config.addresses;
  const auto address =
      std::ranges::find(addresses, route.remote.get_family(), &SocketAddress::get_family);
  return address == addresses.end() ? std::nullopt : std::optional(*address);
}

TunnelTable::Importance TunnelTable::rate_entry(const Entry& entry, TimePoint now) const {
  const Duration silence = now - entry.receive_time;
  if (!entry.is_established) {
    if (silence > 2 * kMaxHelloCount * kHelloInterval) return Importance::kUnused;
    return entry.is_for_uplink ? Importance::kOpeningUplink : Importance::kOpening;
  }
  const auto supersedes_entry = [&](const Entry& other) {
    return other.peer == entry.peer && other.is_established &&
           std::pair(other.receive_time, other.id) > std::pair(entry.receive_time, entry.id) &&
           (!entry.is_for_uplink ||
            (other.is_for_uplink && other.is_initiator == entry.is_initiator));
  };
  if (silence >= (entry.is_for_uplink ? kMinEvictionAge : kMinMemberEvictionAge) ||
      std::ranges::any_of(entries_, supersedes_entry)) {
    return Importance::kUnused;
  }
  return entry.is_for_uplink ? Importance::kUplink : Importance::kMember;
}

TunnelTable::Entry* TunnelTable::add_entry(const Certificate& peer, const Route& route,
                                           const SymmetricKey& pair_key, bool is_for_uplink,
                                           TimePoint now) {
  if (entries_.size() >= kMaxTunnelCount) {
    const auto evicted = std::ranges::min_element(entries_, {}, [&](const Entry& entry) {
      return std::pair(rate_entry(entry, now), entry.receive_time);
    });
    if (rate_entry(*evicted, now) >
        (is_for_uplink ? Importance::kOpeningUplink : Importance::kOpening)) {
      return nullptr;
    }
    entries_.erase(evicted);
    has_evicted_ = true;
    next_timeout_ = now;
  }
  Entry& entry = entries_.emplace_back();
  static_cast<Tunnel&>(entry) = {.id = TunnelId{++last_id_},
                                 .route = route,
                                 .peer_certificate = peer,
                                 .peer = compute_device_id(peer.name),
                                 .receive_time = now,
                                 .is_for_uplink = is_for_uplink};
  entry.local_address = find_local_address(route);
  entry.pair_key = pair_key;
  next_timeout_ = std::min(next_timeout_, now + kLifetime);
  return &entry;
}

std::optional<TunnelId> TunnelTable::open_tunnel(const Certificate& peer, const Route& route,
                                                 TimePoint now, bool is_for_uplink) {
  const std::optional<SymmetricKey> pair_key = derive_pair_key(peer);
  Entry* entry = pair_key ? add_entry(peer, route, *pair_key, is_for_uplink, now) : nullptr;
  if (entry == nullptr) return std::nullopt;
  entry->is_initiator = true;
  entry->initiator_nonce = generate_random<std::uint64_t>(context_.random);
  send_hello(*entry, now);
  return entry->id;
}

std::optional<TunnelId> TunnelTable::ensure_tunnel(const Certificate& peer, const Route& route,
                                                   TimePoint now) {
  const Tunnel* existing = find_tunnel(compute_device_id(peer.name));
  if (existing != nullptr && existing->route == route &&
      now - existing->receive_time < kMaxReusedTunnelSilence) {
    return existing->id;
  }
  const auto opening = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.is_initiator && !entry.is_established && entry.route == route &&
           entry.peer_certificate == peer;
  });
  if (opening == entries_.end()) return open_tunnel(peer, route, now);
  // The neighbor has just been heard, so the hellos that were lost before do not count.
  opening->hello_count = 0;
  return opening->id;
}

void TunnelTable::release_uplink(TunnelId id) {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  if (entry != entries_.end()) entry->is_for_uplink = false;
}

const Tunnel* TunnelTable::find_tunnel(TunnelId id) const {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  return entry == entries_.end() ? nullptr : &*entry;
}

const Tunnel* TunnelTable::find_tunnel(DeviceId peer) const {
  const Tunnel* newest = nullptr;
  for (const Entry& entry : entries_) {
    if (entry.peer == peer && entry.is_established &&
        (newest == nullptr || entry.receive_time > newest->receive_time)) {
      newest = &entry;
    }
  }
  return newest;
}

TunnelTable::Entry* TunnelTable::find_entry(const Route& route, std::uint16_t tunnel_number) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& each) {
    return static_cast<std::uint16_t>(each.initiator_nonce) == tunnel_number && each.route == route;
  });
  return entry == entries_.end() ? nullptr : &*entry;
}

void TunnelTable::remove_invalid_tunnels() {
  entries_.remove_if([&](const Entry& entry) {
    return context_.links.find_link(entry.route.link) == nullptr ||
           find_local_address(entry.route) != entry.local_address ||
           context_.directory.get_pool_map().is_revoked(entry.peer_certificate);
  });
}

void TunnelTable::send_datagram(const Route& route, TrafficClass traffic_class,
                                const TunnelDatagram& datagram, const SymmetricKey& key) {
  DatagramBuffer buffer;
  ByteWriter writer(buffer);
  encode_tunnel_datagram(datagram, writer);
  const ByteView sealed = append_relay_tag(key, writer);
  if (!sealed.empty()) context_.links.send_gateway_datagram(route, traffic_class, sealed);
}

void TunnelTable::send_hello(Entry& entry, TimePoint now) {
  ++entry.hello_count;
  entry.retry_time = now + kHelloInterval;
  next_timeout_ = std::min(next_timeout_, entry.retry_time);
  const Bytes certificate = encode_certificate(context_.identity.certificate);
  TunnelHello hello{entry.initiator_nonce, certificate, entry.is_for_uplink};
  hello.fleet_tag = compute_fleet_tag(hello);
  send_datagram(entry.route, TrafficClass::kCheck, hello, entry.pair_key);
}

void TunnelTable::send_message(TunnelId id, const TunnelMessage& message, TimePoint now) {
  const auto entry = std::ranges::find(entries_, id, &Entry::id);
  if (entry == entries_.end() || !entry->is_established ||
      context_.links.find_link(entry->route.link) == nullptr ||
      entry->next_packet_number > std::numeric_limits<std::uint32_t>::max() ||
      (now - entry->receive_time >= kMediaLeaseDuration && carries_media(message))) {
    return;
  }
  send_datagram(entry->route, get_traffic_class(message),
                TunnelPacket{static_cast<std::uint16_t>(entry->initiator_nonce),
                             static_cast<std::uint32_t>(entry->next_packet_number++), message},
                entry->send_key);
}

std::optional<TunnelTable::Reception> TunnelTable::handle_datagram(const Route& route,
                                                                   ByteView datagram,
                                                                   TimePoint now) {
  const std::optional<TunnelDatagram> decoded = decode_tunnel_datagram(datagram);
  if (!decoded) {
    ++context_.drops.malformed_count;
    return std::nullopt;
  }
  if (const auto* hello = std::get_if<TunnelHello>(&*decoded)) {
    handle_hello(route, *hello, datagram, now);
    return std::nullopt;
  }
  const auto* packet = std::get_if<TunnelPacket>(&*decoded);
  Entry* entry = packet != nullptr
                     ? authenticate_packet(route, *packet, datagram)
                     : handle_reply(route, std::get<TunnelHelloReply>(*decoded), datagram);
  if (entry == nullptr) return std::nullopt;
  entry->is_established = true;
  entry->receive_time = now;
  return Reception{*entry, packet != nullptr ? std::optional(packet->message) : std::nullopt};
}

void TunnelTable::handle_hello(const Route& route, const TunnelHello& hello, ByteView datagram,
                               TimePoint now) {
  if (hello.fleet_tag != compute_fleet_tag(hello)) {
    ++context_.drops.unauthenticated_count;
    return;
  }
  const Entry* entry = find_entry(route, static_cast<std::uint16_t>(hello.initiator_nonce));
  if (entry == nullptr) entry = accept_hello(route, hello, datagram, now);
  if (entry == nullptr || entry->is_initiator || entry->is_established) return;
  send_datagram(route, TrafficClass::kCheck,
                TunnelHelloReply{entry->initiator_nonce, entry->responder_nonce}, entry->send_key);
}

TunnelTable::Entry* TunnelTable::accept_hello(const Route& route, const TunnelHello& hello,
                                              ByteView datagram, TimePoint now) {
  if (handled_nonces_.contains_value(hello.initiator_nonce)) {
    ++context_.drops.replayed_count;
    return nullptr;
  }
  std::optional<SymmetricKey> pair_key = find_pair_key(hello.certificate);
  if (!pair_key && !hello_budget_.try_consume(1, now)) {
    ++context_.drops.rate_limited_count;
    return nullptr;
  }
  // Also if it is refused, since a hello that was meant for another neighbor has a valid fleet tag.
  handled_nonces_.add_value(hello.initiator_nonce);
  const auto certificate = context_.directory.verify_device_certificate(hello.certificate);
  if (!certificate) return nullptr;
  if (!pair_key) pair_key = derive_pair_key(*certificate);
  if (!pair_key || !verify_relay_tag(datagram, *pair_key)) {
    ++context_.drops.unauthenticated_count;
    return nullptr;
  }
  Entry* entry = add_entry(*certificate, route, *pair_key, hello.is_for_uplink, now);
  if (entry == nullptr) {
    ++context_.drops.rate_limited_count;
    return nullptr;
  }
  entry->initiator_nonce = hello.initiator_nonce;
  entry->responder_nonce = generate_random<std::uint64_t>(context_.random);
  derive_packet_keys(*entry);
  return entry;
}

TunnelTable::Entry* TunnelTable::handle_reply(const Route& route, const TunnelHelloReply& reply,
                                              ByteView datagram) {
  Entry* entry = find_entry(route, static_cast<std::uint16_t>(reply.initiator_nonce));
  if (entry == nullptr || !entry->is_initiator || entry->is_established) return nullptr;
  entry->responder_nonce = reply.responder_nonce;
  derive_packet_keys(*entry);
  if (!verify_relay_tag(datagram, entry->receive_key)) {
    ++context_.drops.unauthenticated_count;
    return nullptr;
  }
  entry->retry_time = kNever;
  return entry;
}

TunnelTable::Entry* TunnelTable::authenticate_packet(const Route& route, const TunnelPacket& packet,
                                                     ByteView datagram) {
  Entry* entry = find_entry(route, packet.tunnel_number);
  if (entry == nullptr || (entry->is_initiator && !entry->is_established) ||
      !verify_relay_tag(datagram, entry->receive_key)) {
    ++context_.drops.unauthenticated_count;
    return nullptr;
  }
  if (!entry->replay_window.is_fresh(packet.packet_number)) {
    ++context_.drops.replayed_count;
    return nullptr;
  }
  entry->replay_window.record_number(packet.packet_number);
  return entry;
}

bool TunnelTable::advance(TimePoint now) {
  if (now < next_timeout_) return false;
  const std::size_t removed_count = entries_.remove_if([&](const Entry& entry) {
    return now - entry.receive_time >= kLifetime ||
           (now >= entry.retry_time && entry.hello_count == kMaxHelloCount);
  });
  next_timeout_ = kNever;
  for (Entry& entry : entries_) {
    if (now >= entry.retry_time) send_hello(entry, now);
    next_timeout_ = std::min({next_timeout_, entry.retry_time, entry.receive_time + kLifetime});
  }
  return std::exchange(has_evicted_, false) || removed_count > 0;
}

}  // namespace roamlink
