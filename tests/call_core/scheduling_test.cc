#include "call_core/internal/scheduling.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace roamlink::call_core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TimePoint kNow{100s};
constexpr LinkId kWifi{0};
constexpr LinkId kLte{1};
constexpr PathId kWifiFirstRelay{0};
constexpr PathId kWifiSecondRelay{1};
constexpr PathId kLteSecondRelay{2};
constexpr PathId kLteFirstRelay{3};
constexpr PathId kWifiDirect{4};
constexpr StreamNeeds kElasticNeeds{.deadline = 94ms, .min_frame_size = 20, .max_frame_size = 80};

PathSnapshot make_path(PathId id, LinkId link, ServerId relay, Duration delay) {
  return {.id = id,
          .kind = PathKind::kRelayed,
          .link = link,
          .far_end = relay,
          .may_send_media = true,
          .base_delay = delay,
          .cost = delay,
          .header_size = 56};
}

/// A phone that prefers Wi-Fi to LTE, and a peer with two relays.
class SelectPathsTest : public testing::Test {
 protected:
  PathSnapshot& get_path(PathId id) { return paths_.at(to_underlying(id)); }

  void add_direct_path(PathKind kind) {
    paths_.push_back(make_path(kWifiDirect, kWifi, {}, 45ms));
    paths_.back().kind = kind;
    paths_.back().far_end = SocketAddress{};
    paths_.back().state = PathState::kUsable;
  }

  void record_answer(PathId id, TimePoint time) {
    get_path(id).state = PathState::kUsable;
    get_path(id).answer_time = time;
    get_path(id).suspect_time = kNever;
  }

  void suspect_primary() {
    record_answer(kWifiFirstRelay, kNow - 100ms);
    record_answer(kLteFirstRelay, kNow - 100ms);
    update_plan();
    get_path(kWifiFirstRelay).state = PathState::kSuspect;
    get_path(kWifiFirstRelay).suspect_time = kNow;
  }

  const PathPlan& update_plan() {
    return plan_ = select_paths(paths_, links_, needs_, plan_, tuning_);
  }

  std::vector<PathSnapshot> paths_{make_path(kWifiFirstRelay, kWifi, ServerId{1}, 50ms),
                                   make_path(kWifiSecondRelay, kWifi, ServerId{2}, 52ms),
                                   make_path(kLteSecondRelay, kLte, ServerId{2}, 58ms),
                                   make_path(kLteFirstRelay, kLte, ServerId{1}, 60ms)};
  std::vector<LinkSnapshot> links_{{.id = kWifi, .role = LinkRole::kPreferred},
                                   {.id = kLte, .role = LinkRole::kStandby}};
  StreamNeeds needs_ = kElasticNeeds;
  Tuning tuning_;
  PathPlan plan_;
};

TEST_F(SelectPathsTest, FasterLinkKeepsACopyAfterAFailoverUnlessItIsCongested) {
  suspect_primary();
  update_plan();
  record_answer(kLteFirstRelay, kNow + 10ms);
  EXPECT_EQ(update_plan().primary, kLteFirstRelay);
  EXPECT_THAT(plan_.copies, ElementsAre(kWifiFirstRelay));

  get_path(kWifiSecondRelay).state = PathState::kSuspect;
  needs_.has_failed_over = true;
  EXPECT_THAT(update_plan().copies, ElementsAre(kWifiFirstRelay));
  links_[0].uplink.is_congested = true;
  EXPECT_THAT(update_plan().copies, IsEmpty());
}

TEST_F(SelectPathsTest, StartsOnBothLinksThroughOneRelay) {
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
  EXPECT_THAT(plan_.copies, ElementsAre(kLteFirstRelay));
  EXPECT_THAT(plan_.probes, IsEmpty());
}

TEST_F(SelectPathsTest, LeavesAMarginalPathForAFasterOneWhateverItsCost) {
  for (PathSnapshot& path : paths_) {
    path.base_delay = path.link == kWifi ? 88ms : 70ms;
    path.cost = path.link == kWifi ? 88ms : 120ms;
  }
  EXPECT_EQ(get_path(update_plan().primary.value()).link, kLte);
}

TEST_F(SelectPathsTest, PrefersARelayToAMuchSlowerDirectPath) {
  add_direct_path(PathKind::kDirect);
  get_path(kWifiDirect).base_delay = get_path(kWifiDirect).cost = 75ms;
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
}

TEST_F(SelectPathsTest, CopyOfADirectPathGoesToAnotherLinkOfThePeer) {
  paths_.clear();
  for (const auto& [link, remote] : {std::pair(kWifi, kWifi), {kLte, kWifi}, {kLte, kLte}}) {
    const auto id = static_cast<PathId>(paths_.size());
    PathSnapshot& path = paths_.emplace_back(make_path(id, link, {}, link == kWifi ? 10ms : 50ms));
    path.kind = PathKind::kDirect;
    path.state = PathState::kUsable;
    path.far_end = SocketAddress{}.with_port(to_underlying(remote));
    path.remote_link = remote;
  }
  links_[1].takes_copies = true;
  EXPECT_THAT(update_plan().copies, ElementsAre(PathId{2}));
}

TEST_F(SelectPathsTest, CopiesByRoomModeAndPriority) {
  struct Row {
    RedundancyMode mode;
    bool takes_copies, is_emergency;
    std::size_t copy_count;
  };
  record_answer(kWifiFirstRelay, kNow);
  for (const Row& row : std::vector<Row>{{RedundancyMode::kAdaptive, true, false, 1},
                                         {RedundancyMode::kAdaptive, false, false, 0},
                                         {RedundancyMode::kAdaptive, false, true, 1},
                                         {RedundancyMode::kSinglePath, true, false, 0},
                                         {RedundancyMode::kAlwaysDuplicate, false, false, 1}}) {
    tuning_.redundancy_mode = row.mode;
    links_[1].takes_copies = row.takes_copies;
    needs_.is_emergency = row.is_emergency;
    EXPECT_EQ(update_plan().copies.size(), row.copy_count);
  }
}

TEST_F(SelectPathsTest, FastPrimaryHasNoCopyUnlessItLosesFrames) {
  links_[1].takes_copies = true;
  get_path(kWifiFirstRelay) = make_path(kWifiFirstRelay, kWifi, ServerId{1}, 10ms);
  get_path(kLteFirstRelay) = make_path(kLteFirstRelay, kLte, ServerId{1}, 30ms);
  record_answer(kWifiFirstRelay, kNow);
  EXPECT_THAT(update_plan().copies, IsEmpty());
  get_path(kWifiFirstRelay).loss_ratio = 0.03F;
  EXPECT_THAT(update_plan().copies, ElementsAre(kLteFirstRelay));
}

TEST_F(SelectPathsTest, KeepsThePrimaryUnlessAnotherIsClearlyCheaper) {
  update_plan();
  get_path(kWifiFirstRelay).cost = 60ms;
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
  get_path(kWifiFirstRelay).cost = 63ms;
  EXPECT_EQ(update_plan().primary, kWifiSecondRelay);
  EXPECT_FALSE(plan_.needs_retransmission);
}

TEST_F(SelectPathsTest, KeepsARelayWhoseExtraCostIsWithinItsJitter) {
  record_answer(kWifiFirstRelay, kNow);
  record_answer(kWifiSecondRelay, kNow);
  ASSERT_EQ(update_plan().primary, kWifiFirstRelay);
  get_path(kWifiFirstRelay).cost += 25ms;
  get_path(kWifiFirstRelay).jitter = 30ms;
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);

  get_path(kWifiFirstRelay).jitter = 3ms;
  EXPECT_EQ(update_plan().primary, kWifiSecondRelay);
}

TEST_F(SelectPathsTest, LeavesThePreferredLinkIfItIsTooSlow) {
  get_path(kWifiFirstRelay).queue_delay = get_path(kWifiSecondRelay).queue_delay = 50ms;
  EXPECT_EQ(update_plan().primary, kLteSecondRelay);
}

TEST_F(SelectPathsTest, ProbesAndRetransmitsOncePerSuspicion) {
  suspect_primary();
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
  EXPECT_TRUE(plan_.needs_retransmission);
  EXPECT_THAT(plan_.copies, ElementsAre(kLteFirstRelay, kWifiSecondRelay, kLteSecondRelay));
  EXPECT_THAT(plan_.probes, ElementsAre(kWifiSecondRelay, kLteSecondRelay, kLteFirstRelay));
  EXPECT_FALSE(update_plan().needs_retransmission);
  EXPECT_THAT(plan_.probes, IsEmpty());
}

TEST_F(SelectPathsTest, StandbyWithAnsweredCopiesTakesNoSecondCopy) {
  links_[1].takes_copies = true;
  suspect_primary();
  EXPECT_THAT(update_plan().copies, ElementsAre(kLteFirstRelay, kWifiSecondRelay));
}

TEST_F(SelectPathsTest, AddsNoCopyToAQueue) {
  suspect_primary();
  get_path(kWifiFirstRelay).queue_delay = links_[1].uplink.queue_delay = 20ms;
  EXPECT_THAT(update_plan().copies, ElementsAre(kLteFirstRelay));
}

TEST_F(SelectPathsTest, FullLinkTriesASecondRelayUnlessItHasAQueue) {
  needs_.has_failed_over = get_path(kWifiFirstRelay).is_congested = true;
  suspect_primary();
  EXPECT_THAT(update_plan().copies, ElementsAre(kLteFirstRelay, kWifiSecondRelay, kLteSecondRelay));

  get_path(kWifiFirstRelay).queue_delay = 6ms;
  EXPECT_THAT(update_plan().copies, ElementsAre(kLteFirstRelay));
}

TEST_F(SelectPathsTest, KeepsAWorkingRelayAgainstACheaperOneThatHasNotAnswered) {
  record_answer(kWifiFirstRelay, kNow);
  update_plan();
  get_path(kWifiFirstRelay).cost = 80ms;
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
}

TEST_F(SelectPathsTest, TakesTheFirstPathThatAnswers) {
  suspect_primary();
  update_plan();
  record_answer(kLteSecondRelay, kNow + 50ms);
  EXPECT_EQ(update_plan().primary, kLteSecondRelay);
  EXPECT_TRUE(plan_.needs_retransmission);
}

TEST_F(SelectPathsTest, RecoversFromTheFailureOfALinkAndARelayTogether) {
  suspect_primary();
  update_plan();
  links_ = {{.id = kLte, .role = LinkRole::kPreferred},
            {.id = kWifi, .state = LinkState::kSuspect, .role = LinkRole::kStandby}};
  get_path(kWifiSecondRelay).state = PathState::kSuspect;
  EXPECT_EQ(update_plan().primary, kLteFirstRelay);
  EXPECT_EQ(plan_.suspect_time, kNow);
  record_answer(kLteSecondRelay, kNow + 60ms);
  EXPECT_EQ(update_plan().primary, kLteSecondRelay);
  EXPECT_EQ(plan_.suspect_time, kNever);
}

TEST_F(SelectPathsTest, KeepsAPrimaryThatAnswersLate) {
  suspect_primary();
  update_plan();
  record_answer(kWifiFirstRelay, kNow + 20ms);
  record_answer(kWifiSecondRelay, kNow + 50ms);
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
  EXPECT_FALSE(plan_.needs_retransmission);
}

TEST_F(SelectPathsTest, SelectsNoPathWithoutALease) {
  add_direct_path(PathKind::kLocal);
  EXPECT_EQ(update_plan().primary, kWifiDirect);
  for (PathSnapshot& path : paths_) path.may_send_media = false;
  EXPECT_EQ(update_plan().primary, std::nullopt);
  EXPECT_THAT(plan_.copies, IsEmpty());
}

TEST_F(SelectPathsTest, TakesAContendedDirectPathOnlyIfTheRelayHasNoSlack) {
  add_direct_path(PathKind::kDirect);
  get_path(kWifiDirect).is_contended = true;
  EXPECT_EQ(update_plan().primary, kWifiFirstRelay);
  needs_.deadline = 55ms;
  EXPECT_EQ(update_plan().primary, kWifiDirect);
}

TEST_F(SelectPathsTest, SuspectRelayHasACopyOnALeasedDirectPath) {
  add_direct_path(PathKind::kDirect);
  get_path(kWifiDirect).is_contended = true;
  suspect_primary();
  update_plan();
  EXPECT_EQ(plan_.primary, kWifiFirstRelay);
  EXPECT_THAT(plan_.copies, testing::Contains(kWifiDirect));
}

TEST_F(SelectPathsTest, DirectPathWithLateFramesHasACopyThroughARelay) {
  links_.pop_back();
  add_direct_path(PathKind::kDirect);
  ASSERT_EQ(update_plan().primary, kWifiDirect);
  EXPECT_THAT(plan_.copies, IsEmpty());
  needs_.has_late_frames = true;
  EXPECT_THAT(update_plan().copies, ElementsAre(kWifiFirstRelay));
}

TEST_F(SelectPathsTest, WorkingDirectPathYieldsOnlyToARelayThatHasAnswered) {
  add_direct_path(PathKind::kDirect);
  update_plan();
  get_path(kWifiDirect).is_contended = true;
  update_plan();
  EXPECT_EQ(plan_.primary, kWifiDirect);
  record_answer(kWifiFirstRelay, kNow);
  update_plan();
  EXPECT_EQ(plan_.primary, kWifiFirstRelay);
}

TEST_F(SelectPathsTest, AnswerOnAPathBeyondTheDeadlineDoesNotEndARecovery) {
  get_path(kLteSecondRelay).base_delay = 120ms;
  suspect_primary();
  update_plan();
  record_answer(kLteSecondRelay, kNow + 50ms);
  update_plan();
  EXPECT_EQ(plan_.primary, kWifiFirstRelay);
}

TEST(SelectEncodingTest, PairsThenShrinksThenPacksThree) {
  struct Row {
    float level;
    Duration base_delay;
    int frames_per_packet;
    std::size_t frame_size;
  };
  for (const Row& row : std::vector<Row>{{1, 40ms, 1, 80},
                                         {0.9F, 40ms, 2, 80},
                                         {0.5F, 40ms, 2, 59},
                                         {0, 40ms, 3, 20},
                                         {-0.2F, 40ms, 3, 20},
                                         {0, 60ms, 2, 20},
                                         {0.5F, 75ms, 1, 31},
                                         {0, 120ms, 1, 20}}) {
    PathSnapshot path = make_path({}, kWifi, {}, row.base_delay);
    path.level = row.level;
    StreamNeeds needs = kElasticNeeds;
    needs.reported_slack = needs.deadline - row.base_delay;
    const Encoding encoding = select_encoding(path, needs, {});
    EXPECT_EQ(encoding.frames_per_packet, row.frames_per_packet) << row.level;
    EXPECT_EQ(encoding.target_frame_size, row.frame_size) << row.level;
  }
}

TEST(SelectEncodingTest, PacksMoreAsTheLinkFills) {
  PathSnapshot path = make_path({}, kWifi, {}, 70ms);
  EXPECT_EQ(select_encoding(path, kElasticNeeds, {}).frames_per_packet, 1);
  path.is_congested = true;
  EXPECT_EQ(select_encoding(path, kElasticNeeds, {}).frames_per_packet, 1);
  StreamNeeds needs = kElasticNeeds;
  needs.has_met_queue = true;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 1);
  needs.is_in_crew = true;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 2);
  path.queue_delay = 30ms;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 3);
}

TEST(SelectEncodingTest, KeepsALargerReserveUntilTheListenerReports) {
  const PathSnapshot path = make_path({}, kWifi, {}, 64ms);
  StreamNeeds needs = kElasticNeeds;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 1);
  needs.reported_slack = 21ms;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 1);
  needs.reported_slack = 30ms;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 2);
}

TEST(SelectEncodingTest, SmallGroupTakesPairsOnlyOnABusyLink) {
  PathSnapshot path = make_path({}, kWifi, ServerId{1}, 30ms);
  path.level = 0.5F;
  StreamNeeds needs = kElasticNeeds;
  needs.prefers_fan_out = true;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 1);
  path.is_contended = true;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 2);
}

TEST(SelectEncodingTest, SmallGroupSpendsOnlyTheSlackOfTwoReports) {
  PathSnapshot path = make_path({}, kWifi, ServerId{1}, 30ms);
  path.is_contended = true;
  StreamNeeds needs = kElasticNeeds;
  needs.prefers_fan_out = true;
  needs.reported_slack = 50ms;
  needs.previous_slack = 10ms;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 1);
  needs.previous_slack = 50ms;
  EXPECT_EQ(select_encoding(path, needs, {}).frames_per_packet, 2);
}

TEST(SelectEncodingTest, SpendsOnlyTheReportedSlack) {
  StreamNeeds needs = kElasticNeeds;
  needs.reported_slack = 15ms;
  EXPECT_EQ(select_encoding(make_path({}, kWifi, {}, 40ms), needs, {}).frames_per_packet, 1);
}

TEST(SelectEncodingTest, RepeatsInsteadOfPackingInAnEmergency) {
  StreamNeeds needs = kElasticNeeds;
  needs.is_emergency = true;
  const Encoding encoding = select_encoding(make_path({}, kWifi, {}, 40ms), needs, {});
  EXPECT_EQ(encoding.frames_per_packet, 1);
  EXPECT_EQ(encoding.repeated_frame_count, 1);
}

class ScheduleFrameTest : public testing::Test {
 protected:
  PendingFrame& add_frame(TimePoint time) {
    waiting_.push_back(
        &frames_.emplace_back(PendingFrame{.enqueue_time = time, .submit_time = time}));
    return frames_.back();
  }

  [[nodiscard]] FramePlan schedule_at(TimePoint now) const {
    return schedule_frame(waiting_, path_, kElasticNeeds, {.frames_per_packet = 2}, history_, now);
  }

  std::deque<PendingFrame> frames_;
  std::vector<const PendingFrame*> waiting_;
  PathSnapshot path_ = make_path({}, kWifi, {}, 50ms);
  PacketHistory history_{.send_time = kNow - 20ms, .announced_frame_count = 2};
};

TEST_F(ScheduleFrameTest, WaitsUntilThePacketIsComplete) {
  add_frame(kNow);
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kWait);
  add_frame(kNow + 20ms);
  EXPECT_EQ(schedule_at(kNow + 20ms).action, FramePlan::Action::kSend);
  EXPECT_EQ(schedule_at(kNow + 20ms).next_frame_count, 2);
}

TEST_F(ScheduleFrameTest, SendsAnIncompletePacketWhenItWouldHaveBeenComplete) {
  add_frame(kNow);
  const TimePoint send_time = schedule_at(kNow).send_time;
  EXPECT_NEAR(to_milliseconds(send_time - kNow), 20, 2);
  EXPECT_EQ(schedule_at(send_time).action, FramePlan::Action::kSend);
  EXPECT_EQ(schedule_at(send_time).next_frame_count, 0);
}

TEST_F(ScheduleFrameTest, SendsNoLaterThanAnnounced) {
  history_.announced_frame_count = 1;
  add_frame(kNow);
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
}

TEST_F(ScheduleFrameTest, SendsTheEndOfATalkspurtAtOnce) {
  add_frame(kNow).ends_talkspurt = true;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
  EXPECT_EQ(schedule_at(kNow).next_frame_count, 0);
}

TEST_F(ScheduleFrameTest, DropsLateFramesButMeasuresTheQueue) {
  add_frame(kNow - 20ms);
  add_frame(kNow);
  path_.queue_delay = 80ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kDropLate);
  path_.base_delay = 120ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kDropInfeasible);
  history_.send_time = kNow - 100ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
}

TEST_F(ScheduleFrameTest, SendsAFrameThatMayBeInTimeUnlessTheLinkIsCongested) {
  add_frame(kNow - 20ms);
  add_frame(kNow);
  path_.base_delay = 105ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
  path_.is_congested = true;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kDropInfeasible);
}

TEST_F(ScheduleFrameTest, MeasuresRarelyOnAPathThatIsFarTooSlow) {
  add_frame(kNow - 20ms);
  add_frame(kNow);
  path_.base_delay = 500ms;
  path_.kind = PathKind::kRelayed;
  history_.send_time = kNow - 200ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kDropInfeasible);
  history_.send_time = kNow - 800ms;
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
}

TEST_F(ScheduleFrameTest, OmitsFramesThatWaitedTooLongForAPath) {
  for (const Duration age : {80ms, 60ms, 40ms, 20ms}) add_frame(kNow - age);
  EXPECT_EQ(schedule_at(kNow).action, FramePlan::Action::kSend);
  EXPECT_EQ(schedule_at(kNow).expired_frame_count, 2U);
}

}  // namespace
}  // namespace roamlink::call_core
