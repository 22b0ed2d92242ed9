#include "platform/network/dscp_policy.h"

#include <gtest/gtest.h>

#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

class DscpPolicyTest : public testing::Test {
 protected:
  static constexpr Duration kFrameInterval = 20ms;

  /// Sends voice for `duration`, and returns for how long it was marked.
  Duration send_voice(Duration duration, bool answers_probes) {
    Duration marked_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kFrameInterval) {
      const DscpPolicy::Decision decision = policy_.record_voice(remote_, now_);
      if (decision.is_marked) marked_duration += kFrameInterval;
      if (!decision.probe) continue;
      ++probe_count_;
      if (answers_probes) policy_.handle_response(remote_, *decision.probe, now_);
    }
    return marked_duration;
  }

  DscpPolicy policy_;
  SocketAddress remote_ = parse_address("192.0.2.1:7401");
  SocketAddress other_remote_ = parse_address("192.0.2.2:7401");
  TimePoint now_{1h};
  int probe_count_ = 0;
};

TEST_F(DscpPolicyTest, MarksOnlyToAnAddressThatAnswers) {
  EXPECT_EQ(send_voice(60s, /*answers_probes=*/true), 60s - kFrameInterval);
  EXPECT_EQ(probe_count_, 30);
  EXPECT_FALSE(policy_.record_voice(other_remote_, now_).is_marked);
}

TEST_F(DscpPolicyTest, NeverMarksWithoutAnAnswerAndProbesRarely) {
  EXPECT_EQ(send_voice(10min, /*answers_probes=*/false), Duration{});
  EXPECT_LE(probe_count_, 8);
  EXPECT_FALSE(policy_.handle_response(remote_, {}, now_));
}

TEST_F(DscpPolicyTest, StopsMarkingWhenAFilterAppearsAndResumesAfterIt) {
  send_voice(kFrameInterval, /*answers_probes=*/true);
  EXPECT_LE(send_voice(5s, /*answers_probes=*/false), 2600ms);
  EXPECT_GE(send_voice(20s, /*answers_probes=*/true), 10s);
}

TEST_F(DscpPolicyTest, AnswersOnlyPeersInACallAtALimitedRate) {
  policy_.record_feedback(remote_, now_);
  EXPECT_FALSE(policy_.admit_request(other_remote_, now_));
  EXPECT_TRUE(policy_.admit_request(remote_, now_));
  EXPECT_FALSE(policy_.admit_request(remote_, now_ + 10ms));
  EXPECT_TRUE(policy_.admit_request(remote_, now_ + DscpPolicy::kProbeTimeout));
  EXPECT_FALSE(policy_.admit_request(remote_, now_ + 5s));
}

}  // namespace
}  // namespace roamlink::test
