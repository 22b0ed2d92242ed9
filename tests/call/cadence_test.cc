#include "call/cadence.h"

#include <gtest/gtest.h>

namespace roamlink {
namespace {

TEST(CadenceTest, PackedFramesDoNotChangeTheInterval) {
  Cadence cadence;
  TimePoint now{100s};
  for (int index = 0; index < 50; ++index) cadence.record_frame(true, now += 20ms);
  EXPECT_LE(cadence.get_overdue_time({}), now + 21ms);

  now += 40ms;
  cadence.record_frame(true, now, 20ms);
  cadence.record_frame(true, now);
  EXPECT_LE(cadence.get_overdue_time({}), now + 21ms);
}

}  // namespace
}  // namespace roamlink
