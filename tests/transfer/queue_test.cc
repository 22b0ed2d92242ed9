#include "crypto/certificate.h"
#include "support/result_matchers.h"
#include "transfer/transfer_context.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Starts with Bob offline.
class QueueTest : public TransferFixture {
 protected:
  QueueTest() { bob.kill(); }

  std::vector<TransferId> send_files(std::size_t count) {
    std::vector<TransferId> ids;
    ids.reserve(count);
    for (std::size_t index = 0; index < count; ++index) {
      ids.push_back(create_and_send(std::to_string(index), 100 + index));
    }
    return ids;
  }

  /// Waits for `count` events, and returns the most that Alice raised at one instant.
  template <typename Event>
  std::size_t measure_event_burst(std::size_t count) {
    std::map<TimePoint, std::size_t> counts;
    alice.set_event_handler([&](const TransferEvent& /*event*/) { ++counts[get_time()]; });
    EXPECT_TRUE(wait_for_events<Event>(alice, count, 3h));
    alice.set_event_handler({});
    std::size_t max_count = 0;
    for (const auto& [time, event_count] : counts) max_count = std::max(max_count, event_count);
    return max_count;
  }

  static constexpr std::size_t kLongQueueSize = 1500;
  static constexpr std::size_t kMaxBurstSize = kBulkStepSize + 2 * kMaxActiveTransfersPerPeer;
};

TEST_F(QueueTest, DeliversAfterPowerLossWhenThePeerReturns) {
  constexpr std::size_t kFileCount = kMaxActiveTransfersPerPeer + 8;
  send_files(kFileCount);
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice, kFileCount));
  alice.kill();
  alice.get_disk().lose_power(0);
  alice.start();
  network.run_for(1h);
  EXPECT_EQ(alice.count_events<TransferInterruptedEvent>(), 2 * kFileCount);
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferCompletedEvent>(alice, kFileCount, 15s));
  EXPECT_EQ(list_inbox().size(), kFileCount);
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(QueueTest, SecondSubmissionReportsTheWaitAtOnce) {
  send_files(1);
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice));
  send_file("0");
  EXPECT_TRUE(wait_for_events<TransferInterruptedEvent>(alice, 2, 1ms));
}

TEST_F(QueueTest, WaitingTransferOutlastsAPoolThatHasLostThePeer) {
  send_files(1);
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice));
  alice.get_manager().handle_peer_closed(compute_device_id("bob"), CloseReason::kUnknownPeer,
                                         get_time());
  bob.start();
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(QueueTest, CancelledTransferIsNotDelivered) {
  const std::vector<TransferId> ids = send_files(2);
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice, 2));
  ASSERT_THAT(alice.get_manager().cancel_transfer(ids[0], get_time()), IsOk());
  bob.start();
  network.run_for(1min);
  EXPECT_THAT(list_inbox(), ElementsAre("1"));
}

TEST_F(QueueTest, NewFileWaitsWhileThePeerRunsATemporaryEndpoint) {
  bob.get_settings().is_temporary = true;
  bob.start();
  send_files(1);
  network.run_for(1min);
  EXPECT_EQ(alice.count_events<TransferInterruptedEvent>(), 1);
  EXPECT_THAT(bob.get_disk().list_paths(), IsEmpty());
  restart_device(bob, [](TransferSettings& settings) { settings.is_temporary = false; });
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(QueueTest, ShutdownStoresEverySubmittedFile) {
  send_files(20);
  alice.get_manager().store_submitted_transfers(get_time());
  while (alice.get_storage().poll_callback(alice.get_storage().get_next_timeout()) &&
         alice.get_storage().get_next_timeout() != kNever) {
  }
  restart_device(alice);
  bob.start();
  EXPECT_TRUE(wait_for_completion(20));
}

TEST_F(QueueTest, LongQueueReportsAnOutageInSteps) {
  bob.start();
  bob.get_storage().set_sync_latency(1h);
  send_files(kLongQueueSize);
  network.run_for(1min);
  bob.kill();
  EXPECT_LE(measure_event_burst<TransferInterruptedEvent>(kLongQueueSize), kMaxBurstSize);
}

TEST_F(QueueTest, LongQueueFailsInStepsAfterARevocation) {
  send_files(kLongQueueSize);
  ASSERT_TRUE(wait_for_events<TransferInterruptedEvent>(alice, kLongQueueSize));
  alice.get_manager().handle_peer_closed(compute_device_id("bob"), CloseReason::kRevoked,
                                         get_time());
  EXPECT_LE(measure_event_burst<TransferFailedEvent>(kLongQueueSize), kMaxBurstSize);
  EXPECT_EQ(list_failures(alice), std::vector(kLongQueueSize, TransferFailure::kRevoked));
}

TEST_F(QueueTest, LongQueueExpiresInSteps) {
  restart_device(alice, [](TransferSettings& settings) { settings.expiry = 1h; });
  send_files(kLongQueueSize);
  EXPECT_LE(measure_event_burst<TransferFailedEvent>(kLongQueueSize), kMaxBurstSize);
  EXPECT_EQ(list_failures(alice), std::vector(kLongQueueSize, TransferFailure::kExpired));
  network.run_for(10min);
  EXPECT_THAT(list_stored_items(alice), IsEmpty());
}

TEST_F(QueueTest, ListsALongQueueInPages) {
  send_files(kLongQueueSize);
  const TransferPage page = alice.get_manager().list_transfer_page(TransferId{}, get_time());
  EXPECT_LT(page.transfers.size(), kLongQueueSize);
  const std::vector<TransferStatus> transfers = alice.get_manager().list_transfers(get_time());
  EXPECT_EQ(transfers.size(), kLongQueueSize);
  EXPECT_TRUE(std::ranges::is_sorted(transfers, {}, &TransferStatus::name));
}

}  // namespace
}  // namespace roamlink::test
