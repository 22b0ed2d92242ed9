// The relay answers the speaker, but the frames do not reach the listener.

#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "wire/hop_messages.h"
#include "wire/packet_header.h"

namespace roamlink::test {
namespace {

bool has_media(const RecordedDatagram& datagram) {
  const auto header = decode_packet_header(datagram.payload);
  return header && header->has_media;
}

class SilentListenerTest : public testing::Test {
 protected:
  SilentListenerTest() {
    network.start_pool();
    network.run_for(3s);
  }

  /// Drops the datagrams for bob that satisfy `predicate`.
  void drop_datagrams(const std::function<bool(const RecordedDatagram&)>& predicate) {
    network.modify_transit = [this, predicate](LocalNetwork::Transit& transit) {
      if (transit.receiver == &bob && predicate(transit.datagram)) transit.datagram.payload.clear();
    };
  }

  /// Returns the source of bob's last media.
  [[nodiscard]] SocketAddress find_relay_in_use() const {
    const auto is_media = [&](const LocalNetwork::Transit& each) {
      return each.receiver == &bob && has_media(each.datagram);
    };
    return std::find_if(network.history.rbegin(), network.history.rend(), is_media)
        ->datagram.route.remote;
  }

  /// Returns by how many frames bob's deliveries fall short during `frame_count` more of `call`.
  int count_lost_frames(CallId call, int frame_count) {
    const auto previous_count = std::ssize(bob.deliveries);
    network.talk(alice, call, frame_count);
    return static_cast<int>(previous_count + frame_count - std::ssize(bob.deliveries));
  }

  [[nodiscard]] std::vector<double> list_on_time_ratios() const {
    std::vector<double> ratios;
    for (const auto& event : alice.get_events<ReceptionReportEvent>())
      ratios.push_back(event.on_time_ratio);
    return ratios;
  }

  LocalNetwork network{{{LinkKind::kCellular, 50ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(SilentListenerTest, MemberThatGetsNoFrameCannotHear) {
  network.add_phone("carol");
  network.run_for(3s);
  const std::array<std::string, 2> members{"bob", "carol"};
  const CallId call = alice.core->open_group_call(members, {}, network.now).value();
  network.run_for(3s);
  const auto can_hear = [&](std::string_view name) {
    bool result = false;
    for (const auto& event : alice.get_events<GroupMemberEvent>()) {
      if (event.member.name == name) result = event.member.can_hear;
    }
    return result;
  };
  drop_datagrams(has_media);
  network.talk(alice, call, 50);
  network.run_for(2500ms);
  EXPECT_FALSE(can_hear("bob"));
  EXPECT_TRUE(can_hear("carol"));

  drop_datagrams([](const RecordedDatagram&) { return false; });
  network.talk(alice, call, 50);
  network.run_for(1s);
  EXPECT_TRUE(can_hear("bob"));
}

TEST_F(SilentListenerTest, TotalLossDuringATalkspurtIsReported) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 100);
  drop_datagrams(has_media);
  network.talk(alice, call, 225);
  EXPECT_THAT(list_on_time_ratios(), testing::ElementsAre(0));
}

TEST_F(SilentListenerTest, TotalLossBesideAnOlderSilentCallIsReported) {
  network.connect(alice, bob);
  const CallId call = network.connect(alice, bob);
  network.run_for(3s);
  drop_datagrams(has_media);
  network.talk(alice, call, 50);
  network.run_for(1700ms);
  EXPECT_THAT(list_on_time_ratios(), testing::ElementsAre(0));
}

TEST_F(SilentListenerTest, LostReceptionReportIsNoLossOfFrames) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 40);
  network.run_for(100ms);
  bob.can_send = false;
  network.run_for(1s);
  bob.can_send = true;
  network.run_for(5s);
  EXPECT_THAT(list_on_time_ratios(), testing::IsEmpty());
  EXPECT_EQ(alice.core->get_call_stats(call).value().peer_on_time_frame_count, 40);
}

TEST_F(SilentListenerTest, QuickRestartClosesTheCallWithinASecondAndAHalf) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 100);
  network.restart_phone(bob);
  for (int index = 0; index < 75 && alice.get_events<CallClosedEvent>().empty(); ++index)
    network.talk(alice, call, 1);
  EXPECT_THAT(
      alice.get_events<CallClosedEvent>(),
      testing::ElementsAre(testing::Field(&CallClosedEvent::reason, CloseReason::kPeerRestarted)));
}

TEST_F(SilentListenerTest, SpeakerLeavesARelayThatCannotReachTheListener) {
  const CallId call = network.connect(alice, bob);
  // The failures begin at each phase of the relay's requests for reports.
  for (int index = 0; index < 12; ++index) {
    network.talk(alice, call, 300 + index);
    drop_datagrams([relay = find_relay_in_use()](const RecordedDatagram& datagram) {
      return datagram.route.remote == relay;
    });
    const auto previous_count = std::ssize(bob.deliveries);
    network.talk(alice, call, 50);
    drop_datagrams([](const RecordedDatagram&) { return false; });
    const std::uint64_t sent_count =
        bob.deliveries.back().sequence - bob.deliveries.at(previous_count - 1).sequence;
    EXPECT_LE(sent_count - (bob.deliveries.size() - previous_count), 15) << index;
    EXPECT_GE(sent_count, 45) << index;
  }
}

TEST_F(SilentListenerTest, SpeakerLeavesARelayWithASlowRouteToTheListener) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 200);
  network.get_route_delay = [&, relay = find_relay_in_use()](const LocalNetwork::Transit& each) {
    return each.receiver == &bob && each.datagram.route.remote == relay ? 60ms : 0ms;
  };
  EXPECT_LE(count_lost_frames(call, 100), 25);
  EXPECT_LE(count_lost_frames(call, 3000), 2);
}

TEST_F(SilentListenerTest, SpeakerLeavesARelayWithALossyRouteToTheListener) {
  const CallId call = network.connect(alice, bob);
  network.talk(alice, call, 200);
  int packet_count = 0;
  // Requested reports still arrive, so that no timeout moves the call.
  drop_datagrams([&, relay = find_relay_in_use()](const RecordedDatagram& datagram) {
    constexpr std::uint8_t kRequestsReportBit = 0x80;
    return datagram.route.remote == relay && has_media(datagram) &&
           (datagram.payload.end()[-std::ptrdiff_t{kHopTrailerSize}] & kRequestsReportBit) == 0 &&
           ++packet_count % 3 == 0;
  });
  network.talk(alice, call, 150);
  EXPECT_LE(count_lost_frames(call, 3000), 2);
}

}  // namespace
}  // namespace roamlink::test
