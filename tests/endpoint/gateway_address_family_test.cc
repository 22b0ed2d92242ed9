// One address family fails on the dual-stack uplink of a gateway that has no call of its own.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

constexpr LinkId kMesh{0};
constexpr std::uint64_t kMaxGapFrameCount = 15;

/// Alice reaches only the gateway, over the mesh. Bob reaches only the servers. Both talk.
class GatewayAddressFamilyTest : public testing::Test {
 protected:
  GatewayAddressFamilyTest() {
    network.keeps_direct_routes = true;
    network.find_uplink_delay = [this](const Phone& phone, const RecordedDatagram& datagram) {
      return reaches_server(phone, datagram.route) ? std::optional<Duration>(20ms) : std::nullopt;
    };
    network.modify_transit = [this](LocalNetwork::Transit& transit) {
      const Route& route = transit.datagram.route;
      const bool is_delivered = route.remote.get_scope() == AddressScope::kPrivate
                                    ? route.link == kMesh && transit.receiver != &bob &&
                                          route.remote.get_ip().back() != bob.host_number
                                    : reaches_server(*transit.receiver, route);
      if (!is_delivered) transit.datagram.payload.clear();
    };
    gateway.has_ipv6 = true;
    network.restart_phone(gateway);
    network.start_pool();
    network.run_for(10s);
  }

  [[nodiscard]] bool reaches_server(const Phone& phone, const Route& route) const {
    return route.link != kMesh && &phone != &alice &&
           (&phone != &gateway || route.remote.get_family() != failed_family);
  }

  void talk(CallId alice_call, CallId bob_call, int frame_count) {
    for (int index = 0; index < frame_count; ++index, ++sent_frame_count) {
      EXPECT_TRUE(bob.core->send_frame(bob_call, Bytes(80), {}, network.now));
      network.talk(alice, alice_call, 1);
    }
  }

  /// Returns the longest run of frames that `phone` has missed since its first one.
  [[nodiscard]] std::uint64_t find_longest_gap(const Phone& phone) const {
    const std::vector<Delivery>& deliveries = phone.deliveries;
    if (deliveries.empty()) return sent_frame_count;
    std::uint64_t gap = sent_frame_count - deliveries.back().sequence - 1;
    for (std::size_t index = 1; index < deliveries.size(); ++index)
      gap = std::max(gap, deliveries[index].sequence - deliveries[index - 1].sequence - 1);
    return gap;
  }

  LocalNetwork network{
      {{LinkKind::kMesh, 5ms}, {LinkKind::kCellular, 20ms}}, {}, make_dual_stack_specs(3)};
  Phone& gateway = network.add_phone("gateway");
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  std::uint64_t sent_frame_count = 0;
  std::optional<AddressFamily> failed_family;
};

TEST_F(GatewayAddressFamilyTest, CallOfAClientContinuesWhileEitherFamilyFails) {
  const CallId alice_call = network.connect(alice, bob);
  const CallId bob_call = bob.get_events<IncomingCallEvent>().at(0).call;
  talk(alice_call, bob_call, 250);
  for (const AddressFamily family : {AddressFamily::kIpv4, AddressFamily::kIpv6}) {
    failed_family = family;
    talk(alice_call, bob_call, 200);
    failed_family.reset();
    talk(alice_call, bob_call, 200);
  }
  EXPECT_LE(find_longest_gap(alice), kMaxGapFrameCount);
  EXPECT_LE(find_longest_gap(bob), kMaxGapFrameCount);
}

}  // namespace
}  // namespace roamlink::test
