#pragma once

#include <gtest/gtest.h>

#include "base/time_util.h"
#include "crypto/hop_authentication.h"
#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "relay/relay_server.h"
#include "support/test_fleet.h"
#include "test_packets.h"

namespace roamlink::test {

/// In the header of the packets of `make_packet`.
inline constexpr ConnectionId kConnection{0};
inline constexpr ConnectionId kOtherConnection{1};

struct SentDatagram {
  UdpFlow flow;
  Bytes payload;

  /// Returns whether `payload` is `packet` and a trailer.
  [[nodiscard]] bool has_packet(ByteView packet) const {
    return payload.size() == packet.size() + kHopTrailerSize &&
           std::ranges::equal(ByteView(payload).first(packet.size()), packet);
  }
};

/// Returns the message in `datagram`, whose views point into it. Throws if it has another type.
template <typename Message>
Message decode_as(const SentDatagram& datagram) {
  return std::get<Message>(decode_relay_message(datagram.payload).value());
}

/// One relay, and two members that have yet to bind.
class RelayFixture : public ::testing::Test {
 protected:
  struct Member {
    DeviceIdentity identity;
    PoolKeys keys;
    SocketAddress address;
    BindRequest request;
    std::optional<SymmetricKey> route_key;
    Bytes route_update;
    SymmetricKey hop_key{};

    [[nodiscard]] BindingId get_binding_id() const {
      return make_binding_id(request.device, request.link);
    }
  };

  Member create_member(std::string_view name, std::string_view address) {
    const DeviceIdentity identity = fleet_.issue_device(name, random_);
    const std::uint32_t serial = identity.certificate.serial;
    Member member{identity,
                  derive_pool_keys(identity_.pool_secret, serial, identity.device_id),
                  parse_address(address),
                  {.device = identity.device_id, .serial = serial, .features = kSupportedFeatures}};
    update_routes(member, {.added = {{kConnection}}});
    return member;
  }

  /// Makes the member's next requests carry `update`. Without a route key, it starts a table.
  void update_routes(Member& member, const RouteUpdate& update) {
    std::optional<RouteTableId> table;
    if (!member.route_key) {
      table = RouteTableId{random_()};
      member.route_key = derive_route_table_key(member.keys.binding_key, *table);
      member.hop_key = derive_hop_key(*member.route_key);
    }
    SealedRouteUpdate sealed = seal_route_update(*member.route_key, table, update);
    member.route_key = sealed.next_key;
    member.route_update = std::move(sealed.sealed);
  }

  static Bytes create_bind_request(Member& member) {
    ++member.request.sequence;
    BindRequest request = member.request;
    if (member.route_key) request.route_proof = compute_route_proof(*member.route_key, request);
    if (request.cookie != AddressCookie::kNone) request.route_update = member.route_update;
    return seal_message(request, member.keys.binding_key);
  }

  static Bytes seal_message(const RelayMessage& message, const SymmetricKey& key) {
    DatagramBuffer buffer;
    const ByteView datagram = seal_relay_message(message, key, buffer);
    return {datagram.begin(), datagram.end()};
  }

  std::vector<SentDatagram> exchange_datagram(const SocketAddress& source, ByteView datagram) {
    relay_.handle_datagram({source, local_address_}, datagram, now_);
    return poll_datagrams();
  }

  std::vector<SentDatagram> poll_datagrams() {
    std::vector<SentDatagram> sent;
    while (const auto output = relay_.poll_datagram(now_)) {
      sent.push_back({output->flow, Bytes(output->payload.begin(), output->payload.end())});
    }
    return sent;
  }

  /// Answers the challenges of other relays in `sent`, as those would. Returns the other datagrams,
  /// and those that the answers release.
  std::vector<SentDatagram> answer_relay_challenges(const std::vector<SentDatagram>& sent) {
    std::vector<SentDatagram> others;
    for (const SentDatagram& datagram : sent) {
      std::optional<RelayMessage> message = decode_relay_message(datagram.payload);
      auto* request = message ? std::get_if<ForwardRequest>(&*message) : nullptr;
      if (request == nullptr || request->sender_serial != 0) {
        others.push_back(datagram);
        continue;
      }
      Bytes response(request->packet.begin(), request->packet.end());
      response.front() = 2;
      request->packet = response;
      const Bytes reply = seal_message(*request, derive_forwarding_key(identity_.pool_secret, 0));
      std::ranges::copy(exchange_datagram(datagram.flow.remote, reply), std::back_inserter(others));
    }
    return others;
  }

  /// Sends the member's next bind request and keeps the cookie of the response.
  std::vector<SentDatagram> send_bind_request(Member& member) {
    auto sent = exchange_datagram(member.address, create_bind_request(member));
    if (!sent.empty()) member.request.cookie = decode_as<BindResponse>(sent.front()).cookie;
    return sent;
  }

  void bind_member(Member& member) {
    send_bind_request(member);
    ASSERT_NE(decode_as<BindResponse>(send_bind_request(member).at(0)).status,
              BindStatus::kChallenge);
  }

  /// Changes the tag of `packet` first, so that it is no duplicate.
  std::vector<SentDatagram> forward_packet(std::variant<BindingId, DeviceId> destination,
                                           Bytes& packet) {
    randomize_tag(packet, random_);
    const ForwardRequest request{
        is_media_packet(packet) ? TrafficClass::kVoice : TrafficClass::kCheck, destination,
        alice_.request.serial, packet, needs_recent_proof_};
    return exchange_datagram(alice_.address, seal_message(request, alice_.keys.forwarding_key));
  }

  /// Returns the addresses to which the relay sends `packet`.
  std::vector<SocketAddress> get_recipients(std::variant<BindingId, DeviceId> destination,
                                            Bytes& packet) {
    std::vector<SocketAddress> recipients;
    for (const SentDatagram& sent : forward_packet(destination, packet)) {
      if (sent.has_packet(packet)) recipients.push_back(sent.flow.remote);
    }
    return recipients;
  }

  /// Sends alice's request for a copy to each of `bindings` at `server`.
  std::vector<SentDatagram> fan_out(const std::vector<BindingId>& bindings, FanOutRequest request,
                                    ServerId server = {}, ConnectionId connection = kConnection) {
    Bytes header(get_packet_header_size(PacketSpace::kRealtime));
    ByteWriter header_writer(header);
    encode_packet_header({.has_media = true, .connection_id = connection, .is_shared = true},
                         header_writer);
    Bytes entries(kMaxDatagramSize);
    ByteWriter writer(entries);
    for (const BindingId binding : bindings)
      encode_fan_out_entry({server, binding, false, {header, {}, Bytes(kSharedTagSize + 1)}},
                           writer);
    request.sender_serial = alice_.request.serial;
    request.body = media_;
    request.entries = writer.get_written();
    return exchange_datagram(alice_.address, seal_message(request, alice_.keys.forwarding_key));
  }

  void revoke_member(const Member& member) {
    ASSERT_TRUE(fleet_.revoke_serials({{member.request.serial}}));
    relay_.set_pool_map(fleet_.get_pool_map(), now_);
  }

  SeededRandom random_{1};
  FleetAuthority fleet_ = create_test_fleet(random_);
  ServerIdentity identity_ = fleet_.get_server_identity(ServerId{0});
  RelayServer relay_{identity_, random_};
  SocketAddress local_address_ = parse_address("192.0.2.1:7401");
  TimePoint now_{1000s};
  Member alice_ = create_member("alice", "198.51.100.1:1000");
  Member bob_ = create_member("bob", "198.51.100.2:2000");
  Bytes media_ = make_packet(/*has_media=*/true);
  Bytes other_media_ = make_packet(/*has_media=*/true, 100, kOtherConnection);
  bool needs_recent_proof_ = false;
  Bytes check_ = make_packet(/*has_media=*/false);
};

}  // namespace roamlink::test
