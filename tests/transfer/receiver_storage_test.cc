#include <fmt/format.h>

#include "transfer/receiver_world.h"

namespace roamlink::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class ReceiverStorageTest : public ReceiverWorld, public testing::Test {};

TEST_F(ReceiverStorageTest, ReadsTheFileBackFromTheDisk) {
  const TransferId id = create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  bob.get_disk().damage_disk(get_partial_path(kReceiveDirectory, id), 0);
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(bob.count_events<TransferDataLostEvent>(), 1);
  EXPECT_TRUE(has_received("map", kFileSize));
}

TEST_F(ReceiverStorageTest, UnreadableRecordLosesNoBytes) {
  interrupt_transfer();
  bob.get_disk().set_unreadable_prefix(kDatabasePath);
  bob.start();
  bob.get_disk().set_unreadable_prefix("");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
}

TEST_F(ReceiverStorageTest, UnavailableDirectoryAfterACrashCausesNoSecondCopy) {
  enum class Fault { kUnreadable, kMissing, kEmptyMountPoint };
  for (const Fault fault : {Fault::kUnreadable, Fault::kMissing, Fault::kEmptyMountPoint}) {
    for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
      SCOPED_TRACE(fmt::format("fault {}, operation {}", to_underlying(fault), operation_index));
      ReceiverWorld world;
      world.create_and_send("map", 1000);
      if (!world.crash_receiver(operation_index)) break;
      VirtualFileSystem& disk = world.bob.get_disk();
      if (disk.find_node("/inbox/map") == nullptr) continue;
      if (fault == Fault::kUnreadable) {
        disk.set_unreadable_prefix("/inbox");
      } else {
        world.move_directory("/inbox", "/card");
      }
      if (fault == Fault::kEmptyMountPoint) std::ignore = disk.create_directory("/inbox", {});
      world.bob.start();
      world.network.run_for(20s);
      disk.set_unreadable_prefix("");
      if (fault != Fault::kUnreadable) {
        EXPECT_THAT(world.list_inbox(), IsEmpty());
        world.move_directory("/card", "/inbox");
      }
      world.send_file("map");
      ASSERT_TRUE(world.wait_for_completion());
      restart_device(world.bob);  // Deletes the intent marker of a completed transfer.
      world.network.run_for(1s);
      EXPECT_THAT(world.list_inbox(), ElementsAre("map"));
      EXPECT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
    }
  }
}

TEST_F(ReceiverStorageTest, PartialFileFollowsTheDirectoryThroughAPowerLossAtEveryOperation) {
  const std::string directory = "/" + std::string(250, 'a') + "/" + std::string(250, 'b');
  for (const bool is_other_mount : {false, true}) {
    for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
      SCOPED_TRACE(fmt::format("other mount {}, operation {}", is_other_mount, operation_index));
      ReceiverWorld world;
      world.interrupt_transfer();
      if (is_other_mount) world.bob.get_disk().set_mount_point(directory);
      world.bob.get_settings().receive_directory = directory;
      world.bob.start();
      if (!world.crash_receiver(operation_index)) break;
      world.bob.get_disk().lose_power(operation_index % 3);
      world.bob.start();
      ASSERT_TRUE(world.wait_for_completion());
      ASSERT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
      EXPECT_EQ(world.bob.get_disk().get_durable_matching_size(directory + "/map", kFileSize),
                kFileSize);
    }
  }
}

TEST_F(ReceiverStorageTest, UnreadableFormerDirectoryLosesNoBytes) {
  interrupt_transfer();
  bob.get_settings().receive_directory = "/downloads";
  bob.get_disk().set_mount_point("/downloads");
  bob.get_disk().set_unreadable_prefix("/inbox");
  bob.start();
  network.run_for(20s);
  bob.get_disk().set_unreadable_prefix("");
  send_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ReceiverStorageTest, FileWhoseRenameFailedFollowsTheReceiveDirectory) {
  ASSERT_THAT(bob.get_disk().create_directory("/inbox", {}), IsOk());
  ASSERT_THAT(bob.get_disk().create_directory("/inbox/photos", {}), IsOk());
  create_and_send("photos/map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  bob.get_disk().set_forbidden_characters("m");
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  bob.get_disk().set_forbidden_characters("");
  restart_device(bob,
                 [](TransferSettings& settings) { settings.receive_directory = "/downloads"; });
  send_file("photos/map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(bob.get_disk().get_durable_matching_size("/downloads/photos/map", kFileSize),
            kFileSize);
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
  EXPECT_THAT(list_inbox(), ElementsAre("photos"));
}

TEST_F(ReceiverStorageTest, RefusedFileLeavesNothingStored) {
  restart_device(bob, [](auto& settings) { settings.max_transfers_per_sender = 1; });
  bob.get_disk().set_capacity(kFileSize / 2);
  create_and_send("map", kFileSize);
  network.run_for(5s);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kDiskFull));
  EXPECT_THAT(list_records(), IsEmpty());
  create_and_send("note", 10);
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(ReceiverStorageTest, StreamLeavesTheSpaceThatAFileHasReserved) {
  bob.get_disk().set_capacity(11'000'000);
  create_and_send("map", 10'000'000);
  ASSERT_TRUE(wait_for_progress(1));
  const TransferId id = alice.get_manager().open_stream("bob", "log", get_time()).value();
  ASSERT_TRUE(alice.get_manager().write_stream(id, 0, Bytes(2'000'000), get_time()));
  EXPECT_TRUE(wait_for_completion());
}

TEST_F(ReceiverStorageTest, QuotaIsReleasedAfterTwiceTheExpiry) {
  restart_device(bob, [](auto& settings) { settings.max_transfers_per_sender = 1; });
  create_and_send("first", 10);
  ASSERT_TRUE(wait_for_completion());
  confirm_received_files();
  network.run_for(15 * 24h);
  create_and_send("second", 10);
  EXPECT_TRUE(wait_for_completion(2));
}

TEST_F(ReceiverStorageTest, RemembersADeliveryUntilTheSenderHasForgottenIt) {
  create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  restart_device(alice, [](TransferSettings& settings) {
    settings.resumes_stored_transfers = false;
    settings.is_temporary = true;
  });
  confirm_received_files();
  network.run_for(1s);
  for (int index = 0; index < 100; ++index) create_and_send(std::to_string(index), 10);
  ASSERT_TRUE(wait_for_completion(100));
  confirm_received_files();
  for (const TransferCompletedEvent& event : alice.get_events<TransferCompletedEvent>()) {
    ASSERT_THAT(alice.get_manager().confirm_transfer(event.transfer, get_time()), IsOk());
  }
  network.run_for(30 * 24h);
  EXPECT_THAT(list_records(), ElementsAre("map"));
  send_file("map");
  ASSERT_TRUE(wait_for_completion(101));
  EXPECT_EQ(list_inbox().size(), 101);
}

TEST_F(ReceiverStorageTest, LateSenderLearnsOfTheCancellation) {
  const TransferId id = interrupt_transfer();
  alice.kill();
  bob.start();
  ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(30 * 24h);
  alice.start();
  network.run_for(1min);
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kCancelledByPeer));
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ReceiverStorageTest, CancelledFileIsNeverDelivered) {
  for (const bool cancels_at_sender : {false, true}) {
    std::size_t cancelled_count = 0;
    for (Duration delay = 0ms; delay < 600ms; delay += 5ms) {
      ReceiverWorld world;
      world.bob.get_storage().set_sync_latency(20ms);
      const TransferId id = world.create_and_send("map", 5000);
      world.network.run_for(delay);
      TestDevice& device = cancels_at_sender ? world.alice : world.bob;
      if (!device.get_manager().cancel_transfer(id, world.get_time())) continue;
      world.network.run_for(5s);
      SCOPED_TRACE(fmt::format("sender {}, delay {} ms", cancels_at_sender, delay / 1ms));
      // Only the sender may learn afterwards that it was too late.
      const std::size_t completed_count = device.count_events<TransferCompletedEvent>();
      cancelled_count += 1 - completed_count;
      ASSERT_EQ(world.list_inbox().size(), completed_count);
      ASSERT_EQ(list_failures(device),
                std::vector(1 - completed_count, TransferFailure::kCancelled));
    }
    EXPECT_GT(cancelled_count, 10);
  }
}

TEST_F(ReceiverStorageTest, FileCancelledAfterADiskFailureAtEveryOperationIsNeverDelivered) {
  std::map<TransferFailure, int> counts;
  for (const bool restarts : {true, false}) {
    for (std::uint64_t operation_count = 0; operation_count < 80; ++operation_count) {
      SCOPED_TRACE(fmt::format("restart {}, operation {}", restarts, operation_count));
      ReceiverWorld world;
      VirtualFileSystem& disk = world.bob.get_disk();
      disk.set_read_only(true);
      disk.delay_read_only(operation_count);
      const TransferId id = world.create_and_send("map", 1000);
      world.network.run_for(5s);
      if (!world.alice.get_manager().cancel_transfer(id, world.get_time())) continue;
      world.network.run_for(10s);
      const TransferFailure reason = list_failures(world.alice).back();
      ++counts[reason];
      disk.set_read_only(false);
      if (restarts) restart_device(world.bob);
      world.network.run_for(1min);
      EXPECT_EQ(world.list_inbox().size(), world.bob.count_events<FileReceivedEvent>());
      EXPECT_TRUE(reason == TransferFailure::kPeerUnreachable || world.list_inbox().empty());
    }
  }
  EXPECT_GT(counts[TransferFailure::kCancelled], 0);
  EXPECT_GT(counts[TransferFailure::kPeerUnreachable], 0);
}

TEST_F(ReceiverStorageTest, UndecidedCancellationByTheSenderFailsNoSync) {
  std::size_t undecided_count = 0;
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    ReceiverWorld world;
    const TransferId id = world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    VirtualFileSystem& disk = world.bob.get_disk();
    if (disk.find_node("/inbox/map") == nullptr) continue;
    disk.set_unreadable_prefix("/inbox");
    world.bob.start();
    world.network.run_for(20s);
    if (!world.alice.get_manager().cancel_transfer(id, world.get_time())) continue;
    ++undecided_count;
    world.network.run_for(10s);
    EXPECT_EQ(list_failures(world.alice).back(), TransferFailure::kPeerUnreachable);
    bool is_synced = false;
    world.bob.get_manager().request_sync(
        [&](const Result<void>& result) { is_synced = result.has_value(); });
    world.network.run_for(1s);
    EXPECT_TRUE(is_synced);
    disk.set_unreadable_prefix("");
    EXPECT_TRUE(world.wait_for_events<FileReceivedEvent>(world.bob));
  }
  EXPECT_GT(undecided_count, 0);
}

TEST_F(ReceiverStorageTest, FailedConfirmationIsReportedAndRepeated) {
  for (const bool closes : {true, false}) {
    ReceiverWorld world;
    world.create_and_send("map", 1000);
    ASSERT_TRUE(world.wait_for_completion());
    world.bob.get_disk().set_read_only(true);
    world.confirm_received_files();
    Result<void> synced;
    world.bob.get_manager().request_sync([&](Result<void> result) { synced = std::move(result); });
    world.network.run_for(1s);
    EXPECT_THAT(synced, IsError(ErrorCode::kIo, "read-only"));
    world.bob.get_disk().set_read_only(false);
    if (closes) {
      world.bob.close();
    } else {
      world.network.run_for(5s);
      world.bob.kill();
    }
    world.bob.start();
    world.network.run_for(1s);
    EXPECT_EQ(world.bob.count_events<FileReceivedEvent>(), 1);
  }
}

TEST_F(ReceiverStorageTest, FileThatLosesBothNamesInAnUnsyncedRenameArrivesAgain) {
  std::size_t loss_count = 0;
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    ReceiverWorld world;
    VirtualFileSystem& disk = world.bob.get_disk();
    disk.set_atomic_rename(false);
    world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    // The removal models a power loss on a file system without a journal.
    if (disk.take_snapshot().contains("/inbox/map") || !disk.remove_file("/inbox/map")) continue;
    ++loss_count;
    ASSERT_THAT(disk.sync_file_system("/"), IsOk());  // The unsynced record survives.
    disk.lose_power(0);
    world.bob.start();
    ASSERT_TRUE(world.wait_for_completion());
    EXPECT_TRUE(world.has_received("map", 1000));
    EXPECT_THAT(world.list_inbox(), testing::SizeIs(1));
    EXPECT_EQ(world.bob.count_events<FileReceivedEvent>(), 1);
  }
  EXPECT_GT(loss_count, 0);
}

/// The parameter tells whether a rename is atomic.
class KillAfterRenameTest : public testing::TestWithParam<bool> {
 protected:
  /// An atomic rename stays provable after a reboot.
  static void restart_receiver(ReceiverWorld& world) {
    if (GetParam()) {
      ASSERT_THAT(world.bob.get_disk().sync_file_system("/"), IsOk());
      world.bob.get_disk().lose_power(0);
    }
    world.bob.start();
  }
};

INSTANTIATE_TEST_SUITE_P(EachFileSystem, KillAfterRenameTest, testing::Bool());

TEST_P(KillAfterRenameTest, FileMovedAfterAKillDuringTheSyncsOfItsRenameArrivesOnce) {
  std::size_t rename_count = 0;
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    ReceiverWorld world;
    world.bob.get_disk().set_atomic_rename(GetParam());
    world.create_and_send("photos/map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    VirtualFileSystem& disk = world.bob.get_disk();
    if (!disk.rename_file("/inbox/photos/map", "/archived")) continue;
    ++rename_count;
    restart_receiver(world);
    ASSERT_TRUE(world.wait_for_completion());
    EXPECT_EQ(disk.find_node("/inbox/photos/map"), nullptr);
    EXPECT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
    EXPECT_EQ(world.bob.count_events<FileReceivedEvent>(), 1);
  }
  EXPECT_GT(rename_count, 3);
}

TEST_P(KillAfterRenameTest, FileEditedAfterAKillDuringTheSyncsOfItsRenameArrivesOnce) {
  std::size_t rename_count = 0;
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    ReceiverWorld world;
    world.bob.get_disk().set_atomic_rename(GetParam());
    world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    VirtualFileSystem& disk = world.bob.get_disk();
    if (!disk.get_info("/inbox/map")) continue;
    ++rename_count;
    ASSERT_THAT(disk.open_file("/inbox/map", OpenMode::kWrite).value()->truncate(10), IsOk());
    restart_receiver(world);
    ASSERT_TRUE(world.wait_for_completion());
    EXPECT_THAT(world.list_inbox(), ElementsAre("map"));
    EXPECT_EQ(world.alice.count_events<TransferDataLostEvent>(), 0);
  }
  EXPECT_GT(rename_count, 2);
}

TEST_F(ReceiverStorageTest, PartialFileDeletedAfterAKillAtEveryOperationArrivesAgain) {
  std::size_t deletion_count = 0;
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    ReceiverWorld world;
    const TransferId id = world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    if (!world.bob.get_disk().remove_file(get_partial_path(kReceiveDirectory, id))) continue;
    ++deletion_count;
    world.bob.start();
    ASSERT_TRUE(world.wait_for_completion());
    EXPECT_TRUE(world.has_received("map", 1000));
  }
  EXPECT_GT(deletion_count, 3);
}

TEST_F(ReceiverStorageTest, RestartedSenderLearnsThatItsCancellationIsTooLate) {
  const TransferId id = create_and_send("map", 1000);
  ASSERT_TRUE(wait_for_events<FileReceivedEvent>(bob));
  restart_device(alice);
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  EXPECT_TRUE(wait_for_completion());
  EXPECT_THAT(list_failures(alice), IsEmpty());
}

TEST_F(ReceiverStorageTest, CancellationIsReportedOnlyOnceItIsStored) {
  const TransferId id = interrupt_transfer();
  alice.kill();
  bob.start();
  bob.get_disk().set_read_only(true);
  ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
  EXPECT_FALSE(wait_for_events<TransferFailedEvent>(bob, 1, 10s));
  bob.get_disk().set_read_only(false);
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(bob, 1, 10s));
  restart_device(bob);
  alice.start();
  network.run_for(10s);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ReceiverStorageTest, SenderLearnsOfACancellationOnlyOnceItIsStored) {
  const TransferId id = interrupt_transfer();
  alice.kill();
  bob.start();
  bob.get_disk().set_read_only(true);
  ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
  alice.start();
  network.run_for(10s);
  bob.get_disk().set_read_only(false);
  network.run_for(10s);
  send_file("map");
  network.run_for(10s);
  EXPECT_THAT(list_failures(alice),
              ElementsAre(TransferFailure::kReceiverIoError, TransferFailure::kCancelledByPeer));
}

TEST_F(ReceiverStorageTest, SenderLearnsOfAnExpiryOnlyOnceItIsStored) {
  interrupt_transfer();
  alice.kill();
  bob.get_settings().expiry = 1h;
  bob.start();
  bob.get_disk().set_read_only(true);
  network.run_for(90min);
  alice.start();
  network.run_for(10s);
  bob.get_disk().set_read_only(false);
  network.run_for(10s);
  send_file("map");
  network.run_for(10s);
  EXPECT_THAT(list_failures(alice),
              ElementsAre(TransferFailure::kReceiverIoError, TransferFailure::kExpired));
}

TEST_F(ReceiverStorageTest, SendingAgainGivesUpAFormerDirectoryThatStaysUnreadable) {
  interrupt_transfer();
  bob.get_settings().receive_directory = "/downloads";
  bob.get_disk().set_unreadable_prefix("/inbox");
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  send_file("map");
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 1);
}

TEST_F(ReceiverStorageTest, CancellationDeletesTheBytesOfAnInterruptedMove) {
  for (std::uint64_t operation_index = 0; operation_index < 40; ++operation_index) {
    ReceiverWorld world;
    const TransferId id = world.interrupt_transfer();
    world.bob.get_disk().set_mount_point("/downloads");
    world.bob.get_settings().receive_directory = "/downloads";
    world.bob.start();
    world.crash_receiver(operation_index);
    world.alice.kill();
    world.bob.start();
    ASSERT_THAT(world.bob.get_manager().cancel_transfer(id, world.get_time()), IsOk());
    world.network.run_for(1s);
    ASSERT_THAT(world.bob.get_disk().list_paths(), Each(Not(testing::HasSubstr(".part"))));
  }
}

TEST_F(ReceiverStorageTest, SendersCancellationDoesNotRepeatAFailedRename) {
  const TransferId id = create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  bob.get_disk().set_forbidden_characters("m");
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
  bob.get_disk().set_forbidden_characters("");
  ASSERT_THAT(alice.get_manager().cancel_transfer(id, get_time()), IsOk());
  network.run_for(5s);
  EXPECT_THAT(list_inbox(), IsEmpty());
}

TEST_F(ReceiverStorageTest, ReleasesAPeerWhoseNewHandshakeEndedItsAttempts) {
  create_and_send("map", kFileSize);
  ASSERT_TRUE(wait_for_progress(1));
  set_links_down(true);
  network.run_for(1s);
  ASSERT_TRUE(bob.is_retaining_peer());
  bob.renew_connection(alice);
  network.run_for(1s);
  EXPECT_FALSE(bob.is_retaining_peer());
}

TEST_F(ReceiverStorageTest, ReportsTheRevocationOfASenderThatIsNotConnected) {
  const TransferId id = interrupt_transfer();
  alice.kill();
  bob.start();
  for (const bool is_revoked : {false, true, true}) {
    bob.get_manager().handle_revocations([&](DeviceId /*peer*/) { return is_revoked; });
    network.run_for(1s);
    EXPECT_EQ(list_failures(bob), std::vector(is_revoked ? 1 : 0, TransferFailure::kRevoked));
  }
  EXPECT_EQ(bob.get_manager().get_transfer_status(id, get_time())->state,
            TransferState::kSuspended);
}

TEST_F(ReceiverStorageTest, DeliversALongNameOverTheSmallestMtu) {
  wifi.mtu = lte.mtu = 576;
  wifi.loss_ratio = lte.loss_ratio = 0.2;
  const std::string directory = std::string(219, 'a') + "/";
  const std::string name = directory + directory + directory + std::string(220, 'b');
  create_and_send(name, 1000);
  ASSERT_TRUE(wait_for_completion());
  EXPECT_TRUE(has_received(name, 1000));
}

}  // namespace
}  // namespace roamlink::test
