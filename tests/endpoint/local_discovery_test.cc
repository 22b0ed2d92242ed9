#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "support/result_matchers.h"

namespace roamlink::test {
namespace {

TEST(LocalDiscoveryTest, HeldCallFindsItsPeerOnAWifiWhoseAnnouncementsWereLost) {
  LocalNetwork network({{LinkKind::kWifi, 5ms}, {LinkKind::kWifi, 5ms, /*is_up=*/false}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  std::vector<LinkStatus> second_links;
  for (Phone* phone : {&alice, &bob}) {
    second_links.push_back(phone->core->get_status(network.now).links.at(1));
    phone->core->remove_link(LinkId{1}, network.now);
  }
  const CallId call = network.connect(alice, bob);
  network.segments[0].is_up = false;
  ASSERT_THAT(alice.core->add_link(LinkId{1}, second_links[0].config, network.now), IsOk());
  ASSERT_THAT(bob.core->add_link(LinkId{1}, second_links[1].config, network.now), IsOk());
  network.talk(alice, call, 500);
  network.segments[1].is_up = true;
  network.talk(alice, call, 250);
  EXPECT_THAT(bob.deliveries, testing::Not(testing::IsEmpty()));
}

TEST(LocalDiscoveryTest, MoveThatKeepsOnlyTheLinkLocalAddressEndsThePaths) {
  LocalNetwork network({{LinkKind::kWifi, 5ms}});
  Phone& alice = network.add_phone("alice");
  LinkConfig config = alice.core->get_status(network.now).links.at(0).config;
  config.addresses.push_back(parse_address("[fe80::1]:4000"));
  ASSERT_THAT(alice.core->add_link(LinkId{0}, config, network.now), IsOk());
  network.talk(alice, network.connect(alice, network.add_phone("bob")), 50);
  config.addresses.front() = parse_address("10.7.0.1:4000");
  ASSERT_THAT(alice.core->add_link(LinkId{0}, config, network.now), IsOk());
  const PeerStatus bob = alice.core->get_peer_status("bob", network.now).value();
  EXPECT_EQ(std::ranges::count(bob.paths, true, &PathStatus::has_lease), 0);
}

TEST(LocalDiscoveryTest, OneWayMeshFailureMovesToAThirdPhoneWithin300Ms) {
  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  network.add_phone("carol");
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 100);
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    const bool is_from_alice = transit.datagram.route.remote.get_ip()[3] == alice.host_number;
    if (transit.receiver == &bob && is_from_alice) transit.datagram.payload.clear();
    if (transit.receiver != &alice || is_from_alice) return;
    // A driver reads each datagram some time after the kernel has stamped it.
    alice.core->handle_datagram(transit.datagram.route, transit.datagram.payload,
                                network.now - 100us, network.now);
    transit.datagram.payload.clear();
  };
  network.talk(alice, call, 100);
  network.run_for(1s);
  EXPECT_GE(bob.deliveries.size(), 200 - 15);
}

}  // namespace
}  // namespace roamlink::test
