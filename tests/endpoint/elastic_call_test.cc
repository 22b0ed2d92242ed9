#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

struct ElasticFixture {
  explicit ElasticFixture(std::vector<Segment> segments = {{LinkKind::kWifi, 30ms}},
                          CallPriority priority = CallPriority::kNormal)
      : network(std::move(segments)) {
    const CallOptions options{.min_bitrate = 8000, .max_bitrate = 32000, .priority = priority};
    call = alice.core->open_call("bob", options, network.now).value();
    network.run_for(5s);
  }

  [[nodiscard]] std::uint32_t get_bitrate() const {
    return alice.core->get_target_bitrate(call, network.now).value();
  }

  /// Talks at the target bitrate. The delay of the first segment grows by `step` with each frame.
  void talk(int frame_count, Duration step = {}) {
    for (int index = 0; index < frame_count; ++index) {
      const Bytes fallback(20, 2);
      ASSERT_TRUE(alice.core->send_frame(call, Bytes(get_bitrate() / 400, 1),
                                         {.fallback_payload = fallback}, network.now));
      network.segments[0].delay += step;
      network.run_for(20ms);
    }
  }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call{};
};

TEST(ElasticCallTest, RefusesAnInvalidRangeAndAnUncertifiedEmergency) {
  ElasticFixture fixture;
  const auto get_error_code = [&](const CallOptions& options) {
    return fixture.alice.core->open_call("bob", options, fixture.network.now).error().code;
  };
  EXPECT_EQ(get_error_code({.min_bitrate = 9000, .max_bitrate = 8000}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({.max_bitrate = 8000}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({.min_bitrate = 8000, .max_bitrate = kMaxCallBitrate + 1}),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code({.priority = CallPriority::kEmergency}), ErrorCode::kPermissionDenied);
}

TEST(ElasticCallTest, CalleeLearnsTheRangeAndThePriority) {
  const ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, CallPriority::kHigh);
  const CallOptions options = fixture.bob.get_events<IncomingCallEvent>().at(0).options;
  EXPECT_EQ(options.min_bitrate, 8000);
  EXPECT_EQ(options.max_bitrate, 32000);
  EXPECT_EQ(options.priority, CallPriority::kHigh);
}

TEST(ElasticCallTest, TargetFollowsAQueueAndIsReported) {
  ElasticFixture fixture;
  fixture.talk(100);
  EXPECT_EQ(fixture.get_bitrate(), 32000);
  EXPECT_THAT(fixture.alice.get_events<TargetBitrateEvent>(), IsEmpty());
  fixture.talk(30, 1ms);
  EXPECT_LT(fixture.get_bitrate(), 16000);
  fixture.talk(15, -2ms);
  fixture.talk(250);
  EXPECT_EQ(fixture.get_bitrate(), 32000);
  const auto events = fixture.alice.get_events<TargetBitrateEvent>();
  ASSERT_THAT(events, SizeIs(testing::AllOf(testing::Ge(2), testing::Le(12))));
  EXPECT_EQ(events.back().bitrate, 32000);
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), IsEmpty());
}

TEST(ElasticCallTest, QueueToOnePeerSparesTheOtherPeers) {
  LocalNetwork network({{LinkKind::kWifi, 20ms}});
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  network.start_pool();
  network.run_for(15s);
  const CallOptions options{.min_bitrate = 8000, .max_bitrate = 32000};
  const CallId slow_call = alice.core->open_call("bob", options, network.now).value();
  const CallId other_call = alice.core->open_call("carol", options, network.now).value();
  network.run_for(1s);
  const auto get_bitrate = [&](CallId call) {
    return alice.core->get_target_bitrate(call, network.now).value();
  };
  constexpr int kFrameCount = 400;
  for (int index = 0; index < kFrameCount; ++index) {
    for (const CallId call : {slow_call, other_call})
      ASSERT_TRUE(alice.core->send_frame(call, Bytes(get_bitrate(call) / 400), {}, network.now));
    if (index >= kFrameCount - 50) bob.pool_delay += 1ms;
    network.run_for(20ms);
  }
  EXPECT_LT(get_bitrate(slow_call), 10000);
  EXPECT_EQ(get_bitrate(other_call), 32000);
  network.run_for(200ms);
  EXPECT_THAT(carol.deliveries, SizeIs(kFrameCount));
}

TEST(ElasticCallTest, LastingQueueRefusesTheRestOfTheTalkspurtAndCountsIt) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, CallPriority::kLow);
  fixture.talk(50);
  fixture.talk(70, 1500us);
  ASSERT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), SizeIs(1));
  fixture.network.segments[0].delay = 30ms;
  const CallStats stats = fixture.alice.core->get_call_stats(fixture.call).value();
  fixture.talk(50);
  EXPECT_EQ(fixture.alice.core->get_call_stats(fixture.call)->refused_frame_count,
            stats.refused_frame_count + 50);

  fixture.network.run_for(5s);
  const std::size_t delivery_count = fixture.bob.deliveries.size();
  fixture.talk(50);
  fixture.network.run_for(200ms);
  EXPECT_EQ(fixture.bob.deliveries.size(), delivery_count + 50);
}

TEST(ElasticCallTest, TalkspurtThatIsRefusedFromItsFirstFrameRaisesItsOwnEvent) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, CallPriority::kLow);
  fixture.talk(50);
  for (int index = 0; fixture.alice.get_events<TalkspurtRefusedEvent>().empty(); ++index) {
    ASSERT_LT(index, 200);
    fixture.talk(1, 2ms);
  }
  fixture.network.run_for(200ms);
  fixture.talk(1);
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), SizeIs(2));
}

TEST(ElasticCallTest, RefusalEndsWhenTheSpeakersLinkGetsANewAddress) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, CallPriority::kLow);
  fixture.talk(50);
  fixture.talk(70, 1500us);
  ASSERT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), SizeIs(1));
  fixture.network.segments[0].delay = 30ms;
  fixture.talk(25);
  fixture.alice.host_number += 100;
  fixture.network.add_link(fixture.alice, LinkId{0});
  fixture.talk(25);
  fixture.bob.deliveries.clear();
  fixture.talk(50);
  EXPECT_GE(fixture.bob.deliveries.size(), 49);
}

TEST(ElasticCallTest, OnlyLowPriorityIsRefusedForAQueueThatItsDeadlineTolerates) {
  for (const CallPriority priority : {CallPriority::kLow, CallPriority::kNormal}) {
    ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, priority);
    fixture.talk(50);
    fixture.talk(20, 2ms);
    fixture.talk(45);
    EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(),
                SizeIs(priority == CallPriority::kLow ? 1 : 0));
  }
}

TEST(ElasticCallTest, LowPriorityIsNotRefusedForAQueueThatDrainsAtTheMinimumBitrate) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}}, CallPriority::kLow);
  fixture.talk(50);
  fixture.talk(25, 2ms);
  EXPECT_LT(fixture.get_bitrate(), 9000);
  fixture.talk(25, -2ms);
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), IsEmpty());
}

TEST(ElasticCallTest, LowPriorityLeavesAShortQueueForAnIdleStandby) {
  ElasticFixture fixture({{LinkKind::kWifi, 20ms}, {LinkKind::kMesh, 70ms}}, CallPriority::kLow);
  fixture.talk(50);
  fixture.talk(20, 2ms);
  fixture.talk(200);
  fixture.network.run_for(200ms);
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), IsEmpty());
  EXPECT_EQ(fixture.bob.deliveries.size(), 270);
}

TEST(ElasticCallTest, LowPriorityIsRefusedIfEveryStandbyHasTheQueue) {
  ElasticFixture fixture({{LinkKind::kWifi, 20ms}, {LinkKind::kMesh, 30ms}}, CallPriority::kLow);
  fixture.talk(50);
  for (int index = 0; index < 200; ++index) {
    fixture.alice.uplink_delay = 30ms + index % 30 * 1ms;
    fixture.talk(1);
  }
  EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), SizeIs(1));
  EXPECT_GE(fixture.alice.core->get_call_stats(fixture.call)->refused_frame_count, 50);
}

TEST(ElasticCallTest, RefusalEndsWhenAStandbyBecomesUsable) {
  for (const CallPriority priority : {CallPriority::kLow, CallPriority::kNormal}) {
    ElasticFixture fixture({{LinkKind::kWifi, 20ms}, {LinkKind::kMesh, 150ms}}, priority);
    fixture.talk(50);
    // The standby cannot meet the default deadline.
    for (int index = 0; fixture.alice.get_events<TalkspurtRefusedEvent>().empty(); ++index) {
      ASSERT_LT(index, 200);
      fixture.talk(1, 1ms);
    }
    // The share recovers before the refusal of at least 5 s ends.
    fixture.talk(205);
    ASSERT_TRUE(fixture.alice.core->set_call_deadline(fixture.call, 400ms, fixture.network.now));
    fixture.talk(25);
    fixture.bob.deliveries.clear();
    fixture.talk(100);
    EXPECT_GE(fixture.bob.deliveries.size(), 99);
  }
}

TEST(ElasticCallTest, LowPriorityIsNotRefusedForASlowerRoute) {
  for (const Duration pause : {0s, 3s}) {
    for (const Duration increase : {20ms, 35ms, 50ms}) {
      ElasticFixture fixture({{LinkKind::kWifi, 20ms}}, CallPriority::kLow);
      fixture.talk(50);
      fixture.network.segments[0].delay += increase;
      fixture.network.run_for(pause);
      fixture.talk(200);
      EXPECT_THAT(fixture.alice.get_events<TalkspurtRefusedEvent>(), IsEmpty())
          << "pause " << pause / 1ms << " ms, increase " << increase / 1ms << " ms";
    }
  }
}

TEST(ElasticCallTest, SpeakerLearnsWhatTheListenerReceives) {
  ElasticFixture fixture;
  fixture.talk(110);
  EXPECT_THAT(fixture.alice.get_events<ReceptionReportEvent>(), IsEmpty());
  EXPECT_GE(fixture.alice.core->get_call_stats(fixture.call)->peer_on_time_frame_count, 100);
  fixture.network.segments[0].is_up = false;
  fixture.talk(10);
  fixture.network.segments[0].is_up = true;
  fixture.talk(150);
  const auto events = fixture.alice.get_events<ReceptionReportEvent>();
  ASSERT_THAT(events, SizeIs(2));
  EXPECT_NEAR(events[0].on_time_ratio, 0.75, 0.1);
  EXPECT_EQ(events[1].on_time_ratio, 1);
}

TEST(ElasticCallTest, FallbacksBridgeAFailureAndReplaceNoOriginal) {
  ElasticFixture fixture({{LinkKind::kWifi, 50ms}, {LinkKind::kMesh, 65ms}});
  const auto count_fallbacks = [&] {
    return std::ranges::count_if(fixture.bob.deliveries, &Delivery::is_fallback);
  };
  fixture.talk(100);
  EXPECT_EQ(count_fallbacks(), 0);
  fixture.network.segments[0].is_up = false;
  fixture.talk(50);
  fixture.network.run_for(200ms);
  EXPECT_GT(count_fallbacks(), 3);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(150));
  EXPECT_LT(fixture.get_bitrate(), 16000) << "traffic that moves starts low";
}

TEST(ElasticCallTest, RemovingAnUnusedLinkAndASlowerRouteCostNothing) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}, {LinkKind::kMesh, 80ms}});
  fixture.talk(50);
  fixture.alice.core->remove_link(LinkId{1}, fixture.network.now);
  fixture.talk(10);
  EXPECT_EQ(fixture.get_bitrate(), 32000);
  fixture.network.segments[0].delay = 50ms;
  fixture.talk(140);
  EXPECT_EQ(fixture.get_bitrate(), 32000);
  fixture.network.run_for(200ms);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(200));
}

TEST(PathSelectionTest, DriftingDelaysChangeThePathOncePerMinute) {
  ElasticFixture fixture({{LinkKind::kWifi, 30ms}, {LinkKind::kMesh, 55ms}});
  std::string link = "link0";
  int change_count = 0;
  for (int period = 0; period < 11; ++period) {
    for (int index = 0; index < 10; ++index) {
      fixture.talk(50, period % 2 == 0 ? 100us : -100us);
      const PeerStatus status = fixture.alice.core->get_status(fixture.network.now).peers.at(0);
      change_count += status.paths.at(0).link_name != link ? 1 : 0;
      link = status.paths.at(0).link_name;
    }
  }
  EXPECT_GE(change_count, 1);
  EXPECT_LE(change_count, 2);
}

// AddressSanitizer detects a read of the removed path.
TEST(PathSelectionTest, InputBetweenTheRemovalOfTheActiveLinkAndTheNextAdvance) {
  ElasticFixture fixture({{LinkKind::kWifi, 10ms}, {LinkKind::kMesh, 30ms}});
  fixture.talk(50);
  fixture.alice.core->remove_link(LinkId{0}, fixture.network.now);
  EXPECT_EQ(fixture.get_bitrate(), 8000);
  fixture.talk(20);
  fixture.network.run_for(200ms);
  EXPECT_THAT(fixture.bob.deliveries, SizeIs(70));
}

}  // namespace
}  // namespace roamlink::test
