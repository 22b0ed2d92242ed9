#include "sim/test_network.h"

namespace roamlink::sim {
namespace {

TEST(NetworkTest, NatTypesMapAndFilterAsRfc4787Says) {
  struct Case {
    std::string type;
    bool keeps_mapping, passes_other_port, passes_other_address;
  };
  for (const Case& expected :
       {Case{"none", true, true, true}, Case{"full_cone", true, true, true},
        Case{"address_restricted", true, true, false}, Case{"port_restricted", true, false, false},
        Case{"symmetric", false, false, false}}) {
    SCOPED_TRACE(expected.type);
    TestNetwork network(
        {"links.wifi.nat.port_restricted=0", "links.wifi.nat." + expected.type + "=1"});
    const SocketAddress mapping = network.send(0, get_server_address(0), 1s).datagram->source;
    EXPECT_EQ(network.send(0, get_server_address(1), 1s).datagram->source == mapping,
              expected.keeps_mapping);
    EXPECT_EQ(network.receive(get_server_address(0), mapping, 2s).datagram->target_phone, 0U);
    EXPECT_EQ(!network.receive(get_server_address(0, 9), mapping, 2s).drop_cause,
              expected.passes_other_port);
    EXPECT_EQ(!network.receive(get_server_address(2), mapping, 2s).drop_cause,
              expected.passes_other_address);
    EXPECT_FALSE(network.receive(get_server_address(0), mapping, 30900ms).drop_cause);
    EXPECT_EQ(!network.receive(get_server_address(0), mapping, 31100ms).drop_cause,
              expected.type == "none");
  }
}

TEST(NetworkTest, RebindGivesTheMappingToAnotherPhone) {
  TestNetwork network(
      {make_fault("a", "nat_rebind", "links=['wifi'], start_s=2, reassigns_addresses=true")});
  const SocketAddress mapping = network.send(0, get_server_address(0), 1s).datagram->source;
  EXPECT_NE(network.send(0, get_server_address(0), 3s).datagram->source, mapping);
  EXPECT_EQ(network.receive(get_server_address(0), mapping, 3s).datagram->target_phone, 1U);
}

TEST(NetworkTest, AccessPointForwardsLocallyUnlessIsolated) {
  TestNetwork network({"links.wifi.crew_lan_share=1"});
  const TestNetwork::Outcome outcome = network.send(0, network.get_local_address(1), 1s);
  EXPECT_EQ(outcome.datagram->target_phone, 1U);
  EXPECT_NEAR(to_milliseconds(outcome.time - 1s), 5, 0.2);
  const SocketAddress mapping = network.send(1, get_server_address(0), 1s).datagram->source;
  EXPECT_EQ(network.send(0, mapping, 1s).drop_cause, DropCause::kNatFilter) << "no hairpinning";

  TestNetwork isolated({"links.wifi.crew_lan_share=1", "links.wifi.isolation_share=1"});
  EXPECT_EQ(isolated.send(0, isolated.get_local_address(1), 1s).drop_cause, DropCause::kNoRoute);
}

TEST(NetworkTest, PhonesShareOneDropTailQueue) {
  TestNetwork network({"links.wifi.shared_rate_mbit_s=1"});  // 1 ms for each datagram.
  for (Index index = 0; index <= 300; ++index) {
    EXPECT_NEAR(to_milliseconds(network.send(index % 2, get_server_address(0), 1s).time - 1s),
                5 + index + 1, 0.01);
  }
  EXPECT_EQ(network.send(0, get_server_address(0), 1s).drop_cause, DropCause::kQueueFull);
}

TEST(NetworkTest, LossHasTheStatedRateAndBurstLength) {
  TestNetwork network({"links.wifi.loss=0.02", "links.wifi.max_loss_burst_ms=40"});
  constexpr int kDatagramCount = 400'000;
  int lost_count = 0;
  int run_length = 0;
  int longest_run = 0;
  for (int index = 0; index < kDatagramCount; ++index) {
    const bool is_lost = network.send(0, get_server_address(0), index * 2ms).drop_cause.has_value();
    lost_count += is_lost ? 1 : 0;
    run_length = is_lost ? run_length + 1 : 0;
    longest_run = std::max(longest_run, run_length);
  }
  EXPECT_NEAR(lost_count, 0.02 * kDatagramCount, 0.002 * kDatagramCount);
  EXPECT_THAT(longest_run * 2ms, testing::AllOf(testing::Ge(36ms), testing::Le(40ms)));
}

TEST(NetworkTest, OneWayFailureMtuAndWakeUp) {
  TestNetwork network({"links.wifi.path_mtu=1280", "links.wifi.wake_delay_ms=100",
                       make_fault("a", "link_failure", "direction='downlink', start_s=10")});
  EXPECT_NEAR(to_milliseconds(network.send(0, get_server_address(0), 5s).time - 5s), 105, 0.1);
  EXPECT_NEAR(to_milliseconds(network.send(0, get_server_address(0), 6s).time - 6s), 5, 0.1);
  EXPECT_FALSE(network.send(0, get_server_address(0), 7s, 1252).drop_cause);
  EXPECT_EQ(network.send(0, get_server_address(0), 7s, 1253).drop_cause, DropCause::kMtuExceeded);
  const SocketAddress mapping = network.send(0, get_server_address(0), 11s).datagram->source;
  EXPECT_EQ(network.receive(get_server_address(0), mapping, 11s).drop_cause, DropCause::kLinkDown);
}

}  // namespace
}  // namespace roamlink::sim
