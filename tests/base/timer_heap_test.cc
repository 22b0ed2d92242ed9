#include "base/timer_heap.h"

#include <gtest/gtest.h>

#include <random>

#include "base/time_util.h"

namespace roamlink {
namespace {

TEST(TimerHeapTest, MatchesLinearSearch) {
  constexpr std::uint32_t kTimerCount = 100;
  std::mt19937 random(1);
  TimerHeap heap;
  std::vector<TimePoint> timeouts(kTimerCount, kNever);
  std::size_t expired_count = 0;
  for (TimePoint now{}; now < TimePoint(20s); now += 1ms) {
    const std::uint32_t index = random() % kTimerCount;
    timeouts[index] = random() % 8 == 0 ? kNever : now + static_cast<int>(random() % 20) * 10ms;
    heap.set_timeout(index, timeouts[index]);
    for (auto earliest = std::ranges::min_element(timeouts); *earliest <= now;
         earliest = std::ranges::min_element(timeouts)) {
      ASSERT_EQ(heap.pop_due_timer(now), earliest - timeouts.begin());
      *earliest = kNever;
      ++expired_count;
    }
    ASSERT_EQ(heap.pop_due_timer(now), std::nullopt);
    ASSERT_EQ(heap.get_next_timeout(), std::ranges::min(timeouts));
  }
  EXPECT_GT(expired_count, 1000);
}

}  // namespace
}  // namespace roamlink
