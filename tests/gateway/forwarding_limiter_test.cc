#include "gateway/forwarding_limiter.h"

#include <gmock/gmock.h>

namespace roamlink::test {
namespace {

TEST(ForwardingLimiterTest, DropsFileDatagramsThatACutOfTheRateWouldDelay) {
  constexpr TimePoint kQueueTime{10s};
  ForwardingLimiter limiter(500'000);
  std::vector<TimePoint> send_times;
  const auto send = [&](ByteView /*datagram*/, TimePoint now) { send_times.push_back(now); };
  int queued_count = 0;
  while (limiter.queue_file_datagram(Bytes(1200), send, kQueueTime)) ++queued_count;
  limiter.adapt_rate(/*queueing_delay=*/1s, /*has_timely_frames=*/false, kQueueTime);

  for (TimePoint now = kQueueTime; now != kNever; now = limiter.get_next_timeout(now)) {
    limiter.advance(now);
  }
  EXPECT_GT(queued_count, 50);
  EXPECT_THAT(send_times, testing::AllOf(testing::Not(testing::IsEmpty()),
                                         testing::Each(testing::Lt(kQueueTime + 150ms))));
}

TEST(ForwardingLimiterTest, TalkspurtAfterAQueueHasEndedGetsTheRateFromBeforeIt) {
  for (const Duration pause : {3s, 15s}) {
    ForwardingLimiter limiter(500'000);
    TimePoint now{100s};
    const auto count_refused_frames = [&](Duration queueing_delay) {
      int refused_count = 0;
      for (int index = 0; index < 250; ++index, now += 20ms) {
        if (index % 20 == 0) limiter.adapt_rate(queueing_delay, queueing_delay == 0ms, now);
        refused_count += limiter.admit_datagram(TrafficClass::kVoice, 130, now) ? 0 : 1;
      }
      return refused_count;
    };
    EXPECT_EQ(count_refused_frames(0ms), 0);
    EXPECT_GT(count_refused_frames(125ms), 100);
    now += pause;
    EXPECT_EQ(count_refused_frames(0ms), 0);
  }
}

}  // namespace
}  // namespace roamlink::test
