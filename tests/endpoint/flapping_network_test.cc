#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

TEST(FlappingNetworkTest, SilentCallSurvivesANetworkThatReturnsOnlyBriefly) {
  for (const bool has_pool : {false, true}) {
    for (const Duration up_duration : {700ms, 2000ms, 3500ms}) {
      SCOPED_TRACE(fmt::format("{} {} ms", has_pool, to_milliseconds(up_duration)));
      LocalNetwork network({{has_pool ? LinkKind::kCellular : LinkKind::kMesh}});
      Phone& alice = network.add_phone("alice");
      Phone& bob = network.add_phone("bob");
      if (has_pool) network.start_pool();
      network.run_for(3s);
      network.connect(alice, bob);
      for (const TimePoint end_time = network.now + 60s; network.now < end_time;) {
        for (Phone* phone : {&alice, &bob}) phone->core->remove_link(LinkId{0}, network.now);
        network.run_for(1500ms);
        for (Phone* phone : {&alice, &bob}) network.add_link(*phone, LinkId{0});
        network.run_for(up_duration);
      }
      EXPECT_THAT(alice.get_events<CallClosedEvent>(), testing::IsEmpty());
      EXPECT_THAT(bob.get_events<CallClosedEvent>(), testing::IsEmpty());
    }
  }
}

}  // namespace
}  // namespace roamlink::test
