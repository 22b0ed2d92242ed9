#include "call_core_v2/fan_out_route.h"

#include <gtest/gtest.h>

namespace roamlink::v2 {
namespace {

constexpr ServerId kCopyingRelay{1};
constexpr ServerId kListenerRelay{2};
constexpr ServerId kOtherRelay{3};

class FanOutRouteTest : public testing::Test {
 protected:
  /// Sends a packet every 40 ms.
  void talk(Duration duration, bool is_answered, ServerId first_relay = kCopyingRelay) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 40ms) {
      const bool requests_feedback = route_.request_feedback(path_, now_);
      route_.advance(now_);
      route_.record_packet(path_, first_relay, now_);
      if (now_ >= answer_time_) {
        report_arrival(30ms);
        answer_time_ = kNever;
      }
      if (requests_feedback && is_answered)
        answer_time_ = std::min(answer_time_, now_ + 2 * path_.base_delay);
    }
  }

  void report_arrival(Duration slack) {
    RealtimePayload payload;
    payload.feedback.emplace().arrivals.emplace_back();
    payload.feedback->packing_slack = slack;
    EXPECT_EQ(route_.handle_feedback(payload, now_), std::nullopt);
  }

  std::optional<PathId> report_overdue_frame() {
    RealtimePayload payload;
    payload.is_urgent = true;
    payload.feedback.emplace();
    return route_.handle_feedback(payload, now_);
  }

  PathSnapshot path_{.id = PathId{7}, .far_end = kListenerRelay, .base_delay = 50ms};
  TimePoint now_{100s};
  TimePoint answer_time_ = kNever;
  FanOutRoute route_;
};

TEST_F(FanOutRouteTest, KeepsAHopThatFeedbackConfirms) {
  talk(10s, true);
  EXPECT_FALSE(route_.avoids_hop(kCopyingRelay, kListenerRelay, now_));
}

TEST_F(FanOutRouteTest, AvoidsAHopThatNeverDelivers) {
  talk(300ms, false);
  EXPECT_TRUE(route_.avoids_hop(kCopyingRelay, kOtherRelay, now_));
  EXPECT_TRUE(route_.avoids_hop(kOtherRelay, kListenerRelay, now_));
  EXPECT_TRUE(route_.avoids_hop(kCopyingRelay, kListenerRelay, now_ + 5s));
  EXPECT_FALSE(route_.avoids_hop(kCopyingRelay, kOtherRelay, now_ + 5s));
}

TEST_F(FanOutRouteTest, OverdueFrameIsAFailureAtOnce) {
  talk(1s, true);
  EXPECT_EQ(report_overdue_frame(), path_.id);
  EXPECT_TRUE(route_.avoids_hop(kCopyingRelay, kListenerRelay, now_));
}

TEST_F(FanOutRouteTest, IgnoresAnOverdueFrameOfAnEarlierHopOrAfterTheTalkspurt) {
  talk(1s, true);
  talk(80ms, true, kOtherRelay);
  EXPECT_EQ(report_overdue_frame(), std::nullopt);
  talk(1s, true, kOtherRelay);
  now_ += 150ms;
  EXPECT_EQ(report_overdue_frame(), std::nullopt);
}

TEST_F(FanOutRouteTest, AvoidsAHopWithWhichFramesAreLate) {
  talk(1s, true);
  report_arrival(0ms);
  EXPECT_TRUE(route_.avoids_hop(kCopyingRelay, kListenerRelay, now_));
}

}  // namespace
}  // namespace roamlink::v2
