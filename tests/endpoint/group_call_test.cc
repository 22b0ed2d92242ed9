#include <gmock/gmock.h>

#include "endpoint/local_network.h"

namespace roamlink::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

std::size_t count_frames(const Phone& listener, std::string_view speaker) {
  return std::ranges::count(listener.deliveries, speaker, &Delivery::speaker);
}

CallId get_invitation(const Phone& phone) {
  return phone.get_events<IncomingCallEvent>().back().call;
}

std::vector<std::string> describe_members(const Phone& phone, CallId call) {
  const std::vector<MemberStatus> members = phone.core->list_members(call).value();
  std::vector<std::string> lines;
  lines.reserve(members.size());
  for (const MemberStatus& member : members)
    lines.push_back(fmt::format("{} {}", member.name, to_string(member.state)));
  return lines;
}

/// The network reaches no server.
class GroupCallTest : public testing::Test {
 public:
  GroupCallTest() { network.run_for(5s); }

  LocalNetwork network;
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  Phone& dave = network.add_phone("dave");
  CallId call = alice.core
                    ->open_group_call(std::array<std::string, 2>{"bob", "carol"},
                                      {.min_bitrate = 8000, .max_bitrate = 32000}, network.now)
                    .value();
};

TEST_F(GroupCallTest, EveryMemberHearsEverySpeakerOnce) {
  ASSERT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_TRUE(carol.get_events<IncomingCallEvent>().front().is_group);
  EXPECT_EQ(carol.get_events<IncomingCallEvent>().front().peer, "alice");
  EXPECT_THAT(alice.get_events<CallConnectedEvent>(), SizeIs(1));
  EXPECT_THAT(describe_members(carol, get_invitation(carol)),
              ElementsAre("alice connected", "bob connected"));
  EXPECT_EQ(alice.core->get_target_bitrate(call, network.now), 32000);

  network.talk(alice, call, 10);
  network.talk(carol, get_invitation(carol), 20);

  EXPECT_EQ(count_frames(bob, "alice"), 10);
  EXPECT_EQ(count_frames(carol, "alice"), 10);
  EXPECT_EQ(count_frames(alice, "carol"), 20);
  EXPECT_EQ(count_frames(bob, "carol"), 20);
  EXPECT_THAT(bob.deliveries, Each(Field(&Delivery::call, get_invitation(bob))));
  EXPECT_EQ(bob.core->get_call_stats(get_invitation(bob))->delivered_frame_count, 30);
  EXPECT_EQ(alice.core->get_call_stats(call)->submitted_frame_count, 10);
  EXPECT_THAT(*alice.core->list_members(call), Each(Field(&MemberStatus::can_hear, true)));
  const CallId member_call = alice.core->get_peer_status("carol", network.now)->calls.at(0);
  EXPECT_EQ(alice.core->get_call_stats(member_call).value().delivered_frame_count, 20);
  EXPECT_FALSE(alice.core->send_frame(member_call, Bytes(80), {}, network.now));
}

TEST_F(GroupCallTest, OwnersChangesApplyToAllMembers) {
  ASSERT_TRUE(alice.core->add_member(call, "dave", network.now));
  ASSERT_TRUE(alice.core->remove_member(call, "carol", network.now));
  network.talk(alice, call, 1);
  network.run_for(5s);
  network.talk(bob, get_invitation(bob), 10);

  EXPECT_THAT(carol.deliveries, IsEmpty());
  EXPECT_THAT(carol.get_events<CallClosedEvent>(),
              ElementsAre(Field(&CallClosedEvent::reason, CloseReason::kPeerClose)));
  EXPECT_EQ(count_frames(dave, "bob"), 10);
  EXPECT_THAT(describe_members(bob, get_invitation(bob)),
              ElementsAre("alice connected", "dave connected"));
}

TEST_F(GroupCallTest, AnotherMemberChangesOnlyWhoHearsItself) {
  const CallId bob_call = get_invitation(bob);
  EXPECT_EQ(bob.core->add_member(bob_call, "dave", network.now).error().code,
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(bob.core->remove_member(bob_call, "alice", network.now).error().code,
            ErrorCode::kInvalidArgument);
  ASSERT_TRUE(bob.core->remove_member(bob_call, "carol", network.now));
  network.talk(bob, bob_call, 100);
  network.talk(alice, call, 10);
  EXPECT_EQ(count_frames(carol, "bob"), 0);
  EXPECT_EQ(count_frames(carol, "alice"), 10);

  ASSERT_TRUE(bob.core->add_member(bob_call, "carol", network.now));
  network.run_for(1s);
  network.talk(bob, bob_call, 10);
  EXPECT_EQ(count_frames(carol, "bob"), 10);
}

TEST_F(GroupCallTest, MemberThatLeavesIsNotCalledAgain) {
  ASSERT_TRUE(carol.core->decline_call(get_invitation(carol), network.now));
  network.run_for(30s);
  EXPECT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(1));
  EXPECT_THAT(describe_members(alice, call), ElementsAre("bob connected", "carol left"));
  EXPECT_EQ(alice.core->list_members(call)->back().reason, CloseReason::kDeclined);
  EXPECT_THAT(describe_members(bob, get_invitation(bob)), ElementsAre("alice connected"));
}

TEST_F(GroupCallTest, RestartedMemberIsInvitedAgainAndItsSequenceKeepsRising) {
  network.talk(carol, get_invitation(carol), 10);
  network.restart_phone(carol);
  network.run_for(60s);
  ASSERT_THAT(carol.get_events<IncomingCallEvent>(), SizeIs(2));
  network.talk(carol, get_invitation(carol), 10);
  EXPECT_EQ(count_frames(bob, "carol"), 20);
  EXPECT_EQ(bob.deliveries.back().sequence, 19);
}

TEST_F(GroupCallTest, ClosingByTheOwnerEndsTheCallForAll) {
  alice.core->close_call(call, network.now);
  network.run_for(2s);
  for (const Phone* phone : {&alice, &bob, &carol}) {
    EXPECT_THAT(phone->get_events<CallClosedEvent>(), SizeIs(1));
    EXPECT_THAT(phone->core->get_status(network.now).peers,
                Each(Field(&PeerStatus::calls, IsEmpty())));
  }
}

TEST_F(GroupCallTest, IsHeldWhileNoMemberAnswers) {
  network.segments[0].is_up = false;
  network.talk(alice, call, 250);
  EXPECT_THAT(alice.get_events<CallHeldEvent>(), SizeIs(1));
  EXPECT_THAT(*alice.core->list_members(call), Each(Field(&MemberStatus::can_hear, false)));
  network.segments[0].is_up = true;
  network.run_for(10s);
  EXPECT_THAT(alice.get_events<CallResumedEvent>(), SizeIs(1));
}

TEST_F(GroupCallTest, RefusesMoreThanTheLimitAndSendsTheLongestList) {
  std::vector<std::string> names{"dave"};
  while (names.size() < kMaxGroupSize) names.push_back(fmt::format("{:a>63}", names.size()));
  EXPECT_THAT(alice.core->open_group_call(names, {}, network.now).error().message,
              HasSubstr("limit of 64"));
  names.pop_back();
  const CallId full_call = alice.core->open_group_call(names, {}, network.now).value();
  EXPECT_EQ(alice.core->add_member(full_call, "bob", network.now).error().code,
            ErrorCode::kLimitExceeded);
  network.run_for(8s);
  EXPECT_THAT(*dave.core->list_members(get_invitation(dave)), SizeIs(kMaxGroupSize - 1));
}

TEST_F(GroupCallTest, TwoDevicesShareAsManyGroupsAsCalls) {
  const CallOptions options{.label = std::string(kMaxCallLabelSize, 'x'),
                            .min_bitrate = kMaxCallBitrate,
                            .max_bitrate = kMaxCallBitrate};
  std::vector<CallId> calls;
  for (std::size_t index = 0; index < kMaxCallsPerPeer; ++index) {
    calls.push_back(
        alice.core->open_group_call(std::array<std::string, 1>{"dave"}, options, network.now)
            .value());
  }
  network.run_for(8s);
  for (const CallId each : calls)
    EXPECT_THAT(describe_members(alice, each), ElementsAre("dave connected"));
}

TEST(EmergencyGroupTest, MemberWithoutThePermissionIsNeverRefused) {
  LocalNetwork network;
  Phone& owner = network.add_phone("owner", {.allows_emergency = true});
  network.add_phone("bob");
  Phone& carol = network.add_phone("carol");
  ASSERT_TRUE(owner.core->open_group_call(std::array<std::string, 2>{"bob", "carol"},
                                          {.priority = CallPriority::kEmergency}, network.now));
  network.run_for(5s);
  // A queue grows for 6 s.
  for (int index = 0; index < 300; ++index) {
    network.segments[0].delay += 1ms;
    network.talk(carol, get_invitation(carol), 1);
  }
  EXPECT_EQ(carol.core->get_call_stats(get_invitation(carol))->refused_frame_count, 0);
}

}  // namespace
}  // namespace roamlink::test
