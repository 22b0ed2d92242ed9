#include <fmt/format.h>

#include "platform/transfer_storage/posix_file_system.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"
#include "transfer/space_reserve.h"
#include "transfer/sqlite_connection.h"
#include "transfer/store_tables.h"
#include "transfer/stored_rows.h"

namespace roamlink::test {
namespace {

using testing::HasSubstr;

const std::array kDatabaseFilePaths{kDatabasePath, kDatabasePath + "-wal", kDatabaseCopyPath,
                                    kDatabaseCopyPath + "-wal"};

StoreChange make_change(std::uint64_t first_index, std::uint64_t count = 1) {
  StoreChange change;
  for (std::uint64_t index = first_index; index < first_index + count; ++index) {
    change.rows.records.push_back({{.id = TransferId{mix_bits(index + 1)},
                                    .peer = "bob",
                                    .name = std::to_string(index),
                                    .submission_index = index}});
  }
  return change;
}

Bytes read_file(VirtualFileSystem& disk, const std::string& path) {
  Bytes content(disk.get_info(path)->size);
  disk.find_node(path)->content.read(0, content);
  return content;
}

/// `store_` has records 1 to 63. The logs hold the last four, and the removal of record 0.
class DatabaseRepairTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kEndIndex = 64;

  DatabaseRepairTest() {
    EXPECT_THAT(store_.commit_change(disk_, make_change(0, 60)), IsOk());
    store_.save_uptime(disk_);
    for (std::uint64_t index = 60; index < kEndIndex; ++index) {
      EXPECT_THAT(store_.commit_change(disk_, make_change(index)), IsOk());
    }
    EXPECT_THAT(store_.commit_change(disk_, {.removed_ids = {TransferId{mix_bits(1)}}}), IsOk());
  }

  static void expect_records(VirtualFileSystem& disk, std::uint64_t end_index = kEndIndex) {
    const Result<StoreRows> rows = TransferStore(kRecordDirectory).load_rows(disk);
    ASSERT_THAT(rows, IsOk());
    EXPECT_EQ(compute_rows_checksum({.records = rows->records}),
              compute_rows_checksum(make_change(1, end_index - 1).rows))
        << rows->records.size() << " records";
  }

  void remove_files(std::span<const std::string> paths) {
    for (const std::string& path : paths) ASSERT_THAT(disk_.remove_file(path), IsOk());
    ASSERT_THAT(disk_.sync_directory(kRecordDirectory), IsOk());
  }

  void remove_copy() { remove_files(std::span(kDatabaseFilePaths).last(2)); }

  void fill_disk() {
    constexpr std::uint64_t kCapacity = 1 << 30;
    std::ignore = fill_space_reserve(disk_, kRecordDirectory);
    disk_.set_capacity(kCapacity);
    disk_.set_capacity(kCapacity - disk_.get_free_bytes("/").value());
  }

  void execute_sql(const std::string& sql) {
    ASSERT_THAT(SqliteConnection::open(disk_, kDatabasePath).value()->execute_script(sql), IsOk());
  }

  VirtualFileSystem disk_;
  TransferStore store_{kRecordDirectory};
};

TEST_F(DatabaseRepairTest, DamageAnywhereInOneFileLosesNothingAndIsRepaired) {
  constexpr std::uint64_t kBlockSize = 1024;
  for (const std::string& path : kDatabaseFilePaths) {
    for (std::uint64_t offset = 0; offset < disk_.get_info(path)->size; offset += kBlockSize) {
      SCOPED_TRACE(fmt::format("{} at {}", path, offset));
      VirtualFileSystem disk;
      disk.restore_snapshot(disk_.take_snapshot());
      ASSERT_THAT(write_durably(disk, path, offset, Bytes(kBlockSize)), IsOk());
      expect_records(disk);
      ASSERT_THAT(
          disk.remove_file(path.starts_with(kDatabaseCopyPath) ? kDatabasePath : kDatabaseCopyPath),
          IsOk());
      expect_records(disk);
    }
  }
}

TEST_F(DatabaseRepairTest, MissingOrUnreadableFileLosesNothing) {
  for (const std::string& path : kDatabaseFilePaths) {
    for (const bool is_missing : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, missing {}", path, is_missing));
      VirtualFileSystem disk;
      disk.restore_snapshot(disk_.take_snapshot());
      disk.set_unreadable_offset(path, 100);
      if (is_missing) std::ignore = disk.remove_file(path);
      expect_records(disk);
    }
  }
}

TEST_F(DatabaseRepairTest, RepairSurvivesACrashAtAnyOperation) {
  for (const std::string& path : kDatabaseFilePaths) {
    bool is_halted = true;
    for (std::uint64_t operation_count = 0; is_halted; ++operation_count) {
      SCOPED_TRACE(fmt::format("{}, operation {}", path, operation_count));
      VirtualFileSystem disk;
      disk.restore_snapshot(disk_.take_snapshot());
      ASSERT_THAT(write_durably(disk, path, 0, Bytes(4096)), IsOk());
      disk.set_operation_limit(disk.get_operation_count() + operation_count);
      std::ignore = TransferStore(kRecordDirectory).load_rows(disk);
      is_halted = disk.is_halted();
      disk.set_operation_limit(std::nullopt);
      disk.lose_power(operation_count % 4);
      expect_records(disk);
    }
  }
}

TEST_F(DatabaseRepairTest, DifferentDamageInBothFilesLosesNothing) {
  for (const auto& [path, name] :
       {std::pair(kDatabasePath, "bob17"), {kDatabaseCopyPath, "bob18"}}) {
    store_.save_uptime(disk_);
    const std::size_t offset = as_string_view(read_file(disk_, path)).rfind(name);
    disk_.invert_byte(path, offset);
  }
  expect_records(disk_);
}

TEST_F(DatabaseRepairTest, DamagedSchemaVersionIsNoNewerRelease) {
  remove_copy();
  disk_.invert_byte(kDatabasePath, 62);
  expect_records(disk_);
}

TEST_F(DatabaseRepairTest, DamagedHeaderOrSchemaOfTheOnlyFileNeverBlocksTheStore) {
  store_.save_uptime(disk_);
  remove_copy();
  const std::size_t column_offset =
      as_string_view(read_file(disk_, kDatabasePath)).find("sequence");
  for (const std::size_t offset : {16UL, 18UL, 19UL, 20UL, 28UL, 47UL, 59UL, column_offset}) {
    SCOPED_TRACE(offset);
    VirtualFileSystem disk;
    disk.restore_snapshot(disk_.take_snapshot());
    disk.invert_byte(kDatabasePath, offset);
    EXPECT_THAT(TransferStore(kRecordDirectory).commit_change(disk, make_change(0)), IsOk());
  }
}

TEST_F(DatabaseRepairTest, InvalidStatementIsNoDamage) {
  EXPECT_THAT(SqliteConnection::open(disk_, kDatabasePath).value()->execute("SELECT FROM"),
              IsError(ErrorCode::kIo, "syntax error"));
}

TEST_F(DatabaseRepairTest, FilesThatAreDeletedFromAFullDiskAreWrittenFromMemory) {
  std::uint64_t end_index = kEndIndex;
  for (unsigned mask = 1; mask < 1U << kDatabaseFilePaths.size(); ++mask) {
    SCOPED_TRACE(mask);
    disk_.set_capacity(1 << 30);
    store_.save_uptime(disk_);
    ASSERT_THAT(store_.commit_change(disk_, make_change(end_index++)), IsOk());
    for (std::size_t index = 0; index < kDatabaseFilePaths.size(); ++index) {
      if ((mask >> index & 1U) != 0) remove_files({&kDatabaseFilePaths.at(index), 1});
    }
    fill_disk();
    ASSERT_THAT(store_.commit_change(disk_, make_change(end_index++)), IsOk());
    EXPECT_THAT(store_.get_damage_report(), HasSubstr("no transfer is lost"));
    VirtualFileSystem disk;
    disk.restore_snapshot(disk_.take_snapshot());
    expect_records(disk, end_index);
  }
}

TEST_F(DatabaseRepairTest, SubmissionsFitAlthoughAnotherProgramTakesAllFreedSpace) {
  constexpr std::uint64_t kSubmissionCount = 1000;
  store_.keep_space_reserve(disk_);
  store_.save_uptime(disk_);
  disk_.set_capacity(0);
  TransferStore store(kRecordDirectory);
  for (std::uint64_t index = kEndIndex; index < kEndIndex + kSubmissionCount; index += 20) {
    StoreChange change = make_change(index, 20);
    change.priority = ChangePriority::kNewOutgoingTransfer;
    ASSERT_THAT(store.commit_change(disk_, change), IsOk());
  }
  disk_.lose_power(0);
  expect_records(disk_, kEndIndex + kSubmissionCount);
}

TEST_F(DatabaseRepairTest, NoIncomingTransferStartsInTheFreedSpaceOfTheReserve) {
  store_.keep_space_reserve(disk_);
  fill_disk();
  ASSERT_TRUE(release_reserved_space(disk_, kRecordDirectory, ChangePriority::kUpdate));
  disk_.put_file("/filler", SparseContent(1, 1));
  std::array changes{make_change(0), make_change(kEndIndex)};
  changes[0].priority = ChangePriority::kNewIncomingTransfer;
  const std::vector<CommitResult> results = store_.commit_changes(disk_, changes);
  EXPECT_FALSE(results[0]);
  EXPECT_TRUE(results[1]);
  disk_.set_capacity(1 << 30);
  EXPECT_THAT(store_.commit_change(disk_, changes[0]), IsOk());
}

TEST_F(DatabaseRepairTest, ReserveNeedsNoSpaceBeyondItsOwn) {
  constexpr std::uint64_t kCapacity = 1 << 30;
  disk_.set_capacity(kCapacity);
  disk_.set_capacity(kCapacity - disk_.get_free_bytes("/").value() + (2 << 20));
  store_.keep_space_reserve(disk_);
  EXPECT_NE(disk_.find_node(kRecordDirectory + "/reserve-7"), nullptr);
}

TEST_F(DatabaseRepairTest, BackupThatOverwritesTheOpenFilesUndoesNoCommit) {
  const VirtualFileSystem::Snapshot backup = disk_.take_snapshot();
  ASSERT_THAT(store_.commit_change(disk_, make_change(kEndIndex, 20)), IsOk());
  for (const std::string& path : kDatabaseFilePaths) disk_.put_file(path, backup.at(path).content);
  store_.save_uptime(disk_);
  expect_records(disk_, kEndIndex + 20);
}

TEST_F(DatabaseRepairTest, CommitsAfterARestartDoNotFollowTheFramesOfAFailedSync) {
  const std::string log_path = kDatabasePath + "-wal";
  const Bytes synced_log = read_file(disk_, log_path);
  disk_.set_operation_limit(disk_.get_operation_count() + 4);
  const StoreChange change = make_change(1);
  ASSERT_TRUE(store_.commit_changes(disk_, {&change, 1}).at(0).error().may_be_committed);
  disk_.set_operation_limit(std::nullopt);
  const Bytes cached_log = read_file(disk_, log_path);
  ASSERT_THAT(TransferStore(kRecordDirectory).commit_change(disk_, make_change(kEndIndex)), IsOk());

  // Linux never writes the bytes of the failed sync, unless they are modified again.
  Bytes log = read_file(disk_, log_path);
  const auto begin = std::ranges::mismatch(cached_log, synced_log).in1 - cached_log.begin();
  ASSERT_LT(begin, std::ssize(cached_log));
  if (std::equal(log.begin() + begin, log.begin() + begin + 24, cached_log.begin() + begin)) {
    log.at(begin) ^= 0xff;
  }
  put_bytes(disk_, log_path, log);
  remove_copy();
  disk_.lose_power(0);
  expect_records(disk_, kEndIndex + 1);
}

TEST_F(DatabaseRepairTest, ChangesOfRelease040PrevailOverTheCopy) {
  for (const char* sql : {"", "DROP TABLE latest_commit"}) {
    ASSERT_THAT(TransferStore(kRecordDirectory).commit_change(disk_, make_change(0)), IsOk());
    execute_sql(fmt::format("DELETE FROM transfers WHERE submission_index = 0; {}", sql));
    expect_records(disk_);
    remove_files({&kDatabasePath, 1});
    expect_records(disk_);
  }
}

TEST_F(DatabaseRepairTest, CopyThatRelease040LeftOutdatedDoesNotReplaceADamagedPrimary) {
  store_.save_uptime(disk_);
  StoreChange change = make_change(kEndIndex, 2);
  for (StoredTransferRecord& stored : change.rows.records) stored.save_uptime = 1s;
  change.rows.records.back().record.name = "damaged";
  const StoreChange removal{.removed_ids = {TransferId{mix_bits(1)}}};
  ASSERT_THAT(store_.commit_change(disk_, make_change(0)), IsOk());
  {
    const auto connection = SqliteConnection::open(disk_, kDatabasePath).value();
    ASSERT_THAT(apply_change(*connection, change), IsOk());
    ASSERT_THAT(apply_change(*connection, removal), IsOk());
    ASSERT_THAT(connection->write_checkpoint(), IsOk());
  }
  remove_files({&kDatabaseFilePaths.at(1), 1});
  disk_.invert_byte(kDatabasePath, as_string_view(read_file(disk_, kDatabasePath)).find("damaged"));

  StoreRows expected = make_change(1, kEndIndex).rows;
  expected.records.back().save_uptime = 1s;
  TransferStore store(kRecordDirectory);
  EXPECT_EQ(compute_rows_checksum({.records = store.load_rows(disk_).value().records}),
            compute_rows_checksum(expected));
  EXPECT_THAT(store.get_damage_report(), HasSubstr("64 transfers were recovered"));
  EXPECT_NE(disk_.find_node(kDatabasePath + ".damaged"), nullptr);
}

TEST_F(DatabaseRepairTest, CommitFailsWhileTheStateDirectoryIsUnmounted) {
  disk_.set_mount_point("/state");
  TransferStore store(kRecordDirectory);
  ASSERT_THAT(store.load_rows(disk_), IsOk());
  const auto move_files = [&](const std::string& source_suffix, const std::string& target_suffix) {
    for (const std::string& path : kDatabaseFilePaths) {
      ASSERT_THAT(disk_.replace_file(path + source_suffix, path + target_suffix), IsOk());
    }
  };
  move_files("", ".detached");
  disk_.set_mount_point("");
  EXPECT_THAT(store.commit_change(disk_, make_change(0)), IsError(ErrorCode::kIo, "unmounted"));
  EXPECT_EQ(disk_.find_node(kDatabasePath), nullptr);
  move_files(".detached", "");
  disk_.set_mount_point("/state");
  EXPECT_THAT(store.commit_change(disk_, make_change(kEndIndex)), IsOk());
  expect_records(disk_, kEndIndex + 1);
}

TEST_F(DatabaseRepairTest, DatabaseOfALateMountIsNotOverwritten) {
  for (const bool has_committed : {false, true}) {
    VirtualFileSystem disk;
    TransferStore store(kRecordDirectory);
    ASSERT_THAT(store.load_rows(disk), IsOk());
    if (has_committed) store.keep_space_reserve(disk);
    disk.set_mount_point(kRecordDirectory);
    for (const std::string& path : kDatabaseFilePaths) {
      disk.put_file(path, disk_.find_node(path)->content);
    }
    EXPECT_FALSE(store.commit_change(disk, make_change(0)));
    store.save_uptime(disk);
    expect_records(disk);
  }
}

TEST(PosixDatabaseTest, CommitFailsWhileTheStateDirectoryIsRenamed) {
  const TemporaryDirectory directory;
  const std::filesystem::path state_path = directory.get_path() / "state";
  PosixFileSystem file_system;
  TransferStore store(state_path / "transfers");
  ASSERT_THAT(store.commit_change(file_system, make_change(0)), IsOk());
  std::filesystem::rename(state_path, directory.get_path() / "moved");
  EXPECT_THAT(store.commit_change(file_system, make_change(1)), IsError(ErrorCode::kIo, "moved"));
  std::filesystem::rename(directory.get_path() / "moved", state_path);
  std::filesystem::remove_all(state_path / "transfers");
  ASSERT_THAT(store.commit_change(file_system, make_change(2)), IsOk());
  EXPECT_EQ(TransferStore(state_path / "transfers").load_rows(file_system)->records.size(), 2);
}

TEST(PosixDatabaseTest, SqliteClientThatReadsChangesNoFile) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system;
  TransferStore store(directory.get_path());
  ASSERT_THAT(store.commit_change(file_system, make_change(0, 50)), IsOk());
  sqlite3* client = nullptr;
  ASSERT_EQ(sqlite3_open((directory.get_path() / "transfers.db").c_str(), &client), SQLITE_OK);
  EXPECT_EQ(sqlite3_exec(client, "SELECT * FROM transfers", nullptr, nullptr, nullptr), SQLITE_OK);
  store.save_uptime(file_system);
  ASSERT_THAT(store.commit_change(file_system, make_change(50, 50)), IsOk());
  sqlite3_close(client);
  EXPECT_TRUE(std::filesystem::exists(directory.get_path() / "transfers.db-wal"));
  ASSERT_THAT(store.commit_change(file_system, make_change(100)), IsOk());
  EXPECT_EQ(store.get_damage_report(), "");
  EXPECT_EQ(TransferStore(directory.get_path()).load_rows(file_system)->records.size(), 101);
}

}  // namespace
}  // namespace roamlink::test
