#include "server/relay_service/backlog_limiter.h"

#include <gtest/gtest.h>

namespace roamlink::test {
namespace {

struct UplinkResult {
  std::size_t sent_count = 0;
  std::size_t max_queued_count = 0;
};

/// Saturates an interface that sends `count_per_step` datagrams in 500 us, beside `stuck_count`
/// that never leave. Reports on the second of two seconds.
UplinkResult saturate_uplink(std::size_t count_per_step, std::size_t stuck_count) {
  constexpr int kStepCount = 2000;
  BacklogLimiter limiter;
  UplinkResult result;
  std::size_t queued_count = 0;
  TimePoint now{10s};
  for (int step = 0; step < 2 * kStepCount; ++step, now += 500us) {
    if (step == kStepCount) result = {};
    while (const std::size_t count = limiter.admit_datagrams(
               (queued_count + stuck_count) * BacklogLimiter::kDatagramCharge, 128, now)) {
      queued_count += count;
    }
    result.max_queued_count = std::max(result.max_queued_count, queued_count);
    const std::size_t sent_count = std::min(queued_count, count_per_step);
    result.sent_count += sent_count;
    queued_count -= sent_count;
  }
  return result;
}

TEST(BacklogLimiterTest, FillsAnUplinkOfAnyRateWithAShortQueue) {
  for (const std::size_t count_per_step : {1, 10, 400}) {
    for (const std::size_t stuck_count : {0, 300}) {
      const UplinkResult result = saturate_uplink(count_per_step, stuck_count);
      EXPECT_GE(result.sent_count, 1800 * count_per_step) << count_per_step << ", " << stuck_count;
      EXPECT_LE(result.max_queued_count, 20 * count_per_step)
          << count_per_step << ", " << stuck_count;
    }
  }
}

}  // namespace
}  // namespace roamlink::test
