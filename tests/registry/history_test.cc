#include <gmock/gmock.h>

#include "base/time_util.h"
#include "sim/load/pool/history/pool_history.h"

namespace roamlink::load {
namespace {

using enum ReadOutcome;

TimePoint at_second(int second) { return TimePoint(second * 1s); }

/// Versions 11 and 12 are acknowledged at 2 s and 6 s; a third write starts at 20 s.
std::vector<std::string> list_violations(std::vector<ReadEvent> reads,
                                         std::uint64_t second_version = 12) {
  const RecordHistory history{{{at_second(1), at_second(2), 11},
                               {at_second(5), at_second(6), second_version},
                               {at_second(20)}},
                              std::move(reads)};
  Violations violations;
  check_history(history, violations);
  std::vector<std::string> names;
  for (const auto& [name, count] : violations) names.insert(names.end(), count, name);
  return names;
}

TEST(PoolHistoryTest, AcceptsConcurrentStaleAndRefusedReads) {
  EXPECT_THAT(list_violations({{at_second(0), at_second(3), kNotFound},
                               {at_second(5), at_second(7), kCurrent, 11, 0},
                               {at_second(8), at_second(9), kStale, 11, 0, 4s},
                               {at_second(8), at_second(9), kRefused},
                               {at_second(21), at_second(22), kCurrent, 13, 2}}),
              testing::IsEmpty());
}

TEST(PoolHistoryTest, DetectsEachKindOfViolation) {
  using testing::ElementsAre;
  EXPECT_THAT(list_violations({{at_second(7), at_second(8), kCurrent, 11, 0}}),
              ElementsAre("p4_lost_update"));
  EXPECT_THAT(list_violations({{at_second(3), at_second(4), kNotFound}}),
              ElementsAre("p4_lost_update"));
  EXPECT_THAT(list_violations({{at_second(21), at_second(22), kCurrent, 13, 2},
                               {at_second(23), at_second(24), kCurrent, 12, 1}}),
              ElementsAre("p4_read_regression"));
  EXPECT_THAT(list_violations({{at_second(7), at_second(8), kCurrent, 12, 0}}),
              ElementsAre("p4_wrong_content"));
  EXPECT_THAT(list_violations({{at_second(7), at_second(8), kCurrent, 13, 2}}),
              ElementsAre("p4_wrong_content"));
  EXPECT_THAT(list_violations({{at_second(8), at_second(9), kStale, 11, 0, 2s}}),
              ElementsAre("p4_understated_age"));
  EXPECT_THAT(list_violations({}, /*second_version=*/11), ElementsAre("p4_version_regression"));
}

TEST(PoolHistoryTest, IdentifiesContentOfAnotherDevice) {
  const DirectoryRecord record{.content = make_content(DeviceId{100}, 3, 32)};
  EXPECT_EQ(make_read_event({DeviceId{100}, record}, {}, {}).write_index, 3);
  EXPECT_EQ(make_read_event({DeviceId{200}, record}, {}, {}).write_index, kForeignContent);
}

}  // namespace
}  // namespace roamlink::load
