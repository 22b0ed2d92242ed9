// The network may hold an authentic packet for any time, also for a period of its timestamp.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/clock_report.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

constexpr Duration kTimestampPeriod = kTimestampTick * (1 << kTimestampBits);

/// The parameter is the delay of the packet.
class DelayedPacketTest : public testing::TestWithParam<Duration> {};

TEST_P(DelayedPacketTest, IsNotDeliveredAndCostsNoLaterFrame) {
  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 50);

  std::optional<RecordedDatagram> delayed;
  TimePoint release_time;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    const auto header = decode_packet_header(transit.datagram.payload);
    if (!header || !header->has_media) return;
    delayed = transit.datagram;
    release_time = network.now + GetParam();
    transit.datagram.payload.clear();
  };
  network.talk(alice, call, 1);
  network.run_for(1s);
  network.modify_transit = [](LocalNetwork::Transit&) {};
  network.run_for(release_time - network.now);
  bob.deliveries.clear();
  bob.core->handle_datagram(delayed.value().route, delayed->payload, network.now);
  network.run_for(100ms);
  EXPECT_THAT(bob.deliveries, testing::IsEmpty());

  bob.deliveries.clear();
  network.talk(alice, call, 500);
  EXPECT_EQ(bob.deliveries.size(), 500U);
}

INSTANTIATE_TEST_SUITE_P(Delays, DelayedPacketTest,
                         testing::Values(10s, 100s, 140s, 250s, kTimestampPeriod - 50ms,
                                         kTimestampPeriod + 20ms));

}  // namespace
}  // namespace roamlink::test
