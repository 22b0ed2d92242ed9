#include <fmt/format.h>

#include "support/result_matchers.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFileSize = 4'000'000;

class SenderStorageTest : public TransferFixture {
 protected:
  SenderStorageTest() { checks_progress = false; }

  void send_files(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) create_and_send(std::to_string(index), 10);
  }

  TransferId queue_file(const std::string& name) {
    const std::string path = "/outbox/" + name;
    const FileInfo info = alice.get_disk().get_info(path).value();
    return alice.get_manager()
        .queue_file("bob", path, {}, {info.size, info.modification_stamp}, get_time())
        .value();
  }

  void restart_after_power_loss() {
    alice.kill();
    alice.get_disk().lose_power(0);
    alice.start();
  }

  Result<void> sync_transfers() {
    std::optional<Result<void>> result;
    alice.get_manager().request_sync([&](Result<void> outcome) { result = std::move(outcome); });
    EXPECT_TRUE(network.run_until([&] { return result.has_value(); }, 1min));
    return result.value();
  }

  /// Delivers "map" while the commit of its completion fails. Leaves Alice killed.
  TransferId deliver_without_record_update() {
    const TransferId id = create_and_send("map", 1000);
    EXPECT_TRUE(wait_for_events<FileReceivedEvent>(bob));
    alice.get_disk().set_read_only(true);
    EXPECT_FALSE(wait_for_completion());
    EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceUnreadable));
    alice.kill();
    alice.get_disk().lose_power(0);
    alice.get_disk().set_read_only(false);
    return id;
  }

  Result<void> try_confirm_files(std::span<const TransferId> ids) {
    std::optional<Result<void>> result;
    alice.get_manager().try_confirm_files(
        ids, [&](Result<void> outcome) { result = std::move(outcome); });
    EXPECT_TRUE(network.run_until([&] { return result.has_value(); }, 1min));
    return result.value();
  }

  /// Creates the space reserve of Alice, and then takes all other space.
  static void fill_disk(TransferWorld& world, bool is_copy_on_write) {
    VirtualFileSystem& disk = world.alice.get_disk();
    disk.set_capacity(3 * kFileSize);
    disk.set_copy_on_write(is_copy_on_write);
    disk.set_empty_files_need_space(is_copy_on_write);
    world.alice.get_manager().reserve_record_space(world.get_time());
    world.network.run_for(1s);
    world.create_source("filler", disk.get_free_bytes("/").value());
  }

  std::size_t count_transfers() { return alice.get_manager().list_transfers(get_time()).size(); }
};

TEST_F(SenderStorageTest, StoresALongQueueWithFewSyncs) {
  bob.kill();
  alice.get_storage().set_sync_latency(20ms);
  send_files(1000);
  network.run_for(1s);
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 1000);
}

TEST_F(SenderStorageTest, SyncEndsWhenSubmissionsAndCancellationsAreDurable) {
  bob.kill();
  alice.get_storage().set_sync_latency(20ms);
  send_files(1000);
  send_file("missing");
  ASSERT_THAT(sync_transfers(), IsOk());
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceUnreadable));
  ASSERT_THAT(alice.get_manager().cancel_transfer(send_file("7"), get_time()), IsOk());
  ASSERT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 999);
}

TEST_F(SenderStorageTest, SyncFailsOnAFullDisk) {
  bob.kill();
  alice.get_disk().set_capacity(0);
  send_files(1);
  EXPECT_THAT(sync_transfers(), IsError(ErrorCode::kIo, "no space"));
}

TEST_F(SenderStorageTest, ShutdownStoresALongQueueWithFewSyncs) {
  send_files(1000);
  alice.close();
  EXPECT_LT(alice.get_disk().get_sync_count(), 20);
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 1000);
}

TEST_F(SenderStorageTest, ShutdownStoresTheResubmissionOfSuspendedFiles) {
  bob.get_disk().set_capacity(0);
  send_files(20);
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 20));
  network.run_for(1s);
  bob.get_disk().set_capacity(kFileSize);
  for (int index = 0; index < 20; ++index) send_file(std::to_string(index));
  alice.close();
  alice.start();
  EXPECT_TRUE(wait_for_completion(20));
}

TEST_F(SenderStorageTest, ShutdownKeepsASubmissionWhoseSourceIsUnreadable) {
  create_and_send("map", 1000);
  alice.get_disk().set_unreadable_prefix("/outbox");
  alice.close();
  alice.get_disk().set_unreadable_prefix("");
  alice.start();
  EXPECT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(SenderStorageTest, SubmissionThatCannotBeStoredFailsAndSendsNothing) {
  for (const bool is_read_only : {false, true}) {
    TransferWorld world;
    world.alice.get_disk().set_capacity(is_read_only ? kFileSize : 0);
    world.alice.get_disk().set_read_only(is_read_only);
    world.create_and_send("map", 1000);
    world.network.run_for(1min);
    ASSERT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kSourceUnreadable));
    EXPECT_THAT(world.alice.get_events<TransferFailedEvent>()[0].message,
                testing::ContainsRegex("cannot store its record.*(no space|read-only)"));
    world.alice.get_disk().set_capacity(kFileSize);
    world.alice.get_disk().set_read_only(false);
    restart_device(world.alice);
    world.network.run_for(1min);
    EXPECT_THAT(list_stored_items(world.bob), IsEmpty());
    world.send_file("map");
    world.network.run_for(1min);
    EXPECT_THAT(world.list_inbox(), ElementsAre("map"));
  }
}

TEST_F(SenderStorageTest, ResultIsTrueAfterADiskFailureAtEveryOperation) {
  for (std::uint64_t operation_count = 0; operation_count < 60; ++operation_count) {
    SCOPED_TRACE(operation_count);
    TransferWorld world;
    VirtualFileSystem& disk = world.alice.get_disk();
    disk.set_read_only(true);
    disk.delay_read_only(operation_count);
    world.create_and_send("map", 1000);
    world.network.run_for(10s);
    const std::size_t completion_count = world.alice.count_events<TransferCompletedEvent>();
    EXPECT_EQ(completion_count + list_failures(world.alice).size(), 1);
    world.alice.kill();
    disk.lose_power(operation_count % 3);
    disk.set_read_only(false);
    world.alice.start();
    world.send_file("map");
    EXPECT_TRUE(world.wait_for_completion(completion_count + 1));
    EXPECT_THAT(world.list_inbox(), ElementsAre("map"));
  }
}

TEST_F(SenderStorageTest, ReservedSpaceStoresTheQueueOnAFullDisk) {
  bob.kill();
  fill_disk(*this, /*is_copy_on_write=*/false);
  for (int index = 0; index < 1000; ++index) create_and_send(std::to_string(index), 0);
  EXPECT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 1000);
}

TEST_F(SenderStorageTest, SubmissionsBeyondTheReserveLeaveSpaceForTheStoredOnes) {
  constexpr std::size_t kFileCount = 1200;
  bob.kill();
  create_source("map", 0);
  fill_disk(*this, /*is_copy_on_write=*/true);
  std::vector<TransferId> ids;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index) + std::string(800, 'x');
    ids.push_back(alice.get_manager().send_file("bob", "/outbox/map", {name}, get_time()).value());
  }
  EXPECT_THAT(sync_transfers(), IsError(ErrorCode::kIo, "no space"));
  const std::size_t stored_count = count_transfers();
  EXPECT_GT(stored_count, 100);
  bob.start();
  ASSERT_TRUE(wait_for_completion(stored_count));
  EXPECT_EQ(list_failures(alice).size(), kFileCount - stored_count);
  EXPECT_EQ(list_inbox().size(), stored_count);
  EXPECT_THAT(try_confirm_files(ids), IsOk());
}

TEST_F(SenderStorageTest, ReportsAFailureAtOnceWhileThePeerIsOffline) {
  create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  bob.kill();
  alice.kill();
  create_source("map", kFileSize + 1);
  alice.start();
  EXPECT_TRUE(wait_for_events<TransferFailedEvent>(alice, 1, 10ms));
}

TEST_F(SenderStorageTest, SubmissionReplacesAVersionThatWasNeverOffered) {
  bob.kill();
  create_and_send("map", 1000);
  network.run_for(5s);
  create_and_send("map", 1100);
  network.run_for(5s);
  restart_device(alice, [](auto& settings) { settings.resumes_stored_transfers = false; });
  create_and_send("map", 1200);
  network.run_for(5s);
  bob.start();
  EXPECT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 1200));
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(SenderStorageTest, SubmissionOfAWaitingTransferDetectsAChangedSource) {
  create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  bob.kill();
  create_and_send("map", 1000);
  network.run_for(1s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SenderStorageTest, UnreadableSourceCausesNoSecondCopy) {
  for (const bool knows_of_delivery : {true, false}) {
    TransferWorld world;
    world.create_and_send("map", 1000);
    ASSERT_TRUE(knows_of_delivery ? world.wait_for_completion()
                                  : world.wait_for_events<FileReceivedEvent>(world.bob));
    world.alice.get_disk().set_unreadable_prefix("/outbox");
    restart_device(world.alice);
    world.send_file("map");
    world.network.run_for(10s);
    EXPECT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kSourceUnreadable));
    world.alice.get_disk().set_unreadable_prefix("");
    world.send_file("map");
    world.network.run_for(10s);
    EXPECT_THAT(world.list_inbox(), ElementsAre("map"));
  }
}

TEST_F(SenderStorageTest, UnreadableRecordCausesNoSecondCopy) {
  for (const char* suffix : {"", "/"}) {
    TransferWorld world;
    const TransferId id = world.create_and_send("map", 1000);
    ASSERT_TRUE(world.wait_for_completion());
    world.alice.get_disk().set_unreadable_prefix(fmt::format("/state/transfers{}", suffix));
    restart_device(world.alice);
    EXPECT_THAT(world.alice.get_manager().send_file("bob", "/outbox/map", {}, world.get_time()),
                IsError(ErrorCode::kIo, "/state/transfers"));
    world.alice.get_disk().set_unreadable_prefix("");
    world.network.run_for(1min);
    EXPECT_EQ(world.send_file("map"), id);
  }
}

TEST_F(SenderStorageTest, DetectsAChangeThatLeavesTheStamps) {
  create_and_send("map", 5 * kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  alice.get_disk().invert_byte("/outbox/map", 0);
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 0);
}

TEST_F(SenderStorageTest, UnconfirmedDeliveryDoesNotExpire) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  ASSERT_THAT(bob.get_manager().confirm_transfer(send_file("map"), get_time()), IsOk());
  network.run_for(30 * 24h);
  send_file("map");
  network.run_for(10s);
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
}

TEST_F(SenderStorageTest, QueuedDeliveryConfirmsItselfAfterTwiceTheExpiry) {
  const auto queue_file = [&](const std::string& name) {
    create_source(name, 10);
    return alice.get_manager().queue_file("bob", "/outbox/" + name, {}, {}, get_time()).value();
  };
  queue_file("0");
  const std::array kept_ids{queue_file("1")};
  ASSERT_TRUE(wait_for_completion(2));
  alice.get_manager().require_confirmation(kept_ids, get_time());
  network.run_for(13 * 24h);
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 2);
  network.run_for(30 * 24h);
  EXPECT_EQ(count_transfers(), 1);
  EXPECT_EQ(send_file("1"), kept_ids[0]);
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(SenderStorageTest, DeliveryThatIsSupersededDuringItsSaveStillCompletes) {
  restart_device(alice, [](TransferSettings& settings) { settings.uses_queue_file = true; });
  alice.get_storage().set_sync_latency(200ms);
  create_source("map", 10);
  const TransferId first_id = queue_file("map");
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  network.run_for(100ms);
  ASSERT_EQ(alice.count_events<TransferCompletedEvent>(), 0);
  create_source("map", 20);
  ASSERT_NE(queue_file("map"), first_id);
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_EQ(alice.get_events<TransferCompletedEvent>().front().transfer, first_id);
}

TEST_F(SenderStorageTest, SubmissionDeliversAgainToAReplacedDevice) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  bob.kill();
  bob.get_disk().restore_snapshot({});
  send_file("map");
  EXPECT_FALSE(wait_for_events<TransferCompletedEvent>(alice, 2, 1min));
  bob.start();
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(SenderStorageTest, SubmissionForAReplacedDeviceSurvivesARestart) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  bob.kill();
  bob.get_disk().restore_snapshot({});
  send_file("map");
  ASSERT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_FALSE(wait_for_events<TransferCompletedEvent>(alice, 2, 1min));
  bob.start();
  network.run_for(1min);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 2);
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(SenderStorageTest, SubmissionForAReplacedDeviceCanBeCancelled) {
  const TransferId id = create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  bob.kill();
  bob.get_disk().restore_snapshot({});
  send_file("map");
  ASSERT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(alice.get_manager().get_transfer_status(id, get_time()).value().state,
            TransferState::kWaiting);
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  EXPECT_THAT(list_failures(alice), testing::ElementsAre(TransferFailure::kPeerUnreachable));
  restart_after_power_loss();
  bob.start();
  network.run_for(1min);
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 1);
}

TEST_F(SenderStorageTest, CancellingASubmissionOfADeliveredFileAsksTheReceiver) {
  for (const bool is_replaced : {false, true}) {
    TransferWorld world;
    const TransferId id = world.create_and_send("map", 1000);
    ASSERT_TRUE(world.wait_for_completion());
    world.alice.kill();
    world.bob.kill();
    if (is_replaced) world.bob.get_disk().restore_snapshot({});
    world.bob.start();
    world.alice.start();
    ASSERT_TRUE(world.wait_for_completion(2));
    world.send_file("map");
    ASSERT_THAT(world.alice.get_manager().cancel_transfer(id, world.get_time()), IsOk());
    world.network.run_for(10s);
    EXPECT_EQ(world.alice.count_events<TransferCompletedEvent>(), is_replaced ? 2 : 3);
    EXPECT_EQ(list_failures(world.alice),
              std::vector(is_replaced ? 1 : 0, TransferFailure::kCancelled));
  }
}

TEST_F(SenderStorageTest, CancelledSubmissionOfAnEditedFileDoesNotComplete) {
  const TransferId id = create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  restart_device(alice);
  create_and_send("map", 2000);
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(10s);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SenderStorageTest, CancelledSubmissionOfAnEditWithEqualStampsNeverCompletes) {
  for (const bool knows_of_delivery : {true, false}) {
    for (const bool restarts : {true, false}) {
      for (const Duration delay : {0ms, 100ms, 1000ms}) {
        SCOPED_TRACE(fmt::format("{} {} {} ms", knows_of_delivery, restarts, delay / 1ms));
        TransferWorld world;
        const TransferId id = world.create_and_send("map", 1000);
        ASSERT_TRUE(knows_of_delivery ? world.wait_for_completion()
                                      : world.wait_for_events<FileReceivedEvent>(world.bob));
        world.set_links_down(true);
        restart_device(world.alice);
        world.alice.get_disk().invert_byte("/outbox/map", 0);
        world.send_file("map");
        world.network.run_for(delay);
        if (restarts) {
          world.alice.close();
          world.alice.get_settings().resumes_stored_transfers = false;
          world.alice.start();
        }
        world.set_links_down(false);
        ASSERT_THAT(world.alice.get_manager().cancel_transfer(id, world.get_time()), IsOk());
        world.network.run_for(10s);
        EXPECT_EQ(world.alice.count_events<TransferCompletedEvent>(), knows_of_delivery ? 1 : 0);
        EXPECT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kSourceChanged));
      }
    }
  }
}

TEST_F(SenderStorageTest, CancelledSubmissionOfAFileThatReplacedADirectoryDoesNotComplete) {
  create_source("map/entry", 10);
  const TransferId id = send_file("map");
  ASSERT_TRUE(wait_for_completion());
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map/entry"), IsOk());
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  create_and_send("map", 1000);
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(10s);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SenderStorageTest, MissingSourceIsReportedAfterAShortRun) {
  bob.kill();
  create_and_send("map", 1000);
  ASSERT_THAT(sync_transfers(), IsOk());
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  for (const Duration duration : {1s, 10s, 10s}) {
    restart_device(alice);
    network.run_for(duration);
  }
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceUnreadable));
}

/// Makes the file `name` vanish as an unmount does, or return.
void set_source_mounted(TransferWorld& world, const std::string& name, bool is_mounted) {
  const std::string path = "/outbox/" + name;
  const std::string hidden_path = "/" + name;
  VirtualFileSystem& disk = world.alice.get_disk();
  ASSERT_THAT(
      is_mounted ? disk.rename_file(hidden_path, path) : disk.rename_file(path, hidden_path),
      IsOk());
}

TEST_F(SenderStorageTest, QueuedFileResumesWhenItsSourceReturns) {
  for (const int restart_count : {0, 1, 2}) {
    for (const Duration absence : {1s, 4s, 600s}) {
      SCOPED_TRACE(fmt::format("{} restarts, {} s", restart_count, absence / 1s));
      TransferWorld world;
      world.create_and_send("map", kFileSize);
      ASSERT_TRUE(world.wait_for_progress(1));
      set_source_mounted(world, "map", false);
      restart_device(world.bob);
      for (int count = 0; count < std::max(restart_count, 1); ++count) {
        if (restart_count > 0) restart_device(world.alice);
        world.network.run_for(absence);
      }
      set_source_mounted(world, "map", true);
      EXPECT_TRUE(world.wait_for_completion());
      EXPECT_TRUE(world.has_received("map", kFileSize));
      EXPECT_LE(list_failures(world.alice).size(), 1);
    }
  }
}

TEST_F(SenderStorageTest, DeletedSourcesDoNotBlockOneThatReturns) {
  bob.kill();
  send_files(600);
  ASSERT_THAT(sync_transfers(), IsOk());
  for (int index = 0; index < 600; ++index) set_source_mounted(*this, std::to_string(index), false);
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 600));
  set_source_mounted(*this, "599", true);
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(SenderStorageTest, OnlyTheQueuedVersionOfASourceResumes) {
  bob.kill();
  create_and_send("map", 1000);
  const TransferId cancelled_id = create_and_send("cancelled", 1000);
  send_file("absent");
  ASSERT_THAT(sync_transfers(), IsOk());
  for (const char* name : {"map", "cancelled"}) set_source_mounted(*this, name, false);
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 3));
  ASSERT_THAT(alice.get_manager().cancel_transfer(cancelled_id, get_time()), IsOk());
  set_source_mounted(*this, "cancelled", true);
  for (const char* name : {"map", "absent"}) create_source(name, 1000);
  network.run_for(1min);
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 0);
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  set_source_mounted(*this, "map", true);
  network.run_for(1min);
  EXPECT_THAT(list_inbox(), ElementsAre("map"));
}

TEST_F(SenderStorageTest, SubmissionForAReplacedDeviceSurvivesALateMount) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  bob.kill();
  bob.get_disk().restore_snapshot({});
  send_file("map");
  ASSERT_THAT(sync_transfers(), IsOk());
  set_source_mounted(*this, "map", false);
  restart_device(alice);
  bob.start();
  EXPECT_FALSE(wait_for_events<TransferCompletedEvent>(alice, 2, 1min));
  set_source_mounted(*this, "map", true);
  network.run_for(1min);
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(SenderStorageTest, SourceWithADamagedBlockIsRetriedOnce) {
  create_and_send("map", 1000);
  alice.get_disk().set_unreadable_offset("/outbox/map", 500);
  network.run_for(10min);
  EXPECT_EQ(list_failures(alice), std::vector(2, TransferFailure::kSourceUnreadable));
}

TEST_F(SenderStorageTest, FileResumesOnceItsRecordIsWritable) {
  bob.kill();
  create_and_send("map", 1000);
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.get_disk().set_read_only(true);
  bob.start();
  network.run_for(1min);
  alice.get_disk().set_read_only(false);
  EXPECT_TRUE(wait_for_completion());
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceUnreadable));
}

TEST_F(SenderStorageTest, FullCopyOnWriteDiskWithoutReserveDeliversOnlyOnceItHasSpace) {
  bob.kill();
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10)};
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.get_disk().set_copy_on_write(true);
  alice.get_disk().set_capacity(0);
  bob.start();
  network.run_for(1min);
  EXPECT_EQ(list_failures(alice), std::vector(2, TransferFailure::kSourceUnreadable));
  EXPECT_THAT(list_inbox(), IsEmpty());
  alice.get_disk().set_capacity(kFileSize);
  ASSERT_TRUE(wait_for_completion(2));
  EXPECT_THAT(try_confirm_files(ids), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(SenderStorageTest, ConfirmationAttemptReportsItsEffectAfterADiskFailureAtEveryOperation) {
  for (const bool is_full : {true, false}) {
    for (std::uint64_t operation_count = 0; operation_count < 20; ++operation_count) {
      SCOPED_TRACE(fmt::format("{} {}", is_full, operation_count));
      TransferWorld world;
      VirtualFileSystem& disk = world.alice.get_disk();
      if (is_full) fill_disk(world, /*is_copy_on_write=*/true);
      const std::array ids{world.create_and_send("0", 10), world.create_and_send("1", 10),
                           world.create_and_send("2", 10)};
      ASSERT_TRUE(world.wait_for_completion(3));
      disk.set_read_only(true);
      disk.delay_read_only(operation_count);
      std::optional<bool> is_confirmed;
      world.alice.get_manager().try_confirm_files(
          ids, [&](const Result<void>& result) { is_confirmed = result.has_value(); });
      world.network.run_for(1s);
      world.alice.kill();
      disk.set_read_only(false);
      world.alice.start();
      for (std::size_t index = 0; index < ids.size(); ++index) {
        EXPECT_EQ(world.send_file(std::to_string(index)) != ids.at(index), is_confirmed);
      }
    }
  }
}

TEST_F(SenderStorageTest, CancellationFindsADeliveryWithoutARecordUpdate) {
  const TransferId id = deliver_without_record_update();
  alice.start();
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  EXPECT_TRUE(wait_for_completion());
  EXPECT_EQ(list_failures(alice).size(), 1);
}

TEST_F(SenderStorageTest, UnansweredCancellationAdmitsADeliveryWithoutARecordUpdate) {
  const TransferId id = deliver_without_record_update();
  bob.kill();
  alice.start();
  restart_after_power_loss();
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(10s);
  EXPECT_THAT(list_failures(alice), ElementsAre(testing::_, TransferFailure::kPeerUnreachable));
}

TEST_F(SenderStorageTest, QueuedFileOnAReadOnlyDiskIsDeliveredOnlyAfterARestart) {
  bob.kill();
  const TransferId cancelled_id = create_and_send("cancelled", 1000);
  create_and_send("resumed", 1000);
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.get_disk().set_read_only(true);
  bob.start();
  create_and_send("unstored", 1000);
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), testing::SizeIs(3));
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 0);
  alice.kill();
  alice.get_disk().set_read_only(false);
  alice.start();
  ASSERT_THAT(alice.get_manager().cancel_transfer(cancelled_id, get_time()), IsOk());
  network.run_for(1min);
  EXPECT_EQ(list_failures(alice).back(), TransferFailure::kCancelled);
  EXPECT_THAT(list_inbox(), ElementsAre("resumed"));
}

TEST_F(SenderStorageTest, CompletionRepeatsAfterTheSubmissionOfADeletedSource) {
  for (const bool is_deleted : {true, false}) {
    TransferWorld world;
    world.create_and_send("map", 1000);
    ASSERT_TRUE(world.wait_for_completion());
    if (is_deleted) {
      ASSERT_THAT(world.alice.get_disk().remove_file("/outbox/map"), IsOk());
    } else {
      world.alice.get_disk().set_unreadable_prefix("/outbox");
    }
    restart_device(world.alice);
    world.send_file("map");
    world.network.run_for(10s);
    EXPECT_THAT(list_failures(world.alice), ElementsAre(TransferFailure::kSourceUnreadable));
    EXPECT_EQ(world.alice.count_events<TransferCompletedEvent>(), is_deleted ? 2 : 1);
  }
}

TEST_F(SenderStorageTest, UnansweredCancellationKeepsTheRecordOfADelivery) {
  const TransferId id = create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  bob.kill();
  restart_device(alice);
  send_file("map");
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(10s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kPeerUnreachable));
  bob.start();
  EXPECT_EQ(send_file("map"), id);
  EXPECT_TRUE(wait_for_completion(2));
}

TEST_F(SenderStorageTest, SubmissionWithdrawsTheCompletionOfAnEarlierVersion) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_completion());
  restart_device(alice);
  create_and_send("map", 2000);
  network.run_for(10s);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SenderStorageTest, UnstoredCompletionRepeatsAlthoughTheSourceIsDeleted) {
  deliver_without_record_update();
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  alice.start();
  EXPECT_TRUE(wait_for_completion());
  EXPECT_EQ(list_failures(alice).size(), 1);
}

TEST_F(SenderStorageTest, ConfirmationCountsWhileALaterSubmissionWaits) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10),
                       create_and_send("2", 10)};
  ASSERT_TRUE(wait_for_completion(3));
  bob.kill();
  for (const char* name : {"0", "1", "2"}) send_file(name);
  ASSERT_THAT(alice.get_manager().confirm_transfer(ids[0], get_time()), IsOk());
  alice.get_manager().confirm_transfers(std::span(ids).subspan(1), get_time());
  EXPECT_NE(send_file("2"), ids[2]);
  alice.close();
  alice.start();
  EXPECT_EQ(count_transfers(), 1);
}

TEST_F(SenderStorageTest, CancellationDuringAnOutageNeverClaimsADeliveredFile) {
  for (const bool loses_power : {false, true}) {
    std::map<TransferFailure, int> counts;
    for (Duration delay = 0ms; delay < 800ms; delay += 5ms) {
      TransferWorld world;
      const TransferId id = world.create_and_send("map", 20'000);
      world.network.run_for(delay);
      world.set_links_down(true);
      if (loses_power) {
        world.alice.kill();
        world.alice.get_disk().lose_power(0);
        world.alice.start();
      }
      if (!world.alice.get_manager().cancel_transfer(id, world.get_time())) continue;
      ASSERT_TRUE(world.wait_for_events<TransferFailedEvent>(world.alice, 1, 4s));
      world.set_links_down(false);
      world.network.run_for(20s);
      const TransferFailure reason = list_failures(world.alice).at(0);
      ++counts[reason];
      if (world.bob.count_events<FileReceivedEvent>() == 0) continue;
      ASSERT_EQ(reason, TransferFailure::kPeerUnreachable) << "delay " << delay / 1ms << " ms";
    }
    EXPECT_GT(counts[TransferFailure::kCancelled], 10);
    EXPECT_GT(counts[TransferFailure::kPeerUnreachable], 0);
  }
}

TEST_F(SenderStorageTest, ResumesAfterARestartWithAFullDisk) {
  for (const bool frees_space : {false, true}) {
    TransferWorld world;
    world.create_source("map", kFileSize);
    fill_disk(world, /*is_copy_on_write=*/false);
    world.create_and_send("note", 10);
    const TransferId id = world.send_file("map");
    ASSERT_TRUE(world.wait_for_progress(kFileSize / 2));
    world.alice.kill();
    world.alice.get_disk().lose_power(0);
    if (frees_space) world.alice.get_disk().set_capacity(4 * kFileSize);
    world.alice.start();
    const std::array ids{world.send_file("note"), world.send_file("map")};
    EXPECT_EQ(ids[1], id);
    ASSERT_TRUE(world.wait_for_completion(3));
    EXPECT_THAT(world.list_inbox(), ElementsAre("map", "note"));

    world.alice.get_manager().confirm_transfers(ids, world.get_time());
    world.network.run_for(1s);
    restart_device(world.alice);
    EXPECT_NE(world.send_file("note"), ids[0]);
  }
}

TEST_F(SenderStorageTest, FileThatIsCancelledOnAFullDiskStartsAgain) {
  create_source("map", kFileSize);
  fill_disk(*this, /*is_copy_on_write=*/true);
  const TransferId id = send_file("map");
  ASSERT_TRUE(wait_for_progress(1));
  set_links_down(true);
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  restart_after_power_loss();
  EXPECT_NE(send_file("map"), id);
}

TEST_F(SenderStorageTest, FailedConfirmationIsReportedAndRepeated) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10)};
  ASSERT_TRUE(wait_for_completion(2));
  alice.get_disk().set_read_only(true);
  alice.get_manager().confirm_transfers(ids, get_time());
  EXPECT_THAT(sync_transfers(), IsError(ErrorCode::kIo, ""));
  alice.get_disk().set_read_only(false);
  network.run_for(10s);
  EXPECT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(SenderStorageTest, FailedConfirmationAttemptLeavesTheFilesUnconfirmed) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10)};
  ASSERT_TRUE(wait_for_completion(2));
  alice.get_disk().set_read_only(true);
  EXPECT_THAT(try_confirm_files(ids), IsError(ErrorCode::kIo, "read-only"));
  alice.get_disk().set_read_only(false);
  network.run_for(10s);
  EXPECT_EQ(send_file("0"), ids[0]);
  ASSERT_TRUE(wait_for_completion(3));
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 2);
  EXPECT_THAT(try_confirm_files(ids), IsOk());
  EXPECT_EQ(count_transfers(), 0);
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(SenderStorageTest, KillBeforeTheLastDeletionOfAConfirmationConfirmsNothing) {
  std::vector<bool> confirmations;
  for (std::uint64_t operation_count = 0; operation_count < 60; ++operation_count) {
    TransferWorld world;
    std::vector<TransferId> ids(20);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ids[index] = world.create_and_send(std::to_string(index), 10);
    }
    ASSERT_TRUE(world.wait_for_completion(ids.size()));
    VirtualFileSystem& disk = world.alice.get_disk();
    disk.set_operation_limit(disk.get_operation_count() + operation_count);
    world.alice.get_manager().try_confirm_files(ids, [](const Result<void>& /*result*/) {});
    if (!world.network.run_until([&] { return disk.is_halted(); }, 1s)) break;
    disk.set_operation_limit(std::nullopt);
    restart_device(world.alice);
    confirmations.push_back(world.send_file("0") != ids[0]);
  }
  // The commit counts from the sync of the primary, which as many operations on the copy follow.
  std::vector<bool> expected(confirmations.size() / 2 - 1, false);
  expected.resize(confirmations.size(), true);
  EXPECT_EQ(confirmations, expected);
}

TEST_F(SenderStorageTest, SendsOnAFullDiskAfterAKillDuringAConfirmation) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10),
                       create_and_send("2", 10)};
  create_source("map", 10);
  ASSERT_TRUE(wait_for_completion(3));
  VirtualFileSystem& disk = alice.get_disk();
  disk.set_operation_limit(disk.get_operation_count() + 1);
  alice.get_manager().try_confirm_files(ids, [](const Result<void>& /*result*/) {});
  ASSERT_TRUE(network.run_until([&] { return disk.is_halted(); }, 1s));
  alice.kill();
  disk.set_operation_limit(std::nullopt);
  alice.start();
  fill_disk(*this, /*is_copy_on_write=*/false);
  EXPECT_EQ(count_transfers(), 3);
  const auto map_id = alice.get_manager().send_file("bob", "/outbox/map", {}, get_time());
  ASSERT_THAT(map_id, IsOk());
  network.run_for(10s);
  EXPECT_TRUE(has_received("map", 10));
  EXPECT_THAT(try_confirm_files(std::array{*map_id}), IsOk());
  const VirtualFileSystem::Snapshot full_disk = disk.take_snapshot();

  disk.set_capacity(4 * kFileSize);
  network.run_for(10s);
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 3);
  EXPECT_THAT(try_confirm_files(ids), IsOk());
  EXPECT_THAT(read_stored_rows(disk).records, IsEmpty());

  alice.kill();
  disk.restore_snapshot(full_disk);
  alice.start();
  for (std::size_t index = 0; index < ids.size(); ++index) {
    EXPECT_EQ(send_file(std::to_string(index)), ids.at(index));
  }
}

TEST_F(SenderStorageTest, FailedConfirmationAttemptUndoesNoLaterOne) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10),
                       create_and_send("2", 10)};
  ASSERT_TRUE(wait_for_completion(3));
  alice.get_disk().set_read_only(true);
  alice.get_disk().delay_read_only(1);  // A part of the commit.
  EXPECT_THAT(try_confirm_files(ids), IsError(ErrorCode::kIo, "read-only"));
  alice.get_disk().set_read_only(false);
  ASSERT_THAT(alice.get_manager().confirm_transfer(ids[1], get_time()), IsOk());
  ASSERT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 2);
  EXPECT_NE(send_file("1"), ids[1]);
}

TEST_F(SenderStorageTest, ReservedSpaceStoresAConfirmationOnAFullCopyOnWriteDisk) {
  const std::array ids{create_and_send("0", 10), create_and_send("1", 10)};
  ASSERT_TRUE(wait_for_completion(2));
  fill_disk(*this, /*is_copy_on_write=*/true);
  alice.get_manager().confirm_transfers(ids, get_time());
  EXPECT_THAT(sync_transfers(), IsOk());
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(SenderStorageTest, ReservedSpaceDeliversTheQueueOfAFullCopyOnWriteDisk) {
  bob.kill();
  send_files(20);
  ASSERT_THAT(sync_transfers(), IsOk());
  fill_disk(*this, /*is_copy_on_write=*/true);
  bob.start();
  EXPECT_TRUE(wait_for_completion(20));
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(SenderStorageTest, StartResumesAFileAfterAReadOnlyInterval) {
  bob.kill();
  create_and_send("map", 1000);
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.get_disk().set_read_only(true);
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  alice.get_disk().set_read_only(false);
  network.run_for(10s);
  alice.close();
  alice.start();
  EXPECT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received("map", 1000));
}

TEST_F(SenderStorageTest, LateCancellationOfADeletedSourceOnlyCompletes) {
  const TransferId id = create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  restart_device(alice, [](auto& settings) { settings.resumes_stored_transfers = false; });
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  EXPECT_TRUE(wait_for_completion());
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(SenderStorageTest, CancellingManyActiveFilesFailsNoOther) {
  std::vector<TransferId> ids(200);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    ids[index] = create_and_send(std::to_string(index), 100'000);
  }
  ASSERT_TRUE(wait_for_events<TransferStartedEvent>(alice));
  for (const TransferId id : std::span(ids).first(150)) {
    std::ignore = alice.get_manager().cancel_transfer(id, get_time());
    network.run_for(100us);
  }
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), testing::Each(TransferFailure::kCancelled));
  EXPECT_GE(alice.count_events<TransferCompletedEvent>(), 50);
}

TEST_F(SenderStorageTest, CancellationIsReportedOnlyOnceItIsStored) {
  for (const bool is_offered : {false, true}) {
    TransferWorld world;
    if (!is_offered) world.bob.kill();
    const TransferId id = world.create_and_send("map", kFileSize);
    world.network.run_for(500ms);
    world.set_links_down(true);
    world.alice.get_disk().set_read_only(true);
    ASSERT_THAT(world.alice.get_manager().cancel_transfer(id, world.get_time()), IsOk());
    EXPECT_FALSE(world.wait_for_events<TransferFailedEvent>(world.alice, 1, 10s));
    world.alice.get_disk().set_read_only(false);
    ASSERT_TRUE(world.wait_for_events<TransferFailedEvent>(world.alice, 1, 10s));
    restart_device(world.alice);
    EXPECT_THAT(world.alice.get_manager().list_transfers(world.get_time()), IsEmpty());
  }
}

TEST_F(SenderStorageTest, CancellationReachesTheReceiverAfterAnOutageAndARestart) {
  for (const std::uint64_t acknowledged_bytes : {0, 1}) {
    TransferWorld world;
    const TransferId id = world.create_and_send("map", kFileSize);
    ASSERT_TRUE(world.wait_for_events<TransferStartedEvent>(world.alice));
    ASSERT_TRUE(world.wait_for_progress(acknowledged_bytes));
    world.set_links_down(true);
    restart_device(world.alice);
    ASSERT_THAT(world.alice.get_manager().cancel_transfer(id, world.get_time()), IsOk());
    ASSERT_TRUE(world.wait_for_events<TransferFailedEvent>(world.alice, 1, 4s));
    world.alice.kill();
    world.alice.get_disk().lose_power(0);
    world.alice.start();
    EXPECT_THAT(world.alice.get_manager().list_transfers(world.get_time()), IsEmpty());
    world.network.run_for(1min);
    world.set_links_down(false);
    world.network.run_for(1min);
    EXPECT_THAT(list_failures(world.bob), ElementsAre(TransferFailure::kCancelledByPeer));
    EXPECT_THAT(world.list_inbox(), IsEmpty());
    EXPECT_THAT(list_stored_items(world.alice), IsEmpty());
  }
}

TEST_F(SenderStorageTest, CancellationJustBeforeACloseTakesEffect) {
  const TransferId id = create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  alice.close();
  alice.start();
  network.run_for(1min);
  EXPECT_EQ(count_transfers(), 0);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kCancelledByPeer));
  EXPECT_THAT(list_inbox(), IsEmpty());
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kCancelled));
}

TEST_F(SenderStorageTest, FailureDuringACloseIsReportedAtTheNextStart) {
  bob.kill();
  const std::array ids{create_and_send("map", 10)};
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.get_manager().defer_failures(ids);
  bob.get_settings().max_size_bytes = 1;
  bob.start();
  network.run_for(1min);
  ASSERT_THAT(list_failures(bob), ElementsAre(TransferFailure::kSizeLimitExceeded));
  EXPECT_THAT(list_failures(alice), IsEmpty());
  alice.close();
  alice.start();
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSizeLimitExceeded));
}

TEST_F(SenderStorageTest, MissingSourceFoundBeforeACloseIsReportedAtTheNextStart) {
  bob.kill();
  const std::array ids{create_and_send("map", 10)};
  ASSERT_THAT(sync_transfers(), IsOk());
  alice.close();
  ASSERT_THAT(alice.get_disk().remove_file("/outbox/map"), IsOk());
  alice.start();
  network.run_for(1s);  // The event awaits Bob's abort confirmation.
  alice.get_manager().defer_failures(ids);
  bob.start();
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), IsEmpty());
  alice.close();
  alice.start();
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceUnreadable));
}

class SourceComparisonTest : public TransferFixture {
 protected:
  static constexpr std::uint64_t kSize = (4 << 20) + 1;  // A comparison takes two tasks.

  /// Delivers "map". Each later storage task of Alice waits 20 ms for another one.
  void SetUp() override {
    create_source("map", kSize);
    alice.get_disk().set_modification_stamp("/outbox/map", 1);
    send_file("map");
    ASSERT_TRUE(wait_for_completion());
    alice.get_storage().set_sync_latency(20ms);
    submit_repeated_sync(get_time());
  }

  void submit_repeated_sync(TimePoint now) {
    alice.get_storage().submit_task(
        TransferId{},
        [this](FileSystem& file_system) {
          EXPECT_THAT(file_system.sync_directory("/outbox"), IsOk());
          return [this](TimePoint time) { submit_repeated_sync(time); };
        },
        now);
  }

  /// Returns between the two tasks of the next comparison.
  void submit_and_wait_for_comparison() {
    const std::uint64_t end_size = alice.get_disk().get_read_size() + kSize / 2;
    send_file("map");
    ASSERT_TRUE(network.run_until([&] { return alice.get_disk().get_read_size() > end_size; }, 2s));
  }

  /// The edit keeps the size and the modification time.
  void edit_and_wait_for_comparison() {
    alice.get_disk().put_file("/outbox/map", SparseContent(kSize + 1, kSize));
    alice.get_disk().set_modification_stamp("/outbox/map", 1);
    submit_and_wait_for_comparison();
  }

  void expect_changed_source_after_start() {
    ASSERT_THAT(list_failures(alice), IsEmpty());
    alice.start();
    network.run_for(10s);
    EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
    EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
  }

  void replace_and_submit(std::uint64_t modification_stamp) {
    alice.get_disk().put_file("/outbox/map.new", SparseContent(kSize + 1, kSize));
    ASSERT_THAT(alice.get_disk().replace_file("/outbox/map.new", "/outbox/map"), IsOk());
    alice.get_disk().set_modification_stamp("/outbox/map", modification_stamp);
    send_file("map");
    network.run_for(2s);
  }
};

TEST_F(SourceComparisonTest, DetectsAnEditWithTheSameMetadataDuringAComparison) {
  submit_and_wait_for_comparison();
  replace_and_submit(/*modification_stamp=*/1);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SourceComparisonTest, DetectsAReplacementDuringTheRepetition) {
  submit_and_wait_for_comparison();
  submit_and_wait_for_comparison();
  create_and_send("note", 10);  // Its save delays the next inspection of "map".
  network.run_for(1ms);
  replace_and_submit(/*modification_stamp=*/2);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 2);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SourceComparisonTest, DetectsAnEditWithTheSameMetadataDuringTheRepetition) {
  submit_and_wait_for_comparison();
  submit_and_wait_for_comparison();
  replace_and_submit(/*modification_stamp=*/1);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), 1);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kSourceChanged));
}

TEST_F(SourceComparisonTest, ComparisonIsRepeatedAfterAKill) {
  edit_and_wait_for_comparison();
  alice.kill();
  expect_changed_source_after_start();
}

TEST_F(SourceComparisonTest, ComparisonIsRepeatedAfterAClose) {
  edit_and_wait_for_comparison();
  alice.close();
  expect_changed_source_after_start();
}

TEST_F(SourceComparisonTest, FrequentSubmissionsReadTheSourceAtMostTwice) {
  constexpr std::uint64_t kVideoSize = 40 << 20;
  checks_progress = false;
  create_and_send("video", kVideoSize);
  ASSERT_TRUE(wait_for_completion(2));
  const std::uint64_t initial_size = alice.get_disk().get_read_size();
  for (int count = 0; !wait_for_events<TransferCompletedEvent>(alice, 3, 90ms); ++count) {
    ASSERT_LT(count, 100);
    send_file("video");
  }
  network.run_for(2s);
  EXPECT_EQ((alice.get_disk().get_read_size() - initial_size) / kVideoSize, 2);
}

TEST_F(SenderStorageTest, CancellationIsDurableWhenItIsReported) {
  bob.kill();
  alice.get_storage().set_sync_latency(20ms);
  send_files(100);
  network.run_for(10ms);
  for (const TransferStatus& status : alice.get_manager().list_transfers(get_time())) {
    ASSERT_THAT(alice.get_manager().cancel_transfer(status.id, get_time()), IsOk());
  }
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 100));
  restart_after_power_loss();
  EXPECT_EQ(count_transfers(), 0);
}

TEST_F(SenderStorageTest, RestartKeepsTheOrderOfTheQueue) {
  constexpr std::size_t kFileCount = 2 * kMaxActiveTransfersPerPeer;
  std::set<TransferId> first_ids;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const TransferId id = create_and_send(std::to_string(index), kFileSize);
    if (index < kMaxActiveTransfersPerPeer) first_ids.insert(id);
  }
  network.run_for(3s);
  restart_device(alice);
  network.run_for(2s);
  for (const TransferStatus& status : alice.get_manager().list_transfers(get_time())) {
    EXPECT_EQ(status.state == TransferState::kActive, first_ids.contains(status.id));
  }
}

TEST_F(SenderStorageTest, RunsBelowOneSecondCountTowardsTheExpiry) {
  bob.kill();
  restart_device(alice, [](TransferSettings& settings) { settings.expiry = 16s; });
  send_files(1);
  for (int count = 0; count < 25; ++count) {
    network.run_for(800ms);
    alice.close();
    alice.start();
  }
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kExpired));
}

TEST_F(SenderStorageTest, ExpiryAddsUpAcrossRestarts) {
  bob.kill();
  restart_device(alice, [](TransferSettings& settings) { settings.expiry = 1h; });
  send_files(1);
  for (int count = 0; count < 33; ++count) {
    EXPECT_TRUE(count >= 30 || list_failures(alice).empty());
    network.run_for(2min);
    alice.close();
    alice.start();
  }
  network.run_for(1s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kExpired));
}

}  // namespace
}  // namespace roamlink::test
