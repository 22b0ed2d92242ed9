#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "support/result_matchers.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

/// Returns the longest run of frames that `phone` missed before its last delivery.
std::uint64_t get_longest_gap(const Phone& phone) {
  std::uint64_t longest_gap = 0;
  std::uint64_t next_sequence = 0;
  for (const Delivery& delivery : phone.deliveries) {
    longest_gap = std::max(longest_gap, delivery.sequence - next_sequence);
    next_sequence = delivery.sequence + 1;
  }
  return longest_gap;
}

struct CallFixture {
  explicit CallFixture(std::vector<Segment> segments, const Tuning& tuning = {})
      : network(std::move(segments), tuning) {}

  [[nodiscard]] std::string get_active_link() const {
    return alice.core->get_status(network.now).peers.at(0).paths.at(0).link_name;
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call = network.connect(alice, bob);
};

TEST(AddressChangeTest, ChangesOfTheOtherFamilyLoseNoFrame) {
  CallFixture fixture({{LinkKind::kWifi, 30ms}});
  const LinkStatus link = fixture.alice.core->get_status(fixture.network.now).links.at(0);
  for (const char* ipv6 : {"[2001:db8::1]:4000", "[2001:db8::2]:4000", ""}) {
    fixture.network.talk(fixture.alice, fixture.call, 50);
    LinkConfig config = link.config;
    if (*ipv6 != '\0') config.addresses.push_back(parse_address(ipv6));
    ASSERT_THAT(fixture.alice.core->add_link(link.id, config, fixture.network.now), IsOk());
    const PeerStatus bob = fixture.alice.core->get_peer_status("bob", fixture.network.now).value();
    EXPECT_EQ(std::ranges::count(bob.paths, true, &PathStatus::has_lease), 1);
  }
  fixture.network.talk(fixture.alice, fixture.call, 50);
  fixture.network.run_for(1s);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(200));
}

/// Returns the gap of a call whose active path fails silently after `frame_count` frames.
std::uint64_t measure_gap(Duration active_delay, Duration standby_delay, int frame_count,
                          const Tuning& tuning = {}) {
  CallFixture fixture({{LinkKind::kWifi, active_delay}, {LinkKind::kMesh, standby_delay}}, tuning);
  fixture.network.talk(fixture.alice, fixture.call, frame_count);
  EXPECT_EQ(fixture.get_active_link(), "link0");
  fixture.network.segments[0].is_up = false;
  fixture.network.talk(fixture.alice, fixture.call, 100);
  EXPECT_GE(fixture.bob.deliveries.size(), frame_count + 85);
  EXPECT_THAT(fixture.alice.get_events<CallHeldEvent>(), IsEmpty());
  return get_longest_gap(fixture.bob);
}

TEST(FailoverTest, RescueSavesEveryFrameWhenPathsAreFast) {
  for (int frame_count = 50; frame_count < 56; ++frame_count) {
    EXPECT_EQ(measure_gap(10ms, 40ms, frame_count), 0) << frame_count;
  }
}

TEST(FailoverTest, CopiesBoundGapWhenPathsAreSlow) {
  for (int frame_count = 50; frame_count < 56; ++frame_count) {
    EXPECT_LE(measure_gap(50ms, 80ms, frame_count), 4) << frame_count;
    EXPECT_LE(measure_gap(50ms, 80ms, frame_count, {.max_gap_frames = 2}), 2) << frame_count;
  }
}

TEST(FailoverTest, TalkspurtSurvivesFailureDuringSilence) {
  EXPECT_LE(measure_gap(50ms, 80ms, 0), 1);
}

TEST(FailoverTest, ReturnsToBetterPathAndAvoidsFlappingOne) {
  CallFixture fixture({{LinkKind::kWifi, 5ms}, {LinkKind::kMesh, 40ms}});
  for (int flap = 0; flap < 8; ++flap) {
    fixture.network.segments[0].is_up = false;
    fixture.network.talk(fixture.alice, fixture.call, 25);
    fixture.network.segments[0].is_up = true;
    fixture.network.talk(fixture.alice, fixture.call, 150);
  }
  fixture.network.talk(fixture.alice, fixture.call, 5000);
  EXPECT_EQ(fixture.get_active_link(), "link0");
  EXPECT_EQ(get_longest_gap(fixture.bob), 0);
}

TEST(HoldTest, ContinuesAfterOutageOf30SecondsAtAnyPhase) {
  for (Duration phase = 0ms; phase < 5s; phase += 330ms) {
    SCOPED_TRACE(to_milliseconds(phase));
    CallFixture fixture({Segment{.delay = 70ms}});
    fixture.network.run_for(phase);
    fixture.network.segments[0].is_up = false;
    fixture.network.run_for(30s);
    fixture.network.segments[0].is_up = true;
    fixture.network.run_for(10s);
    fixture.network.talk(fixture.alice, fixture.call, 20);
    EXPECT_THAT(fixture.bob.deliveries, SizeIs(17));
    for (const Phone* phone : {&fixture.alice, &fixture.bob}) {
      EXPECT_THAT(phone->get_events<CallHeldEvent>(), SizeIs(1));
      EXPECT_THAT(phone->get_events<CallResumedEvent>(), SizeIs(1));
      EXPECT_THAT(phone->get_events<CallClosedEvent>(), IsEmpty());
    }
  }
}

TEST(HoldTest, StopsMediaAndClosesAfterOutageOf40Seconds) {
  CallFixture fixture({Segment{}});
  fixture.network.segments[0].is_up = false;
  fixture.network.talk(fixture.alice, fixture.call, 500);
  EXPECT_GE(fixture.alice.core->get_call_stats(fixture.call)->unsent_frame_count, 475);
  fixture.network.run_for(30s);
  for (const Phone* phone : {&fixture.alice, &fixture.bob}) {
    EXPECT_EQ(phone->get_events<CallClosedEvent>().at(0).reason, CloseReason::kHoldExpired);
  }
}

TEST(HoldTest, NeighborDoesNotExtendItBehindAFailedBackhaul) {
  LocalNetwork network({{LinkKind::kWifi}});
  network.keeps_direct_routes = true;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  network.start_pool();
  network.run_for(3s);
  network.talk(alice, network.connect(alice, bob), 50);
  bob.set_connectivity(false);
  carol.set_connectivity(false);
  alice.pool_return_time = carol.pool_return_time = kNever;
  const TimePoint fault_time = network.now;
  network.run_for(20s);
  carol.set_connectivity(true);
  const CallId call = network.connect(carol, alice);
  while (network.now < fault_time + 40s) network.talk(carol, call, 5);
  EXPECT_THAT(alice.deliveries, testing::Not(IsEmpty()));
  EXPECT_EQ(alice.get_events<CallClosedEvent>().at(0).reason, CloseReason::kHoldExpired);
}

TEST(DeadlineTest, SatellitePathRaisesEventAndWorksWithLongerDeadline) {
  CallFixture fixture({Segment{.delay = 300ms}});
  fixture.network.talk(fixture.alice, fixture.call, 100);
  EXPECT_THAT(fixture.bob.deliveries, IsEmpty());
  const auto events = fixture.alice.get_events<DeadlineUnreachableEvent>();
  ASSERT_THAT(events, SizeIs(1));
  ASSERT_THAT(fixture.alice.core->set_call_deadline(fixture.call, events[0].required_deadline,
                                                    fixture.network.now),
              IsOk());
  fixture.network.talk(fixture.alice, fixture.call, 500);
  fixture.network.run_for(1s);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(500));
}

TEST(KeyUpdateTest, LongCallLosesNoFrame) {
  CallFixture fixture({Segment{}});
  fixture.network.talk(fixture.alice, fixture.call, 20'000);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(20'000));
  const auto has_key_phase = [](const LocalNetwork::Transit& transit) {
    return transit.datagram.traffic_class == TrafficClass::kVoice &&
           decode_packet_header(transit.datagram.payload)->key_phase;
  };
  EXPECT_TRUE(std::ranges::any_of(fixture.network.history, has_key_phase));
}

}  // namespace
}  // namespace roamlink::test
