#include "call_core/internal/admission.h"

#include <gtest/gtest.h>

#include "crypto/random_sources.h"
#include "link/link_estimator.h"

namespace roamlink::call_core {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  /// Returns the number of refused frames.
  int talk_for(Duration duration, float level, CallPriority priority = CallPriority::kNormal) {
    int refused_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 20ms)
      refused_count += admission_.admit_frame(level, priority, random_, now_) ? 0 : 1;
    return refused_count;
  }

  /// Returns how many of 1,000 talkspurts of 2 s are refused.
  int count_refusals(float level, CallPriority priority) {
    int refusal_count = 0;
    for (int index = 0; index < 1000; ++index) {
      now_ += 1s;
      refusal_count += talk_for(2s, level, priority) > 0 ? 1 : 0;
    }
    return refusal_count;
  }

  Admission admission_;
  SeededRandom random_{1};
  TimePoint now_{100s};
};

TEST_F(AdmissionTest, RefusesNothingWithoutAShortage) {
  EXPECT_EQ(count_refusals(0, CallPriority::kLow), 0);
}

TEST_F(AdmissionTest, NeverRefusesAnEmergencyCall) {
  EXPECT_EQ(count_refusals(kMinLevel, CallPriority::kEmergency), 0);
}

TEST_F(AdmissionTest, RefusesLowerPrioritiesFirst) {
  EXPECT_NEAR(count_refusals(kMinLevel / 100, CallPriority::kLow), 620, 60);
  EXPECT_NEAR(count_refusals(kMinLevel / 100, CallPriority::kNormal), 275, 60);
  EXPECT_EQ(count_refusals(kMinLevel / 2, CallPriority::kNormal), 1000);
  EXPECT_EQ(count_refusals(kMinLevel / 2, CallPriority::kHigh), 0);
}

TEST_F(AdmissionTest, RefusesNewTalkspurtsBeforeEstablishedOnes) {
  int established_count = 0;
  for (int index = 0; index < 1000; ++index) {
    now_ += 1s;
    ASSERT_EQ(talk_for(200ms, kMinLevel / 5), 10);
    now_ += 1s;
    ASSERT_EQ(talk_for(1s, 0), 0);
    established_count += talk_for(200ms, kMinLevel / 5) > 0 ? 1 : 0;
  }
  EXPECT_NEAR(established_count, 180, 50);
}

TEST_F(AdmissionTest, RetriesAfterASecondOrTwoAndThenLater) {
  while (talk_for(20ms, kMinLevel) == 0) {
  }
  EXPECT_EQ(talk_for(900ms, 1), 45);
  talk_for(1100ms, 1);
  EXPECT_EQ(talk_for(100ms, 1), 0);
  while (talk_for(20ms, kMinLevel) == 0) {
  }
  EXPECT_EQ(talk_for(1900ms, 1), 95);
}

TEST_F(AdmissionTest, NoRefusalAboveLowPriorityExceedsFiveSeconds) {
  TimePoint start_time = now_;
  for (int index = 0; index < 10'000; ++index) {
    talk_for(20ms, kMinLevel);
    if (admission_.has_new_refusal()) start_time = now_;
    ASSERT_LE(now_ - start_time, 5s);
  }
}

TEST_F(AdmissionTest, EndsARefusalWithAPauseOrAMove) {
  EXPECT_GT(talk_for(1500ms, kMinLevel), 0);
  now_ += 200ms;
  EXPECT_EQ(talk_for(100ms, 0), 0);
  EXPECT_GT(talk_for(1500ms, kMinLevel), 0);
  admission_.end_refusal();
  EXPECT_EQ(talk_for(100ms, 0), 0);
}

}  // namespace
}  // namespace roamlink::call_core
