#include <gtest/gtest.h>

#include "platform/registry_service/port_sockets.h"
#include "platform/registry_service/wait_for_input.h"
#include "registry/load_shedder.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

TEST(LoadShedderTest, AdmittedShareFollowsCapacityAndReturnsToOne) {
  constexpr int kOfferedPerMs = 100;
  constexpr int kCapacityPerMs = 20;
  LoadShedder shedder;
  TimePoint now(1h);
  for (int step = 0; step < 3000; ++step, now += 1ms) {
    for (int index = 0; index < kOfferedPerMs * shedder.get_admitted_share(now); ++index) {
      std::ignore = shedder.should_shed(index < kCapacityPerMs ? 15ms : 25ms, false, now);
    }
  }
  EXPECT_NEAR(shedder.get_admitted_share(now), 0.25, 0.02);
  EXPECT_EQ(shedder.get_admitted_share(now + 200ms), 1);

  for (int step = 0; step < 600; ++step, now += 1ms) {
    EXPECT_FALSE(shedder.should_shed(0ms, false, now));
  }
  EXPECT_EQ(shedder.get_admitted_share(now), 1);
}

TEST(LoadShedderTest, ServesBurstInFull) {
  LoadShedder shedder;
  for (int step = 0; step < 150; ++step) {
    EXPECT_FALSE(shedder.should_shed(step * 1ms, false, TimePoint(1h) + step * 1ms));
  }
}

TEST(PortSocketsTest, FilterDropsAllButExemptTypeUntilItIsOpened) {
  const std::array loopback{parse_address("127.0.0.1:1")};
  PortSockets sockets = PortSockets::open(loopback, 0).value();
  const SocketAddress address = read_local_address(sockets.get_descriptors()[0]).value();
  UdpSocket sender = UdpSocket::open({.address = loopback[0].with_port(0)}).value();
  ReceiveBatch batch;
  Bytes received;
  const auto exchange_datagrams = [&](double share) {
    sockets.set_admitted_share(share, /*exempt_type=*/2);
    for (const std::uint8_t type : {1, 2}) sender.send_datagram(address, Bytes{type});
    for (received.clear(); received.empty() || received.back() != 2;) {
      wait_for_input(sockets.get_descriptors(), read_clock() + 1s);
      sockets.receive_datagrams(
          batch, [&](const Route&, ByteView payload, Duration) { received.push_back(payload[0]); });
    }
    return received;
  };
  EXPECT_EQ(exchange_datagrams(0), Bytes{2});
  EXPECT_EQ(exchange_datagrams(1), (Bytes{1, 2}));
}

}  // namespace
}  // namespace roamlink::test
