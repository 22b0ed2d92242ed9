#include <gmock/gmock.h>

#include "endpoint/local_network.h"

// The exchange of call lists at the limits of their size.

namespace roamlink::test {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class CallListExchangeTest : public testing::Test {
 protected:
  CallId open_call(const Phone& caller, std::string_view callee) {
    return caller.core->open_call(callee, options, network.now).value();
  }

  CallOptions options{
      .label = std::string(kMaxCallLabelSize, 'x'), .min_bitrate = 8000, .max_bitrate = 32000};
  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(CallListExchangeTest, CallReplacesTheSixteenth) {
  const CallId first_call = network.connect(alice, bob);
  for (std::size_t count = 1; count < kMaxCallsPerPeer; ++count) open_call(alice, "bob");
  network.talk(alice, first_call, 50);
  alice.core->close_call(first_call, network.now);
  open_call(alice, "bob");
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), SizeIs(1));
  EXPECT_THAT(bob.get_events<IncomingCallEvent>(), SizeIs(kMaxCallsPerPeer + 1));
}

TEST_F(CallListExchangeTest, CallsThatBothEndsOpenAtTheLimitConnect) {
  network.connect(alice, bob);
  for (std::size_t count = 1; count < kMaxCallsPerPeer; ++count) {
    open_call(alice, "bob");
    open_call(bob, "alice");
  }
  network.run_for(1s);
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(kMaxCallsPerPeer));
  EXPECT_THAT(bob.get_events<CallConnectedEvent>(), SizeIs(kMaxCallsPerPeer - 1));
}

TEST_F(CallListExchangeTest, SixteenLabeledCallsFitTheMinimumMtu) {
  network.segments[0].max_datagram_size = 576 - 28;
  const CallId call = network.connect(alice, bob);
  for (std::size_t count = 1; count < kMaxCallsPerPeer; ++count) open_call(alice, "bob");
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(alice.core->send_frame(call, Bytes(400), {}, network.now));
    network.run_for(20ms);
  }
  EXPECT_THAT(bob.deliveries, SizeIs(100));
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(kMaxCallsPerPeer));
  EXPECT_THAT(alice.get_events<CallClosedEvent>(), IsEmpty());
}

TEST_F(CallListExchangeTest, LargestFramesDoNotOvertakeTheirCall) {
  network.start_pool();
  network.run_for(3s);
  options.deadline = 1s;
  const CallId call = open_call(alice, "bob");
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(alice.core->send_frame(call, Bytes(kMaxFrameSize), {}, network.now));
    network.run_for(20ms);
  }
  network.run_for(1s);
  EXPECT_THAT(bob.deliveries, SizeIs(20));
}

}  // namespace
}  // namespace roamlink::test
