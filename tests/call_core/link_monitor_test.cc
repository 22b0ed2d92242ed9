#include "call_core/internal/link_monitor.h"

#include <gmock/gmock.h>

#include <vector>

#include "support/test_fleet.h"

namespace roamlink::call_core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Content = RelayStream::Content;

constexpr ServerId kRelay{3};
constexpr Duration kBaseDelay = 25ms;
constexpr Duration kFrameInterval = 20ms;
// The relay's clock is ahead by this much.
constexpr Duration kClockOffset = 8190ms;

class LinkMonitorTest : public testing::Test {
 protected:
  LinkMonitorTest() {
    monitor_.handle_reachability(reachability_);
    monitor_.set_role(LinkRole::kPreferred, /*takes_copies=*/false);
  }

  /// Advances at each timeout within `duration`, and records the output.
  void run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    for (bool is_last = false; !is_last;) {
      const TimePoint timeout = std::min(monitor_.get_next_timeout(), monitor_.get_report_time());
      is_last = timeout > end_time;
      now_ = std::clamp(timeout, now_, end_time);
      monitor_.advance(other_link_receives_ ? now_ - kBaseDelay : kDistantPast, now_);
      while (const auto report = monitor_.poll_report(has_standby_, now_))
        reports_.push_back(*report);
      const ProofNeed need = monitor_.poll_proof_need(!other_link_receives_, now_);
      if (need != ProofNeed::kNone) proofs_.push_back(need);
    }
  }

  void receive_packet(HopFields fields, Duration queue_delay = {},
                      Content content = Content::kVoice) {
    fields.time = make_hop_time(now_ + kClockOffset - kBaseDelay - queue_delay);
    monitor_.record_reception(now_);
    monitor_.handle_trailer(kRelay, {fields, static_cast<std::uint8_t>(count_++ % 16)}, content,
                            now_);
  }

  void receive_voice(Duration duration, Duration queue_delay = {}) {
    for (Duration time{}; time < duration; time += kFrameInterval) {
      run_for(kFrameInterval);
      receive_packet({.interval = kFrameInterval}, queue_delay);
    }
  }

  void receive_flow_reports(Duration duration, Duration queue_delay, ServerId relay = kRelay) {
    for (Duration time{}; time < duration; time += 2 * kFrameInterval) {
      run_for(2 * kFrameInterval);
      const TimePoint send_time = now_ - 2 * kBaseDelay - queue_delay;
      const Duration offset = kClockOffset * to_underlying(relay);
      monitor_.record_reception(now_);
      monitor_.handle_flow_report(relay,
                                  {.echo = make_hop_time(send_time),
                                   .arrival = make_hop_time(now_ - kBaseDelay + offset),
                                   .transit_differences = {0ms, 0ms}},
                                  /*has_voice=*/true, 2, 2, now_);
    }
  }

  void answer_proof() {
    reachability_.sample_send_time = now_ - 2 * kBaseDelay;
    monitor_.record_reception(now_);
    monitor_.handle_reachability(reachability_);
  }

  [[nodiscard]] LinkSnapshot get_snapshot() const { return monitor_.get_snapshot(now_); }

  LocalLink link_;
  LinkMonitor monitor_{link_};
  LinkReachability reachability_{.server_rtt = 2 * kBaseDelay, .min_server_rtt = 2 * kBaseDelay};
  TimePoint now_{100s};
  unsigned count_ = 0;
  bool other_link_receives_ = false;
  bool has_standby_ = true;
  std::vector<DueReport> reports_;
  std::vector<ProofNeed> proofs_;
};

TEST_F(LinkMonitorTest, AnswersARequestAtOnceAndOtherMediaWithin200Ms) {
  receive_packet({.requests_report = true});
  run_for(0ms);
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_EQ(reports_[0].relay, kRelay);
  EXPECT_EQ(reports_[0].echo, make_hop_time(now_ + kClockOffset - kBaseDelay));

  receive_packet({}, {}, Content::kFile);
  run_for(199ms);
  EXPECT_EQ(reports_.size(), 1);
  run_for(10s);
  ASSERT_EQ(reports_.size(), 2);
  EXPECT_EQ(reports_[1].echo_age, 200ms);
  EXPECT_FALSE(reports_[1].is_overdue);
}

TEST_F(LinkMonitorTest, BacklogOfAnUncontendedLinkEndsWithItsQueue) {
  receive_flow_reports(1s, 0ms);
  receive_flow_reports(2s, 200ms);
  ASSERT_GT(get_snapshot().backlog, 150ms);
  receive_flow_reports(120ms, 0ms);
  EXPECT_EQ(get_snapshot().backlog, 0ms);
}

TEST_F(LinkMonitorTest, BacklogOutlastsItsQueueAndHalvesEveryTwoSeconds) {
  monitor_.set_in_crew(true, now_);
  receive_flow_reports(1s, 0ms);
  EXPECT_EQ(get_snapshot().backlog, 0ms);
  receive_flow_reports(200ms, 200ms);
  const double backlog_ms = to_milliseconds(get_snapshot().backlog);
  EXPECT_NEAR(backlog_ms, 195, 5);

  receive_flow_reports(2s, 0ms);
  EXPECT_EQ(get_snapshot().uplink.queue_delay, 0ms);
  EXPECT_NEAR(to_milliseconds(get_snapshot().backlog), backlog_ms / 2, 1);
}

TEST_F(LinkMonitorTest, ProofShowsTheBacklogInSilence) {
  reachability_.queueing_delay = 100ms;
  answer_proof();

  EXPECT_NEAR(to_milliseconds(get_snapshot().backlog), 91, 1);
}

TEST_F(LinkMonitorTest, LinkThatAttachesWithACrowdTakesASlowFirstProofForAQueue) {
  monitor_.handle_reachability({});
  monitor_.handle_move(/*has_calls=*/true, now_);
  monitor_.expect_crowd({.base_rtt = 60ms}, now_);
  reachability_ = {.server_rtt = 300ms, .min_server_rtt = 300ms};
  answer_proof();
  EXPECT_EQ(get_snapshot().base_delay, 40ms);
  EXPECT_GT(get_snapshot().backlog, 200ms);

  run_for(5s);
  answer_proof();
  EXPECT_EQ(get_snapshot().base_delay, 150ms);
}

TEST_F(LinkMonitorTest, ControlPacketNeedsNoReport) {
  receive_packet({}, {}, Content::kControl);
  run_for(10s);

  EXPECT_THAT(reports_, IsEmpty());
  EXPECT_THAT(proofs_, IsEmpty());
}

TEST_F(LinkMonitorTest, OverdueVoiceCausesThreeReportsOfWhichOnlyTheFirstTakesTheOwnLink) {
  receive_voice(100ms);
  run_for(kFrameInterval + 10ms);
  EXPECT_THAT(reports_, IsEmpty());

  run_for(1s);
  ASSERT_EQ(reports_.size(), 3);
  for (const DueReport& report : reports_) {
    EXPECT_TRUE(report.is_overdue && report.uses_other_link);
    EXPECT_EQ(report.uses_own_link, &report == reports_.data());
  }
}

TEST_F(LinkMonitorTest, OverdueVoiceCausesOneReportWithoutAStandby) {
  has_standby_ = false;
  receive_voice(100ms);
  run_for(1s);
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_TRUE(reports_[0].uses_own_link);

  receive_packet({});
  run_for(100ms);
  EXPECT_EQ(reports_.size(), 1);
}

TEST_F(LinkMonitorTest, NextPacketEndsTheOverdueReportsAndSaysSo) {
  receive_voice(100ms);
  run_for(2 * kFrameInterval);
  receive_packet({});
  run_for(100ms);

  ASSERT_EQ(reports_.size(), 2);
  EXPECT_TRUE(reports_[0].is_overdue);
  EXPECT_FALSE(reports_[1].is_overdue);
  EXPECT_THAT(proofs_, IsEmpty());
}

TEST_F(LinkMonitorTest, VoiceOnAStandbyIsNeverOverdue) {
  monitor_.set_role(LinkRole::kStandby, /*takes_copies=*/true);
  other_link_receives_ = true;
  receive_voice(100ms);
  run_for(1s);

  EXPECT_EQ(get_snapshot().state, LinkState::kUp);
  EXPECT_EQ(std::ranges::count(reports_, true, &DueReport::is_overdue), 0);
}

TEST_F(LinkMonitorTest, FailedLinkIsSuspectWithin80MsAndThenProvesAllBindings) {
  other_link_receives_ = true;
  receive_voice(100ms);
  for (int step = 0; step < 4; ++step) run_for(kFrameInterval);
  EXPECT_EQ(get_snapshot().state, LinkState::kSuspect);

  run_for(LinkHealth::kFailureDelay);
  EXPECT_THAT(proofs_, ElementsAre(ProofNeed::kOneRelay, ProofNeed::kAllRelays));
}

TEST_F(LinkMonitorTest, VoiceThatStartsOnlyOnAnotherLinkMakesThisOneSuspect) {
  other_link_receives_ = true;
  monitor_.expect_packet(now_ - kBaseDelay);
  run_for(0ms);
  EXPECT_TRUE(monitor_.get_health().awaits_packet());

  run_for(kFrameInterval);
  EXPECT_EQ(get_snapshot().state, LinkState::kSuspect);
}

TEST_F(LinkMonitorTest, FlowReportsAfterATimeoutDoNotVouchForTheBindings) {
  receive_flow_reports(1s, 0ms);
  run_for(2 * kFrameInterval);
  monitor_.record_timeout(now_ - 2 * kBaseDelay);
  receive_flow_reports(320ms, 0ms);
  EXPECT_THAT(proofs_, ElementsAre(ProofNeed::kOneRelay, ProofNeed::kOneRelay));

  answer_proof();
  receive_flow_reports(1s, 0ms);
  EXPECT_EQ(proofs_.size(), 2);
}

TEST_F(LinkMonitorTest, LateAnswerOnACongestedLinkCausesNoRequest) {
  receive_flow_reports(1s, 0ms);
  receive_flow_reports(200ms, 30ms);
  run_for(kFrameInterval);
  monitor_.record_timeout(now_ - kBaseDelay);
  receive_flow_reports(1s, 30ms);

  EXPECT_THAT(proofs_, IsEmpty());
}

TEST_F(LinkMonitorTest, PollsASilentOnlyLinkFor10Seconds) {
  monitor_.record_overdue_frame(now_);
  run_for(60s);

  EXPECT_EQ(proofs_.size(), 50);
  EXPECT_EQ(monitor_.get_next_timeout(), kNever);
}

TEST_F(LinkMonitorTest, MeasuresEachDirectionAcrossClockOffsetsAndWrappingHopTimes) {
  receive_voice(20s);
  EXPECT_EQ(get_snapshot().downlink.level, 1);
  EXPECT_FALSE(get_snapshot().downlink.is_congested);
  receive_voice(200ms, 30ms);
  EXPECT_NEAR(to_milliseconds(get_snapshot().downlink.queue_delay), 30, 1);
  EXPECT_LE(get_snapshot().downlink.level, 0);

  receive_flow_reports(20s, 0ms);
  EXPECT_EQ(get_snapshot().uplink.level, 1);
  EXPECT_NEAR(to_milliseconds(monitor_.find_measured_rtt(kRelay).value()), 50, 0.5);
  receive_flow_reports(200ms, 30ms);
  EXPECT_NEAR(to_milliseconds(get_snapshot().uplink.queue_delay), 30, 1);
  EXPECT_GT(monitor_.get_feedback(now_).decrease_time, now_ - 200ms);
}

TEST_F(LinkMonitorTest, FirstFlowSeesAStandingQueueByItsRoundTrip) {
  receive_flow_reports(200ms, 100ms);
  EXPECT_GT(monitor_.get_snapshot(now_).uplink.queue_delay, 80ms);
}

TEST_F(LinkMonitorTest, FirstFlowToAnotherRelayDoesNotHideAKnownQueue) {
  receive_flow_reports(1s, 0ms);
  receive_flow_reports(200ms, 40ms);
  receive_flow_reports(200ms, 40ms, ServerId{5});

  EXPECT_GT(get_snapshot().uplink.queue_delay, 30ms);
}

TEST_F(LinkMonitorTest, LongerRouteIsNoQueueOnceProofsShowIt) {
  receive_flow_reports(1s, 0ms);
  receive_flow_reports(200ms, 40ms);
  reachability_.min_server_rtt += 40ms;
  monitor_.handle_reachability(reachability_);
  run_for(1s);
  receive_flow_reports(200ms, 40ms);

  EXPECT_LT(get_snapshot().uplink.queue_delay, 1ms);
}

TEST_F(LinkMonitorTest, DelayThatRisesAtOnceAndStaysConstantBecomesBaseDelay) {
  receive_voice(2s);
  receive_voice(3s, 30ms);

  EXPECT_FALSE(get_snapshot().downlink.is_congested);
  EXPECT_EQ(get_snapshot().downlink.level, 1);
  EXPECT_NEAR(to_milliseconds(get_snapshot().base_delay), 40, 1);

  answer_proof();
  EXPECT_EQ(get_snapshot().base_delay, kBaseDelay);
}

TEST_F(LinkMonitorTest, DelayThatGrowsPacketByPacketStaysAQueue) {
  receive_voice(2s);
  for (Duration delay = 5ms; delay < 30ms; delay += 5ms) receive_voice(kFrameInterval, delay);
  receive_voice(2s, 30ms);

  EXPECT_GT(get_snapshot().downlink.queue_delay, 25ms);
  EXPECT_EQ(get_snapshot().base_delay, kBaseDelay);
}

TEST_F(LinkMonitorTest, ForwardedMediaYieldsBeforeTheUplinkHasAShortage) {
  receive_flow_reports(1s, 0ms);
  for (Duration delay = 5ms; delay < 150ms; delay += 5ms) receive_flow_reports(40ms, delay);
  EXPECT_LT(get_snapshot().uplink.level, 0);

  monitor_.record_forwarded_media(now_);
  EXPECT_EQ(get_snapshot().uplink.level, 0);
}

TEST_F(LinkMonitorTest, CountsLossFromTheTrailers) {
  for (int index = 0; index < 200; ++index) {
    receive_voice(3 * kFrameInterval);
    ++count_;
  }

  EXPECT_NEAR(get_snapshot().downlink.loss_ratio, 0.25, 0.03);
  EXPECT_TRUE(monitor_.get_feedback(now_).is_lossy);
}

TEST_F(LinkMonitorTest, VoiceThatOvertakesFilePacketsAtTheRelayIsNoLoss) {
  for (const Duration file_age : {0ms, 1ms}) {
    for (const unsigned file_count : {1U, 3U, 15U, 20U}) {
      for (int index = 0; index < 150; ++index) {
        run_for(kFrameInterval);
        const unsigned first_count = std::exchange(count_, count_ + file_count);
        receive_packet({});
        count_ = first_count;
        for (unsigned file = 0; file < file_count; ++file)
          receive_packet({}, file_age, Content::kFile);
        ++count_;
      }
      EXPECT_LT(get_snapshot().downlink.loss_ratio, 0.02) << file_count << " file packets";
    }
  }
}

TEST_F(LinkMonitorTest, PacketsThatAreHeldToSavePowerRaiseTheCostByTheirDelay) {
  receive_voice(1s);
  const Duration cost = get_snapshot().cost;
  for (int burst = 0; burst < 3; ++burst) {
    run_for(5 * kFrameInterval);
    for (int age = 4; age >= 0; --age)
      receive_packet({.interval = kFrameInterval}, age * kFrameInterval);
  }

  EXPECT_GT(get_snapshot().cost, cost + 70ms);
}

TEST_F(LinkMonitorTest, ProvesAllBindingsWhenARelaySeesAnUnknownSource) {
  link_.candidates.reflexive_addresses = {test::parse_address("203.0.113.1:5000")};
  const auto count_proofs = [&](ServerId relay, std::string_view source) {
    monitor_.handle_flow_report(relay,
                                {.echo = make_hop_time(now_ - 2 * kBaseDelay),
                                 .source = compute_address_digest(test::parse_address(source))},
                                /*has_voice=*/true, 1, 1, now_);
    run_for(10ms);
    answer_proof();
    return std::ranges::count(std::exchange(proofs_, {}), ProofNeed::kNewMapping);
  };
  EXPECT_EQ(count_proofs(kRelay, "203.0.113.1:5000"), 0);
  EXPECT_EQ(count_proofs(kRelay, "203.0.113.1:5001"), 1);
  link_.candidates.has_symmetric_nat = true;
  EXPECT_EQ(count_proofs(ServerId{4}, "203.0.113.1:6000"), 0);
  EXPECT_EQ(count_proofs(ServerId{4}, "203.0.113.1:6001"), 1);
  EXPECT_EQ(count_proofs(ServerId{4}, "203.0.113.1:6001"), 0);
  EXPECT_EQ(count_proofs(ServerId{5}, "203.0.113.2:5000"), 1);
}

TEST_F(LinkMonitorTest, DelayOfAllProofsBecomesBaseDelayAfter20Seconds) {
  const auto answer_proofs = [&](int count, Duration extra_rtt) {
    reachability_.queueing_delay = extra_rtt;
    for (int index = 0; index < count; ++index) {
      run_for(4s);
      answer_proof();
    }
  };
  answer_proofs(5, 40ms);
  answer_proofs(1, 0ms);
  answer_proofs(5, 40ms);
  EXPECT_EQ(get_snapshot().base_delay, kBaseDelay);
  answer_proofs(1, 50ms);
  EXPECT_EQ(get_snapshot().base_delay, kBaseDelay + 20ms);
  answer_proofs(1, 0ms);
  EXPECT_EQ(get_snapshot().base_delay, kBaseDelay);
}

}  // namespace
}  // namespace roamlink::call_core
