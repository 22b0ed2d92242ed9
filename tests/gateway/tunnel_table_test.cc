#include "gateway/tunnel_table.h"

#include <gmock/gmock.h>

#include <deque>

#include "crypto/random_sources.h"
#include "gateway/gateway_link.h"
#include "gateway/uplink_forwarder.h"
#include "relay/test_packets.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr LinkId kLink{0};
constexpr TimePoint kStartTime{10s};

class UnusedHost final : public GatewayHost {
  void add_link(LinkId /*id*/, const LinkConfig& /*config*/, TimePoint /*now*/) override {}
  void remove_link(LinkId /*id*/, TimePoint /*now*/) override {}
  [[nodiscard]] bool needs_path(DeviceId /*peer*/, TimePoint /*now*/) const override {
    return false;
  }
  void handle_certificate(const Certificate& /*certificate*/, const std::optional<Route>& /*route*/,
                          TimePoint /*now*/) override {}
};

struct Neighbor {
  Neighbor(const DeviceIdentity& device, std::string_view address, RandomSource& random)
      : identity(std::make_shared<DeviceIdentity>(device)),
        route{kLink, parse_address(address)},
        directory(identity, directory_sink, random, cache, defects, drops, kStartTime),
        core_context{identity->device_id, tuning, defects, random, input_clock, directory, links},
        context{*identity, {}, sink, random, drops, directory, links, host} {
    links.add_link(kLink, {.kind = LinkKind::kMesh, .addresses = {route.remote}},
                   /*has_sessions=*/false, kStartTime);
  }

  std::shared_ptr<const DeviceIdentity> identity;
  Route route;  ///< As others see it.
  RecordingSink sink;
  RecordingSink directory_sink;
  MemoryStateCache cache;
  InjectedDefects defects;
  DropCounters drops;
  UnusedHost host;
  DirectoryClient directory;
  Tuning tuning;
  InputClock input_clock;
  CoreContext core_context;
  LocalLinks links{core_context, {sink, sink}};
  GatewayContext context;
  TunnelTable tunnels{context};
};

class TunnelTableTest : public ::testing::Test {
 protected:
  /// Returns how many datagrams the receiver accepted.
  int deliver_datagrams(Neighbor& sender, Neighbor& receiver) const {
    int count = 0;
    for (const RecordedDatagram& datagram : sender.sink.take_datagrams()) {
      count += receiver.tunnels.handle_datagram(sender.route, datagram.payload, now_) ? 1 : 0;
    }
    return count;
  }

  TunnelId exchange_hellos(Neighbor& client, bool is_for_uplink = false) {
    const TunnelId id =
        client.tunnels
            .open_tunnel(gateway_.identity->certificate, gateway_.route, now_, is_for_uplink)
            .value();
    deliver_datagrams(client, gateway_);
    deliver_datagrams(gateway_, client);
    return id;
  }

  /// Returns whether the gateway accepts a packet through a new tunnel.
  bool try_tunnel(Neighbor& client, bool is_for_uplink) {
    client.tunnels.send_message(exchange_hellos(client, is_for_uplink), tunnel::UplinkRequest{},
                                now_);
    return deliver_datagrams(client, gateway_) == 1;
  }

  Neighbor& add_neighbor() {
    const std::size_t index = neighbors_.size();
    return neighbors_.emplace_back(fleet_.issue_device(fmt::format("phone{}", index), random_),
                                   fmt::format("10.0.1.{}:4000", index + 1), random_);
  }

  SeededRandom random_{5};
  FleetAuthority fleet_ = create_test_fleet(random_);
  Neighbor alice_{fleet_.issue_device("alice", random_), "10.0.0.1:4000", random_};
  Neighbor gateway_{fleet_.issue_device("carol", random_), "10.0.0.2:4000", random_};
  std::deque<Neighbor> neighbors_;
  TimePoint now_ = kStartTime;
};

TEST_F(TunnelTableTest, AcceptsAPacketOnceUnalteredAndFromTheProvenAddress) {
  const TunnelId id = exchange_hellos(alice_);
  EXPECT_EQ(gateway_.tunnels.find_tunnel(alice_.identity->device_id), nullptr);
  alice_.tunnels.send_message(id, tunnel::UplinkRequest{}, now_);
  const Bytes packet = alice_.sink.take_datagrams().at(0).payload;
  for (std::size_t index = 0; index < packet.size(); ++index) {
    Bytes altered = packet;
    altered[index] ^= 1;
    EXPECT_FALSE(gateway_.tunnels.handle_datagram(alice_.route, altered, now_)) << index;
    EXPECT_FALSE(
        gateway_.tunnels.handle_datagram(alice_.route, ByteView(packet).first(index), now_));
  }
  EXPECT_FALSE(
      gateway_.tunnels.handle_datagram({kLink, parse_address("10.0.0.9:4000")}, packet, now_));
  EXPECT_TRUE(gateway_.tunnels.handle_datagram(alice_.route, packet, now_));
  EXPECT_FALSE(gateway_.tunnels.handle_datagram(alice_.route, packet, now_));
  EXPECT_NE(gateway_.tunnels.find_tunnel(alice_.identity->device_id), nullptr);
}

TEST_F(TunnelTableTest, RefusesAnotherFleetAndACertificateWithoutItsKey) {
  Neighbor stranger(create_test_fleet(random_).issue_device("dave", random_), "10.0.0.3:4000",
                    random_);
  DeviceIdentity without_key = *alice_.identity;
  without_key.private_key = generate_key_pair(random_).private_key;
  Neighbor impostor(without_key, "10.0.0.4:4000", random_);
  for (Neighbor* client : {&stranger, &impostor}) {
    EXPECT_FALSE(client->tunnels.find_tunnel(exchange_hellos(*client))->is_established);
  }
  EXPECT_EQ(gateway_.drops.unauthenticated_count, 2);
}

TEST_F(TunnelTableTest, RefusesARevokedMember) {
  ASSERT_TRUE(fleet_.revoke_serials({{alice_.identity->certificate.serial}}));
  Neighbor informed(fleet_.issue_device("erin", random_), "10.0.0.5:4000", random_);
  ASSERT_TRUE(alice_.tunnels.open_tunnel(informed.identity->certificate, informed.route, now_));
  deliver_datagrams(alice_, informed);
  EXPECT_THAT(informed.sink.get_datagrams(), IsEmpty());
  EXPECT_EQ(informed.drops.unauthenticated_count, 1);
}

TEST_F(TunnelTableTest, KeepsThirtyTwoTunnelsAndEvictsOnlyASilentOne) {
  for (std::size_t index = 0; index < TunnelTable::kMaxTunnelCount; ++index) {
    ASSERT_TRUE(try_tunnel(add_neighbor(), /*is_for_uplink=*/true));
  }
  Neighbor& dave = add_neighbor();
  now_ += 29s;
  EXPECT_FALSE(try_tunnel(dave, /*is_for_uplink=*/true));
  now_ += 1s;
  EXPECT_TRUE(try_tunnel(dave, /*is_for_uplink=*/true));
}

TEST_F(TunnelTableTest, EarlierTunnelsOfOneNeighborDoNotFillTheTable) {
  for (std::size_t index = 0; index < 2 * TunnelTable::kMaxTunnelCount; ++index) {
    ASSERT_TRUE(try_tunnel(alice_, /*is_for_uplink=*/false));
  }
  EXPECT_TRUE(try_tunnel(add_neighbor(), /*is_for_uplink=*/false));
}

TEST_F(TunnelTableTest, TunnelsBetweenMembersYieldToUplinksInBothRoles) {
  for (std::size_t index = 0; index < TunnelTable::kMaxTunnelCount; ++index) {
    ASSERT_TRUE(try_tunnel(add_neighbor(), /*is_for_uplink=*/false));
  }
  EXPECT_FALSE(try_tunnel(add_neighbor(), /*is_for_uplink=*/false));
  EXPECT_TRUE(try_tunnel(add_neighbor(), /*is_for_uplink=*/true));
  EXPECT_TRUE(gateway_.tunnels.open_tunnel(alice_.identity->certificate, alice_.route, now_,
                                           /*is_for_uplink=*/true));
}

TEST_F(TunnelTableTest, ReusesATunnelThatIsOpening) {
  const auto ensure_tunnel = [&] {
    return alice_.tunnels.ensure_tunnel(gateway_.identity->certificate, gateway_.route, now_);
  };
  const std::optional<TunnelId> id = ensure_tunnel();
  ASSERT_TRUE(id);
  EXPECT_EQ(ensure_tunnel(), id);
}

TEST_F(TunnelTableTest, ForgedAndReplayedHellosLeaveTheBudgetAlone) {
  Neighbor& dave = add_neighbor();
  ASSERT_TRUE(alice_.tunnels.open_tunnel(dave.identity->certificate, dave.route, now_));
  const Bytes overheard = alice_.sink.take_datagrams().at(0).payload;
  for (std::uint8_t index = 1; index <= 100; ++index) {
    const Route route{kLink, alice_.route.remote.with_port(index)};
    Bytes forged = overheard;
    forged.at(2) ^= index;
    EXPECT_FALSE(gateway_.tunnels.handle_datagram(route, forged, now_));
    EXPECT_FALSE(gateway_.tunnels.handle_datagram(route, overheard, now_));
  }
  EXPECT_TRUE(try_tunnel(dave, /*is_for_uplink=*/true));
}

TEST_F(TunnelTableTest, StopsMediaToASilentNeighborBeforeFiveSecondsAndEndsAfterSixty) {
  alice_.tunnels.send_message(exchange_hellos(alice_), tunnel::UplinkRequest{}, now_);
  ASSERT_EQ(deliver_datagrams(alice_, gateway_), 1);
  const TunnelId id = gateway_.tunnels.find_tunnel(alice_.identity->device_id)->id;
  const auto send_packet = [&](bool has_media, Duration silence) {
    const Bytes packet = make_packet(has_media);
    gateway_.tunnels.send_message(id, tunnel::MemberDatagram{.datagram = packet}, now_ + silence);
    return gateway_.sink.take_datagrams();
  };
  EXPECT_THAT(send_packet(true, 4600ms), SizeIs(1));
  EXPECT_THAT(send_packet(true, 4800ms), IsEmpty());
  EXPECT_THAT(send_packet(false, 50s), SizeIs(1));
  EXPECT_TRUE(gateway_.tunnels.advance(now_ + 60s));
  EXPECT_THAT(send_packet(false, 60s), IsEmpty());
}

TEST_F(TunnelTableTest, ClientSendsNoMediaToAGatewayThatWasSilentForFiveSeconds) {
  const TunnelId id = exchange_hellos(alice_);
  const Bytes packet = make_packet(/*has_media=*/true);
  const auto send_media = [&](Duration silence) {
    alice_.tunnels.send_message(id, tunnel::MemberDatagram{.is_outbound = true, .datagram = packet},
                                now_ + silence);
    return alice_.sink.take_datagrams();
  };
  EXPECT_THAT(send_media(4600ms), SizeIs(1));
  EXPECT_THAT(send_media(4800ms), IsEmpty());
}

TEST_F(TunnelTableTest, RemovesATunnelWhoseLocalAddressHasChanged) {
  const TunnelId id = exchange_hellos(alice_);
  alice_.tunnels.remove_invalid_tunnels();
  ASSERT_NE(alice_.tunnels.find_tunnel(id), nullptr);
  alice_.links.update_link(
      kLink, {.kind = LinkKind::kMesh, .addresses = {parse_address("10.0.0.99:4000")}}, now_);
  alice_.tunnels.remove_invalid_tunnels();
  EXPECT_EQ(alice_.tunnels.find_tunnel(id), nullptr);
}

class UplinkForwarderTest : public TunnelTableTest {
 protected:
  static Uplink make_uplink(std::uint8_t id, Duration rtt) {
    return {
        .id = LinkId{id}, .offer = {.network_hash = id}, .is_confirmed = true, .server_rtt = rtt};
  }

  void deliver_messages(Neighbor& client) {
    for (const RecordedDatagram& datagram : client.sink.take_datagrams()) {
      const auto reception = gateway_.tunnels.handle_datagram(client.route, datagram.payload, now_);
      const TunnelMessage& message = reception.value().message.value();
      if (const auto* request = std::get_if<tunnel::UplinkRequest>(&message)) {
        forwarder_.handle_request(reception->tunnel, *request, now_);
      } else {
        forwarder_.remove_client(reception->tunnel.id);
      }
    }
  }

  /// Returns the uplink in the gateway's next status.
  std::optional<UplinkOffer> receive_uplink(Neighbor& client) {
    const Bytes datagram = gateway_.sink.take_datagrams().at(0).payload;
    const auto reception = client.tunnels.handle_datagram(gateway_.route, datagram, now_);
    return std::get<tunnel::UplinkStatus>(reception.value().message.value()).uplink;
  }

  std::optional<UplinkOffer> request_uplink(Neighbor& client) {
    const TunnelId id = exchange_hellos(client, /*is_for_uplink=*/true);
    links_
        .emplace_back(client.context, client.tunnels, kFirstGatewayLinkId,
                      *client.tunnels.find_tunnel(id), UplinkOffer{})
        .send_request(now_);
    deliver_messages(client);
    return receive_uplink(client);
  }

  UplinkForwarder forwarder_{gateway_.context, gateway_.tunnels};
  std::deque<GatewayLink> links_;
};

TEST_F(UplinkForwarderTest, ClosedLinkFreesItsSlot) {
  forwarder_.set_uplinks({make_uplink(1, 40ms)}, now_);
  for (std::size_t index = 0; index < UplinkForwarder::kMaxClientCount; ++index) {
    ASSERT_TRUE(request_uplink(add_neighbor()));
  }
  EXPECT_FALSE(request_uplink(alice_));
  links_.front().close(now_);
  deliver_messages(neighbors_.front());
  EXPECT_TRUE(request_uplink(alice_));
}

TEST_F(UplinkForwarderTest, StatusOfAGatewayDoesNotReleaseTheClientsOwnTunnel) {
  const TunnelId id = exchange_hellos(alice_, /*is_for_uplink=*/true);
  UplinkForwarder(alice_.context, alice_.tunnels).remove_client(id);
  now_ += 10s;
  for (std::size_t index = 0; index < TunnelTable::kMaxTunnelCount; ++index) {
    ASSERT_TRUE(alice_.tunnels.open_tunnel(gateway_.identity->certificate, gateway_.route, now_));
  }
  EXPECT_NE(alice_.tunnels.find_tunnel(id), nullptr);
}

TEST_F(UplinkForwarderTest, CarriesNoFilesForANeighborOnAMeteredLink) {
  gateway_.links.update_link(
      kLink, {.kind = LinkKind::kMesh, .addresses = {gateway_.route.remote}, .is_metered = true},
      now_);
  forwarder_.set_uplinks({make_uplink(1, 40ms)}, now_);
  EXPECT_TRUE(request_uplink(alice_).value().is_metered);
}

TEST_F(UplinkForwarderTest, LeavesAnUplinkOnlyIfItIsTooSlowForVoice) {
  forwarder_.set_uplinks({make_uplink(1, 90ms)}, now_);
  ASSERT_TRUE(request_uplink(alice_));
  forwarder_.set_uplinks({make_uplink(1, 90ms), make_uplink(2, 20ms)}, now_);
  EXPECT_THAT(gateway_.sink.get_datagrams(), IsEmpty());
  forwarder_.set_uplinks({make_uplink(1, 200ms), make_uplink(2, 20ms)}, now_);
  EXPECT_EQ(receive_uplink(alice_), make_uplink(2, 20ms).offer);
}

TEST_F(UplinkForwarderTest, KeepsASlowUplinkIfTheFasterOneCarriesNoFiles) {
  Uplink metered = make_uplink(2, 20ms);
  metered.offer.is_metered = true;
  forwarder_.set_uplinks({make_uplink(1, 200ms)}, now_);
  ASSERT_TRUE(request_uplink(alice_));
  forwarder_.set_uplinks({make_uplink(1, 200ms), metered}, now_);
  EXPECT_THAT(gateway_.sink.get_datagrams(), IsEmpty());
}

TEST_F(UplinkForwarderTest, UsesAFasterMeteredUplinkOnlyDuringVoice) {
  const Uplink slow = make_uplink(1, 200ms);
  Uplink metered = make_uplink(2, 20ms);
  metered.offer.is_metered = true;
  forwarder_.set_uplinks({slow, metered}, now_);
  ASSERT_EQ(request_uplink(alice_), slow.offer);
  const auto forward_datagram = [&](TrafficClass traffic_class) {
    const Bytes datagram{0x80};
    forwarder_.forward_to_server(
        *gateway_.tunnels.find_tunnel(alice_.identity->device_id),
        {/*is_outbound=*/true, traffic_class, ServerId{}, /*is_registry=*/false, datagram}, now_);
  };
  forward_datagram(TrafficClass::kFeedback);
  EXPECT_EQ(receive_uplink(alice_), metered.offer);
  now_ += 11s;
  forward_datagram(TrafficClass::kCheck);
  EXPECT_EQ(receive_uplink(alice_), slow.offer);
}

}  // namespace
}  // namespace roamlink::test
