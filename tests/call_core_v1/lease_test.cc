#include "path/lease.h"

#include <gtest/gtest.h>

#include <deque>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

constexpr TimePoint kStart{100s};

Lease make_granted_lease(Duration rtt = 100ms) {
  Lease lease;
  lease.grant(kStart, kStart + kDirectLeaseDuration, rtt);
  return lease;
}

TEST(LeaseTest, IsValidOnlyBetweenGrantAndExpiry) {
  EXPECT_FALSE(Lease().is_valid(kStart));
  EXPECT_TRUE(make_granted_lease().is_valid(kStart + 4999ms));
  EXPECT_FALSE(make_granted_lease().is_valid(kStart + 5s));
}

TEST(LeaseTest, LateAnswerDoesNotReviveSuspendedLease) {
  Lease lease = make_granted_lease();
  lease.record_media(kStart + 1s, MediaKind::kFile);
  EXPECT_FALSE(lease.is_valid(kStart + 1300ms));
  lease.record_answer(kStart + 1s, kStart + 1310ms);
  EXPECT_FALSE(lease.is_valid(kStart + 1310ms));

  lease.grant(kStart + 1320ms, kStart + 6s, 100ms);
  EXPECT_TRUE(lease.is_valid(kStart + 1420ms));
}

TEST(LeaseTest, AnswerThatOvertookLostMediaDoesNotExtendLease) {
  for (const Duration lead : {0ms, 20ms}) {
    Lease lease = make_granted_lease();
    lease.record_media(kStart + 1s, MediaKind::kVoice);
    lease.record_media(kStart + 1s + lead, MediaKind::kVoice);
    lease.record_answer(kStart + 1s + lead, kStart + 1100ms);
    lease.record_loss(kStart + 1s);
    EXPECT_EQ(lease.get_end_time(), kStart + 1300ms);

    lease.record_media(kStart + 1120ms, MediaKind::kVoice);
    lease.record_answer(kStart + 1120ms, kStart + 1200ms);
    EXPECT_TRUE(lease.is_valid(kStart + 2s));
  }
}

TEST(LeaseTest, ChallengeOlderThanUnansweredMediaDoesNotReviveLease) {
  Lease lease = make_granted_lease();
  lease.record_media(kStart + 1s, MediaKind::kFile);
  lease.grant(kStart + 990ms, kStart + 6s, 100ms);
  EXPECT_FALSE(lease.is_valid(kStart + 1300ms));
}

TEST(LeaseTest, LimitCountsFromFirstMediaAfterAnsweredOne) {
  Lease lease = make_granted_lease();
  lease.record_media(kStart + 1s, MediaKind::kFile);
  lease.record_media(kStart + 1080ms, MediaKind::kFile);
  lease.record_answer(kStart + 1s, kStart + 1200ms);
  EXPECT_TRUE(lease.is_valid(kStart + 1360ms));
  EXPECT_FALSE(lease.is_valid(kStart + 1380ms));
}

TEST(LeaseTest, LimitGrowsOnlyOnPathTooSlowForVoice) {
  Lease slow_lease = make_granted_lease(1200ms);
  Lease voice_lease = make_granted_lease(220ms);
  slow_lease.record_media(kStart + 2s, MediaKind::kLongDeadlineVoice);
  voice_lease.record_media(kStart + 2s, MediaKind::kLongDeadlineVoice);
  EXPECT_TRUE(slow_lease.is_valid(kStart + 3500ms));
  EXPECT_FALSE(slow_lease.is_valid(kStart + 2s + 300ms + 2 * 1200ms));
  EXPECT_FALSE(voice_lease.is_valid(kStart + 2300ms));
}

TEST(LeaseTest, VoiceKeepsLimitWhenQueueMakesPathSeemSlow) {
  Lease lease = make_granted_lease(400ms);
  lease.record_media(kStart + 2s, MediaKind::kVoice);
  EXPECT_FALSE(lease.is_valid(kStart + 2300ms));
}

TEST(LeaseTest, FileLimitGrowsOnlyWhenPathStaysSlow) {
  const auto is_extended = [](std::initializer_list<std::pair<Duration, Duration>> grants) {
    Lease lease;
    for (const auto& [time, rtt] : grants) lease.grant(kStart + time, kNever, rtt);
    lease.record_media(kStart + 10s, MediaKind::kFile);
    return lease.is_valid(kStart + 10s + 300ms);
  };
  EXPECT_TRUE(is_extended({{0s, 600ms}, {500ms, 600ms}, {1000ms, 600ms}}));
  EXPECT_FALSE(is_extended({{0s, 600ms}}));
  EXPECT_FALSE(is_extended({{0s, 600ms}, {4s, 600ms}}));
  EXPECT_FALSE(is_extended({{0s, 600ms}, {100ms, 600ms}, {900ms, 600ms}}));
  EXPECT_FALSE(is_extended({{0s, 600ms}, {1s, 600ms}, {2s, 600ms}, {3s, 150ms}}));
  EXPECT_FALSE(is_extended({{0s, 600ms}, {1s, 600ms}, {2s, 600ms}, {3s, 150ms}, {4s, 600ms}}));
}

TEST(LeaseTest, ChallengeAtLossCheckTimeCancelsSuspension) {
  Lease lease;
  lease.grant(kStart, kNever, 100ms);
  lease.record_media(kStart + 100ms, MediaKind::kVoice);
  lease.record_media(kStart + 140ms, MediaKind::kVoice);
  lease.record_answer(kStart + 140ms, kStart + 240ms);
  EXPECT_EQ(lease.get_loss_check_time(), kNever);

  lease.record_loss(kStart + 100ms);
  ASSERT_EQ(lease.get_end_time(), kStart + 400ms);
  ASSERT_EQ(lease.get_loss_check_time(), kStart + 160ms);
  Lease talking_lease = lease;
  talking_lease.record_media(kStart + 160ms, MediaKind::kVoice);
  EXPECT_EQ(talking_lease.get_loss_check_time(), kNever);
  lease.grant(lease.get_loss_check_time(), kNever, 100ms);
  EXPECT_EQ(lease.get_end_time(), kNever);
}

TEST(LeaseTest, EndsWithinLimitOfFirstUnansweredMedia) {
  SeededRandom random(1);
  for (int trial = 0; trial < 300; ++trial) {
    Lease lease;
    lease.grant(kStart, kNever, 100ms);
    std::deque<TimePoint> unanswered_times;
    TimePoint answered_time = kStart;
    for (TimePoint now = kStart; lease.is_valid(now); now += 1ms * (1 + random() % 25)) {
      if (random() % 4 != 0 || unanswered_times.empty()) {
        lease.record_media(now, MediaKind::kFile);
        unanswered_times.push_back(now);
      } else {
        const auto answered = unanswered_times.begin() +
                              static_cast<std::ptrdiff_t>(random() % unanswered_times.size());
        answered_time = *answered;
        lease.record_answer(answered_time, now);
        unanswered_times.erase(unanswered_times.begin(), answered + 1);
      }
      if (unanswered_times.empty()) {
        ASSERT_EQ(lease.get_end_time(), kNever);
      } else {
        ASSERT_LE(lease.get_end_time(), unanswered_times.front() + kUnansweredMediaLimit);
        ASSERT_GE(lease.get_end_time(), answered_time + kUnansweredMediaLimit - 16ms);
      }
    }
  }
}

}  // namespace
}  // namespace roamlink
