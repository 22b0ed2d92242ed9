// The wall clocks of servers step during a relayed call, as when their time is corrected.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

/// Whether the servers state an error bound, how many of them step, and by how much.
using StepParameters = std::tuple<bool, std::size_t, Duration>;

class ServerClockTest : public testing::TestWithParam<StepParameters> {
 protected:
  void set_wall_clocks(std::size_t server_count, Duration error) {
    const auto max_error = std::get<bool>(GetParam()) ? std::optional<Duration>(1ms) : std::nullopt;
    for (std::size_t index = 0; index < server_count; ++index)
      network.get_pool().get_relay(index).set_wall_clock(1'800'000'000s + error, max_error);
  }

  /// Returns how many of `frame_count` frames bob gets if each takes `queue_delay` longer.
  std::size_t count_deliveries(CallId call, int frame_count, Duration queue_delay) {
    bob.deliveries.clear();
    bob.pool_delay = queue_delay;
    network.talk(alice, call, frame_count);
    network.run_for(400ms);
    return bob.deliveries.size();
  }

  LocalNetwork network{{{LinkKind::kCellular, 70ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_P(ServerClockTest, StepMakesNoFrameLateAndCostsAtMost300MsOfAudio) {
  network.start_pool();
  set_wall_clocks(3, 0ms);
  network.run_for(3s);
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 200);
  network.run_for(400ms);

  set_wall_clocks(std::get<std::size_t>(GetParam()), std::get<Duration>(GetParam()));
  std::size_t timely_count = 0;
  for (int round = 0; round < 10; ++round) {
    timely_count += count_deliveries(call, 50, 0ms);
    EXPECT_EQ(count_deliveries(call, 5, 45ms), 0U) << "round " << round;
    count_deliveries(call, 25, 0ms);
  }
  EXPECT_GE(timely_count, 500U - 15);
}

INSTANTIATE_TEST_SUITE_P(Steps, ServerClockTest,
                         testing::Combine(testing::Bool(), testing::Values(1, 2, 3),
                                          testing::Values(-24h, -35ms, 35ms, 1s)));

}  // namespace
}  // namespace roamlink::test
