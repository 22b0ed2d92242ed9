#include "platform/network/link_selection.h"

#include <gmock/gmock.h>

#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;

class LinkSelectionTest : public testing::Test {
 protected:
  LinkSelectionTest() { add_interface("lo", "127.0.0.1").is_loopback = true; }

  static InterfaceAddress make_address(const std::string& ip) {
    return {parse_address(ip + ":0"), static_cast<std::uint8_t>(ip.starts_with('[') ? 64 : 24)};
  }

  NetworkInterface& add_interface(const std::string& name, const std::string& ip,
                                  const std::string& driver_kind = "") {
    return interfaces_.emplace_back(
        NetworkInterface{.index = static_cast<int>(interfaces_.size() + 1),
                         .name = name,
                         .driver_kind = driver_kind,
                         .mtu = 1500,
                         .is_up = true,
                         .addresses = {make_address(ip)}});
  }

  template <typename Value>
  [[nodiscard]] std::vector<Value> select_field(Value LinkConfig::*field) const {
    std::vector<Value> values;
    for (const SelectedLink& link : select_links(interfaces_, options_, servers_)) {
      values.push_back(link.config.*field);
    }
    return values;
  }

  std::vector<NetworkInterface> interfaces_;
  NetworkOptions options_;
  std::vector<SocketAddress> servers_{parse_address("192.0.2.1:7400")};
};

TEST_F(LinkSelectionTest, TakesKindFromOverrideThenSystemThenName) {
  add_interface("wlan0", "10.0.0.2");
  add_interface("eth0", "10.0.1.2").device_type = "wwan";
  add_interface("lte0", "10.0.2.2", "tun");
  add_interface("mesh0", "10.0.3.2").device_type = "wlan";
  add_interface("usb0", "10.0.4.2");
  add_interface("wlan1", "10.0.5.2").device_type = "wlan";
  options_.link_kinds["wlan1"] = LinkKind::kCellular;
  using enum LinkKind;
  EXPECT_THAT(select_field(&LinkConfig::kind),
              ElementsAre(kWifi, kCellular, kCellular, kMesh, kWired, kCellular));
  EXPECT_THAT(select_field(&LinkConfig::is_tunnel), testing::Each(false));
}

TEST_F(LinkSelectionTest, UsesLoopbackOnlyForServersOnIt) {
  add_interface("eth0", "10.0.0.2");
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("eth0"));
  servers_.push_back(parse_address("127.0.0.2:7400"));
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("lo", "eth0"));
  servers_.erase(servers_.begin());
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("lo"));
}

TEST_F(LinkSelectionTest, IgnoresContainerBridgesUnlessNothingElseExists) {
  for (int index = 0; index < 20; ++index) {
    add_interface(fmt::format("br-{}", index), fmt::format("172.17.{}.1", index), "bridge");
    add_interface(fmt::format("veth{}", index), "[fe80::1]", "veth");
  }
  EXPECT_THAT(select_field(&LinkConfig::name), testing::SizeIs(kMaxDiscoveredLinkCount));
  add_interface("uplink", "10.0.0.2", "bridge").gateways = {parse_address("10.0.0.1:0")};
  add_interface("pool", "192.0.2.9", "bridge");
  add_interface("wlan0", "10.0.1.2");
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("uplink", "pool", "wlan0"));
}

TEST_F(LinkSelectionTest, MarksTunnelsAndRanksThemAfterPhysicalLinks) {
  add_interface("office", "10.8.0.2", "wireguard");
  add_interface("wlan0", "10.0.0.2");
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("wlan0", "office"));
  EXPECT_THAT(select_field(&LinkConfig::is_tunnel), ElementsAre(false, true));
}

TEST_F(LinkSelectionTest, TunnelIsMeteredIfTheRoutesMayTakeItOverAMeteredInterface) {
  options_.metered_links = {"lte*"};
  options_.excluded_links = {"lte*", "wlan*"};
  interfaces_.reserve(4);
  NetworkInterface& tunnel = add_interface("tun0", "10.8.0.2", "tun");
  NetworkInterface& wifi = add_interface("wlan0", "10.0.0.2");
  NetworkInterface& lte = add_interface("lte0", "10.0.1.2");
  const auto is_tunnel_metered = [&] {
    return select_field(&LinkConfig::is_metered) == std::vector{true};
  };
  EXPECT_FALSE(is_tunnel_metered());
  tunnel.gateways = wifi.gateways = lte.gateways = {parse_address("10.0.0.1:0")};
  tunnel.default_route_metrics = {{AddressFamily::kIpv4, 50}};
  EXPECT_TRUE(is_tunnel_metered()) << "policy routing";
  wifi.default_route_metrics = {{AddressFamily::kIpv4, 600}};
  lte.default_route_metrics = {{AddressFamily::kIpv4, 700}};
  EXPECT_FALSE(is_tunnel_metered());
  lte.has_overriding_route = true;
  EXPECT_TRUE(is_tunnel_metered()) << "a route to the VPN's server";
  lte.has_overriding_route = wifi.is_up = false;
  EXPECT_TRUE(is_tunnel_metered());
  lte.is_up = false;
  EXPECT_FALSE(is_tunnel_metered());
}

TEST_F(LinkSelectionTest, UsesAtMostEightInterfacesAndPhysicalOnesFirst) {
  add_interface("wg0", "10.1.0.2", "wireguard");
  for (int index = 0; index < 9; ++index) {
    add_interface(fmt::format("eth{}", index), fmt::format("10.0.{}.2", index));
  }
  EXPECT_EQ(select_field(&LinkConfig::is_tunnel), std::vector(8, false));
}

TEST_F(LinkSelectionTest, AppliesPatternsAndSkipsInterfacesThatAreDown) {
  add_interface("wlan0", "10.0.0.2");
  add_interface("wlan1", "10.0.1.2").is_up = false;
  add_interface("lte0", "10.0.2.2");
  add_interface("tun0", "10.0.3.2", "tun");
  options_.excluded_links = {"tun*"};
  options_.metered_links = {"lte?"};
  EXPECT_THAT(select_field(&LinkConfig::name), ElementsAre("wlan0", "lte0"));
  EXPECT_THAT(select_field(&LinkConfig::is_metered), ElementsAre(false, true));
}

TEST_F(LinkSelectionTest, SelectsOneRoutableAddressPerFamily) {
  NetworkInterface& wifi = add_interface("wlan0", "10.9.0.2");
  wifi.gateways = {parse_address("10.0.0.1:0")};
  for (const char* ip : {"10.0.0.2", "[fe80::2]", "[2001:db8::3]", "[2001:db8::2]"}) {
    wifi.addresses.push_back(make_address(ip));
  }
  wifi.addresses[3].is_deprecated = true;
  add_interface("lte0", "10.1.0.2").addresses.push_back(make_address("[fe80::4]"));
  add_interface("mesh0", "[fe80::5]");
  EXPECT_THAT(
      select_field(&LinkConfig::addresses),
      ElementsAre(ElementsAre(parse_address("10.0.0.2:0"), parse_address("[2001:db8::2]:0")),
                  ElementsAre(parse_address("10.1.0.2:0")),
                  ElementsAre(parse_address("[fe80::5]:0"))));
}

TEST_F(LinkSelectionTest, KeepsLinkLocalIpv6ForNeighborsWithoutIpv4) {
  add_interface("wlan0", "169.254.1.1").addresses.push_back(make_address("[fe80::2]"));
  EXPECT_THAT(
      select_field(&LinkConfig::addresses),
      ElementsAre(ElementsAre(parse_address("169.254.1.1:0"), parse_address("[fe80::2]:0"))));
}

TEST_F(LinkSelectionTest, PrefersTemporaryAddressAndLeavesUnroutedIpv4ToNat64) {
  for (const char* ipv4 : {"169.254.7.7", "10.9.0.2"}) {
    NetworkInterface& wifi = add_interface("wlan0", ipv4);
    wifi.gateways = {parse_address("[fe80::1]:0")};
    wifi.addresses.push_back(make_address("[2001:db8::2]"));
    wifi.addresses.emplace_back(make_address("[2001:db8::3]")).is_temporary = true;
  }
  const std::vector expected{parse_address("[2001:db8::3]:0")};
  EXPECT_THAT(select_field(&LinkConfig::addresses), ElementsAre(expected, expected));
}

}  // namespace
}  // namespace roamlink::test
