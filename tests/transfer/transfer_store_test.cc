#include <fmt/format.h>

#include <thread>

#include "platform/transfer_storage/posix_file_system.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "transfer/space_reserve.h"
#include "transfer/stored_rows.h"

namespace roamlink::test {
namespace {

using testing::HasSubstr;

TransferRecord make_record(std::uint64_t index) {
  return {.id = TransferId{mix_bits(index + 1)},
          .peer = "bob",
          .name = std::to_string(index),
          .submission_index = index};
}

StoreChange make_insertion(std::uint64_t count) {
  StoreChange change;
  for (std::uint64_t index = 0; index < count; ++index) {
    change.rows.records.push_back({make_record(index)});
  }
  return change;
}

StoreRows load_rows(VirtualFileSystem& disk) {
  TransferStore store(kRecordDirectory);
  StoreRows rows = store.load_rows(disk).value();
  EXPECT_EQ(store.get_damage_report(), "");
  return rows;
}

/// Stores `count` records, and leaves none of them in the write-ahead log.
void create_database(VirtualFileSystem& disk, std::uint64_t count) {
  TransferStore store(kRecordDirectory);
  ASSERT_THAT(store.commit_change(disk, make_insertion(count)), IsOk());
  store.save_uptime(disk);
}

void remove_copy(VirtualFileSystem& disk) {
  for (const std::string& path : {kDatabaseCopyPath, kDatabaseCopyPath + "-wal"}) {
    ASSERT_THAT(disk.remove_file(path), IsOk());
  }
  ASSERT_THAT(disk.sync_directory(kRecordDirectory), IsOk());
}

/// As `create_database`, on a disk that has no space for the copy.
void create_primary(VirtualFileSystem& disk, std::uint64_t count) {
  create_database(disk, count);
  remove_copy(disk);
}

TEST(TransferStoreTest, LoadCreatesNoFile) {
  VirtualFileSystem disk;
  EXPECT_THAT(load_rows(disk).records, testing::IsEmpty());
  EXPECT_EQ(disk.get_operation_count(), 0);
}

TEST(TransferStoreTest, StoresTheChangesOfConcurrentThreads) {
  constexpr std::uint64_t kThreadCount = 16;
  constexpr std::uint64_t kRecordCount = 320;
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  TransferStore store(directory.get_path());
  const auto commit_records = [&](std::uint64_t first_index) {
    for (std::uint64_t index = first_index; index < kRecordCount; index += kThreadCount) {
      EXPECT_THAT(store.commit_change(file_system, {.rows = {.records = {{make_record(index)}}}}),
                  IsOk());
      if (first_index == 0) store.save_uptime(file_system);
    }
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::uint64_t index = 0; index < kThreadCount; ++index)
    threads[index] = std::jthread(commit_records, index);
  threads.clear();
  EXPECT_EQ(TransferStore(directory.get_path()).load_rows(file_system)->records.size(),
            kRecordCount);
}

TEST(TransferStoreTest, LoadedVersionSurvivesPowerLossAfterKillBeforeSync) {
  VirtualFileSystem disk;
  TransferStore store(kRecordDirectory);
  StoreChange change = make_insertion(1);
  ASSERT_THAT(store.commit_change(disk, change), IsOk());
  TransferRecord& record = change.rows.records[0].record;
  record.acknowledged.size = 1000;
  // The header and the page of two frames: the record and the commit number.
  disk.set_operation_limit(disk.get_operation_count() + 4);
  ASSERT_TRUE(store.commit_changes(disk, {&change, 1}).at(0).error().may_be_committed);
  disk.set_operation_limit(std::nullopt);

  ASSERT_EQ(load_rows(disk).records.at(0).record, record);
  disk.lose_power(0);
  EXPECT_EQ(load_rows(disk).records.at(0).record, record);
}

TEST(TransferStoreTest, CrashAtAnyOperationLeavesAllOfAChangeOrNothing) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const std::size_t count = seed % 3 == 0 ? 90 : 3;
    StoreChange removal{.rows = {.failures = {{{make_record(0).id}}}}};
    for (std::size_t index = 0; index < count; ++index) {
      removal.removed_ids.push_back(make_record(index).id);
    }
    bool is_halted = true;
    for (std::uint64_t operation_count = 0; is_halted; ++operation_count) {
      SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_count));
      VirtualFileSystem disk;
      TransferStore store(kRecordDirectory);
      disk.set_operation_limit(operation_count);
      const bool is_inserted = store.commit_change(disk, make_insertion(count)).has_value();
      if (seed >= 20) store.save_uptime(disk);
      const bool is_removed = store.commit_change(disk, removal).has_value();
      is_halted = disk.is_halted();
      EXPECT_TRUE(is_removed || is_halted);
      // Only the operations on the copy follow the primary's sync, and a commit may omit them.
      VirtualFileSystem synced_disk;
      synced_disk.restore_snapshot(disk.take_snapshot());
      EXPECT_EQ(is_removed, read_stored_rows(synced_disk).failures.size() == 1);
      disk.set_operation_limit(std::nullopt);
      if (seed % 4 != 1) disk.lose_power(seed);

      const StoreRows rows = load_rows(disk);
      const std::pair counts(rows.records.size(), rows.failures.size());
      EXPECT_TRUE(counts == std::pair(0UL, 1UL) ||
                  (!is_removed && counts == std::pair(count, 0UL)) ||
                  (!is_inserted && counts == std::pair(0UL, 0UL)));
      disk.lose_power(0);
      EXPECT_EQ(load_rows(disk).records.size(), rows.records.size());
    }
  }
}

TEST(TransferStoreTest, DamagedPageIsReportedAndLosesOnlyItsOwnRows) {
  constexpr std::uint64_t kCount = 200;
  constexpr std::uint64_t kPageSize = 1024;
  VirtualFileSystem original;
  create_primary(original, kCount);
  std::size_t total_loss_count = 0;
  for (std::uint64_t offset = 0; offset < original.get_info(kDatabasePath)->size;
       offset += kPageSize) {
    SCOPED_TRACE(offset);
    VirtualFileSystem disk;
    disk.restore_snapshot(original.take_snapshot());
    ASSERT_THAT(write_durably(disk, kDatabasePath, offset, Bytes(kPageSize, 0x55)), IsOk());
    TransferStore store(kRecordDirectory);
    const StoreRows rows = store.load_rows(disk).value();
    for (const StoredTransferRecord& stored : rows.records) {
      EXPECT_EQ(stored.record, make_record(stored.record.submission_index));
    }
    if (rows.records.size() < kCount) {
      EXPECT_THAT(store.get_damage_report(),
                  HasSubstr(fmt::format(" {} transfers were recovered", rows.records.size())));
      EXPECT_NE(disk.find_node(kDatabasePath + ".damaged"), nullptr);
    }
    total_loss_count += rows.records.size() < kCount - 15 ? 1 : 0;
    EXPECT_THAT(store.commit_change(disk, make_insertion(kCount)), IsOk());
    EXPECT_EQ(load_rows(disk).records.size(), kCount);
  }
  EXPECT_LE(total_loss_count, 3);  // The two pages of the schema, and the root of the table.
}

TEST(TransferStoreTest, ChangedByteLosesOneRowThroughACrashAtAnyOperation) {
  VirtualFileSystem original;
  create_primary(original, 3);
  Bytes content(original.get_info(kDatabasePath)->size);
  original.find_node(kDatabasePath)->content.read(0, content);
  const std::size_t offset = as_string_view(content).find("bob1");
  bool is_halted = true;
  for (std::uint64_t operation_count = 0; is_halted; ++operation_count) {
    VirtualFileSystem disk;
    disk.restore_snapshot(original.take_snapshot());
    ASSERT_THAT(write_durably(disk, kDatabasePath, offset, as_byte_view("r")), IsOk());
    disk.set_operation_limit(disk.get_operation_count() + operation_count);
    std::ignore = TransferStore(kRecordDirectory).load_rows(disk);
    is_halted = disk.is_halted();
    disk.set_operation_limit(std::nullopt);
    disk.lose_power(operation_count % 4);
    EXPECT_EQ(TransferStore(kRecordDirectory).load_rows(disk)->records.size(), 2);
  }
}

TEST(TransferStoreTest, TruncatedDatabaseKeepsTheRowsOfItsRemainingPages) {
  VirtualFileSystem disk;
  create_primary(disk, 200);
  const auto file = disk.open_file(kDatabasePath, OpenMode::kWrite).value();
  ASSERT_THAT(file->truncate(file->get_info()->size - 2048), IsOk());
  TransferStore store(kRecordDirectory);
  EXPECT_GE(store.load_rows(disk)->records.size(), 170);
  EXPECT_THAT(store.get_damage_report(), HasSubstr("damaged"));
}

TEST(TransferStoreTest, DamagedDatabaseOnAFullDiskIsRebuiltInTheReserve) {
  constexpr std::uint64_t kCapacity = 8 << 20;
  VirtualFileSystem disk;
  disk.set_capacity(kCapacity);
  create_primary(disk, 200);
  ASSERT_THAT(fill_space_reserve(disk, kRecordDirectory), IsOk());
  ASSERT_THAT(write_durably(disk, kDatabasePath, 10'240, Bytes(1024, 0x55)), IsOk());
  disk.set_capacity(kCapacity - disk.get_free_bytes("/").value());
  TransferStore store(kRecordDirectory);
  const Result<StoreRows> rows = store.load_rows(disk);
  ASSERT_THAT(rows, IsOk());
  EXPECT_GE(rows->records.size(), 170);
  EXPECT_THAT(store.get_damage_report(), HasSubstr("damaged"));
}

TEST(TransferStoreTest, DeletionOfTheLogOfAnOpenDatabaseLosesNoCommit) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  TransferStore store(directory.get_path());
  ASSERT_THAT(store.commit_change(file_system, make_insertion(50)), IsOk());
  ASSERT_TRUE(std::filesystem::remove(directory.get_path() / "transfers.db-wal"));
  ASSERT_THAT(store.commit_change(file_system, {.rows = {.records = {{make_record(50)}}}}), IsOk());
  EXPECT_EQ(TransferStore(directory.get_path()).load_rows(file_system)->records.size(), 51);
}

TEST(TransferStoreTest, ReadErrorIsNoDamage) {
  VirtualFileSystem disk;
  create_primary(disk, 200);
  disk.set_unreadable_offset(kDatabasePath, 10'000);
  TransferStore store(kRecordDirectory);
  EXPECT_THAT(store.load_rows(disk), IsError(ErrorCode::kIo, "unreadable"));
  EXPECT_FALSE(store.commit_change(disk, make_insertion(1)));
  disk.set_unreadable_offset(kDatabasePath, 1 << 30);
  EXPECT_EQ(load_rows(disk).records.size(), 200);
}

TEST(TransferStoreTest, DatabaseOfANewerReleaseIsKept) {
  VirtualFileSystem disk;
  create_database(disk, 1);
  constexpr std::uint64_t kUserVersionOffset = 63;
  constexpr std::uint64_t kApplicationIdOffset = 71;
  for (const std::uint64_t offset : {kUserVersionOffset, kApplicationIdOffset}) {
    ASSERT_THAT(write_durably(disk, kDatabasePath, offset, Bytes{2}), IsOk());
  }
  EXPECT_THAT(TransferStore(kRecordDirectory).load_rows(disk),
              IsError(ErrorCode::kUnsupportedVersion, "newer release"));
  ASSERT_THAT(write_durably(disk, kDatabasePath, kUserVersionOffset, Bytes{1}), IsOk());
  EXPECT_EQ(load_rows(disk).records.size(), 1);
}

}  // namespace
}  // namespace roamlink::test
