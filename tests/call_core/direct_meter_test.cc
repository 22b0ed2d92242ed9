#include "call_core/internal/direct_meter.h"

#include <gtest/gtest.h>

#include "clock/peer_clock.h"

namespace roamlink::call_core {
namespace {

constexpr Duration kFrameInterval = 20ms;
constexpr Duration kBaseDelay = 20ms;

/// Sends one packet per frame interval, whose feedback returns at once over an idle path.
class DirectMeterTest : public testing::Test {
 protected:
  void send_packet(Duration extra_delay) {
    send_time_ += kFrameInterval;
    const TimePoint arrival_time = send_time_ + kBaseDelay + extra_delay;
    now_ = arrival_time + kBaseDelay;
    const std::uint32_t timestamp = PeerClock::make_timestamp(arrival_time + clock_offset_);
    meter_.add_sample(send_time_, now_, baseline_.add_sample(send_time_, timestamp, {}, now_));
  }

  /// The delay starts at `extra_delay`, and grows by `step` with each packet.
  void send_packets(int packet_count, Duration extra_delay = {}, Duration step = {}) {
    for (int index = 0; index < packet_count; ++index) send_packet(extra_delay + index * step);
  }

  [[nodiscard]] LinkLimit get_limit() const { return meter_.get_limit(now_); }

  DirectBaseline baseline_;
  DirectMeter meter_;
  Duration clock_offset_ = 77s;
  TimePoint send_time_{100s};
  TimePoint now_ = send_time_;
};

TEST_F(DirectMeterTest, StepCountsAsBaseDelayUntilItEnds) {
  send_packets(50);
  send_packets(25, 40ms);
  EXPECT_NEAR(to_milliseconds(meter_.get_route_delay()), 40, 1);
  EXPECT_LT(get_limit().queue_delay, 1ms);
  EXPECT_EQ(get_limit().level, 1);
  send_packet({});
  EXPECT_LT(meter_.get_route_delay(), 1ms);
}

TEST_F(DirectMeterTest, GrowingDelayIsAShortageUntilItHasDrained) {
  send_packets(50);
  send_packets(20, {}, 2ms);
  send_packets(50, 40ms);
  EXPECT_LT(meter_.get_route_delay(), 1ms);
  EXPECT_LT(get_limit().level, 0);
  EXPECT_TRUE(meter_.has_shortage());
  send_packets(20, 40ms, -2ms);
  send_packets(250);
  EXPECT_FALSE(meter_.has_shortage());
  EXPECT_EQ(get_limit().level, 1);
}

TEST_F(DirectMeterTest, StepOfThePeersClockIsNeitherAQueueNorALongerRoute) {
  send_packets(50);
  clock_offset_ += 80ms;
  for (int index = 0; index < 50; ++index) {
    send_packet({});
    ASSERT_LT(get_limit().queue_delay + meter_.get_route_delay(), 1ms);
  }
}

}  // namespace
}  // namespace roamlink::call_core
