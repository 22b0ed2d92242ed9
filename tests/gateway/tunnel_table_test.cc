#include "gateway/tunnel_table.h"

#include <gmock/gmock.h>

#include "crypto/random_sources.h"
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
        context{*identity, {}, sink, random, drops, directory, links, host} {
    links.add_link(kLink, {.kind = LinkKind::kMesh, .addresses = {route.remote}}, kStartTime);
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
  LocalLinks links{directory};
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

  TunnelId exchange_hellos(Neighbor& client) {
    const TunnelId id =
        client.tunnels.open_tunnel(gateway_.identity->certificate, gateway_.route, now_).value();
    deliver_datagrams(client, gateway_);
    deliver_datagrams(gateway_, client);
    return id;
  }

  SeededRandom random_{5};
  FleetAuthority fleet_ = create_test_fleet(random_);
  Neighbor alice_{fleet_.issue_device("alice", random_), "10.0.0.1:4000", random_};
  Neighbor gateway_{fleet_.issue_device("carol", random_), "10.0.0.2:4000", random_};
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
  const auto try_tunnel = [&] {
    const TunnelId id = exchange_hellos(alice_);
    alice_.tunnels.send_message(id, tunnel::UplinkRequest{}, now_);
    return deliver_datagrams(alice_, gateway_) == 1;
  };
  for (std::size_t index = 0; index < TunnelTable::kMaxTunnelCount; ++index)
    ASSERT_TRUE(try_tunnel());
  Neighbor dave(fleet_.issue_device("dave", random_), "10.0.0.3:4000", random_);
  EXPECT_FALSE(dave.tunnels.find_tunnel(exchange_hellos(dave))->is_established);
  now_ += 30s;
  EXPECT_TRUE(dave.tunnels.find_tunnel(exchange_hellos(dave))->is_established);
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

}  // namespace
}  // namespace roamlink::test
