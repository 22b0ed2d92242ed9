#include "transfer/record_file.h"

#include <gmock/gmock.h>

#include "support/result_matchers.h"
#include "virtual_storage/virtual_file_system.h"

namespace roamlink::test {
namespace {

std::vector<LoadedRecord> load_all_records(FileSystem& disk,
                                           const std::shared_ptr<TransferStore>& store) {
  UnreadRecords unread;
  std::vector<LoadedRecord> records = load_records(disk, store, unread);
  EXPECT_FALSE(unread.error);
  return records;
}

TEST(RecordFileTest, LoadedVersionSurvivesPowerLossAfterKillBeforeSync) {
  VirtualFileSystem disk;
  const auto store = std::make_shared<TransferStore>("/records");
  RecordFile file(store, TransferId{1});
  TransferRecord record{.id = TransferId{1}, .peer = "bob", .name = "map"};
  ASSERT_THAT(file.save(disk, record), IsOk());
  record.acknowledged.size = 1000;
  disk.set_operation_limit(disk.get_operation_count() + 1);
  ASSERT_FALSE(file.save(disk, record));
  disk.set_operation_limit(std::nullopt);

  ASSERT_EQ(load_all_records(disk, store).at(0).record, record);
  disk.lose_power(0);
  EXPECT_EQ(load_all_records(disk, store).at(0).record, record);
}

TEST(RecordFileTest, CrashAtAnyOperationOfARemovalLeavesAllRecordsOrNone) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::vector<TransferId> ids(seed % 3 == 0 ? 9 : 3);
    for (std::size_t index = 0; index < ids.size(); ++index) ids[index] = TransferId{index ^ 2};
    bool is_halted = true;
    for (std::uint64_t operation_count = 0; is_halted; ++operation_count) {
      VirtualFileSystem disk;
      const auto store = std::make_shared<TransferStore>("/records");
      for (const TransferId id : ids) {
        ASSERT_THAT(RecordFile(store, id).save(disk, {.id = id, .peer = "bob"}), IsOk());
      }
      if (seed >= 20) disk.set_capacity(0);
      disk.set_operation_limit(disk.get_operation_count() + operation_count);
      const Result<void> removed = remove_records_atomically(disk, store, ids);
      is_halted = disk.is_halted();
      EXPECT_EQ(removed.has_value(), !is_halted);
      disk.set_operation_limit(std::nullopt);
      if (seed % 4 != 1) disk.lose_power(seed);

      const std::size_t record_count = load_all_records(disk, store).size();
      EXPECT_THAT(record_count, testing::AnyOf(0, is_halted ? ids.size() : 0))
          << "seed " << seed << ", operation " << operation_count;
      disk.lose_power(0);
      EXPECT_EQ(load_all_records(disk, store).size(), record_count);
      EXPECT_EQ(disk.list_directory("/records")->size(), record_count);
    }
  }
}

TEST(RecordFileTest, UndoLogRestoresItsRecord) {
  VirtualFileSystem disk;
  const auto store = std::make_shared<TransferStore>("/records");
  const TransferRecord record{.id = TransferId{1}, .peer = "bob"};
  RecordFile file(store, record.id);
  ASSERT_THAT(file.save(disk, record), IsOk());
  Bytes entry{2, 0};  // The size of one slot.
  entry.resize(2 + 512);
  disk.find_node("/records/0000000000000001.transfer")
      ->content.read(0, std::span(entry).subspan(2));
  SparseContent log;
  log.write(0, entry);
  disk.put_file("/records/0000000000000001.undo", log);
  ASSERT_THAT(file.remove(disk), IsOk());
  EXPECT_EQ(load_all_records(disk, store).at(0).record, record);
}

TEST(RecordFileTest, DefaultsOfTheFileSystemKeepARecord) {
  VirtualFileSystem disk;
  const auto store = std::make_shared<TransferStore>("/records");
  const TransferRecord record{.id = TransferId{1}, .peer = "bob"};
  ASSERT_THAT(RecordFile(store, record.id).save(disk, record, SyncMode::kDeferred), IsOk());
  ASSERT_THAT(disk.FileSystem::sync_file_system("/records"), IsOk());
  disk.lose_power(0);
  const std::string path = "/records/0000000000000001.transfer";
  disk.put_file(path + ".new", disk.find_node(path)->content);
  disk.set_operation_limit(disk.get_operation_count() + 1);
  ASSERT_FALSE(disk.FileSystem::replace_file(path + ".new", path));
  disk.set_operation_limit(std::nullopt);
  EXPECT_EQ(load_all_records(disk, store).at(0).record, record);
}

Duration load_uptime(const Bytes& bytes) {
  VirtualFileSystem disk;
  SparseContent content;
  content.write(0, bytes);
  disk.put_file("/records/uptime", content);
  return TransferStore("/records").read_uptime(disk);
}

TEST(UptimeFileTest, ReadsVersions0And1AndIgnoresLaterOnes) {
  EXPECT_EQ(load_uptime({0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff}), std::chrono::seconds(256));
  Bytes bytes{'R', 'L', 'U', 'P', 1, 0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff};
  EXPECT_EQ(load_uptime(bytes), std::chrono::seconds(256));
  bytes[4] = 2;
  EXPECT_EQ(load_uptime(bytes), Duration{});
}

TEST(UptimeFileTest, SavesVersion1) {
  VirtualFileSystem disk;
  disk.put_file("/records/uptime", SparseContent(1, 8));
  TransferStore store("/records");
  store.raise_uptime(std::chrono::seconds(256));
  store.save_uptime(disk);
  Bytes bytes(20);
  bytes.resize(disk.find_node("/records/uptime")->content.read(0, bytes));
  EXPECT_EQ(bytes, (Bytes{'R', 'L', 'U', 'P', 1, 0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff}));
}

}  // namespace
}  // namespace roamlink::test
