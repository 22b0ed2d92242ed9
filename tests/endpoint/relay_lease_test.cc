#include <gmock/gmock.h>

#include "endpoint/local_network.h"
#include "roamlink/transfer_manager.h"

namespace roamlink::test {
namespace {

/// The phones reach each other only through the pool.
class RelayLeaseTest : public testing::Test {
 protected:
  RelayLeaseTest() {
    network.start_pool();
    network.run_for(3s);
  }

  LocalNetwork network{{{LinkKind::kCellular, 15ms}}};
  Phone& alice = network.add_phone("alice");
  Phone& bob = network.add_phone("bob");
};

TEST_F(RelayLeaseTest, TransferChallengesItsSuspendedLeasesItself) {
  alice.storage.get_file_system().put_file("/map", SparseContent(50'000'000, 1));
  ASSERT_TRUE(alice.core->get_transfers().send_file("bob", "/map", {"map"}, network.now));
  network.run_for(300ms);
  bob.can_receive = false;
  network.run_for(2s);
  bob.can_receive = true;
  // Addressed packets start the search, whose exchange has twice as many packets to lose.
  constexpr std::uint8_t kAddressedType = 0x43;
  network.modify_transit = [](LocalNetwork::Transit& transit) {
    if (transit.datagram.payload.front() == kAddressedType) transit.datagram.payload.clear();
  };
  network.run_for(1s);
  EXPECT_THAT(alice.core->get_peer_status("bob", network.now)->paths,
              testing::Contains(testing::Field(&PathStatus::has_lease, true)));
}

}  // namespace
}  // namespace roamlink::test
