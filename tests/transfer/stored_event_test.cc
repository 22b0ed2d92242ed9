#include <fmt/format.h>

#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFileSize = 1'000'000;

class StoredEventTest : public TransferFixture {
 protected:
  /// Suspends "map" with `disk_full`, and kills Alice before she takes that event.
  TransferId fail_without_event() {
    bob.get_disk().set_capacity(0);
    const TransferId id = create_and_send("map", kFileSize);
    network.run_until([&] { return !read_stored_rows(alice.get_disk()).failures.empty(); }, 10s);
    alice.kill();
    bob.get_disk().set_capacity(10 * kFileSize);
    return id;
  }
};

TEST_F(StoredEventTest, BothEndsReportACancellationAfterACrashAtEveryOperation) {
  for (const bool crashes_sender : {true, false}) {
    for (std::uint64_t operation_count = 0; operation_count < 20; ++operation_count) {
      SCOPED_TRACE(fmt::format("{} {}", crashes_sender, operation_count));
      TransferWorld world;
      const TransferId id = world.create_and_send("map", kFileSize);
      ASSERT_TRUE(world.wait_for_progress(1));
      TestDevice& victim = crashes_sender ? world.alice : world.bob;
      VirtualFileSystem& disk = victim.get_disk();
      disk.set_operation_limit(disk.get_operation_count() + operation_count);
      ASSERT_THAT(victim.get_manager().cancel_transfer(id, world.get_time()), IsOk());
      world.network.run_until([&] { return disk.is_halted(); }, 1s);
      victim.kill();
      disk.set_operation_limit(std::nullopt);
      disk.lose_power(operation_count % 3);
      victim.start();
      world.network.run_for(1min);
      // A cancellation that was not stored has no effect.
      for (const TestDevice* device : {&world.alice, &world.bob}) {
        EXPECT_NE(list_failures(*device).empty(), world.list_inbox().empty());
      }
    }
  }
}

TEST_F(StoredEventTest, FailureRepeatsUntilItIsTaken) {
  alice.get_manager().use_external_event_queue();
  send_file("missing");
  network.run_for(1s);
  for (int count = 0; count < 2; ++count) {
    restart_device(alice);
    network.run_for(1s);
  }
  EXPECT_EQ(list_failures(alice), std::vector(2, TransferFailure::kSourceUnreadable));
  EXPECT_THAT(list_stored_items(alice), IsEmpty());
}

TEST_F(StoredEventTest, TemporaryEndpointLeavesAFailureToTheUsualOne) {
  fail_without_event();
  for (const bool is_temporary : {true, false}) {
    EXPECT_THAT(list_failures(alice), IsEmpty());
    restart_device(alice,
                   [&](TransferSettings& settings) { settings.is_temporary = is_temporary; });
    network.run_for(1s);
  }
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kDiskFull));
}

TEST_F(StoredEventTest, TemporaryReceiverLeavesTheSendersCancellationToTheUsualOne) {
  const TransferId id = create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  restart_device(bob, [](TransferSettings& settings) { settings.is_temporary = true; });
  ASSERT_TRUE(alice.get_manager().cancel_transfer(id, get_time()));
  network.run_for(1min);
  EXPECT_THAT(list_failures(bob), IsEmpty());
  restart_device(bob, [](TransferSettings& settings) { settings.is_temporary = false; });
  network.run_for(1s);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kCancelledByPeer));
}

TEST_F(StoredEventTest, SubmissionWithdrawsTheFailureOfAnEarlierRun) {
  const TransferId id = fail_without_event();
  alice.start();
  EXPECT_EQ(send_file("map"), id);
  ASSERT_TRUE(wait_for_completion());
  restart_device(alice);
  network.run_for(1s);
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(StoredEventTest, ReceiverReportsAnExpiryOnlyOnceItIsStored) {
  restart_device(bob, [](TransferSettings& settings) { settings.expiry = 1min; });
  create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  alice.kill();
  network.run_for(1s);
  bob.get_disk().set_read_only(true);
  network.run_for(5min);
  EXPECT_THAT(list_failures(bob), IsEmpty());
  bob.get_disk().set_read_only(false);
  network.run_for(5min);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kExpired));
}

TEST_F(StoredEventTest, ReopenedStreamHasOneQueuedWritableEvent) {
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(alice.get_manager().open_stream("bob", "log", get_time()), IsOk());
    network.run_for(1s);
  }
  const std::size_t event_count = alice.count_events<StreamWritableEvent>();
  for (int count = 0; count < 2; ++count) {
    ASSERT_THAT(alice.get_manager().open_stream("bob", "log", get_time()), IsOk());
  }
  network.run_for(1s);
  EXPECT_EQ(alice.count_events<StreamWritableEvent>(), event_count + 1);
}

}  // namespace
}  // namespace roamlink::test
