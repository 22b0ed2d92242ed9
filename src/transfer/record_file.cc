#include "transfer/record_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <set>

#include "transfer/file_operations.h"

namespace roamlink {
namespace {

constexpr std::string_view kRecordExtension = ".transfer";
/// A file of copies of the records that are being deleted. Its own deletion commits theirs.
constexpr std::string_view kUndoLogExtension = ".undo";
constexpr std::uint32_t kRecordMagic = 0x524c5452;  // "RLTR"
constexpr std::uint8_t kRecordVersion = 1;
/// 35 years; keeps time points far from overflow.
constexpr std::uint64_t kMaxUptimeMs = std::uint64_t{1} << 40;
constexpr std::size_t kSectorSize = 512;
constexpr std::size_t kMaxSlotSize = 16384;
/// Room for the collision suffixes in `stored_name` and for its length.
constexpr std::size_t kStoredNameSpareSize = 128;

struct Slot {
  std::uint64_t sequence = 0;
  std::chrono::milliseconds save_uptime{};
  TransferRecord record;
};

Bytes encode_slot(std::uint64_t sequence, Duration uptime, const TransferRecord& record) {
  Bytes slot(kMaxSlotSize);
  ByteWriter writer(slot);
  writer.write(kRecordMagic);
  writer.write(kRecordVersion);
  writer.write(sequence);
  writer.write(static_cast<std::uint64_t>(uptime / std::chrono::milliseconds(1)));
  writer.write(record.id);
  writer.write(record.direction);
  writer.write(record.kind);
  writer.write(record.phase);
  writer.write(record.failure);
  writer.write(record.is_size_final);
  writer.write(record.size);
  writer.write(record.source_stamp);
  writer.write(record.acknowledged.size);
  writer.write_bytes(record.acknowledged.hash);
  for (const std::string* text : {&record.peer, &record.name, &record.path, &record.stored_name}) {
    writer.write_sized_bytes(as_byte_view(*text));
  }
  writer.write_bytes(compute_content_hash(writer.get_written()));
  slot.resize(writer.get_size());
  return slot;
}

Result<Slot> decode_slot(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read<std::uint32_t>() != kRecordMagic) return make_error(ErrorCode::kCorruptData, {});
  if (reader.read<std::uint8_t>() > kRecordVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, {});
  }
  const auto read_text = [&] {
    return std::string(as_string_view(reader.read_sized_bytes(kMaxSlotSize)));
  };
  Slot slot{reader.read<std::uint64_t>(),
            std::chrono::milliseconds(std::min(reader.read<std::uint64_t>(), kMaxUptimeMs)),
            {reader.read<TransferId>(),
             read_enumerator(reader, TransferDirection::kIncoming),
             read_enumerator(reader, TransferKind::kStream),
             read_enumerator(reader, RecordPhase::kFailed),
             read_enumerator(reader, kLastTransferFailure),
             read_enumerator(reader, true),
             reader.read<std::uint64_t>(),
             reader.read<std::uint64_t>(),
             {reader.read<std::uint64_t>(), reader.read_array<sizeof(ContentHash)>()},
             read_text(),
             read_text(),
             read_text(),
             read_text()}};
  const ContentHash checksum =
      compute_content_hash(bytes.first(bytes.size() - reader.get_remaining_size()));
  if (reader.read_array<sizeof(ContentHash)>() != checksum) {
    return make_error(ErrorCode::kCorruptData, {});
  }
  return slot;
}

Result<Slot> decode_newest_slot(ByteView content) {
  Result<Slot> first = decode_slot(content.first(content.size() / 2));
  Result<Slot> second = decode_slot(content.subspan(content.size() / 2));
  if (first && second) return first->sequence > second->sequence ? first : second;
  const bool is_second_torn = !second && second.error().code == ErrorCode::kCorruptData;
  return is_second_torn ? first : second;
}

std::string make_store_path(const TransferStore& store, TransferId id, std::string_view extension) {
  return fmt::format("{}/{}{}", store.get_record_directory(), to_string(id), extension);
}

Result<Bytes> read_record_file(File& file) {
  const Result<FileInfo> info = file.get_info();
  if (!info) return tl::unexpected(info.error());
  if (info->size == 0 || info->size > 2 * kMaxSlotSize || info->size % (2 * kSectorSize) != 0) {
    return make_error(ErrorCode::kCorruptData, {});
  }
  Bytes content(info->size);
  return read_exactly(file, 0, content).map([&] { return std::move(content); });
}

Result<LoadedRecord> load_record(FileSystem& file_system,
                                 const std::shared_ptr<TransferStore>& store,
                                 const std::string& path) {
  auto file = file_system.open_file(path, OpenMode::kWrite);
  const Result<Bytes> content =
      file.and_then([](auto& opened) { return read_record_file(*opened); });
  auto slot = content.and_then(decode_newest_slot);
  if (!slot) return tl::unexpected(slot.error());
  // A killed process may have left the newest slot in the page cache only. A confirmed record
  // promises nothing more than its predecessor.
  if (slot->record.phase != RecordPhase::kConfirmed) {
    if (auto synced = (*file)->sync(); !synced) return tl::unexpected(synced.error());
  }
  RecordFile record_file(store, slot->record.id, slot->sequence, content->size() / 2);
  return LoadedRecord{std::move(slot->record), std::move(record_file), slot->save_uptime};
}

/// Writes the newest slot of each record of `ids`, preceded by its size in 2 bytes.
Result<void> write_undo_log(FileSystem& file_system, const TransferStore& store,
                            std::span<const TransferId> ids, File& log) {
  std::uint64_t offset = 0;
  for (const TransferId id : ids) {
    const Result<Slot> slot =
        file_system.open_file(make_store_path(store, id, kRecordExtension), OpenMode::kRead)
            .and_then([](const auto& file) { return read_record_file(*file); })
            .and_then(decode_newest_slot);
    if (!slot) continue;
    const Bytes encoded = encode_slot(0, slot->save_uptime, slot->record);
    Bytes entry(sizeof(std::uint16_t) + encoded.size());
    ByteWriter writer(entry);
    writer.write(static_cast<std::uint16_t>(encoded.size()));
    writer.write_bytes(encoded);
    if (auto written = log.write(offset, entry); !written) return written;
    offset += entry.size();
  }
  return log.sync().and_then(
      [&] { return file_system.sync_directory(store.get_record_directory()); });
}

/// Saves the records of `log` that `records` lacks, and adds them. A torn log ends early, but no
/// record was deleted before it was durable.
Result<void> apply_undo_log(FileSystem& file_system, const std::shared_ptr<TransferStore>& store,
                            File& log, std::vector<LoadedRecord>& records) {
  std::set<TransferId> ids;
  for (const LoadedRecord& loaded : records) ids.insert(loaded.record.id);
  for (std::uint64_t offset = 0;;) {
    Bytes entry(sizeof(std::uint16_t));
    Result<Slot> slot = read_exactly(log, offset, entry)
                            .and_then([&] {
                              offset += entry.size();
                              entry.resize(ByteReader(entry).read<std::uint16_t>());
                              return read_exactly(log, offset, entry);
                            })
                            .and_then([&] { return decode_slot(entry); });
    if (!slot && slot.error().code == ErrorCode::kCorruptData) return {};
    if (!slot) return tl::unexpected(slot.error());
    offset += entry.size();
    if (!ids.insert(slot->record.id).second) continue;
    RecordFile file(store, slot->record.id);
    std::ignore = file.save(file_system, slot->record);  // A full disk still sends files.
    records.push_back({std::move(slot->record), std::move(file), slot->save_uptime});
  }
}

}  // namespace

RecordFile::RecordFile(std::shared_ptr<TransferStore> store, TransferId id, std::uint64_t sequence,
                       std::size_t slot_size)
    : store_(std::move(store)),
      path_(make_store_path(*store_, id, kRecordExtension)),
      sequence_(sequence),
      slot_size_(slot_size) {}

Result<void> RecordFile::save(FileSystem& file_system, const TransferRecord& record) {
  if (slot_size_ == 0) {
    return create(file_system, encode_slot(0, store_->get_uptime(), record),
                  record.name.size() + kStoredNameSpareSize);
  }
  const std::uint64_t sequence = sequence_ + 1;
  const Bytes slot = encode_slot(sequence, store_->get_uptime(), record);
  if (slot.size() > slot_size_) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("a record of {} bytes exceeds the slot size of {} bytes in {}",
                                  slot.size(), slot_size_, path_));
  }
  return write_durably(file_system, path_, sequence % 2 * slot_size_, slot).map([&] {
    sequence_ = sequence;
  });
}

Result<void> RecordFile::create(FileSystem& file_system, Bytes slot, std::size_t spare_size) {
  const std::size_t slot_size = ((slot.size() + spare_size) / kSectorSize + 1) * kSectorSize;
  // Both slots are allocated now, so that a later save succeeds on a full disk.
  slot.resize(2 * slot_size);
  const std::string& directory = store_->get_record_directory();
  return store_->prepare_directory(file_system, directory)
      .and_then([&] { return write_durably(file_system, path_, 0, slot); })
      .and_then([&] { return file_system.sync_directory(directory); })
      .map([&] { slot_size_ = slot_size; });
}

Result<void> RecordFile::remove(FileSystem& file_system) {
  sequence_ = 0;
  slot_size_ = 0;
  return file_system.remove_file(path_).and_then(
      [&] { return file_system.sync_directory(store_->get_record_directory()); });
}

void remove_records_atomically(FileSystem& file_system, const std::shared_ptr<TransferStore>& store,
                               std::span<const TransferId> ids) {
  assert(!ids.empty());
  const std::string& directory = store->get_record_directory();
  const std::string log_path = make_store_path(*store, ids.front(), kUndoLogExtension);
  if (ids.size() > 1) {
    // Without the log, as on a full disk, a crash can leave a part of the records.
    std::ignore = file_system.open_file(log_path, OpenMode::kWrite).and_then([&](const auto& log) {
      return write_undo_log(file_system, *store, ids, *log);
    });
  }
  for (const TransferId id : ids) {
    std::ignore = file_system.remove_file(make_store_path(*store, id, kRecordExtension));
  }
  std::ignore = file_system.sync_directory(directory)
                    .and_then([&] { return file_system.remove_file(log_path); })
                    .and_then([&] { return file_system.sync_directory(directory); });
}

std::vector<LoadedRecord> load_records(FileSystem& file_system,
                                       const std::shared_ptr<TransferStore>& store) {
  const std::string& directory = store->get_record_directory();
  std::vector<LoadedRecord> records;
  const auto names = file_system.list_directory(directory);
  if (!names) return records;
  for (const std::string& name : *names) {
    if (!name.ends_with(kRecordExtension)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    auto loaded = load_record(file_system, store, path);
    if (loaded) {
      records.push_back(std::move(*loaded));
    } else if (loaded.error().code == ErrorCode::kCorruptData) {
      std::ignore = file_system.remove_file(path);
    }
  }
  Duration uptime = store->read_uptime(file_system);
  for (const LoadedRecord& loaded : records) uptime = std::max(uptime, loaded.save_uptime);
  store->set_uptime(uptime);
  for (const std::string& name : *names) {
    if (!name.ends_with(kUndoLogExtension)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    std::ignore = file_system.open_file(path, OpenMode::kRead)
                      .and_then([&](const auto& log) {
                        return apply_undo_log(file_system, store, *log, records);
                      })
                      .and_then([&] { return file_system.remove_file(path); });
  }
  std::ignore = file_system.sync_directory(directory);
  std::ranges::stable_sort(records, {}, &LoadedRecord::save_uptime);
  return records;
}

}  // namespace roamlink
