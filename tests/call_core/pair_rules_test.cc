#include "call_core/pair_rules.h"

#include <gtest/gtest.h>

#include "support/test_fleet.h"

namespace roamlink {
namespace {

using test::parse_address;

LinkCandidates make_link(LinkKind kind, std::string_view host, std::string_view reflexive = {}) {
  LinkCandidates link{.kind = kind, .host_addresses = {parse_address(host)}};
  if (!reflexive.empty()) {
    link.reflexive_addresses = {parse_address(reflexive)};
    link.bindings = {RelayBinding{}};
  }
  return link;
}

std::optional<PairPriority> rate_pair(const LinkCandidates& local, const LinkCandidates& remote,
                                      const SocketAddress& address) {
  const LocalLink link{.config = {.kind = local.kind, .addresses = {local.host_addresses[0]}},
                       .candidates = local};
  return rate_direct_pair(link, {.links = {local}}, address, remote, {.links = {remote}});
}

const LinkCandidates kWifi = make_link(LinkKind::kWifi, "192.168.1.2:9", "203.0.113.1:9");

TEST(PairRulesTest, PrivateAddressBehindSameNatHasHighPriority) {
  const LinkCandidates peer = make_link(LinkKind::kWifi, "192.168.1.3:9", "203.0.113.1:10");
  EXPECT_EQ(rate_pair(kWifi, peer, peer.host_addresses[0]), PairPriority::kHigh);
}

TEST(PairRulesTest, OverlappingSubnetBehindOtherNatHasLowPriority) {
  const LinkCandidates peer = make_link(LinkKind::kWifi, "192.168.1.3:9", "203.0.113.2:9");
  EXPECT_EQ(rate_pair(kWifi, peer, peer.host_addresses[0]), PairPriority::kLow);
  EXPECT_EQ(rate_pair(kWifi, peer, peer.reflexive_addresses[0]), PairPriority::kNormal);
}

TEST(PairRulesTest, PrunesSymmetricNatOtherFamilyAndOtherScope) {
  LinkCandidates peer = make_link(LinkKind::kCellular, "100.64.0.3:9", "203.0.113.2:9");
  peer.has_symmetric_nat = true;
  LinkCandidates symmetric_wifi = kWifi;
  symmetric_wifi.has_symmetric_nat = true;
  EXPECT_EQ(rate_pair(symmetric_wifi, peer, peer.reflexive_addresses[0]), std::nullopt);
  EXPECT_EQ(rate_pair(kWifi, peer, peer.reflexive_addresses[0]), PairPriority::kLow);
  EXPECT_EQ(rate_pair(kWifi, peer, peer.host_addresses[0]), std::nullopt);
  for (const char* address : {"[2001:db8::1]:9", "127.0.0.1:9", "239.1.1.1:9", "192.0.2.1:0"}) {
    EXPECT_EQ(rate_pair(kWifi, peer, parse_address(address)), std::nullopt) << address;
  }
}

TEST(PairRulesTest, MeshPairsOnlyWithMesh) {
  const LinkCandidates mesh = make_link(LinkKind::kMesh, "10.9.0.1:9");
  const LinkCandidates peer = make_link(LinkKind::kMesh, "10.9.7.2:9");
  EXPECT_EQ(rate_pair(mesh, peer, peer.host_addresses[0]), PairPriority::kHigh);
  EXPECT_EQ(rate_pair(kWifi, peer, peer.host_addresses[0]), std::nullopt);
  EXPECT_EQ(rate_pair(mesh, kWifi, kWifi.reflexive_addresses[0]), std::nullopt);
}

}  // namespace
}  // namespace roamlink
