// A phone that resumes from a pause must not answer the backlog in its socket.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/relay_messages.h"

namespace roamlink::test {
namespace {

using ::testing::SizeIs;

class ExpiredRequestTest : public ::testing::Test {
 protected:
  /// Resumes bob 400 ms after the last arrival. Returns how many packets his backlog makes him send
  /// to alice.
  std::size_t count_answers_to_backlog(bool has_arrival_times) {
    bob.can_receive = false;
    network.run_for(400ms);
    EXPECT_GE(bob.socket_backlog.size(), 10U);
    for (auto& [arrival_time, datagram] : std::exchange(bob.socket_backlog, {})) {
      bob.core->handle_datagram(datagram.route, datagram.payload,
                                has_arrival_times ? arrival_time : kNever, network.now);
    }
    bob.can_receive = true;
    bob.is_paused = false;
    return std::ranges::count_if(bob.sink.take_datagrams(), [](const RecordedDatagram& datagram) {
      const std::optional<RelayMessage> message = decode_relay_message(datagram.payload);
      return message && std::holds_alternative<ForwardRequest>(*message);
    });
  }

  LocalNetwork network{{Segment{.kind = LinkKind::kCellular}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(ExpiredRequestTest, PausedListenerAnswersOnlyNewChecks) {
  network.start_pool();
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 20);
  // Datagrams from a TCP stream have none.
  for (const bool has_arrival_times : {true, false}) {
    bob.is_paused = true;
    network.talk(alice, call, 150);
    EXPECT_EQ(count_answers_to_backlog(has_arrival_times), 0U);

    network.talk(alice, call, 25);
    bob.deliveries.clear();
    network.talk(alice, call, 50);
    EXPECT_THAT(bob.deliveries, SizeIs(50));
  }
}

TEST_F(ExpiredRequestTest, PausedCalleeAnswersOnlyNewInitiations) {
  network.start_pool();
  network.run_for(100ms);
  bob.is_paused = true;
  ASSERT_TRUE(alice.core->open_call("bob", {}, network.now));
  network.run_for(6s);
  EXPECT_EQ(count_answers_to_backlog(/*has_arrival_times=*/true), 0U);

  network.run_for(1s);
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(1));
}

}  // namespace
}  // namespace roamlink::test
