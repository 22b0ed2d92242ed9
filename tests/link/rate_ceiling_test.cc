#include "link/rate_ceiling.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

constexpr double kRate = 2'400'000;

class RateCeilingTest : public testing::Test {
 protected:
  /// Delivers packets at `rate` for `duration`, and then loses all for 2 s.
  void add_outage(Duration duration, bool has_voice, double rate = kRate) {
    ceiling_.record_delivery(now_, rate);
    now_ += duration;
    ceiling_.record_delivery(now_, rate);
    now_ += 100ms;
    ceiling_.record_silence(rate, has_voice, now_);
    now_ += 2s;
  }

  TimePoint now_{1000s};
  RateCeiling ceiling_;
};

TEST_F(RateCeilingTest, HalvesARateThatSoonInterruptsVoice) {
  add_outage(2s, /*has_voice=*/true);
  ceiling_.record_delivery(now_, kRate / 2);
  EXPECT_EQ(ceiling_.get_rate(now_ + 100s), kRate / 2);
  EXPECT_EQ(ceiling_.get_rate(now_ + 120s), std::nullopt);
}

TEST_F(RateCeilingTest, DoublesTheDurationIfTheOutageReturns) {
  add_outage(2s, /*has_voice=*/true);
  now_ += 120s;
  add_outage(2s, /*has_voice=*/true);
  EXPECT_EQ(ceiling_.get_rate(now_ + 200s), kRate / 2);
}

TEST_F(RateCeilingTest, NeedsASecondOutageWithoutVoice) {
  add_outage(2s, /*has_voice=*/false);
  EXPECT_EQ(ceiling_.get_rate(now_), std::nullopt);
  add_outage(2s, /*has_voice=*/false);
  EXPECT_EQ(ceiling_.get_rate(now_), kRate / 2);
}

TEST_F(RateCeilingTest, BlamesNeitherAProvenNorALowRate) {
  add_outage(2s, /*has_voice=*/true, /*rate=*/400'000);
  EXPECT_EQ(ceiling_.get_rate(now_), std::nullopt);
  add_outage(20s, /*has_voice=*/true);
  EXPECT_EQ(ceiling_.get_rate(now_), std::nullopt);
}

TEST_F(RateCeilingTest, ForgetsASilenceWhosePacketsArriveLate) {
  const TimePoint send_time = now_ + 2050ms;
  add_outage(2s, /*has_voice=*/true);
  ceiling_.record_delivery(send_time, kRate);
  EXPECT_EQ(ceiling_.get_rate(now_), std::nullopt);
}

}  // namespace
}  // namespace roamlink
