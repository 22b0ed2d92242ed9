#include "platform/network/link_discovery.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "namespace_test.h"
#include "platform/io/clock.h"
#include "platform/network/udp_link.h"
#include "platform/socket_helpers.h"
#include "support/result_matchers.h"
#include "wire/beacon.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

/// A LinkDiscovery that records its latest links.
struct Observer {
  explicit Observer(const NetworkOptions& options = {}, std::string_view server = "192.0.2.1:7400")
      : discovery(loop, NetworkChangeSubscription::open().value(), options, {parse_address(server)},
                  {[this](std::vector<OpenLink> new_links) {
                    links = std::move(new_links);
                    loop.stop();
                  }},
                  [](LogLevel, std::string_view line) { ADD_FAILURE() << line; }) {}

  /// Handles notifications until the links are as many as `count`.
  void wait_for_link_count(std::size_t count) {
    const TimePoint deadline = read_clock() + kWaitTimeout;
    Timer timeout(loop, [this] { loop.stop(); });
    timeout.set_deadline(deadline);
    while (links.size() != count && read_clock() < deadline) loop.run();
    ASSERT_EQ(links.size(), count);
  }

  void send_payload(const SocketAddress& remote, const Bytes& payload) const {
    UdpLink link(links.at(0), [](LogLevel, std::string_view line) { ADD_FAILURE() << line; });
    link.queue_datagram(remote, TrafficClass::kCheck, payload);
    link.flush(read_clock());
  }

  EventLoop loop;
  std::vector<OpenLink> links;
  LinkDiscovery discovery;
};

class LinkDiscoveryTest : public NamespaceTest {
 protected:
  static void add_interface(const std::string& name, const std::string& address) {
    run_ip(fmt::format("link add {0} type veth peer name far-{0}", name));
    run_ip(fmt::format("link set far-{} addrgenmode none", name));
    run_ip(fmt::format("link set {} addrgenmode none", name));
    run_ip(fmt::format("address add {} dev {}", address, name));
    run_ip(fmt::format("link set far-{} up", name));
    run_ip(fmt::format("link set {} up", name));
  }
};

TEST_F(LinkDiscoveryTest, KeepsLinkThroughShortLossOfCarrier) {
  Observer observer;
  add_interface("wlan0", "10.0.0.2/24");
  ASSERT_NO_FATAL_FAILURE(observer.wait_for_link_count(1));
  const OpenLink link = observer.links[0];

  run_ip("link set far-wlan0 down");
  ASSERT_THAT(observer.discovery.update_links(), IsOk());
  ASSERT_EQ(observer.links.size(), 1);
  EXPECT_FALSE(observer.links[0].has_carrier);
  EXPECT_EQ(observer.links[0].config, link.config);

  run_ip("link set far-wlan0 up");
  ASSERT_THAT(observer.discovery.update_links(), IsOk());
  EXPECT_THAT(observer.links, ElementsAre(link));
}

TEST_F(LinkDiscoveryTest, FollowsCarrierAndAddressesAndKeepsPort) {
  Observer observer;
  add_interface("wlan0", "10.0.0.2/24");
  ASSERT_NO_FATAL_FAILURE(observer.wait_for_link_count(1));
  const std::uint16_t port = observer.links[0].config.addresses.at(0).get_port();
  EXPECT_EQ(observer.links[0].config.kind, LinkKind::kWifi);

  run_ip("link set far-wlan0 down");
  observer.wait_for_link_count(0);
  run_ip("address flush dev wlan0");
  run_ip("address add 10.0.1.2/24 dev wlan0");
  run_ip("route add default via 10.0.1.1 table 7");
  run_ip("link set far-wlan0 up");
  ASSERT_NO_FATAL_FAILURE(observer.wait_for_link_count(1));
  EXPECT_THAT(observer.links[0].config.addresses,
              ElementsAre(parse_address("10.0.1.2:0").with_port(port)));
  EXPECT_THAT(observer.links[0].gateways, ElementsAre(parse_address("10.0.1.1:0")));

  run_ip("link delete wlan0");
  observer.wait_for_link_count(0);
}

TEST_F(LinkDiscoveryTest, ReportsFixedPortInUse) {
  add_interface("wlan0", "10.0.0.2/24");
  Observer first({.port = 7500});
  Observer second({.port = 7500});
  EXPECT_THAT(first.discovery.update_links(), IsOk());
  EXPECT_THAT(second.discovery.update_links(), IsError(ErrorCode::kAlreadyExists, "7500"));
}

TEST_F(LinkDiscoveryTest, WildcardSocketAnswersFromAddressThatWasCalled) {
  UdpSocket client = open_loopback_socket();
  for (const char* wildcard : {"0.0.0.0:0", "[::]:0"}) {
    UdpSocket server = UdpSocket::open({.address = parse_address(wildcard),
                                        .is_dual_stack = true,
                                        .reports_local_address = true})
                           .value();
    const SocketAddress called_address =
        parse_address("127.0.0.9:0").with_port(server.get_local_address().get_port());
    client.send_datagram(called_address, Bytes{1});
    const CopiedDatagram request = receive_datagrams(server, 1).at(0);
    SendBatch batch;
    batch.add_datagram({request.remote, request.local}, Bytes{2});
    server.send_batch(batch);
    EXPECT_EQ(receive_datagrams(client, 1).at(0).remote, called_address) << wildcard;
  }
}

TEST_F(LinkDiscoveryTest, BeaconArrivesOnlyAtTheSocketOfItsInterface) {
  constexpr std::size_t kSenderCount = 32;
  add_interface("wlan0", "10.0.0.2/24");
  add_interface("mesh0", "10.0.1.2/24");
  // A neighbor at the far end of the mesh's veth pair, in this namespace.
  run_ip("address add 10.0.1.3/24 dev far-mesh0");
  std::ofstream("/proc/sys/net/ipv4/conf/all/accept_local") << 1;
  Observer observer({.excluded_links = {"far-*"}});
  ASSERT_THAT(observer.discovery.update_links(), IsOk());
  ASSERT_NO_FATAL_FAILURE(observer.wait_for_link_count(2));
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    UdpSocket sender = UdpSocket::open({parse_address("10.0.1.3:0")}).value();
    sender.send_datagram(get_beacon_group(AddressFamily::kIpv4), Bytes{1});
  }
  EXPECT_EQ(receive_datagrams(*observer.links[1].sockets[0].multicast, kSenderCount).size(),
            kSenderCount);
  EXPECT_THAT(receive_datagrams(*observer.links[0].sockets[0].multicast, 0), testing::IsEmpty());
}

/// The kernel adds that route in the background, after an interface reports its carrier.
void wait_for_ipv6_multicast_route() {
  const TimePoint deadline = read_clock() + kWaitTimeout;
  while (std::system("PATH=$PATH:/usr/sbin ip -6 route show table local | grep -q ff00::/8") != 0) {
    ASSERT_LT(read_clock(), deadline);
  }
}

class SharedHostTest : public LinkDiscoveryTest,
                       public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(SharedHostTest, DevicesExchangeBeaconsAndDatagrams) {
  const auto [interface_address, server] = GetParam();
  add_interface("wlan0", interface_address);
  ASSERT_NO_FATAL_FAILURE(wait_for_ipv6_multicast_route());
  Observer alice({}, server);
  Observer bob({}, server);
  for (Observer* observer : {&alice, &bob}) {
    ASSERT_THAT(observer->discovery.update_links(), IsOk());
    ASSERT_NO_FATAL_FAILURE(observer->wait_for_link_count(1));
  }
  const SocketAddress alice_address = alice.links[0].config.addresses.at(0);
  alice.send_payload(get_beacon_group(alice_address.get_family()), {1});
  EXPECT_EQ(receive_datagrams(*bob.links[0].sockets[0].multicast, 1).at(0).remote, alice_address);
  bob.send_payload(alice_address, {2});
  EXPECT_THAT(receive_payloads(*alice.links[0].sockets[0].unicast, 1), ElementsAre(Bytes{2}));
}

INSTANTIATE_TEST_SUITE_P(Addresses, SharedHostTest,
                         testing::Values(std::pair("10.0.0.2/24", "192.0.2.1:7400"),
                                         std::pair("10.0.0.2/24", "127.0.0.1:7400"),
                                         std::pair("2001:db8::2/64 nodad", "192.0.2.1:7400"),
                                         std::pair("fe80::2/64 nodad", "192.0.2.1:7400")));

}  // namespace
}  // namespace roamlink::test
