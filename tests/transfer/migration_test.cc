#include <fmt/format.h>

#include "support/result_matchers.h"
#include "transfer/legacy_records.h"
#include "transfer/transfer_fixture.h"

namespace roamlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TransferRecord make_record(std::uint64_t index) {
  return {.id = TransferId{index}, .peer = "bob", .name = "map", .submission_index = index};
}

void put_marker(VirtualFileSystem& disk, const TransferRecord& record, const std::string& suffix) {
  disk.put_file(get_legacy_path(record.id, "-" + compute_submission_key(record) + suffix), {});
}

/// Writes one instance of every state that release 0.3.0 can leave. Returns the records that count.
std::vector<TransferRecord> put_legacy_files(VirtualFileSystem& disk) {
  put_legacy_record(disk, make_record(1));
  // The newer slot counts, and a torn one does not.
  TransferRecord updated = make_record(2);
  Bytes slots = encode_legacy_slot(updated, 4);
  updated.acknowledged.size = 5;
  std::ranges::copy(encode_legacy_slot(updated, 5), std::back_inserter(slots));
  put_bytes(disk, get_legacy_path(updated.id), slots);
  put_bytes(disk, get_legacy_path(TransferId{20}), Bytes(1024));
  // A replacement counts only without its record.
  put_bytes(disk, get_legacy_path(updated.id, ".transfer.new"),
            Bytes(slots.begin(), slots.end() - 1));
  slots = encode_legacy_slot(make_record(3));
  slots.resize(1024);
  put_bytes(disk, get_legacy_path(TransferId{3}, ".transfer.new"), slots);
  // A confirmation by commit ids that has not committed, and one that has.
  put_legacy_record(disk, make_record(4), TransferId{1});
  put_legacy_record(disk, make_record(21), TransferId{22});
  put_marker(disk, make_record(21), ".marker");
  // An undo log with a record that still exists, a deleted one and a torn end.
  Bytes log;
  for (const std::uint64_t index : {1, 5, 23}) {
    log.insert(log.end(), {2, 0});
    std::ranges::copy(encode_legacy_slot(make_record(index)), std::back_inserter(log));
  }
  put_bytes(disk, get_legacy_path(TransferId{1}, ".undo"), ByteView(log).first(log.size() - 500));
  TransferRecord marked = make_record(6);
  put_legacy_record(disk, marked);
  put_marker(disk, marked, ".marker");
  marked.is_offered = marked.may_be_delivered = true;
  put_marker(disk, make_record(7), ".marker");
  put_marker(disk, make_record(7), ".marker.10-20");
  put_marker(disk, make_record(24), ".marker.10-20");
  const TransferRecord reserved{.id = TransferId{7},
                                .phase = RecordPhase::kReserved,
                                .size = 10,
                                .source_stamp = 20,
                                .name = compute_submission_key(make_record(7))};
  put_bytes(disk, kRecordDirectory + "/uptime", Bytes{0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff});
  for (const char* suffix : {".spare", ".flag", ".mask"})
    disk.put_file(kRecordDirectory + suffix, {});
  return {reserved,       make_record(1), updated, make_record(3),
          make_record(4), make_record(5), marked};
}

std::vector<TransferRecord> load_records(VirtualFileSystem& disk, TransferStore& store) {
  std::vector<TransferRecord> records;
  const StoreRows rows = store.load_rows(disk).value();
  for (const StoredTransferRecord& stored : rows.records) records.push_back(stored.record);
  return records;
}

TEST(MigrationTest, KeepsEveryRecordThroughACrashAtAnyOperation) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    bool is_halted = true;
    for (std::uint64_t operation_count = 0; is_halted && !HasFailure(); ++operation_count) {
      SCOPED_TRACE(fmt::format("seed {}, operation {}", seed, operation_count));
      VirtualFileSystem disk;
      const std::vector<TransferRecord> expected = put_legacy_files(disk);
      // The second start is halted too, and a power loss follows it.
      for (const std::uint64_t count : {operation_count, seed}) {
        disk.set_operation_limit(disk.get_operation_count() + count);
        std::ignore = TransferStore(kRecordDirectory).load_rows(disk);
        if (count == operation_count) is_halted = disk.is_halted();
        disk.set_operation_limit(std::nullopt);
        if (count == seed || seed % 2 == 0) disk.lose_power(seed);
      }
      TransferStore store(kRecordDirectory);
      EXPECT_EQ(load_records(disk, store), expected);
      EXPECT_EQ(store.get_uptime(), 256s);
      EXPECT_THAT(disk.list_directory(kRecordDirectory).value(),
                  testing::Each(testing::StartsWith("transfers.db")));
    }
  }
}

TEST(MigrationTest, UnreadableOrUndeletableFileDelaysOnlyItsOwnRecords) {
  VirtualFileSystem original;
  const std::vector<TransferRecord> expected = put_legacy_files(original);
  for (const std::string& path : original.list_paths()) {
    if (!path.starts_with(kRecordDirectory + "/")) continue;
    for (const bool is_readable : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, readable {}", path, is_readable));
      VirtualFileSystem disk;
      disk.restore_snapshot(original.take_snapshot());
      is_readable ? disk.set_undeletable_prefix(path) : disk.set_unreadable_prefix(path);
      TransferStore store(kRecordDirectory);
      std::vector<TransferRecord> records = load_records(disk, store);
      if (path.ends_with(".transfer")) {
        const std::optional<Error> error = store.get_migration_error();
        EXPECT_THAT(error ? tl::unexpected(*error) : Result<void>(), IsError(ErrorCode::kIo, path));
        EXPECT_GE(records.size(), expected.size() - 1);
      }
      // No file that remains brings back a record that was returned.
      for (const TransferRecord& record : records) {
        // Record 4 counts only while record 1 exists.
        if (record.id == TransferId{1} && path == get_legacy_path(TransferId{4})) continue;
        EXPECT_THAT(store.commit_change(disk, {.removed_ids = {record.id}}), IsOk());
      }
      disk.set_undeletable_prefix("");
      disk.set_unreadable_prefix("");
      std::ranges::copy(load_records(disk, store), std::back_inserter(records));
      EXPECT_THAT(records, testing::UnorderedElementsAreArray(expected));
      EXPECT_FALSE(store.get_migration_error());
    }
  }
}

TEST(MigrationTest, RecordKeepsItsAgeInASecondUpgrade) {
  VirtualFileSystem disk;
  ASSERT_THAT(TransferStore(kRecordDirectory).commit_change(disk, {.rows = {.uptimes = {{200h}}}}),
              IsOk());
  put_legacy_record(disk, make_record(1));
  put_bytes(disk, kRecordDirectory + "/uptime", Bytes{0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff});
  TransferStore store(kRecordDirectory);
  EXPECT_EQ(store.load_rows(disk)->records.at(0).save_uptime, 200h - 256s);
  EXPECT_EQ(store.get_uptime(), 200h);
}

TEST(MigrationTest, FullDiskDelaysItAndLosesNothing) {
  VirtualFileSystem disk;
  const std::vector<TransferRecord> expected = put_legacy_files(disk);
  TransferStore store(kRecordDirectory);
  disk.set_capacity(0);
  EXPECT_THAT(store.load_rows(disk), IsError(ErrorCode::kLimitExceeded, "no space"));
  disk.set_capacity(1 << 20);
  EXPECT_EQ(load_records(disk, store), expected);
  EXPECT_THAT(disk.list_directory("/state").value(), ElementsAre("transfers"));
}

TEST(MigrationTest, FlagWithoutMaskMarksUnfinishedFilesAsPossiblyDelivered) {
  VirtualFileSystem disk;
  put_legacy_record(disk, make_record(1));
  disk.put_file(kRecordDirectory + ".flag", {});
  TransferStore store(kRecordDirectory);
  EXPECT_TRUE(load_records(disk, store).at(0).may_be_delivered);
}

TEST(MigrationTest, ReadsVersions0And1OfTheUptimeAndIgnoresLaterOnes) {
  const auto load_uptime = [](const Bytes& bytes) {
    VirtualFileSystem disk;
    put_bytes(disk, kRecordDirectory + "/uptime", bytes);
    return read_legacy_records(disk, kRecordDirectory)->rows.uptimes.at(0).uptime;
  };
  EXPECT_EQ(load_uptime({0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff}), 256s);
  Bytes bytes{'R', 'L', 'U', 'P', 1, 0, 0, 1, 0, 0xff, 0xff, 0xfe, 0xff};
  EXPECT_EQ(load_uptime(bytes), 256s);
  bytes[4] = 2;
  EXPECT_EQ(load_uptime(bytes), Duration{});
}

TEST(MigrationTest, OnlyTheDeliveredVersionReusesTheIdOfAMarker) {
  TransferWorld world;
  VirtualFileSystem& disk = world.alice.get_disk();
  const auto queue_file = [&](const std::string& name) {
    const FileInfo info = disk.get_info("/outbox/" + name).value();
    return world.alice.get_manager()
        .queue_file("bob", "/outbox/" + name, {}, {info.size, info.modification_stamp},
                    world.get_time())
        .value();
  };
  for (const char* name : {"edited", "unchanged"}) world.create_and_send(name, 10);
  ASSERT_TRUE(world.wait_for_completion(2));
  world.alice.kill();
  for (const auto& [record, uptime] : take_stored_records(world.alice)) {
    put_marker(disk, record, ".marker");
    put_marker(disk, record, fmt::format(".marker.{}-{}", record.size, record.source_stamp));
  }
  world.alice.start();
  TransferWorld::restart_device(world.alice);
  world.create_source("edited", 20);
  const std::array ids{queue_file("edited"), queue_file("unchanged")};
  world.network.run_for(10s);
  EXPECT_THAT(list_failures(world.alice), IsEmpty());
  EXPECT_THAT(world.list_inbox(), ElementsAre("edited", "edited (1)", "unchanged"));
  world.alice.get_manager().confirm_transfers(ids, world.get_time());
  world.network.run_for(1s);
  EXPECT_THAT(list_stored_items(world.alice), IsEmpty());
}

}  // namespace
}  // namespace roamlink::test
