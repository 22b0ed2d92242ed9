#include <fmt/format.h>

#include "transfer/receiver_world.h"

namespace roamlink::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// Bob has started once with a card mounted at `mount_point`.
class CardWorld : public ReceiverWorld {
 public:
  explicit CardWorld(std::string mount_point = kReceiveDirectory)
      : mount_point_(std::move(mount_point)) {
    std::ignore = bob.get_disk().create_directory(kReceiveDirectory, {});
    mount_empty_card();
    EXPECT_THAT(bob.get_disk().sync_directory("/"), IsOk());
    EXPECT_THAT(bob.get_disk().sync_directory(kReceiveDirectory), IsOk());
    restart_device(bob);
    network.run_for(1s);
  }

  void unmount_card() {
    move_directory(mount_point_, "/card");
    bob.get_disk().set_mount_point("");
    EXPECT_THAT(bob.get_disk().create_directory(mount_point_, {}), IsOk());
  }

  void mount_empty_card() {
    std::ignore = bob.get_disk().create_directory(mount_point_, {});
    bob.get_disk().set_mount_point(mount_point_);
  }

  /// Expects that the mount hides nothing.
  void mount_card() {
    EXPECT_THAT(bob.get_disk().list_directory(mount_point_).value(), IsEmpty());
    move_directory("/card", mount_point_);
    EXPECT_THAT(bob.get_disk().sync_directory(mount_point_), IsOk());
    bob.get_disk().set_mount_point(mount_point_);
  }

  /// Creates the file that Bob's failure event names.
  void create_identity_file() {
    const std::string message = bob.get_events<TransferFailedEvent>().back().message;
    const std::size_t begin = message.find(mount_point_ + "/.roamlink-");
    const std::string path = message.substr(begin, message.find(' ', begin) - begin);
    EXPECT_TRUE(bob.get_disk().open_file(path, OpenMode::kWrite));
  }

  void expect_delivery(std::size_t expected_loss_count, const std::string& name = "map") {
    ASSERT_TRUE(wait_for_events<TransferCompletedEvent>(alice, 1, 20s));
    EXPECT_TRUE(has_received(name, kFileSize));
    EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), expected_loss_count);
    EXPECT_THAT(list_failures(alice), IsEmpty());
  }

 private:
  std::string mount_point_;
};

class ReceiveDirectoryTest : public CardWorld, public testing::Test {};

TEST_F(ReceiveDirectoryTest, FileResumesAfterALateMount) {
  interrupt_transfer();
  unmount_card();
  bob.start();
  network.run_for(1h);
  EXPECT_THAT(list_failures(bob), ElementsAre(TransferFailure::kReceiverIoError));
  mount_card();
  expect_delivery(/*expected_loss_count=*/0);
}

TEST_F(ReceiveDirectoryTest, FirstFileWaitsForTheMount) {
  unmount_card();
  restart_device(bob);
  create_and_send("map", kFileSize);
  network.run_for(1h);
  ASSERT_THAT(list_failures(bob), ElementsAre(TransferFailure::kReceiverIoError));
  EXPECT_THAT(bob.get_events<TransferFailedEvent>().back().message, HasSubstr("not mounted"));
  mount_card();
  expect_delivery(/*expected_loss_count=*/0);
}

TEST_F(ReceiveDirectoryTest, LongQueueWaitsForTheMount) {
  constexpr std::size_t kFileCount = kMaxActiveTransfersPerPeer + 8;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    create_and_send(std::to_string(index), kFileSize);
  }
  ASSERT_TRUE(wait_for_progress(kFileSize / 4));
  bob.kill();
  unmount_card();
  bob.start();
  const std::size_t completed_count = alice.count_events<TransferCompletedEvent>();
  network.run_for(1min);
  EXPECT_EQ(alice.count_events<TransferCompletedEvent>(), completed_count);
  mount_card();
  ASSERT_TRUE(wait_for_completion(kFileCount));
  for (std::size_t index = 0; index < kFileCount; ++index) {
    EXPECT_TRUE(has_received(std::to_string(index), kFileSize));
  }
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), 0);
}

TEST_F(ReceiveDirectoryTest, FileThatWaitsForTheMountCanBeCancelled) {
  unmount_card();
  const TransferId id = create_and_send("map", kFileSize);
  network.run_for(10s);
  ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice, 1, 10s));
  EXPECT_THAT(list_failures(alice), ElementsAre(TransferFailure::kCancelledByPeer));
}

TEST_F(ReceiveDirectoryTest, CancellationOfAWaitingFileIsReportedOnlyOnceItIsStored) {
  unmount_card();
  const TransferId id = create_and_send("map", kFileSize);
  network.run_for(10s);
  bob.get_disk().set_read_only(true);
  ASSERT_THAT(bob.get_manager().cancel_transfer(id, get_time()), IsOk());
  Result<void> synced;
  bob.get_manager().request_sync([&](Result<void> result) { synced = std::move(result); });
  network.run_for(10s);
  EXPECT_THAT(synced, IsError(ErrorCode::kIo, "read-only"));
  EXPECT_THAT(list_failures(bob), Each(TransferFailure::kReceiverIoError));
  EXPECT_THAT(list_failures(alice), Each(TransferFailure::kReceiverIoError));
  bob.get_disk().set_read_only(false);
  network.run_for(10s);
  EXPECT_EQ(list_failures(bob).back(), TransferFailure::kCancelled);
}

TEST(UndecidedRenameTest, DeliveredFileIsNeverReportedAsCancelledOrExpired) {
  for (const bool is_replaced : {false, true}) {
    for (const bool cancels : {false, true}) {
      for (std::uint64_t operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
        SCOPED_TRACE(fmt::format("{}, {}, operation {}", is_replaced, cancels, operation_index));
        CardWorld world;
        const TransferId id = world.create_and_send("map", 1000);
        if (!world.crash_receiver(operation_index)) break;
        if (world.bob.get_disk().find_node("/inbox/map") == nullptr) continue;
        world.alice.kill();
        world.unmount_card();
        if (is_replaced) world.mount_empty_card();
        world.bob.get_settings().expiry = 1min;
        world.bob.start();
        world.network.run_for(1s);
        if (cancels) std::ignore = world.bob.get_manager().cancel_transfer(id, world.get_time());
        world.network.run_for(90s);
        if (!is_replaced) world.mount_card();
        world.network.run_for(10s);
        if (world.bob.count_events<FileReceivedEvent>() > 0) {
          EXPECT_THAT(list_failures(world.bob), IsEmpty());
          continue;
        }
        EXPECT_TRUE(is_replaced);
        ASSERT_THAT(list_failures(world.bob), ElementsAre(TransferFailure::kReceiverIoError));
        EXPECT_THAT(world.bob.get_events<TransferFailedEvent>().back().message,
                    HasSubstr("may have been delivered"));
      }
    }
  }
}

TEST(NewReceiveDirectoryTest, ItsMountIsExpectedFromTheFirstStart) {
  ReceiverWorld world;
  VirtualFileSystem& disk = world.bob.get_disk();
  ASSERT_THAT(disk.create_directory("/card", {}), IsOk());
  disk.set_mount_point("/card");
  world.bob.get_settings().receive_directory = "/card/inbox";
  ReceiverWorld::restart_device(world.bob);
  world.network.run_for(1s);
  EXPECT_THAT(disk.list_directory("/card/inbox").value_or(std::vector<std::string>()),
              ElementsAre(EndsWith(".identity")));
  world.move_directory("/card/inbox", "/detached");
  disk.set_mount_point("");
  world.create_and_send("map", 1000);
  EXPECT_FALSE(world.wait_for_completion());
  EXPECT_THAT(disk.list_directory("/card").value(), IsEmpty());
}

TEST_F(ReceiveDirectoryTest, FileStartsAgainAtOnceOnAnotherCard) {
  interrupt_transfer();
  unmount_card();
  mount_empty_card();
  bob.start();
  expect_delivery(/*expected_loss_count=*/1);
  EXPECT_THAT(list_inbox(), ElementsAre(EndsWith(".identity"), "map"));
}

TEST_F(ReceiveDirectoryTest, IdentityFileGivesUpTheCardUntilItReturns) {
  interrupt_transfer();
  unmount_card();
  bob.start();
  ASSERT_TRUE(wait_for_events<TransferFailedEvent>(bob));
  create_identity_file();
  expect_delivery(/*expected_loss_count=*/1);
  EXPECT_THAT(list_inbox(), ElementsAre("map"));

  ASSERT_THAT(bob.get_disk().remove_file("/inbox/map"), IsOk());
  mount_card();
  create_and_send("first", 10);
  ASSERT_TRUE(wait_for_completion(2));
  unmount_card();
  create_and_send("second", 10);
  EXPECT_FALSE(wait_for_completion(3));
}

TEST_F(ReceiveDirectoryTest, CopyOfTheCardNeedsNoMount) {
  interrupt_transfer();
  bob.get_disk().set_mount_point("");
  bob.start();
  expect_delivery(/*expected_loss_count=*/0);
}

TEST_F(ReceiveDirectoryTest, UnmountAfterACrashAtEveryOperationCausesNoSecondCopy) {
  for (const bool is_atomic : {true, false}) {
    for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
      SCOPED_TRACE(fmt::format("atomic {}, operation {}", is_atomic, operation_index));
      CardWorld world;
      world.bob.get_disk().set_atomic_rename(is_atomic);
      world.create_and_send("map", kFileSize);
      if (!world.crash_receiver(operation_index)) break;
      world.unmount_card();
      world.bob.start();
      world.network.run_for(20s);
      world.mount_card();
      world.expect_delivery(/*expected_loss_count=*/0);
      EXPECT_EQ(world.bob.get_disk().find_node("/inbox/map (1)"), nullptr);
    }
  }
}

TEST(MountedSubdirectoryTest, FileArrivesOnceAfterAPowerLossAtEveryOperation) {
  for (const bool is_mounted_late : {false, true}) {
    for (std::uint64_t operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
      SCOPED_TRACE(fmt::format("late mount {}, operation {}", is_mounted_late, operation_index));
      CardWorld world("/inbox/photos");
      VirtualFileSystem& disk = world.bob.get_disk();
      if (is_mounted_late) disk.set_mount_point("");
      const TransferId id = world.create_and_send("photos/day/map", CardWorld::kFileSize);
      ASSERT_TRUE(world.wait_for_progress(1));
      EXPECT_EQ(disk.get_info(get_partial_path("/inbox", id)).has_value(), is_mounted_late);
      world.mount_empty_card();
      if (!world.crash_receiver(operation_index)) break;
      disk.lose_power(operation_index % 3);
      world.bob.start();
      world.expect_delivery(/*expected_loss_count=*/0, "photos/day/map");
      EXPECT_THAT(disk.list_directory("/inbox/photos/day").value(), ElementsAre("map"));
      EXPECT_THAT(disk.list_paths(), Each(Not(HasSubstr(".roamlink-" + to_string(id)))));
    }
  }
}

TEST(MountedSubdirectoryTest, OnlyItsFilesWaitForTheMount) {
  CardWorld world("/inbox/photos");
  world.create_and_send("photos/first", 10);
  ASSERT_TRUE(world.wait_for_completion());
  world.unmount_card();
  world.create_and_send("photos/second", 10);
  world.create_and_send("photos2/note", 10);
  EXPECT_FALSE(world.wait_for_completion(3));
  EXPECT_TRUE(world.has_received("photos2/note", 10));
  world.mount_card();
  EXPECT_TRUE(world.wait_for_completion(3));
}

TEST(MountedSubdirectoryTest, FilesThatWaitForTheMountBlockNoOthers) {
  constexpr std::size_t kPhotoCount = 1000;
  constexpr std::size_t kNoteCount = 100;
  CardWorld world("/inbox/photos");
  world.create_and_send("photos/first", 10);
  ASSERT_TRUE(world.wait_for_completion());
  world.unmount_card();
  for (std::size_t index = 0; index < kPhotoCount; ++index) {
    world.create_and_send(fmt::format("photos/{}", index), 10);
  }
  world.network.run_for(10s);
  for (std::size_t index = 0; index < kNoteCount; ++index) {
    world.create_and_send(fmt::format("notes/{}", index), 10);
  }
  EXPECT_TRUE(world.wait_for_events<TransferCompletedEvent>(world.alice, 1 + kNoteCount, 3s));
  world.network.run_for(1min);
  // The rest of the queue was not offered, so it counts towards no quota.
  EXPECT_EQ(list_failures(world.bob).size(), kMaxActiveTransfersPerPeer);
  world.mount_card();
  EXPECT_TRUE(world.wait_for_completion(1 + kNoteCount + kPhotoCount));
  EXPECT_THAT(list_failures(world.alice), IsEmpty());
}

TEST(QueueBehindPartialFilesTest, ReceiverWithoutADirectoryRefusesNoQueuedFile) {
  ReceiverWorld world;
  for (std::size_t index = 0; index < kMaxActiveTransfersPerPeer; ++index) {
    world.create_and_send(fmt::format("photos/{}", index), ReceiverWorld::kFileSize);
  }
  world.create_and_send("notes/0", 10);
  ASSERT_TRUE(world.wait_for_progress(ReceiverWorld::kFileSize / 4));
  world.restart_device(world.bob,
                       [](TransferSettings& settings) { settings.receive_directory.clear(); });
  world.network.run_for(1min);
  EXPECT_THAT(list_failures(world.alice), IsEmpty());
}

/// What a user does to the receive directory while the receiver is down.
enum class Change : std::uint8_t { kDelete, kDeleteHiddenFiles, kRestoreBackup, kRename };

class ChangedDirectoryTest : public testing::TestWithParam<Change> {};

TEST_P(ChangedDirectoryTest, CompletionIsTrueAfterACrashAtEveryOperation) {
  for (std::uint64_t operation_index = 0; !HasFailure(); ++operation_index) {
    SCOPED_TRACE(fmt::format("operation {}", operation_index));
    CardWorld world;
    VirtualFileSystem& disk = world.bob.get_disk();
    const std::string identity_path = "/inbox/" + world.list_inbox().at(0);
    const TransferId id = world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    std::string path = "/inbox/map";
    if (GetParam() == Change::kRename) {
      world.move_directory("/inbox", "/downloads");
      ASSERT_THAT(disk.sync_directory("/"), IsOk());
      world.bob.get_settings().receive_directory = "/downloads";
      path = "/downloads/map";
    } else if (GetParam() == Change::kDeleteHiddenFiles) {
      for (const std::string& name : world.list_inbox()) {
        if (name.starts_with('.')) std::ignore = disk.remove_file("/inbox/" + name);
      }
    } else {
      world.move_directory("/inbox", "/old");
      world.mount_empty_card();
    }
    if (GetParam() == Change::kRestoreBackup) {
      disk.put_file(identity_path, {});
      disk.put_file("/inbox/map", SparseContent(1, 1000));
      path = "/inbox/map (1)";
    }
    world.bob.start();
    const auto status = world.bob.get_manager().get_transfer_status(id, world.get_time());
    if (status && status->state == TransferState::kCompleted) continue;
    world.network.run_for(20s);
    if (!list_failures(world.alice).empty()) {
      EXPECT_NE(GetParam(), Change::kRename);
      EXPECT_THAT(world.bob.get_events<TransferFailedEvent>().back().message,
                  HasSubstr("the next attempt receives the file again"));
      world.send_file("map");
    }
    ASSERT_TRUE(world.wait_for_completion());
    EXPECT_EQ(disk.get_durable_matching_size(path, 1000), 1000);
    ASSERT_EQ(world.bob.count_events<FileReceivedEvent>(), 1);
    EXPECT_EQ(world.bob.get_events<FileReceivedEvent>().back().path, path);
  }
}

INSTANTIATE_TEST_SUITE_P(EachChange, ChangedDirectoryTest,
                         testing::Values(Change::kDelete, Change::kDeleteHiddenFiles,
                                         Change::kRestoreBackup, Change::kRename));

/// The names that a file has after a release without intent markers was killed at its rename.
enum class LegacyNames : std::uint8_t { kPartial, kFinal, kMoved, kLost };

class LegacyRenameTest : public ReceiverWorld, public testing::TestWithParam<LegacyNames> {};

TEST_P(LegacyRenameTest, FileArrivesOnce) {
  const TransferId id = interrupt_transfer();
  VirtualFileSystem& disk = bob.get_disk();
  TransferRecord record = take_stored_records(bob).at(0).record;
  const std::string partial_path = get_partial_path(kReceiveDirectory, id);
  disk.put_file(partial_path, SparseContent(kFileSize, kFileSize));
  record.acknowledged =
      hash_prefix(*disk.open_file(partial_path, OpenMode::kRead).value(), kFileSize)->get_digest();
  record.phase = RecordPhase::kPublishing;
  record.stored_name = "map";
  record.source_stamp = disk.get_info(kReceiveDirectory)->inode;
  if (GetParam() == LegacyNames::kMoved)
    record.rename_mount_id = disk.get_mount_id(kReceiveDirectory);
  if (GetParam() != LegacyNames::kPartial) {
    const char* path = GetParam() == LegacyNames::kFinal ? "/inbox/map" : "/archived";
    ASSERT_THAT(disk.rename_file(partial_path, path), IsOk());
  }
  put_legacy_record(disk, record);
  bob.start();
  if (GetParam() == LegacyNames::kLost) {
    ASSERT_TRUE(wait_for_events<TransferFailedEvent>(alice));
    send_file("map");
  }
  ASSERT_TRUE(wait_for_completion());
  EXPECT_EQ(bob.count_events<FileReceivedEvent>(), 1);
  EXPECT_EQ(has_received("map", kFileSize), GetParam() != LegacyNames::kMoved);
  EXPECT_EQ(list_inbox().size(), GetParam() == LegacyNames::kMoved ? 0 : 1);
  EXPECT_EQ(alice.count_events<TransferDataLostEvent>(), GetParam() == LegacyNames::kLost ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(EachState, LegacyRenameTest,
                         testing::Values(LegacyNames::kPartial, LegacyNames::kFinal,
                                         LegacyNames::kMoved, LegacyNames::kLost));

TEST(LostDatabaseTest, HiddenFilesOfACrashAtEveryOperationFailNoTransfer) {
  for (std::uint64_t operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
    SCOPED_TRACE(operation_index);
    ReceiverWorld world;
    world.create_and_send("map", 1000);
    if (!world.crash_receiver(operation_index)) break;
    world.move_directory("/state/transfers", "/lost");
    world.bob.start();
    EXPECT_TRUE(world.wait_for_completion());
    EXPECT_TRUE(world.has_received("map", 1000));
    EXPECT_THAT(list_failures(world.alice), IsEmpty());
  }
}

TEST(NonAtomicRenameTest, PowerLossAtEveryOperationLosesNoFile) {
  std::size_t loss_count = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    for (std::uint64_t operation_index = 0; !testing::Test::HasFailure(); ++operation_index) {
      SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_index));
      ReceiverWorld world;
      world.bob.get_disk().set_atomic_rename(false);
      world.create_and_send("photos/map", 1000);
      if (!world.crash_receiver(operation_index)) break;
      world.bob.get_disk().lose_power(seed);
      world.bob.start();
      ASSERT_TRUE(world.wait_for_completion());
      EXPECT_TRUE(world.has_received("photos/map", 1000));
      EXPECT_THAT(world.bob.get_disk().list_directory("/inbox/photos").value(), ElementsAre("map"));
      loss_count += world.bob.count_events<TransferDataLostEvent>();
    }
  }
  EXPECT_GT(loss_count, 0);
}

}  // namespace
}  // namespace roamlink::test
