#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFileSize = 5'000'000;

class CancellationTest : public TransferFixture {
 protected:
  std::vector<TransferId> send_files(std::size_t count) {
    std::vector<TransferId> ids(count);
    for (std::size_t index = 0; index < count; ++index) {
      ids[index] = create_and_send(std::to_string(index), kFileSize);
    }
    return ids;
  }

  void cancel_at_sender(TransferId id) {
    EXPECT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  }
};

TEST_F(CancellationTest, AbortThatOvertakesItsOfferLeavesNoTransfer) {
  create_and_send("map", kFileSize);  // Keeps both paths in use.
  ASSERT_TRUE(wait_for_progress(1));
  // A name of 500 bytes is offered in parts.
  for (const std::size_t name_size : {1, 500}) {
    for (int index = 0; index < 20; ++index) {
      const std::string name = std::string(name_size, 'x') + std::to_string(index);
      const TransferId id =
          alice.get_manager().send_file("bob", "/outbox/map", {name}, get_time()).value();
      network.run_for(index * 2ms);
      cancel_at_sender(id);
    }
  }
  network.run_for(1min);
  EXPECT_EQ(bob.get_manager().list_transfers(get_time()).size(), 1);
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
}

TEST_F(CancellationTest, OfferThatAnotherAbortOvertakesIsDelivered) {
  create_and_send("map", kFileSize);  // Keeps both paths in use.
  ASSERT_TRUE(wait_for_progress(1));
  for (int index = 0; index < 20; ++index) {
    create_and_send("first" + std::to_string(index), 1000);
    create_and_send("second" + std::to_string(index), 1000);
    const TransferId id = create_and_send(std::to_string(index), kFileSize);
    network.run_for(index * 2ms);
    cancel_at_sender(id);
  }
  ASSERT_TRUE(wait_for_completion(41));
  EXPECT_EQ(list_inbox().size(), 41);
}

TEST_F(CancellationTest, ReceiverReportsAnAbortOnlyOnceItIsStored) {
  const TransferId id = create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  set_links_down(true);
  network.run_for(1s);  // Ends the receiver's writes.
  checks_progress = false;
  bob.get_disk().set_read_only(true);
  cancel_at_sender(id);
  set_links_down(false);
  network.run_for(10s);
  ASSERT_THAT(bob.get_manager().list_transfers(get_time()), IsEmpty());
  EXPECT_THAT(list_failures(bob), IsEmpty());
  bob.get_disk().set_read_only(false);
  network.run_for(10s);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kCancelledByPeer));
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(CancellationTest, CancellingAQueueInOrderOffersNoFileBeforeAnAbortIsConfirmed) {
  const std::vector<TransferId> ids = send_files(300);
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice, kMaxActiveTransfersPerPeer));
  network.run_for(1s);
  checks_progress = false;
  bob.get_storage().set_sync_latency(50ms);
  for (const TransferId id : ids) {
    cancel_at_sender(id);
    network.run_for(100us);
  }
  network.run_for(1min);
  EXPECT_EQ(list_failures(bob).size(), kMaxActiveTransfersPerPeer);
  EXPECT_EQ(list_failures(alice), std::vector(ids.size(), TransferFailure::kCancelled));
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(CancellationTest, ConfirmedAbortsFreeTheirSlots) {
  const std::vector<TransferId> ids = send_files(kMaxActiveTransfersPerPeer);
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice, ids.size()));
  for (const TransferId id : ids) cancel_at_sender(id);
  create_and_send("map", 1000);
  EXPECT_TRUE(wait_for_events<TransferCompletedEvent>(alice, 1, 2s));
}

TEST_F(CancellationTest, UnconfirmedAbortsFreeTheirSlotsAfterATimeout) {
  const std::vector<TransferId> ids = send_files(kMaxActiveTransfersPerPeer);
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice, ids.size()));
  bob.get_disk().set_read_only(true);
  for (const TransferId id : ids) cancel_at_sender(id);
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, ids.size() + 1, 4s));
  EXPECT_THAT(list_failures(alice), testing::Contains(TransferFailure::kReceiverIoError));
}

}  // namespace
}  // namespace roamlink::test
