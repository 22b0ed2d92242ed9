#include "call_core/internal/clock_exchange.h"

#include <gtest/gtest.h>

#include "call_core/path_set_device.h"

namespace roamlink::call_core {
namespace {

constexpr ServerId kRelay{1};

/// The listener's end of a relayed connection. Its own clock is the true time.
class ClockExchangeTest : public testing::Test {
 protected:
  ClockExchangeTest() {
    device.paths->set_peer_candidates({1, {{.id = kLink, .bindings = {{kRelay}}}}}, now);
  }

  /// Returns the age that the deadline check assumes for a packet that has taken `delay`.
  Duration receive_packet(Duration delay, RealtimePayload payload = {},
                          const PacketHeader& header = {}) {
    payload.timestamp =
        PeerClock::make_timestamp(now - delay + peer_offset) % (1 << kTimestampBits);
    const PeerTime send_time =
        exchange.handle_payload({.link = kLink, .header = header, .relay = kRelay}, payload, now)
            .value();
    const PeerClock& clock = exchange.get_clock();
    return now - clock.to_local_time(send_time) + clock.get_deadline_margin();
  }

  Duration receive_frame_packet(Duration delay) {
    return receive_packet(delay, {}, {.is_frame_packet = true});
  }

  /// Each direction takes `delay`.
  void exchange_challenge(Duration delay) {
    const PathId path = device.paths->find_control_path(now).value();
    RealtimePayload answer;
    answer.responses.push_back({device.paths->create_challenge(path, now)});
    now += 2 * delay;
    receive_packet(delay, answer);
  }

  /// Both devices measure the relay over links of 35 ms, and the peer reports its offset. All
  /// packets to the listener meet `downlink_queue`.
  void measure_relay(Duration downlink_queue) {
    constexpr Duration kDelay = kUsualLinkDelay;
    DeviceClock peer_clock;
    for (int round = 0; round < 3; ++round) {
      now += 1s;
      const TimePoint answer_time = now - kDelay - downlink_queue;
      device.directory.get_clock().add_sample(kRelay, 0, answer_time - kDelay,
                                              {answer_time.time_since_epoch()}, now);
      peer_clock.add_sample(kRelay, 0, now - 2 * kDelay + peer_offset,
                            {(now - kDelay).time_since_epoch()}, now + peer_offset);
    }
    now += 1s;
    const Duration delay = 2 * kDelay + downlink_queue;
    RealtimePayload payload;
    payload.clock_report = peer_clock.make_report(std::array{kRelay}, now - delay + peer_offset);
    receive_packet(delay, payload);
  }

  PathSetDevice device{"10.0.0.1:1"};
  TimePoint& now = device.now;
  Duration peer_offset = 1234ms;
  ClockExchange exchange{
      device.context,
      DeviceId{1},
      *device.paths,
      {.protector = {TransportKeys{}, ConnectionId{}}, .paths = {.send_time = now}},
      now};
};

TEST_F(ClockExchangeTest, HiddenStepThatAFullPacketRevealsMakesNoFramePacketLate) {
  exchange_challenge(90ms);
  peer_offset += 48ms;
  now += 20ms;
  receive_packet(90ms);
  now += 20ms;
  EXPECT_GT(receive_frame_packet(115ms), kDefaultFrameDeadline);
  now += 20ms;
  EXPECT_LT(receive_frame_packet(90ms), kDefaultFrameDeadline);
}

TEST_F(ClockExchangeTest, FullDownlinkQueueSinceTheStartMakesNoFrameLate) {
  measure_relay(/*downlink_queue=*/300ms);
  for (Duration delay = 370ms; delay > kDefaultFrameDeadline; delay -= 10ms, now += 20ms)
    EXPECT_GT(receive_frame_packet(delay), kDefaultFrameDeadline) << delay / 1ms;
}

TEST_F(ClockExchangeTest, CommonServerMakesFramesTimelyBeforeTheFirstRoundTrip) {
  measure_relay(/*downlink_queue=*/0ms);
  EXPECT_LT(receive_frame_packet(90ms), kDefaultFrameDeadline);
  EXPECT_GT(receive_frame_packet(111ms), kDefaultFrameDeadline);
}

}  // namespace
}  // namespace roamlink::call_core
