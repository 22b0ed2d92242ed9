// P1 for the address of a relay, measured at the speaker.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "endpoint/revocation_gate.h"

namespace roamlink::test {
namespace {

class FirstHopLeaseTest : public testing::Test {
 protected:
  FirstHopLeaseTest() {
    network.start_pool();
    network.run_for(3s + kPoolConfirmationTimeout);
    call = alice.core->open_call("bob", {}, network.now).value();
    network.run_for(2s);
    network.talk(alice, call, 100);
  }

  /// Returns the send times of alice's frames from `start_time` on.
  [[nodiscard]] std::vector<TimePoint> list_voice_times(TimePoint start_time) const {
    std::vector<TimePoint> times;
    for (const auto& [time, datagram] : alice.sent_datagrams) {
      if (time >= start_time && datagram.traffic_class == TrafficClass::kVoice)
        times.push_back(time);
    }
    return times;
  }

  LocalNetwork network{{{LinkKind::kWifi, 20ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  CallId call{};
};

TEST_F(FirstHopLeaseTest, EachAddressWithoutAuthenticAnswersGetsMediaForAtMost300Ms) {
  const TimePoint change_time = network.now;
  network.modify_transit = [&](LocalNetwork::Transit& transit) {
    if (transit.receiver == &alice && network.now < change_time + 7s)
      transit.datagram.payload.back() ^= 1U;
  };
  network.talk(alice, call, 340);
  std::map<std::string, std::vector<TimePoint>> times_by_relay;
  for (const auto& [time, datagram] : alice.sent_datagrams) {
    if (time >= change_time && datagram.traffic_class == TrafficClass::kVoice)
      times_by_relay[datagram.route.remote.to_string()].push_back(time);
  }
  ASSERT_THAT(times_by_relay, testing::Not(testing::IsEmpty()));
  for (const auto& [relay, times] : times_by_relay)
    EXPECT_LE(to_milliseconds(times.back() - times.front()), 300) << relay;

  network.talk(alice, call, 100);
  EXPECT_GE(bob.deliveries.back().time, network.now - 40ms);
}

TEST_F(FirstHopLeaseTest, RelayThatWasSilentFor5SGetsNoMedia) {
  network.run_for(2s);
  const TimePoint change_time = network.now;
  alice.pool_return_time = kNever;
  network.run_for(5s);
  network.talk(alice, call, 50);
  EXPECT_THAT(list_voice_times(change_time), testing::IsEmpty());
}

TEST_F(FirstHopLeaseTest, TalkspurtAfterAnyPauseLosesNoFrame) {
  for (const Duration pause : {100ms, 200ms, 280ms, 340ms, 420ms, 4800ms, 12'000ms}) {
    network.run_for(pause);
    const std::size_t previous_count = bob.deliveries.size();
    network.talk(alice, call, 22);
    network.run_for(40ms);
    EXPECT_EQ(bob.deliveries.size() - previous_count, 22U) << to_milliseconds(pause);
  }
}

}  // namespace
}  // namespace roamlink::test
