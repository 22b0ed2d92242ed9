// A call on an idle connection, whose peer has two links and is reached through relays.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

/// The parameter says whether the listener opens the second call.
class ReusedConnectionTest : public testing::TestWithParam<bool> {
 protected:
  ReusedConnectionTest() {
    network.start_pool();
    network.run_for(3s);
    const CallId call = network.connect(alice, bob);
    network.talk(alice, call, 50);
    network.run_for(600ms);
    alice.core->close_call(call, network.now);
    network.run_for(300ms);
    bob.deliveries.clear();
  }

  /// Returns alice's id of the new call, `setup_duration` after it was opened.
  CallId open_second_call(Duration setup_duration) {
    Phone& caller = GetParam() ? bob : alice;
    const CallId call =
        caller.core->open_call(GetParam() ? "alice" : "bob", {}, network.now).value();
    network.run_for(setup_duration);
    return GetParam() ? alice.get_events<IncomingCallEvent>().at(0).call : call;
  }

  LocalNetwork network{{{LinkKind::kWifi, 10ms}, {LinkKind::kCellular, 45ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_P(ReusedConnectionTest, AnswerOnOneLinkDoesNotAllowMediaToAnother) {
  int stray_count = 0;
  network.segments[0].is_up = false;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    if (transit.receiver != &bob || transit.datagram.route.link != LinkId{0}) return;
    const auto header = decode_packet_header(transit.datagram.payload);
    if (header && header->has_media) ++stray_count;
    transit.datagram.payload.clear();
  };
  network.run_for(500ms);
  network.talk(alice, open_second_call(800ms), 250);
  EXPECT_EQ(stray_count, 0);
  EXPECT_GE(bob.deliveries.size(), 240);
}

TEST_P(ReusedConnectionTest, FirstFrameWaitsForNoProof) {
  network.run_for(500ms);
  const CallId call = open_second_call(1s);
  const TimePoint start_time = network.now;
  network.talk(alice, call, 10);
  ASSERT_FALSE(bob.deliveries.empty());
  EXPECT_EQ(bob.deliveries.front().time - start_time, network.segments[0].delay);
}

INSTANTIATE_TEST_SUITE_P(IsOpenedByListener, ReusedConnectionTest, testing::Bool());

}  // namespace
}  // namespace roamlink::test
