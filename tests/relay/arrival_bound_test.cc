#include "server/relay_service/arrival_bound.h"

#include <gtest/gtest.h>

#include "base/time_util.h"

namespace roamlink {
namespace {

constexpr TimePoint kStart{1000s};
constexpr std::size_t kCapacity = 100;

TEST(ArrivalBoundTest, StaysBeforeAPauseUntilTheBacklogIsRead) {
  ArrivalBound bound(kStart, kCapacity);
  bound.record_reads(kStart + 1s, 3, /*has_emptied_queues=*/true);
  bound.record_reads(kStart + 6s, 60, /*has_emptied_queues=*/false);
  EXPECT_EQ(bound.get_time(), kStart + 1s);
  bound.record_reads(kStart + 6001ms, 20, /*has_emptied_queues=*/true);
  EXPECT_EQ(bound.get_time(), kStart + 6001ms);
}

TEST(ArrivalBoundTest, AdvancesWhileTheQueuesStayFull) {
  ArrivalBound bound(kStart, kCapacity);
  for (int step = 1; step <= 1000; ++step) {
    const TimePoint now = kStart + step * 1ms;
    bound.record_reads(now, 10, /*has_emptied_queues=*/false);
    // The oldest datagram of full queues arrived nine steps ago.
    EXPECT_LE(bound.get_time(), std::max(kStart, now - 9ms));
    EXPECT_GE(bound.get_time(), now - 20ms);
  }
}

}  // namespace
}  // namespace roamlink
