#include "directory/registry_retry.h"

#include <gtest/gtest.h>

#include "crypto/random_sources.h"
#include "support/test_fleet.h"

namespace roamlink::test {
namespace {

TEST(RetrySchedulerTest, FirstRttFromAPausedServerLeavesTimeForRetries) {
  SeededRandom random(1);
  const FleetAuthority fleet = create_test_fleet(random);
  const std::array servers{&fleet.get_pool_map()->get_servers().front()};
  const TimePoint now{1000s};
  RetryScheduler scheduler(random, /*is_naive=*/false);
  scheduler.add_link(LinkId{0}, {"lte", LinkKind::kCellular, {parse_address("10.0.0.1:4000")}},
                     now);
  scheduler.set_link_health(LinkId{0}, 3600ms, /*is_responsive=*/true, now);
  RetryState state{.is_lookup = true};
  ASSERT_EQ(scheduler.start_attempts(state, servers, now).size(), 1);
  EXPECT_LE(to_milliseconds(state.timeout - now), 1000);
}

}  // namespace
}  // namespace roamlink::test
