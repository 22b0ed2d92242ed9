#include "call_core/internal/link_egress.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/recording_sink.h"
#include "support/test_fleet.h"

namespace roamlink::call_core {
namespace {

using testing::ElementsAre;

constexpr std::size_t kPayloadSize = 72;
constexpr double kPacketSize = 100;  // With the IPv4 and UDP headers.

/// Has `due_count` packets, which begin with `label`.
struct CountingSource final : PacketSource {
  explicit CountingSource(std::uint8_t first_byte, int packet_count)
      : label(first_byte), due_count(packet_count) {}

  std::optional<Transmit> poll_transmit(LinkId link, Priority /*priority*/, DatagramBuffer& buffer,
                                        TimePoint /*now*/) override {
    static const SocketAddress kRemote = test::parse_address("192.0.2.1:7401");
    ++poll_count;
    if (due_count == 0) return std::nullopt;
    --due_count;
    buffer[0] = label;
    return Transmit{{link, kRemote}, TrafficClass::kCheck, ByteView(buffer).first(kPayloadSize)};
  }

  std::uint8_t label;
  int due_count;
  int poll_count = 0;
};

class LinkEgressTest : public testing::Test {
 protected:
  CountingSource& add_source(Priority priority, int packet_count = 1) {
    CountingSource& source =
        sources_.emplace_back(static_cast<std::uint8_t>(sources_.size()), packet_count);
    egress_.mark_due(source, priority);
    return source;
  }

  /// Flushes at each timeout within `duration`, and returns the labels of the packets.
  std::vector<int> run_for(Duration duration) {
    const TimePoint end_time = now_ + duration;
    while (egress_.get_next_timeout() <= end_time) {
      now_ = std::max(now_, egress_.get_next_timeout());
      egress_.flush_packets(now_);
      ++flush_count_;
    }
    now_ = end_time;
    std::vector<int> labels;
    for (const auto& datagram : sink_.take_datagrams()) labels.push_back(datagram.payload[0]);
    return labels;
  }

  double measure_bytes_per_s(Duration duration) {
    return static_cast<double>(run_for(duration).size()) * kPacketSize / to_seconds(duration);
  }

  /// Congests the uplink for 20 s.
  void build_queue() {
    monitor_.set_in_crew(true, now_);
    for (const Duration delay : {0ms, 0ms, 100ms, 100ms, 100ms, 100ms}) {
      now_ += 40ms;
      monitor_.handle_flow_report(
          ServerId{}, {.echo = make_hop_time(now_ - 10ms - delay), .arrival = make_hop_time(now_)},
          /*has_voice=*/true, 1, 1, now_);
    }
    ASSERT_TRUE(monitor_.is_uplink_congested(now_));
  }

  LocalLink link_;
  LinkMonitor monitor_{link_};
  test::RecordingSink sink_;
  LinkEgress egress_{LinkId{0}, sink_, monitor_};
  std::deque<CountingSource> sources_;
  TimePoint now_{100s};
  std::size_t flush_count_ = 0;
};

TEST_F(LinkEgressTest, SendsByPriorityAndThenInTurns) {
  add_source(Priority::kUpkeep);
  add_source(Priority::kRecovery, 2);
  add_source(Priority::kRecovery, 2);
  add_source(Priority::kVoice);
  add_source(Priority::kEmergency);

  EXPECT_THAT(run_for(0s), ElementsAre(4, 3, 1, 2, 1, 2, 0));
  EXPECT_EQ(egress_.get_next_timeout(), kNever);
}

TEST_F(LinkEgressTest, MergesRepeatedMarksAndForgetsRemovedSources) {
  CountingSource& marked = add_source(Priority::kRecovery, 0);
  egress_.mark_due(marked, Priority::kRecovery);
  CountingSource& removed = add_source(Priority::kRecovery);
  egress_.mark_due(removed, Priority::kUpkeep);
  egress_.remove_source(removed);

  EXPECT_THAT(run_for(1s), ElementsAre());
  EXPECT_EQ(marked.poll_count, 1);
  EXPECT_EQ(removed.poll_count, 0);
}

TEST_F(LinkEgressTest, LimitsRecoveryAndUpkeepByTheConnectionCount) {
  egress_.set_connection_count(10, now_);
  CountingSource& recovery = add_source(Priority::kRecovery, 100000);
  run_for(1s);
  EXPECT_NEAR(measure_bytes_per_s(10s), 3000, 20);

  egress_.remove_source(recovery);
  add_source(Priority::kUpkeep, 100000);
  run_for(1s);
  EXPECT_NEAR(measure_bytes_per_s(10s), 700, 20);
}

TEST_F(LinkEgressTest, ExhaustedBudgetsDoNotDelayVoice) {
  add_source(Priority::kRecovery, 100000);
  run_for(1s);
  const CountingSource& voice = add_source(Priority::kVoice, 500);
  run_for(0s);

  EXPECT_EQ(voice.due_count, 0);
}

TEST_F(LinkEgressTest, BacklogRationsRecoveryUntilItHasDecayed) {
  build_queue();
  add_source(Priority::kRecovery, 100000);

  EXPECT_LE(run_for(1s).size(), 3);
  run_for(30s);
  EXPECT_NEAR(measure_bytes_per_s(10s), 2000, 20);
}

TEST_F(LinkEgressTest, BacklogDoesNotDelayResponses) {
  build_queue();
  add_source(Priority::kRecovery, 100000);
  run_for(100ms);
  const CountingSource& responses = add_source(Priority::kResponse, 20);
  run_for(0s);

  EXPECT_EQ(responses.due_count, 0);
}

TEST_F(LinkEgressTest, SilentResponsesYieldToABacklogAndToOtherResponses) {
  egress_.set_connection_count(2000, now_);
  build_queue();
  add_source(Priority::kSilentResponse, 100000);
  EXPECT_NEAR(measure_bytes_per_s(1s), 202000.0 / 4, 2000);

  const CountingSource& responses = add_source(Priority::kResponse, 20);
  run_for(0s);
  EXPECT_EQ(responses.due_count, 0);
}

TEST_F(LinkEgressTest, AnswersClockSignalingBehindABacklog) {
  build_queue();
  add_source(Priority::kRecovery, 100000);
  run_for(100ms);
  add_source(Priority::kSignaling, 100000);
  const std::size_t window_count = run_for(0s).size();
  EXPECT_GE(window_count, 12);

  for (std::size_t index = 0; index < window_count; ++index)
    egress_.record_signaling_answer(kPayloadSize, now_);
  EXPECT_NEAR(run_for(0s).size(), window_count, 1);
}

TEST_F(LinkEgressTest, CongestionStopsExploration) {
  build_queue();
  const CountingSource& exploration = add_source(Priority::kExploration);
  run_for(11s);

  EXPECT_EQ(exploration.due_count, 1);
  run_for(11s);
  EXPECT_EQ(exploration.due_count, 0);
}

TEST_F(LinkEgressTest, ExplorationGetsOnlyWhatUpkeepLeaves) {
  CountingSource& upkeep = add_source(Priority::kUpkeep, 100000);
  const CountingSource& exploration = add_source(Priority::kExploration);
  run_for(60s);
  EXPECT_EQ(exploration.due_count, 1);
  EXPECT_FALSE(egress_.try_consume(Priority::kExploration, 100, now_));

  upkeep.due_count = 0;
  run_for(2s);
  EXPECT_EQ(exploration.due_count, 0);
}

TEST_F(LinkEgressTest, ContendedLinkExploresAtFiveBytesPerSecondAndConnection) {
  egress_.set_connection_count(40, now_);
  monitor_.handle_move(/*has_calls=*/true, now_);
  add_source(Priority::kExploration, 100000);
  run_for(11s);

  EXPECT_NEAR(measure_bytes_per_s(20s), 200, 10);
}

TEST_F(LinkEgressTest, MovePausesUpkeepAndExplorationButNotRecovery) {
  monitor_.handle_move(/*has_calls=*/true, now_);
  add_source(Priority::kRecovery);
  add_source(Priority::kUpkeep);
  add_source(Priority::kExploration);

  EXPECT_THAT(run_for(1999ms), ElementsAre(0));
  EXPECT_THAT(run_for(8s), ElementsAre(1));
  EXPECT_THAT(run_for(1ms), ElementsAre(2));
}

TEST_F(LinkEgressTest, WorkPerPacketIsConstantWith10000WaitingSources) {
  constexpr std::size_t kSourceCount = 10000;
  for (std::size_t index = 0; index < kSourceCount; ++index) add_source(Priority::kRecovery);

  EXPECT_EQ(run_for(600s).size(), kSourceCount);
  // Each source is polled for its packet, and once more to find that it has no other.
  for (const CountingSource& source : sources_) ASSERT_EQ(source.poll_count, 2);
  EXPECT_LE(flush_count_, kSourceCount + 1);
}

TEST_F(LinkEgressTest, PreparationLeavesMostOfTheBurstToRecovery) {
  add_source(Priority::kPreparation, 100000);
  EXPECT_NEAR(measure_bytes_per_s(10s), 2000, 150);
  const CountingSource& recovery = add_source(Priority::kRecovery, 25);
  run_for(0s);
  EXPECT_EQ(recovery.due_count, 0);
}

}  // namespace
}  // namespace roamlink::call_core
