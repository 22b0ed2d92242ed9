#include <gmock/gmock.h>

#include "endpoint/local_network.h"

// Deadlines, pairs of frames, reports and refusals, with whole endpoints in virtual time.

namespace roamlink::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

const CallOptions kElasticOptions{.min_bitrate = 8000, .max_bitrate = 32000};

struct TimingFixture {
  explicit TimingFixture(std::vector<Segment> segments, const CallOptions& options = {})
      : network(std::move(segments)),
        call(alice.core->open_call("bob", options, network.now).value()) {
    network.run_for(10s);
  }

  void submit_frame(Phone& phone, CallId id, const FrameOptions& options = {}) const {
    ASSERT_TRUE(phone.core->send_frame(id, Bytes(80), options, network.now));
  }

  /// Submits a frame of alice every 20 ms. The delay of the first segment grows by `step` with
  /// each.
  void submit_frames(int frame_count, const FrameOptions& options = {}, Duration step = {}) {
    for (int index = 0; index < frame_count; ++index) {
      submit_frame(alice, call, options);
      network.segments[0].delay += step;
      network.run_for(20ms);
    }
  }

  /// Returns how many of `frame_count` further frames bob receives.
  std::size_t count_deliveries(int frame_count, const FrameOptions& options = {}) {
    network.run_for(500ms);
    bob.deliveries.clear();
    submit_frames(frame_count, options);
    network.run_for(500ms);
    return bob.deliveries.size();
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call;
};

TEST(FrameAgeTest, ExpiredFrameAfterAYoungerOneIsDropped) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}});
  fixture.submit_frames(1);
  fixture.submit_frames(1, {.age = 500ms});
  fixture.submit_frames(1);
  fixture.network.run_for(500ms);
  ASSERT_THAT(fixture.bob.deliveries, SizeIs(2));
  EXPECT_EQ(fixture.bob.deliveries[1].sequence, 2);
}

TEST(FrameAgeTest, SuggestedDeadlineIncludesTheAge) {
  for (const Duration age : {60ms, 300ms}) {
    TimingFixture fixture({{LinkKind::kWifi, 70ms}});
    EXPECT_EQ(fixture.count_deliveries(50, {.age = age}), 0);
    const auto events = fixture.alice.get_events<DeadlineUnreachableEvent>();
    ASSERT_THAT(events, SizeIs(1));
    ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, events[0].required_deadline,
                                                      fixture.network.now));
    EXPECT_EQ(fixture.count_deliveries(50, {.age = age}), 50);
  }
}

TEST(DeadlineChangeTest, ShorterDeadlineAppliesToReceivedFrames) {
  for (const bool is_changed_by_receiver : {true, false}) {
    for (const Duration deadline : {100ms, 1000ms}) {
      TimingFixture fixture({{LinkKind::kWifi, 10ms}}, {.deadline = 2s});
      LocalNetwork& network = fixture.network;
      // Bob's Endpoint receives a frame, and his application does not take it yet.
      fixture.bob.is_paused = true;
      fixture.submit_frames(1, {.ends_talkspurt = true, .age = 500ms});
      Phone& phone = is_changed_by_receiver ? fixture.bob : fixture.alice;
      const CallId call = is_changed_by_receiver
                              ? fixture.bob.get_events<IncomingCallEvent>().at(0).call
                              : fixture.call;
      for (auto& [time, datagram] : std::exchange(fixture.bob.socket_backlog, {})) {
        fixture.bob.core->handle_datagram(datagram.route, datagram.payload, time, network.now);
      }
      ASSERT_TRUE(phone.core->set_call_deadline(call, deadline, network.now));
      network.run_for(20ms);
      fixture.bob.is_paused = false;
      network.run_for(100ms);
      EXPECT_THAT(fixture.bob.deliveries, SizeIs(deadline > 500ms ? 1 : 0));
    }
  }
}

TEST(DeadlineChangeTest, ShorterDeadlineAppliesToUnsentFrames) {
  LocalNetwork network({{LinkKind::kWifi, 10ms}});
  Phone& alice = network.add_phone("alice");
  const CallId call = alice.core->open_call("bob", {.deadline = 2s}, network.now).value();
  network.talk(alice, call, 5);
  network.run_for(500ms);
  ASSERT_TRUE(alice.core->set_call_deadline(call, 100ms, network.now));
  network.talk(alice, call, 1);
  EXPECT_EQ(alice.core->get_call_stats(call).value().unsent_frame_count, 5);
}

TEST(DeadlineChangeTest, ShorterOfConcurrentChangesAppliesUntilTheNextChange) {
  struct Case {
    std::vector<Duration> alice_deadlines;
    std::vector<Duration> bob_deadlines;
  };
  for (const Case& each : std::vector<Case>{{{400ms}, {40ms}},
                                            {{40ms}, {400ms}},
                                            {{50ms, 300ms, 400ms}, {40ms}},
                                            {{40ms, 400ms}, {40ms}},
                                            {{40ms}, {40ms, 400ms}},
                                            {{400ms, 40ms}, {300ms}}}) {
    TimingFixture fixture({{LinkKind::kWifi, 10ms}});
    LocalNetwork& network = fixture.network;
    const CallId bob_call = fixture.bob.get_events<IncomingCallEvent>().at(0).call;
    const auto set_deadlines = [&](Phone& phone, CallId call, const std::vector<Duration>& values) {
      for (const Duration deadline : values) {
        ASSERT_TRUE(phone.core->set_call_deadline(call, deadline, network.now));
        network.run_for(500ms);
      }
    };
    fixture.alice.set_connectivity(false);
    set_deadlines(fixture.alice, fixture.call, each.alice_deadlines);
    set_deadlines(fixture.bob, bob_call, each.bob_deadlines);
    fixture.alice.set_connectivity(true);
    network.run_for(5s);
    EXPECT_EQ(fixture.count_deliveries(10, {.ends_talkspurt = true}), 10);
    EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 0);
    set_deadlines(fixture.bob, bob_call, {400ms});
    EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 10);
  }
}

TEST(DeadlineChangeTest, UnacknowledgedChangeSurvivesAHigherRevision) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}});
  LocalNetwork& network = fixture.network;
  const CallId bob_call = fixture.bob.get_events<IncomingCallEvent>().at(0).call;
  fixture.bob.can_send = false;
  ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 300ms, network.now));
  ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 400ms, network.now));
  ASSERT_TRUE(fixture.bob.core->set_call_deadline(bob_call, 40ms, network.now));
  network.run_for(100ms);
  // The new call replaces the list with bob's change.
  ASSERT_TRUE(fixture.bob.core->open_call("alice", {}, network.now));
  fixture.bob.can_send = true;
  network.run_for(5s);
  EXPECT_EQ(fixture.count_deliveries(10, {.ends_talkspurt = true}), 10);
  EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 0);
}

TEST(DeadlineChangeTest, UnacknowledgedChangeSurvivesAShorterDeadline) {
  for (const Duration first_deadline : {40ms, 50ms}) {
    TimingFixture fixture({{LinkKind::kWifi, 10ms}});
    LocalNetwork& network = fixture.network;
    const CallId bob_call = fixture.bob.get_events<IncomingCallEvent>().at(0).call;
    fixture.bob.can_send = false;
    ASSERT_TRUE(fixture.bob.core->set_call_deadline(bob_call, 50ms, network.now));
    for (const Duration deadline : std::vector<Duration>{300ms, first_deadline, 400ms}) {
      ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, deadline, network.now));
      network.run_for(50ms);
    }
    fixture.bob.can_send = true;
    network.run_for(5s);
    EXPECT_EQ(fixture.count_deliveries(10, {.ends_talkspurt = true}), 10);
    EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 0);
  }
}

TEST(DeadlineChangeTest, LaterChangeAppliesAfterALostAcknowledgement) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}});
  LocalNetwork& network = fixture.network;
  const CallId bob_call = fixture.bob.get_events<IncomingCallEvent>().at(0).call;
  fixture.alice.can_send = false;
  ASSERT_TRUE(fixture.bob.core->set_call_deadline(bob_call, 40ms, network.now));
  network.run_for(100ms);
  ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 400ms, network.now));
  fixture.alice.can_send = true;
  network.run_for(5s);
  EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 10);
}

TEST(DeadlineChangeTest, EchoOfAnEarlierChangeIsNotAConcurrentChange) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}});
  LocalNetwork& network = fixture.network;
  ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 40ms, network.now));
  network.run_for(1s);
  // The list with bob's new call repeats the 40 ms.
  ASSERT_TRUE(fixture.bob.core->open_call("alice", {}, network.now));
  ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 400ms, network.now));
  network.run_for(1s);
  EXPECT_EQ(fixture.count_deliveries(10, {.age = 60ms}), 10);
}

TEST(FrameSequenceTest, CountsSeveralWrapsOfDroppedFrames) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}});
  fixture.submit_frames(1);
  for (int index = 0; index < 140'000; ++index) {
    fixture.submit_frame(fixture.alice, fixture.call, {.age = 1s});
    if (index % 100 == 0) fixture.network.run_for(20ms);
  }
  ASSERT_EQ(fixture.count_deliveries(200), 200);
  EXPECT_EQ(fixture.bob.deliveries.front().sequence, 140'001);
  EXPECT_EQ(fixture.bob.deliveries.back().sequence, 140'200);
}

TEST(FramePairTest, FrameDoesNotWaitForItsSuccessorBeyondItsDeadline) {
  TimingFixture fixture({{LinkKind::kWifi, 10ms}, {LinkKind::kMesh, 40ms}});
  const auto submit_bursts = [&] {
    for (int index = 0; index < 10; ++index) {
      fixture.submit_frames(8);
      fixture.network.run_for(100ms);
    }
  };
  submit_bursts();
  fixture.alice.core->remove_link(LinkId{0}, fixture.network.now);
  submit_bursts();
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(160));
}

TEST(FramePairTest, LastFrameOfABatchLeavesRoomForJitter) {
  for (const int batch_size : {4, 5}) {
    TimingFixture fixture({{LinkKind::kWifi, 10ms}, {LinkKind::kMesh, 30ms}});
    fixture.submit_frames(100);
    fixture.alice.core->remove_link(LinkId{0}, fixture.network.now);
    for (int index = 1; index <= 200; ++index) {
      fixture.alice.uplink_delay = 0ms;
      fixture.submit_frame(fixture.alice, fixture.call);
      fixture.network.run_for(1ms);
      // Only a frame that waits for the next batch meets this delay.
      fixture.alice.uplink_delay = 15ms;
      if (index % batch_size == 0) fixture.network.run_for(batch_size * 19ms);
    }
    fixture.network.run_for(500ms);
    EXPECT_EQ(fixture.bob.deliveries.size(), 300) << batch_size;
  }
}

TEST(FramePairTest, QueueInTheOppositeDirectionCostsNoFrame) {
  TimingFixture fixture({{LinkKind::kWifi, 51ms}});
  fixture.submit_frames(100);
  fixture.bob.uplink_delay = 70ms;
  fixture.submit_frames(250);
  EXPECT_EQ(fixture.count_deliveries(20'000), 20'000);
}

TEST(FramePairTest, PairLeavesRoomForAShortDelayAfterAFailover) {
  TimingFixture fixture({{LinkKind::kWifi, 50ms}, {LinkKind::kMesh, 65ms}});
  fixture.submit_frames(100);
  fixture.alice.core->remove_link(LinkId{0}, fixture.network.now);
  fixture.submit_frames(20);
  for (int index = 0; index < 40; ++index) {
    fixture.alice.uplink_delay = index % 4 < 2 ? 12ms : 0ms;
    fixture.submit_frames(1);
  }
  fixture.network.run_for(500ms);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(160));
}

TEST(FeedbackTest, LeaseOutlastsAnUnmarkedEndOfATalkspurt) {
  for (int frame_count = 20; frame_count < 26; ++frame_count) {
    TimingFixture fixture({{LinkKind::kWifi, 90ms}});
    fixture.submit_frames(frame_count);
    for (int step = 0; step < 100; ++step) {
      fixture.network.run_for(5ms);
      const PeerStatus status = fixture.alice.core->get_status(fixture.network.now).peers.at(0);
      ASSERT_TRUE(status.paths.at(0).has_lease) << frame_count << " frames";
    }
  }
}

TEST(FallbackTest, DoesNotReplaceAFrameThatADelaySpikeLeavesInTime) {
  TimingFixture fixture({{LinkKind::kWifi, 50ms}, {LinkKind::kMesh, 65ms}}, kElasticOptions);
  const Bytes fallback(20);
  for (const Duration delay : {50ms, 80ms, 50ms}) {
    fixture.network.segments[0].delay = delay;
    fixture.submit_frames(delay == 50ms ? 100 : 4, {.fallback_payload = fallback});
  }
  EXPECT_EQ(std::ranges::count_if(fixture.bob.deliveries, &Delivery::is_fallback), 0);
}

TEST(FramePairTest, RepeatedDelaySpikesInsideTheDeadlineCostNoFrame) {
  for (int spike_frame_count = 4; spike_frame_count <= 12; ++spike_frame_count) {
    TimingFixture fixture({{LinkKind::kWifi, 45ms}});
    fixture.submit_frames(100);
    for (int index = 0; index < 1200; ++index) {
      const int phase = index % 201;
      fixture.alice.uplink_delay =
          std::clamp<Duration>((spike_frame_count - phase) * 10ms, 0ms, 35ms);
      fixture.submit_frames(1);
    }
    fixture.network.run_for(500ms);
    EXPECT_EQ(fixture.bob.deliveries.size(), 1300) << spike_frame_count;
  }
}

TEST(LongDeadlineTest, SilentCallWithTheDefaultDeadlineCostsNoFrame) {
  TimingFixture fixture({{LinkKind::kWifi, 300ms}}, {.deadline = 600ms});
  fixture.network.connect(fixture.alice, fixture.bob);
  EXPECT_EQ(fixture.count_deliveries(500), 500);
  EXPECT_THAT(fixture.alice.get_events<CallHeldEvent>(), IsEmpty());
}

TEST(ReceptionReportTest, EveryCallToOnePeerIsReportedEachSecond) {
  TimingFixture fixture({{LinkKind::kWifi, 30ms}});
  std::vector<CallId> calls{fixture.call};
  while (calls.size() < 16) calls.push_back(fixture.network.connect(fixture.alice, fixture.bob));
  for (std::uint64_t index = 0; index < 300; ++index) {
    for (const CallId call : calls) {
      fixture.submit_frame(fixture.alice, call);
      ASSERT_GE(fixture.alice.core->get_call_stats(call)->peer_on_time_frame_count + 65, index);
    }
    fixture.network.run_for(20ms);
  }
}

TEST(RefusalTest, CallLeavesAGrowingQueueForAnIdleLink) {
  TimingFixture fixture(
      {{LinkKind::kWifi, 20ms}, {LinkKind::kMesh, 70ms}},
      {.min_bitrate = 8000, .max_bitrate = 32000, .priority = CallPriority::kLow});
  fixture.submit_frames(100);
  fixture.submit_frames(150, {}, 1ms);
  fixture.network.run_for(500ms);
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), IsEmpty());
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(testing::Ge(245)));
}

TEST(RefusalTest, EndsWhenTheCallMovesToOtherLinks) {
  TimingFixture fixture({{LinkKind::kWifi, 30ms}, {LinkKind::kMesh, 20ms, false}},
                        {.priority = CallPriority::kLow});
  fixture.submit_frames(50);
  fixture.submit_frames(70, {}, 1500us);
  ASSERT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), SizeIs(1));
  fixture.network.segments[1].is_up = true;
  fixture.alice.core->remove_link(LinkId{0}, fixture.network.now);
  fixture.bob.deliveries.clear();
  fixture.submit_frames(150);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(testing::Ge(50)));
}

TEST(SlowPeerTest, DoesNotLowerTheBitrateOfAnotherCall) {
  TimingFixture fixture({{LinkKind::kWifi, 30ms}}, kElasticOptions);
  Phone& carol = fixture.network.add_phone("carol");
  const CallId slow_call = fixture.network.connect(fixture.alice, carol);
  const CallId reverse_call = carol.get_events<IncomingCallEvent>().at(0).call;
  for (int index = 0; index < 500; ++index) {
    if (index >= 100) carol.uplink_delay = 100ms + index % 50 * 2ms;
    fixture.submit_frame(fixture.alice, slow_call);
    fixture.submit_frame(carol, reverse_call);
    fixture.submit_frames(1);
    ASSERT_EQ(fixture.alice.core->get_target_bitrate(fixture.call, fixture.network.now), 32000)
        << "frame " << index;
  }
}

TEST(SlowerRouteTest, BitrateReturnsToTheMaximum) {
  for (const Duration delay : {50ms, 80ms}) {
    TimingFixture fixture({{LinkKind::kWifi, 25ms}}, kElasticOptions);
    fixture.network.segments[0].delay = delay;
    fixture.submit_frames(400);
    EXPECT_EQ(fixture.alice.core->get_target_bitrate(fixture.call, fixture.network.now), 32000);
    fixture.submit_frames(30'000);
    EXPECT_EQ(fixture.count_deliveries(100), 100);
  }
}

TEST(LastingQueueTest, MakesNoFrameLate) {
  TimingFixture fixture({{LinkKind::kWifi, 51ms}});
  fixture.submit_frames(100);
  fixture.alice.uplink_delay = 70ms;
  EXPECT_EQ(fixture.count_deliveries(45'000), 0);
  EXPECT_THAT(fixture.alice.get_events<DeadlineUnreachableEvent>(), testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace roamlink::test
