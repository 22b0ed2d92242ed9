// P1's limit on unanswered media, for calls with a long deadline on paths whose RTT changes.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "endpoint/revocation_gate.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

/// The parameter says whether the paths are relayed, or else direct without a pool.
class SlowPathTest : public testing::TestWithParam<bool> {
 protected:
  void open_call(Duration rtt) {
    set_listener_rtt(rtt);
    if (GetParam()) network.start_pool();
    network.run_for(5s + kPoolConfirmationTimeout);
    call = alice.core->open_call("bob", {.deadline = 1500ms}, network.now).value();
    network.run_for(10s);
  }

  /// Sets the RTT between bob and the relays, or between bob and alice.
  void set_listener_rtt(Duration rtt) {
    const Duration delay = network.segments.front().delay;
    bob.pool_delay = rtt - delay;
    alice.uplink_delay = bob.uplink_delay = rtt / 2 - delay;
  }

  /// Returns how many frames of a talkspurt of `frame_count` bob does not receive.
  int count_lost_frames(int frame_count) {
    const auto previous_count = std::ssize(bob.deliveries);
    network.talk(alice, call, frame_count);
    network.run_for(2s);
    return static_cast<int>(previous_count + frame_count - std::ssize(bob.deliveries));
  }

  /// Returns for how many ms a new owner of bob's address gets the media of the next talkspurt.
  double measure_stray_duration() {
    std::vector<TimePoint> times;
    bob.can_send = false;
    network.modify_transit = [&](LocalNetwork::Transit& transit) {
      if (transit.receiver != &bob) return;
      const auto header = decode_packet_header(transit.datagram.payload);
      if (header && header->has_media) times.push_back(network.now);
      transit.datagram.payload.clear();
    };
    network.talk(alice, call, 200);
    network.modify_transit = [](LocalNetwork::Transit&) {};
    return times.empty() ? 0 : to_milliseconds(times.back() - times.front());
  }

  LocalNetwork network{{{LinkKind::kWifi, 10ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call{};
};

TEST_P(SlowPathTest, PastDelaySpikeDoesNotExtendTheLimit) {
  open_call(50ms);
  network.talk(alice, call, 50);
  network.run_for(11s);
  set_listener_rtt(800ms);
  network.talk(alice, call, 40);
  network.run_for(1200ms);
  set_listener_rtt(50ms);
  network.run_for(2s);
  EXPECT_LE(measure_stray_duration(), 300);
}

TEST_P(SlowPathTest, LimitShrinksInASilenceAfterALastingDelay) {
  open_call(600ms);
  network.talk(alice, call, 100);
  set_listener_rtt(50ms);
  network.run_for(9s);
  EXPECT_LE(measure_stray_duration(), 300);
}

TEST_P(SlowPathTest, CallContinuesOnAPathThatBecomesSlower) {
  open_call(50ms);
  network.talk(alice, call, 200);
  set_listener_rtt(600ms);
  network.talk(alice, call, 150);
  const std::uint64_t first_sequence = 350;
  network.talk(alice, call, 500);
  network.run_for(2s);
  EXPECT_EQ(
      std::ranges::count_if(bob.deliveries,
                            [&](const Delivery& each) { return each.sequence >= first_sequence; }),
      500);
}

TEST_P(SlowPathTest, TalkspurtsAreCompleteAfterThePathHasStayedSlower) {
  open_call(50ms);
  set_listener_rtt(600ms);
  network.run_for(30s);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(count_lost_frames(100), 0) << index;
}

TEST_P(SlowPathTest, FirstTalkspurtsOnASlowPathAreComplete) {
  open_call(600ms);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(count_lost_frames(100), 0) << index;
}

TEST_P(SlowPathTest, NoFrameIsLostJustBelowTheRttOfTheLongLimit) {
  open_call(214ms);
  EXPECT_EQ(count_lost_frames(500), 0);
  EXPECT_LE(measure_stray_duration(), 300);
}

INSTANTIATE_TEST_SUITE_P(HasPool, SlowPathTest, testing::Bool());

}  // namespace
}  // namespace roamlink::test
