#include "call_core/internal/link_health.h"

#include <gtest/gtest.h>

namespace roamlink::call_core {
namespace {

constexpr TimePoint kStartTime{100s};
constexpr Duration kMaxDelay = 40ms;

class LinkHealthTest : public testing::Test {
 protected:
  LinkHealthTest() { health_.record_reception(now_); }

  bool advance_by(Duration duration) {
    now_ += duration;
    return health_.advance({other_send_time_, kMaxDelay, is_responsive_}, now_);
  }

  void make_suspect() {
    health_.record_timeout(now_);
    other_send_time_ = now_ + 1ms;
    advance_by(1ms + kMaxDelay);
    ASSERT_EQ(health_.get_state(), LinkState::kSuspect);
  }

  LinkHealth health_;
  TimePoint now_ = kStartTime;
  TimePoint other_send_time_ = kDistantPast;
  bool is_responsive_ = true;
};

TEST_F(LinkHealthTest, StaysUpWhileNoOtherLinkReceivesALaterPacket) {
  health_.record_timeout(now_);
  other_send_time_ = now_;

  EXPECT_FALSE(advance_by(10s));
  EXPECT_EQ(health_.get_state(), LinkState::kUp);
  EXPECT_TRUE(health_.has_timeout());
  EXPECT_EQ(health_.get_next_timeout(), kNever);
}

TEST_F(LinkHealthTest, StaysUpWithoutATimeout) {
  other_send_time_ = now_ + 1s;
  advance_by(2s);

  EXPECT_EQ(health_.get_state(), LinkState::kUp);
}

TEST_F(LinkHealthTest, WaitsForItsOwnDelayAfterAFasterLinkReceives) {
  health_.record_timeout(now_);
  other_send_time_ = now_ + 1ms;
  advance_by(10ms);

  EXPECT_EQ(health_.get_state(), LinkState::kUp);
  EXPECT_TRUE(health_.awaits_packet());
  EXPECT_EQ(health_.get_next_timeout(), other_send_time_ + kMaxDelay);

  health_.record_reception(now_);
  advance_by(1s);
  EXPECT_EQ(health_.get_state(), LinkState::kUp);
  EXPECT_FALSE(health_.awaits_packet());
}

TEST_F(LinkHealthTest, ShortSuspicionIsNoFailureAndCostsNothing) {
  make_suspect();
  EXPECT_FALSE(advance_by(LinkHealth::kFailureDelay - 1ms));
  EXPECT_FALSE(health_.has_failed());

  health_.record_reception(now_);
  EXPECT_FALSE(advance_by(1s));
  EXPECT_EQ(health_.get_state(), LinkState::kUp);
  EXPECT_EQ(health_.get_penalty(now_), Duration{});
}

TEST_F(LinkHealthTest, LastingSuspicionIsReportedAsAFailureOnce) {
  make_suspect();
  EXPECT_EQ(health_.get_next_timeout(), now_ + LinkHealth::kFailureDelay);

  EXPECT_TRUE(advance_by(LinkHealth::kFailureDelay));
  EXPECT_TRUE(health_.has_failed());
  EXPECT_FALSE(advance_by(1s));
  is_responsive_ = false;
  EXPECT_FALSE(advance_by(LinkHealth::kDownDelay));
  EXPECT_EQ(health_.get_state(), LinkState::kDown);
}

TEST_F(LinkHealthTest, PenaltyDoublesWithEachFailureAndDecays) {
  for (const double expected_ms : {10, 20, 40}) {
    make_suspect();
    advance_by(LinkHealth::kFailureDelay);
    health_.record_reception(now_);
    EXPECT_NEAR(to_milliseconds(health_.get_penalty(now_)), expected_ms, 1);
  }
  EXPECT_NEAR(to_milliseconds(health_.get_penalty(now_ + 20s)), 20, 1);
}

TEST_F(LinkHealthTest, GoesDownOnlyIfNeitherRelaysNorPeersAreHeard) {
  is_responsive_ = false;
  advance_by(2s);
  health_.record_reception(now_);
  advance_by(2s);
  EXPECT_EQ(health_.get_state(), LinkState::kUp);
  EXPECT_EQ(health_.get_next_timeout(), now_ - 2s + LinkHealth::kDownDelay);

  EXPECT_TRUE(advance_by(400ms));
  EXPECT_EQ(health_.get_state(), LinkState::kDown);
  EXPECT_EQ(health_.get_next_timeout(), kNever);

  health_.record_reception(now_);
  advance_by(1ms);
  EXPECT_EQ(health_.get_state(), LinkState::kUp);
}

}  // namespace
}  // namespace roamlink::call_core
