#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

using testing::IsEmpty;

TEST(PathRecoveryTest, LongQueueWithoutLossIsNoHold) {
  LocalNetwork network({{LinkKind::kCellular, 50ms}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  network.start_pool();
  network.run_for(3s);
  const CallId call = alice.core->open_call("bob", {.deadline = 2s}, network.now).value();
  network.talk(alice, call, 150);
  for (int step = 0; step < 15; ++step) {
    network.segments[0].delay += 10ms;
    network.talk(alice, call, 10);
  }
  network.talk(alice, call, 1000);
  EXPECT_THAT(alice.get_events<CallHeldEvent>(), IsEmpty());
  EXPECT_THAT(bob.get_events<CallClosedEvent>(), IsEmpty());
}

TEST(PathRecoveryTest, StandbyThatIsFastAgainCarriesFramesWithin2Seconds) {
  for (const int slow_frame_count : {600, 675, 750, 825}) {
    SCOPED_TRACE(slow_frame_count);
    LocalNetwork network({{LinkKind::kWifi, 30ms}, {LinkKind::kCellular, 50ms}});
    Phone& alice = network.add_phone("alice");
    Phone& bob = network.add_phone("bob");
    network.start_pool();
    network.run_for(3s);
    const CallId call = network.connect(alice, bob);
    network.talk(alice, call, 250);
    network.segments[0].delay = 105ms;
    network.segments[1].delay = 120ms;
    network.talk(alice, call, slow_frame_count);
    network.segments[1].delay = 50ms;
    network.talk(alice, call, 100);
    bob.deliveries.clear();
    network.talk(alice, call, 25);
    EXPECT_GE(bob.deliveries.size(), 20);
  }
}

TEST(PathRecoveryTest, SilentPeerLearnsOfANewLinkWithinASecond) {
  LocalNetwork network({{LinkKind::kWifi, 15ms}, {LinkKind::kCellular, 30ms}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  bob.core->remove_link(LinkId{1}, network.now);
  network.start_pool();
  network.run_for(3s);
  network.connect(alice, bob);
  network.add_link(bob, LinkId{1});
  network.run_for(900ms);
  EXPECT_THAT(alice.core->get_peer_status("bob", network.now)->paths,
              testing::Contains(testing::Field(&PathStatus::remote_link, LinkId{1})));
}

TEST(PathRecoveryTest, SilentPeerLearnsOfALinkThatReturnsBeforeItsRemovalIsAcknowledged) {
  // The names decide which end starts the renewals that carry the removal.
  for (const auto& [name, peer_name] : {std::pair("alice", "bob"), std::pair("bob", "alice")}) {
    LocalNetwork network({{LinkKind::kWifi, 15ms}, {LinkKind::kCellular, 30ms}});
    Phone& peer = network.add_phone(peer_name);
    Phone& phone = network.add_phone(name);
    network.start_pool();
    network.run_for(3s);
    network.connect(peer, phone);
    const auto knows_link = [&, phone_name = name] {
      return std::ranges::count(peer.core->get_peer_status(phone_name, network.now).value().paths,
                                LinkId{1}, &PathStatus::remote_link) > 0;
    };
    phone.core->remove_link(LinkId{1}, network.now);
    for (const TimePoint timeout = network.now + 10s; knows_link(); network.run_for(1ms))
      ASSERT_LT(network.now, timeout);
    network.add_link(phone, LinkId{1});
    network.run_for(900ms);
    EXPECT_TRUE(knows_link()) << name;
  }
}

TEST(PathRecoveryTest, MoveSendsNoBurstToSilentPeersAndAllReachTheNewLink) {
  LocalNetwork network({{LinkKind::kWifi, 15ms}, {LinkKind::kCellular, 30ms}});
  Phone& alice = network.add_phone("alice");
  alice.core->remove_link(LinkId{1}, network.now);
  std::vector<Phone*> peers;
  for (int index = 0; index < 6; ++index)
    peers.push_back(&network.add_phone(fmt::format("peer{}", index)));
  network.start_pool();
  network.run_for(3s);
  for (const Phone* peer : peers) network.connect(alice, *peer);
  const auto count_informed_peers = [&] {
    return std::ranges::count_if(peers, [&](const Phone* peer) {
      return std::ranges::count(peer->core->get_peer_status("alice", network.now).value().paths,
                                LinkId{1}, &PathStatus::remote_link) > 0;
    });
  };
  alice.core->remove_link(LinkId{0}, network.now);
  network.add_link(alice, LinkId{1});
  network.run_for(250ms);
  EXPECT_LE(count_informed_peers(), 1);
  network.run_for(3s);
  // A relay also reaches a link that the speaker does not know.
  for (Phone* peer : peers) {
    alice.deliveries.clear();
    network.talk(*peer, peer->get_events<IncomingCallEvent>().at(0).call, 5);
    network.run_for(110ms);
    EXPECT_EQ(alice.deliveries.size(), 5);
  }
}

TEST(PathRecoveryTest, RelayedPathCountsLossOnTheListenersDownlink) {
  LocalNetwork network({{LinkKind::kCellular, 25ms}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  network.start_pool();
  network.run_for(3s);
  const CallId call = network.connect(alice, bob);
  int media_count = 0;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    Bytes& payload = transit.datagram.payload;
    if (transit.receiver == &bob && is_media_packet(payload) && ++media_count % 4 == 0)
      payload.resize(1);
  };
  network.talk(alice, call, 150);

  const PeerStatus status = alice.core->get_peer_status("bob", network.now).value();
  double packet_count = 0;
  double lost_packet_count = 0;
  for (const PathStatus& path : status.paths) {
    packet_count += path.packet_count;
    lost_packet_count += path.lost_packet_count;
  }
  ASSERT_GE(packet_count, 20);
  EXPECT_NEAR(lost_packet_count / packet_count, 0.25, 0.1);
}

TEST(PathRecoveryTest, ListenerProbesItsLinkAgainAfterASecondInterruption) {
  LocalNetwork network({{LinkKind::kCellular, 25ms}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  network.start_pool();
  network.run_for(3s);
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 50);
  bob.can_receive = false;
  network.talk(alice, call, 4);
  bob.can_receive = true;
  network.talk(alice, call, 6);
  // As after a NAT rebind, only a proof would restore the reception.
  bob.can_receive = false;
  bob.sent_datagrams.clear();
  network.talk(alice, call, 10);
  constexpr std::uint8_t kBindRequestType = 0x68;
  EXPECT_GE(std::ranges::count_if(
                bob.sent_datagrams,
                [](const auto& sent) { return sent.second.payload.front() == kBindRequestType; }),
            3);
}

}  // namespace
}  // namespace roamlink::test
