#include "voice/arrival_log.h"

#include <gtest/gtest.h>

#include <set>

#include "crypto/random_sources.h"

namespace roamlink {
namespace {

TEST(ArrivalLogTest, MaskMatchesSetOfReceivedNumbers) {
  SeededRandom random(5);
  ArrivalLog log;
  std::set<std::uint64_t> received_numbers;
  for (std::uint64_t base = 40; base < 20'000; base += random() % 100 == 0 ? 70 : 1) {
    const std::uint64_t number = base - random() % 40;
    if (!received_numbers.insert(number).second) continue;
    log.record_packet(number, true, {}, TimePoint{});
    const Feedback feedback = log.make_feedback(TimePoint{});
    const std::uint64_t largest_number = *received_numbers.rbegin();
    ASSERT_EQ(feedback.largest_number, largest_number);
    for (unsigned bit = 0; bit < kFeedbackWindowSize && bit < largest_number; ++bit) {
      ASSERT_EQ((feedback.missing_mask >> bit & 1) == 0,
                received_numbers.contains(largest_number - 1 - bit));
    }
  }
}

TEST(ArrivalLogTest, ReportsNewestThreeArrivalsOfEachRouteOnce) {
  ArrivalLog log;
  for (const int number : {0, 1, 2, 4})
    log.record_packet(number, true, {LinkId{0}}, TimePoint(number * 5ms));
  log.record_packet(3, true, {LinkId{1}}, TimePoint(25ms));
  const Feedback feedback = log.make_feedback(TimePoint(30ms));
  ASSERT_EQ(feedback.arrivals.size(), 4);
  EXPECT_EQ(feedback.arrivals[0].number_offset, 3);
  EXPECT_EQ(feedback.arrivals[0].age, 25ms);
  EXPECT_EQ(feedback.arrivals[2].number_offset, 0);
  EXPECT_EQ(feedback.arrivals[2].age, 10ms);
  EXPECT_EQ(feedback.arrivals[3].number_offset, 1);
  EXPECT_EQ(feedback.arrivals[3].age, 5ms);
  EXPECT_TRUE(log.make_feedback(TimePoint(40ms)).arrivals.empty());
}

}  // namespace
}  // namespace roamlink
