#pragma once

#include <gmock/gmock.h>

#include "transfer/file_operations.h"
#include "transfer/testbed/test_device.h"
#include "transfer/transfer_store.h"

// Inspects the transfer database of a TestDevice, and writes the files of releases up to 0.3.0.

namespace roamlink::test {

inline const std::string kRecordDirectory = "/state/transfers";
inline const std::string kDatabasePath = kRecordDirectory + "/transfers.db";
inline const std::string kDatabaseCopyPath = kDatabasePath + ".copy";

/// Returns what a start would load from `disk`, without changing it.
inline StoreRows read_stored_rows(VirtualFileSystem& disk) {
  VirtualFileSystem copy;
  for (const std::string& path : {kDatabasePath, kDatabasePath + "-wal"}) {
    if (const auto* node = disk.find_node(path)) copy.put_file(path, node->content);
  }
  TransferStore store(kRecordDirectory);
  StoreRows rows = store.load_rows(copy).value();
  EXPECT_EQ(store.get_damage_report(), "");
  return rows;
}

/// Returns one name for each stored record, failure and spool of `device`.
inline std::vector<std::string> list_stored_items(TestDevice& device) {
  std::vector<std::string> names =
      device.get_disk().list_directory(kRecordDirectory).value_or(std::vector<std::string>());
  std::erase_if(names, [](const std::string& name) { return name.starts_with("transfers.db"); });
  const StoreRows rows = read_stored_rows(device.get_disk());
  for (const StoredTransferRecord& stored : rows.records) names.push_back(stored.record.name);
  for (const StoredFailure& failure : rows.failures) names.push_back(failure.event.message);
  return names;
}

inline void put_bytes(VirtualFileSystem& disk, const std::string& path, ByteView bytes) {
  SparseContent content;
  content.write(0, bytes);
  disk.put_file(path, std::move(content));
}

/// Returns a slot of 512 bytes. With TransferRecord::is_legacy, it has no trailer.
inline Bytes encode_legacy_slot(const TransferRecord& record, std::uint64_t sequence = 0,
                                std::optional<TransferId> commit_id = std::nullopt) {
  Bytes slot(512);
  ByteWriter writer(slot);
  const auto write_all = [&](auto... values) { (writer.write(values), ...); };
  writer.write_bytes(as_byte_view("RLTR\1"));
  write_all(sequence, std::uint64_t{0}, record.id, record.direction, record.kind, record.phase,
            record.failure, record.is_size_final, record.size, record.source_stamp,
            record.acknowledged.size);
  writer.write_bytes(record.acknowledged.hash);
  for (const std::string* text : {&record.peer, &record.name, &record.path, &record.stored_name}) {
    writer.write_sized_bytes(as_byte_view(*text));
  }
  writer.write_bytes(compute_content_hash(writer.get_written()));
  if (record.phase == RecordPhase::kPublishing) {
    writer.write(record.rename_mount_id);
    writer.write_bytes(compute_content_hash(writer.get_written()));
  }
  if (record.is_legacy || record.direction == TransferDirection::kIncoming) return slot;
  write_all(std::uint8_t{2}, record.submission_index, record.is_inspected, record.is_offered,
            record.is_resubmitted);
  writer.write_bytes(record.acknowledged.hash);
  write_all(record.may_be_delivered, record.is_self_confirming, commit_id.value_or(record.id));
  writer.write_bytes(compute_content_hash(writer.get_written()));
  return slot;
}

inline std::string get_legacy_path(TransferId id, const std::string& suffix = ".transfer") {
  return kRecordDirectory + "/" + to_string(id) + suffix;
}

inline void put_legacy_record(VirtualFileSystem& disk, const TransferRecord& record,
                              std::optional<TransferId> commit_id = std::nullopt) {
  Bytes content = encode_legacy_slot(record, 0, commit_id);
  content.resize(2 * content.size());
  put_bytes(disk, get_legacy_path(record.id), content);
}

/// Deletes the database of the stopped `device`, and returns its records.
inline std::vector<StoredTransferRecord> take_stored_records(TestDevice& device) {
  StoreRows rows = read_stored_rows(device.get_disk());
  for (const std::string& path : {kDatabasePath, kDatabaseCopyPath}) {
    EXPECT_TRUE(device.get_disk().remove_file(path));
    EXPECT_TRUE(device.get_disk().remove_file(path + "-wal"));
  }
  return std::move(rows.records);
}

}  // namespace roamlink::test
