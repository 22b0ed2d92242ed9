#include "platform/network/address_translator.h"

#include <gtest/gtest.h>

#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

TEST(Nat64PrefixTest, MatchesExamplesOfRfc6052ForEveryPrefixLength) {
  const SocketAddress ipv4 = parse_address("192.0.2.33:7400");
  // The answer for ipv4only.arpa, and the embedding of `ipv4`.
  for (const auto& [answer, embedded] : std::vector<std::pair<std::string, std::string>>{
           {"2001:db8:c000:aa::", "2001:db8:c000:221::"},
           {"2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"},
           {"2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"},
           {"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
           {"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"},
           {"2001:db8:122:344::192.0.0.171", "2001:db8:122:344::192.0.2.33"}}) {
    const Nat64Prefix prefix =
        Nat64Prefix::find_in_discovery_answer(parse_address("[" + answer + "]:0")).value();
    const SocketAddress ipv6 = parse_address("[" + embedded + "]:7400");
    EXPECT_EQ(prefix.embed_address(ipv4), ipv6) << answer;
    EXPECT_EQ(prefix.extract_address(ipv6), ipv4) << answer;
    EXPECT_EQ(prefix.extract_address(parse_address("[2001:db9::1]:7400")), std::nullopt);
  }
  EXPECT_FALSE(Nat64Prefix::find_in_discovery_answer(parse_address("[2001:db8::1]:0")));
  EXPECT_FALSE(Nat64Prefix::find_in_discovery_answer(parse_address("192.0.0.170:0")));
}

TEST(AddressTranslatorTest, AppliesMoveAndThenNat64InBothDirections) {
  AddressTranslator translator;
  const SocketAddress signed_address = parse_address("192.0.2.1:7400");
  translator.add_moved_address(signed_address, parse_address("192.0.2.9:7400"));
  for (const bool uses_nat64 : {false, true}) {
    const SocketAddress wire =
        parse_address(uses_nat64 ? "[64:ff9b::192.0.2.9]:7400" : "192.0.2.9:7400");
    EXPECT_EQ(translator.to_wire_address(signed_address, uses_nat64), wire);
    EXPECT_EQ(translator.from_wire_address(wire, uses_nat64), signed_address);
  }
}

TEST(AddressTranslatorTest, SendsNoPrivateOrMulticastAddressToWellKnownPrefix) {
  for (const char* address : {"10.0.0.1:1", "239.255.82.76:1", "127.0.0.1:1"}) {
    EXPECT_EQ(AddressTranslator().to_wire_address(parse_address(address), true), std::nullopt);
  }
}

}  // namespace
}  // namespace roamlink::test
