#include "platform/network/address_selector.h"

#include <gmock/gmock.h>

#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum SourceReachability;

class AddressSelectorTest : public testing::Test {
 protected:
  /// Like the kernel, lists the newest address first.
  SocketAddress add_address(const std::string& ip, bool is_temporary = false) {
    const SocketAddress address = parse_address(ip + ":0");
    const std::uint8_t prefix_length = address.get_family() == AddressFamily::kIpv4 ? 24 : 64;
    interface_.addresses.insert(interface_.addresses.begin(),
                                {address, prefix_length, false, is_temporary});
    return address;
  }

  std::vector<SocketAddress> select_addresses(bool has_call_traffic = false) {
    const std::vector servers{parse_address("192.0.2.1:7400")};
    selector_.set_link(select_links({&interface_, 1}, {}, servers).at(0));
    return selector_.select_addresses(has_call_traffic).addresses;
  }

  NetworkInterface interface_{.index = 2, .name = "wlan0", .mtu = 1500, .is_up = true};
  AddressSelector selector_;
};

TEST_F(AddressSelectorTest, KeepsItsAddressWhenOneOfBetterRankDoesNotRoute) {
  const SocketAddress first = add_address("10.0.0.2");
  EXPECT_THAT(select_addresses(), ElementsAre(first));
  EXPECT_THAT(selector_.list_addresses_to_probe(), IsEmpty());
  const SocketAddress second = add_address("198.51.100.2");
  EXPECT_THAT(select_addresses(), ElementsAre(first));
  EXPECT_THAT(selector_.list_addresses_to_probe(), ElementsAre(second, first));
  for (const ReachabilityMap& results : {ReachabilityMap{{first, kUdp}}, ReachabilityMap()}) {
    selector_.set_probe_results(results);
    EXPECT_THAT(select_addresses(), ElementsAre(first));
  }
}

TEST_F(AddressSelectorTest, MovesDuringACallOnlyToAnAddressThatWorksBetter) {
  const SocketAddress second = add_address("10.0.0.2");
  const SocketAddress first = add_address("198.51.100.2");
  EXPECT_THAT(select_addresses(), ElementsAre(first));
  selector_.set_probe_results({{second, kTcp}});
  EXPECT_THAT(select_addresses(/*has_call_traffic=*/true), ElementsAre(second));
  selector_.set_probe_results({{first, kUdp}, {second, kUdp}});
  EXPECT_THAT(select_addresses(/*has_call_traffic=*/true), ElementsAre(second));
}

TEST_F(AddressSelectorTest, AdoptsATemporaryAddressBetweenCalls) {
  const SocketAddress stable = add_address("[2001:db8::2]");
  EXPECT_THAT(select_addresses(), ElementsAre(stable));
  const SocketAddress temporary = add_address("[2001:db8::3]", /*is_temporary=*/true);
  EXPECT_THAT(select_addresses(), ElementsAre(stable));
  selector_.set_probe_results({});
  EXPECT_TRUE(selector_.select_addresses(/*has_call_traffic=*/true).has_deferred_change);
  EXPECT_THAT(select_addresses(/*has_call_traffic=*/true), ElementsAre(stable));
  EXPECT_THAT(select_addresses(), ElementsAre(temporary));
}

TEST_F(AddressSelectorTest, UsesIpv4WithoutAGatewayBesideIpv6OnlyOnceItIsAnswered) {
  interface_.gateways = {parse_address("[fe80::1]:0")};
  const SocketAddress ipv6 = add_address("[2001:db8::2]");
  const SocketAddress ipv4 = add_address("10.0.0.2");
  EXPECT_THAT(select_addresses(), ElementsAre(ipv6));
  selector_.set_probe_results({{ipv4, kUdp}});
  EXPECT_THAT(select_addresses(), ElementsAre(ipv4, ipv6));
}

TEST_F(AddressSelectorTest, ReplacesALinkLocalOrRemovedAddressAtOnce) {
  const SocketAddress link_local = add_address("169.254.7.7");
  EXPECT_THAT(select_addresses(), ElementsAre(link_local));
  const SocketAddress leased = add_address("10.0.0.2");
  interface_.gateways = {parse_address("10.0.0.1:0")};
  EXPECT_THAT(select_addresses(/*has_call_traffic=*/true), ElementsAre(leased));
  interface_.addresses.erase(interface_.addresses.begin());
  EXPECT_THAT(select_addresses(/*has_call_traffic=*/true), ElementsAre(link_local));
}

}  // namespace
}  // namespace roamlink::test
