#include "call_core/internal/file_path_counter.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace roamlink::call_core {
namespace {

constexpr TimePoint kStart{100s};

TEST(FilePathCounterTest, CountsEachPathOnceUntilItStops) {
  FilePathCounter counter;
  EXPECT_EQ(counter.get_path_count(kStart), 1U);
  std::vector<TimePoint> send_times(3, kDistantPast);
  TimePoint now = kStart;
  const auto send_for = [&](Duration duration, std::size_t path_count) {
    for (const TimePoint end = now + duration; now < end; now += 100ms) {
      for (std::size_t path = 0; path < path_count; ++path)
        counter.record_packet(std::exchange(send_times[path], now), now);
    }
  };
  send_for(5s, 3);
  EXPECT_EQ(counter.get_path_count(now), 3U);
  send_for(2 * FilePathCounter::kPeriod, 2);
  EXPECT_EQ(counter.get_path_count(now), 2U);
  EXPECT_EQ(counter.get_path_count(now + 2 * FilePathCounter::kPeriod), 1U);
}

}  // namespace
}  // namespace roamlink::call_core
