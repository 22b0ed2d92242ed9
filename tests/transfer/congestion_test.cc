#include <gtest/gtest.h>

#include <algorithm>

#include "transfer/testbed/congestion_cases.h"

namespace roamlink::test {
namespace {

struct Expectation {
  std::string_view case_name;
  double min_utilization;
  Duration max_p99_voice_delay;
};

std::ostream& operator<<(std::ostream& stream, const Expectation& expectation) {
  return stream << expectation.case_name;
}

CongestionResult run_named_case(std::string_view name, std::uint64_t seed = 101) {
  const std::vector<CongestionCase> cases = list_congestion_cases();
  return run_congestion_case(*std::ranges::find(cases, name, &CongestionCase::name), seed);
}

class DelayTargetTest : public testing::TestWithParam<Expectation> {};

TEST_P(DelayTargetTest, UsesTheLinkAndProtectsVoice) {
  const CongestionResult result = run_named_case(GetParam().case_name);
  EXPECT_GE(result.utilization, GetParam().min_utilization);
  EXPECT_LE(to_milliseconds(result.p99_voice_delay),
            to_milliseconds(GetParam().max_p99_voice_delay));
}

// The share of a single run is below 0.1 for about half of all seeds.
TEST(CompetitionTest, GetsATenthOfALinkBesideCubic) {
  constexpr int kSeedCount = 64;
  double total_utilization = 0;
  for (int seed = 101; seed < 101 + kSeedCount; ++seed) {
    const CongestionResult result = run_named_case("beside_cubic", seed);
    EXPECT_LE(result.p99_voice_delay, 301ms);
    total_utilization += result.utilization;
  }
  EXPECT_GE(total_utilization / kSeedCount, 0.1);
}

// The utilization of a single run has a standard deviation of 0.012.
TEST(PhoneToPhoneTest, UsesBothLinksAndProtectsVoice) {
  constexpr int kSeedCount = 24;
  double total_utilization = 0;
  for (int seed = 101; seed < 101 + kSeedCount; ++seed) {
    const CongestionResult result = run_named_case("phone_to_phone", seed);
    EXPECT_LE(result.p99_voice_delay, 30ms) << "seed " << seed;
    total_utilization += result.utilization;
  }
  EXPECT_GE(total_utilization / kSeedCount, 0.85);
}

// CUBIC itself fills the 300 ms queue, and no call fits a satellite path.
INSTANTIATE_TEST_SUITE_P(Cases, DelayTargetTest,
                         testing::Values(Expectation{"two_links_1_percent_loss", 0.85, 30ms},
                                         Expectation{"two_links_5_percent_loss", 0.75, 30ms},
                                         Expectation{"jitter_8_ms", 0.85, 38ms},
                                         Expectation{"stalls_of_30_ms", 0.75, 40ms},
                                         Expectation{"one_megabit", 0.85, 30ms},
                                         Expectation{"rate_falls_tenfold", 0.75, 30ms},
                                         Expectation{"rate_falls_to_300_kbit", 0.7, 40ms},
                                         Expectation{"route_grows_40_ms", 0.6, 30ms},
                                         Expectation{"ten_senders", 0.8, 20ms},
                                         Expectation{"twenty_senders_90_percent_voice", 0.4, 20ms},
                                         Expectation{"voice_rises_in_2_s", 0.4, 25ms},
                                         Expectation{"ten_senders_after_cubic", 0.8, 30ms},

                                         Expectation{"satellite", 0.75, 300ms},
                                         Expectation{"start_beside_cubic", 0.05, 301ms},
                                         Expectation{"local_link", 0.8, 40ms},
                                         Expectation{"local_link_of_1_megabit", 0.8, 50ms}),
                         testing::PrintToStringParamName());

// Known issue files10-1, so tests/known_issues runs it.
INSTANTIATE_TEST_SUITE_P(DISABLED_KnownIssue, DelayTargetTest,
                         testing::Values(Expectation{"phone_to_phone", 0.85, 30ms}),
                         testing::PrintToStringParamName());

TEST(CompetitionTest, GetsAFifthOfALinkThatCubicHadFirst) {
  for (int seed = 101; seed <= 103; ++seed)
    EXPECT_GE(run_named_case("start_beside_cubic", seed).utilization, 0.2) << "seed " << seed;
}

TEST(CompetitionTest, SendersThatStartedBesideCubicDrainTheQueueOnceItEnds) {
  for (int seed = 101; seed <= 103; ++seed) {
    EXPECT_LE(run_named_case("start_beside_cubic_which_ends", seed).median_voice_delay, 10ms)
        << "seed " << seed;
  }
}

// Senders that share a link leave headroom and grow slowly, so their shares converge slowly.
TEST(FairShareTest, SmallestOfTenStaggeredSendersIsNotStarved) {
  EXPECT_GE(run_named_case("ten_senders").min_share, 0.2);
}

TEST(PolicerTest, LossThatFollowsTheRateStaysLow) {
  for (const auto* name : {"queue_of_3_ms", "policer_of_1_megabit", "policer_of_8_megabits"}) {
    const CongestionResult result = run_named_case(name);
    EXPECT_GE(result.utilization, 0.8) << name;
    EXPECT_LE(result.voice_loss_ratio, 0.01) << name;
  }
}

}  // namespace
}  // namespace roamlink::test
