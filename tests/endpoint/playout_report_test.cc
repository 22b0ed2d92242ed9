#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

/// A crew of seven, whose speaker packs frames, on paths of 50 ms.
class PlayoutReportTest : public testing::Test {
 protected:
  PlayoutReportTest() {
    const std::array<std::string, 6> members{"bob", "c", "d", "e", "f", "g"};
    for (const std::string& name : std::span(members).subspan(1)) network.add_phone(name);
    network.start_pool();
    network.run_for(3s);
    call = alice.core->open_group_call(members, {}, network.now).value();
    network.run_for(5s);
    incoming = bob.get_events<IncomingCallEvent>().at(0).call;
  }

  /// Returns the highest age at which bob receives a frame once the packing has settled.
  Duration measure_max_age() {
    network.talk(alice, call, 150);
    const TimePoint start_time = network.now;
    const std::uint64_t first_sequence = alice.core->get_call_stats(call)->submitted_frame_count;
    network.talk(alice, call, 50);
    Duration max_age{};
    for (const Delivery& delivery : bob.deliveries) {
      if (delivery.sequence < first_sequence) continue;
      const auto index = static_cast<int>(delivery.sequence - first_sequence);
      max_age = std::max(max_age, delivery.time - start_time - index * 20ms);
    }
    return max_age;
  }

  LocalNetwork network{{{LinkKind::kCellular, 50ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call{};
  CallId incoming{};
};

TEST_F(PlayoutReportTest, PackingLeavesThePlayoutsMargin) {
  constexpr Duration kMargin = 45ms;
  ASSERT_GT(measure_max_age(), kDefaultFrameDeadline - kMargin);
  bob.core->report_playout(incoming, "alice", kMargin, 0);
  EXPECT_LE(measure_max_age(), kDefaultFrameDeadline - kMargin);
}

TEST_F(PlayoutReportTest, LateFramesCountAtBothEnds) {
  network.talk(alice, call, 50);
  bob.core->report_playout(incoming, "alice", {}, 30);
  network.talk(alice, call, 100);
  network.run_for(3s);
  const CallStats stats = bob.core->get_call_stats(incoming).value();
  EXPECT_EQ(stats.missed_frame_count, 30);
  EXPECT_EQ(stats.late_copy_count, 30);
  EXPECT_EQ(alice.core->get_call_stats(call)->peer_on_time_frame_count, 6 * 150 - 30);
}

}  // namespace
}  // namespace roamlink::test
