// One address family of a dual-stack link fails or is slow, while the other works.

#include <gmock/gmock.h>

#include <random>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

constexpr AddressFamily kIpv4 = AddressFamily::kIpv4;
constexpr AddressFamily kIpv6 = AddressFamily::kIpv6;
constexpr std::uint64_t kMaxGapFrameCount = 15;

/// A relayed call in which both phones talk. Only alice has IPv6.
class AddressFamilyTest : public testing::TestWithParam<std::size_t> {
 protected:
  AddressFamilyTest() {
    network.find_uplink_delay = [this](const Phone& phone, const RecordedDatagram& datagram) {
      return is_lost(phone, datagram) ? std::nullopt : std::optional(get_delay(phone, datagram));
    };
    network.get_route_delay = [this](const LocalNetwork::Transit& transit) {
      return get_delay(*transit.receiver, transit.datagram);
    };
    network.modify_transit = [this](LocalNetwork::Transit& transit) {
      if (is_lost(*transit.receiver, transit.datagram)) transit.datagram.payload.clear();
    };
    alice.has_ipv6 = true;
  }

  Duration get_delay(const Phone& phone, const RecordedDatagram& datagram) {
    const SocketAddress& server = datagram.route.remote;
    return &phone == &alice ? delays[server.get_family()] + server_delays[server.get_ip().back()]
                            : 15ms;
  }

  bool is_lost(const Phone& phone, const RecordedDatagram& datagram) {
    return &phone == &alice &&
           (datagram.route.remote.get_family() == failed_family || random() % 100 < loss_percent);
  }

  void start_call() {
    network.restart_phone(alice);
    network.start_pool();
    network.run_for(3s);
    alice_call = network.connect(alice, bob);
    bob_call = bob.get_events<IncomingCallEvent>().at(0).call;
    talk(2s);
  }

  /// Returns the longest run of frames that either phone has missed.
  std::uint64_t talk(Duration duration) {
    alice.sent_datagrams.clear();
    for (int index = 0; index < duration / 20ms; ++index, ++sent_frame_count) {
      EXPECT_TRUE(bob.core->send_frame(bob_call, Bytes(80), {}, network.now));
      is_alice_talking ? network.talk(alice, alice_call, 1) : network.run_for(20ms);
    }
    std::uint64_t longest_gap = 0;
    for (Phone* phone : {&alice, &bob}) {
      if (phone == &bob && !is_alice_talking) continue;
      std::vector<Delivery>& deliveries = phone->deliveries;
      if (deliveries.empty()) return sent_frame_count;
      longest_gap = std::max(longest_gap, sent_frame_count - deliveries.back().sequence - 1);
      for (std::size_t index = 1; index < deliveries.size(); ++index) {
        longest_gap =
            std::max(longest_gap, deliveries[index].sequence - deliveries[index - 1].sequence - 1);
      }
      deliveries.erase(deliveries.begin(), deliveries.end() - 1);
    }
    return longest_gap;
  }

  /// Counts alice's datagrams during the last `talk`.
  [[nodiscard]] auto count_voice_datagrams(AddressFamily family) const {
    return std::ranges::count_if(alice.sent_datagrams, [family](const auto& sent) {
      return sent.second.traffic_class == TrafficClass::kVoice &&
             sent.second.route.remote.get_family() == family;
    });
  }

  LocalNetwork network{{{LinkKind::kWifi, 0ms}}, {}, make_dual_stack_specs(GetParam())};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId alice_call{};
  CallId bob_call{};
  bool is_alice_talking = true;
  std::uint64_t sent_frame_count = 0;
  /// Of alice, one way.
  std::map<AddressFamily, Duration> delays{{kIpv4, 15ms}, {kIpv6, 15ms}};
  /// Added for alice, by the last byte of a server's address.
  std::map<std::uint8_t, Duration> server_delays;
  std::optional<AddressFamily> failed_family;
  unsigned loss_percent = 0;
  std::minstd_rand random{1};
};

TEST_P(AddressFamilyTest, CallContinuesWhileEitherFamilyFails) {
  start_call();
  for (int index = 0; index < 6; ++index) {
    for (const AddressFamily family : {kIpv4, kIpv6, kIpv4}) {
      failed_family = family;
      EXPECT_LE(talk(4s + index * 140ms), kMaxGapFrameCount) << index;
      failed_family.reset();
      EXPECT_LE(talk(index * 3s + 2s), kMaxGapFrameCount) << index;
    }
  }
}

TEST_P(AddressFamilyTest, CallContinuesOverASlowerFamily) {
  delays[kIpv6] = 30ms;
  start_call();
  failed_family = kIpv4;
  EXPECT_LE(talk(10s), kMaxGapFrameCount);
}

TEST_P(AddressFamilyTest, SilentListenerContinuesWhenIpv4Fails) {
  is_alice_talking = false;
  start_call();
  failed_family = kIpv4;
  EXPECT_LE(talk(10s), kMaxGapFrameCount);
}

TEST_P(AddressFamilyTest, ReturnsToIpv4AfterItsFailure) {
  start_call();
  failed_family = kIpv4;
  talk(20s);
  failed_family.reset();
  EXPECT_LE(talk(40s), kMaxGapFrameCount);
  talk(10s);
  EXPECT_EQ(count_voice_datagrams(kIpv6), 0);
}

TEST_P(AddressFamilyTest, UsesIpv6WhileIpv4IsSlow) {
  delays[kIpv4] = 95ms;
  start_call();
  EXPECT_LE(talk(60s), 3);
  EXPECT_EQ(count_voice_datagrams(kIpv4), 0);

  delays[kIpv4] = 15ms;
  EXPECT_LE(talk(40s), kMaxGapFrameCount);
  talk(10s);
  EXPECT_EQ(count_voice_datagrams(kIpv6), 0);
}

TEST_P(AddressFamilyTest, LeavesIpv4WhenItBecomesSlow) {
  start_call();
  delays[kIpv4] = 95ms;
  talk(2s);
  EXPECT_LE(talk(60s), 3);
  EXPECT_EQ(count_voice_datagrams(kIpv4), 0);
}

TEST_P(AddressFamilyTest, KeepsIpv4WhileIpv6IsSlow) {
  delays[kIpv6] = 95ms;
  start_call();
  EXPECT_LE(talk(60s), 3);
  EXPECT_EQ(count_voice_datagrams(kIpv6), 0);
}

TEST_P(AddressFamilyTest, KeepsIpv4OnALossyLink) {
  start_call();
  loss_percent = 3;
  talk(120s);
  // If only one binding uses IPv4, the loss of its proofs moves the link until the next ones.
  EXPECT_LE(count_voice_datagrams(kIpv6), GetParam() < 3 ? 4s / 20ms : 0);
}

TEST_P(AddressFamilyTest, KeepsIpv4WhicheverServerIsNearest) {
  server_delays = {{1, 30ms}, {2, 30ms}, {3, 30ms}};
  start_call();
  for (std::uint8_t server = 1; server <= 3; ++server) {
    server_delays[server] = 0ms;
    talk(30s);
    EXPECT_EQ(count_voice_datagrams(kIpv6), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, AddressFamilyTest, testing::Values(1, 2, 3, 5));

}  // namespace
}  // namespace roamlink::test
