#include <gtest/gtest.h>

#include <deque>

#include "registry/load_shedder.h"
#include "server/registry_service/port_sockets.h"
#include "server/registry_service/wait_for_input.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

TEST(LoadShedderTest, QueueLimitKeepsTargetDelayAndReturnsToMaximum) {
  constexpr std::size_t kOfferedPerMs = 200;
  constexpr std::size_t kCapacityPerMs = 40;
  LoadShedder shedder;
  TimePoint now(1h);
  std::deque<TimePoint> arrival_times;
  std::size_t shed_count = 0;
  const auto run_for = [&](Duration duration, std::size_t offered_per_ms) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      for (std::size_t count = 0; count < offered_per_ms; ++count) {
        if (arrival_times.size() < shedder.get_queue_limit(now)) arrival_times.push_back(now);
      }
      for (std::size_t count = 0; count < kCapacityPerMs && !arrival_times.empty();
           arrival_times.pop_front()) {
        ++(shedder.should_shed(now - arrival_times.front(), false, now) ? shed_count : count);
      }
    }
  };
  run_for(1s, kOfferedPerMs);
  shed_count = 0;
  run_for(2s, kOfferedPerMs);
  EXPECT_EQ(shed_count, 0);
  EXPECT_NEAR(shedder.get_queue_limit(now), 10 * kCapacityPerMs, 2 * kCapacityPerMs);
  EXPECT_EQ(shedder.get_queue_limit(now + 200ms), LoadShedder::kMaxQueueLength);

  run_for(3s, kCapacityPerMs / 2);
  EXPECT_EQ(shedder.get_queue_limit(now), LoadShedder::kMaxQueueLength);
}

TEST(LoadShedderTest, ServesBurstInFull) {
  LoadShedder shedder;
  for (int step = 0; step < 150; ++step) {
    EXPECT_FALSE(shedder.should_shed(step * 1ms, false, TimePoint(1h) + step * 1ms));
  }
}

TEST(PortSocketsTest, FullQueueDropsNormalDatagramsAndNotUrgentOnes) {
  const std::array loopback{parse_address("127.0.0.1:1")};
  PortSockets sockets = PortSockets::open(loopback, 0, /*urgent_type=*/2).value();
  const SocketAddress address = read_local_address(sockets.get_descriptors()[0]).value();
  EXPECT_FALSE(PortSockets::open(loopback, address.get_port(), 2));
  UdpSocket sender = UdpSocket::open({.address = loopback[0].with_port(0)}).value();
  sockets.set_queue_limit(10);
  for (int count = 0; count < 100; ++count) sender.send_datagram(address, Bytes{1});
  sender.send_datagram(address, Bytes{2});

  ReceiveBatch batch;
  Bytes received;
  while (received.empty()) {
    wait_for_input(sockets.get_descriptors(), read_clock() + 1s);
    sockets.receive_datagrams(
        batch, [&](const Route&, ByteView payload, Duration) { received.push_back(payload[0]); },
        PortSockets::Queue::kUrgent);
  }
  EXPECT_EQ(received, Bytes{2});
  EXPECT_GT(sockets.take_drop_count(), 50);
}

}  // namespace
}  // namespace roamlink::test
