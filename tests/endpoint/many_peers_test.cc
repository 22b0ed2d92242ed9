#include <gmock/gmock.h>

#include "endpoint/local_network.h"

// Signaling with many peers at once.

namespace roamlink::test {
namespace {

using testing::Each;
using testing::Field;
using testing::SizeIs;

std::vector<std::string> add_members(LocalNetwork& network, std::size_t count,
                                     std::vector<Phone*>& phones) {
  std::vector<std::string> names;
  for (std::size_t index = 0; index < count; ++index)
    phones.push_back(&network.add_phone(names.emplace_back(fmt::format("member{:02}", index))));
  return names;
}

TEST(LargeGroupTest, MembersOnAMeshConnectWithoutAQueryForEachPair) {
  LocalNetwork network;
  Phone& owner = network.add_phone("owner");
  std::vector<Phone*> members;
  const std::vector<std::string> names = add_members(network, 35, members);
  network.run_for(20s);
  // Equal delays would let every member send its queries before it hears those of the others.
  for (std::size_t index = 0; index < members.size(); ++index)
    members[index]->uplink_delay = static_cast<int>(index) * 1ms;

  ASSERT_TRUE(owner.core->open_group_call(names, {}, network.now));
  network.run_for(2s);
  for (const Phone* member : members) {
    const CallId call = member->get_events<IncomingCallEvent>().at(0).call;
    ASSERT_THAT(member->core->list_members(call).value(),
                Each(Field(&MemberStatus::state, MemberState::kConnected)));
  }
}

TEST(ManyPeersTest, InvitationsAndHangUpsPassBehindAQueue) {
  LocalNetwork network{{{LinkKind::kCellular, 10ms}}};
  network.start_pool();
  Phone& owner = network.add_phone("owner");
  std::vector<Phone*> members;
  const std::vector<std::string> names = add_members(network, 12, members);
  network.run_for(5s);
  network.connect(owner, *members.front());
  owner.pool_delay = 150ms;
  network.run_for(4500ms);
  members.front()->events.clear();

  ASSERT_TRUE(owner.core->open_group_call(names, {.deadline = 500ms}, network.now));
  network.run_for(2s);
  for (const Phone* member : members)
    ASSERT_THAT(member->get_events<IncomingCallEvent>(), SizeIs(1));
  network.run_for(2s);
  owner.core->close_calls(network.now);
  network.run_for(1s);
  EXPECT_FALSE(owner.core->has_unacknowledged_calls(network.now));
}

}  // namespace
}  // namespace roamlink::test
