#include "transfer/record_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/file_operations.h"
#include "transfer/partial_path.h"

namespace roamlink {
namespace {

constexpr std::string_view kRecordExtension = ".transfer";
/// Such a file has copies of the records that are being deleted. Its own deletion commits.
constexpr std::string_view kUndoLogExtension = ".undo";
/// Follows the name of a record file while its replacement is written.
constexpr std::string_view kReplacementExtension = ".new";
constexpr std::uint32_t kRecordMagic = 0x524c5452;  // "RLTR"
constexpr std::uint8_t kRecordVersion = 1;
constexpr std::uint8_t kTrailerVersion = 2;
/// 35 years; keeps time points far from overflow.
constexpr std::uint64_t kMaxUptimeMs = std::uint64_t{1} << 40;
constexpr std::size_t kSectorSize = 512;
constexpr std::size_t kMaxSlotSize = 16384;
/// Room for the collision suffixes in `stored_name` and for its length.
constexpr std::size_t kStoredNameSpareSize = 128;
/// Fewer changes sync each file, because a sync of the file system also waits for the data of other
/// programs.
constexpr std::size_t kMinSharedSyncCount = 8;

struct Slot {
  std::uint64_t sequence = 0;
  std::chrono::milliseconds save_uptime{};
  TransferRecord record;
};

bool is_outgoing_stream(const TransferRecord& record) {
  return record.direction == TransferDirection::kOutgoing && record.kind == TransferKind::kStream;
}

/// An empty directory counts as a file.
bool is_outgoing_file(const TransferRecord& record) {
  return record.direction == TransferDirection::kOutgoing && record.kind != TransferKind::kStream;
}

bool is_absent(FileSystem& file_system, const std::string& path) {
  const Result<FileInfo> info = file_system.get_info(path);
  return !info && info.error().code == ErrorCode::kNotFound;
}

std::string make_marker_path(const TransferStore& store, const TransferRecord& record) {
  return fmt::format("{}/{}", store.get_record_directory(), make_marker_name(record));
}

TransferStore::RecordMarkers make_marker_paths(const TransferStore& store,
                                               const TransferRecord& record) {
  TransferStore::RecordMarkers markers{.id_path = make_marker_path(store, record)};
  if (record.kind == TransferKind::kFile && record.phase == RecordPhase::kCompleted &&
      record.is_self_confirming) {
    markers.version_path =
        make_version_marker_name(markers.id_path, record.size, record.source_stamp);
  }
  return markers;
}

/// Reads a checksum, and returns whether it is that of the part of `bytes` before it.
bool verify_checksum(ByteView bytes, ByteReader& reader) {
  const ContentHash checksum =
      compute_content_hash(bytes.first(bytes.size() - reader.get_remaining_size()));
  return reader.read_array<sizeof(ContentHash)>() == checksum;
}

/// A release without the trailer leaves it outdated when it writes the slot, which its checksum
/// reveals.
void decode_trailer(ByteView bytes, ByteReader& reader, TransferRecord& record) {
  const auto version = reader.read<std::uint8_t>();
  const auto submission_index = reader.read<std::uint64_t>();
  const bool is_inspected = read_enumerator(reader, true);
  const bool is_offered = read_enumerator(reader, true);
  const bool is_resubmitted = read_enumerator(reader, true);
  const ContentHash hash = reader.read_array<sizeof(ContentHash)>();
  const bool is_version_1 = version == 1;
  const bool may_be_delivered = is_version_1 ? is_offered : read_enumerator(reader, true);
  const bool is_self_confirming = !is_version_1 && read_enumerator(reader, true);
  const TransferId commit_id = is_version_1 ? record.id : reader.read<TransferId>();
  record.is_offered = record.may_be_delivered = true;
  record.lacks_trailer = version > kTrailerVersion || !verify_checksum(bytes, reader);
  if (record.lacks_trailer) return;
  record.may_be_delivered = may_be_delivered;
  record.is_self_confirming = is_self_confirming;
  if (commit_id != record.id) record.commit_id = commit_id;
  record.submission_index = submission_index;
  record.is_inspected = is_inspected;
  record.is_offered = is_offered;
  record.is_resubmitted = is_resubmitted;
  record.acknowledged.hash = hash;
}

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
  // Release 0.1.0 would keep a stream's hash here while it appends.
  writer.write_bytes(is_outgoing_stream(record) ? ContentHash{} : record.acknowledged.hash);
  for (const std::string* text : {&record.peer, &record.name, &record.path, &record.stored_name}) {
    writer.write_sized_bytes(as_byte_view(*text));
  }
  writer.write_bytes(compute_content_hash(writer.get_written()));
  if (record.direction == TransferDirection::kOutgoing) {
    writer.write(kTrailerVersion);
    writer.write(record.submission_index);
    writer.write(record.is_inspected);
    writer.write(record.is_offered);
    writer.write(record.is_resubmitted);
    writer.write_bytes(record.acknowledged.hash);
    writer.write(record.may_be_delivered);
    writer.write(record.is_self_confirming);
    writer.write(record.commit_id.value_or(record.id));
    writer.write_bytes(compute_content_hash(writer.get_written()));
  } else if (record.phase == RecordPhase::kPublishing) {
    writer.write(record.rename_mount_id);
    writer.write_bytes(compute_content_hash(writer.get_written()));
  } else if (record.phase == RecordPhase::kTransferring && record.mount_depth != 0) {
    writer.write(record.mount_depth);
    writer.write_bytes(compute_content_hash(writer.get_written()));
  }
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
  if (!verify_checksum(bytes, reader)) return make_error(ErrorCode::kCorruptData, {});
  if (slot.record.direction == TransferDirection::kOutgoing) {
    decode_trailer(bytes, reader, slot.record);
  } else if (slot.record.phase == RecordPhase::kPublishing) {
    const auto mount_id = reader.read<std::uint64_t>();
    if (verify_checksum(bytes, reader)) slot.record.rename_mount_id = mount_id;
  } else if (slot.record.phase == RecordPhase::kTransferring) {
    const auto mount_depth = reader.read<std::uint16_t>();
    if (verify_checksum(bytes, reader)) slot.record.mount_depth = mount_depth;
  }
  return slot;
}

Result<Slot> decode_newest_slot(ByteView content) {
  Result<Slot> first = decode_slot(content.first(content.size() / 2));
  Result<Slot> second = decode_slot(content.subspan(content.size() / 2));
  if (first && second) return first->sequence > second->sequence ? first : second;
  if (!first && first.error().code != ErrorCode::kCorruptData) return first;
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
                                 const std::string& path, SyncMode mode = SyncMode::kImmediate) {
  auto file = file_system.open_file(path, OpenMode::kRead);
  const Result<Bytes> content =
      file.and_then([](auto& opened) { return read_record_file(*opened); });
  auto slot = content.and_then(decode_newest_slot);
  if (!slot) return tl::unexpected(slot.error());
  TransferRecord& record = slot->record;
  // A killed process may have left the newest slot in the page cache only. A confirmed record
  // promises nothing more than its predecessor, and a sender's record promises nothing to the peer.
  if (record.phase != RecordPhase::kConfirmed && mode == SyncMode::kImmediate) {
    const Result<void> synced = (*file)->sync();
    if (!synced && record.direction == TransferDirection::kIncoming) {
      return tl::unexpected(synced.error());
    }
  }
  // The state directory may have moved.
  if (record.kind == TransferKind::kStream) {
    const std::string& directory = store->get_record_directory();
    record.path = is_outgoing_stream(record) ? get_partial_path(directory, record.id) : directory;
  }
  RecordFile record_file(store, slot->record.id, slot->sequence, content->size() / 2);
  if (is_outgoing_file(record) && !is_absent(file_system, make_marker_path(*store, record))) {
    record.is_offered = record.may_be_delivered = true;
    record_file.adopt_marker(record);
  }
  return LoadedRecord{std::move(slot->record), std::move(record_file), slot->save_uptime};
}

Result<void> write_file(FileSystem& file_system, const std::string& path, std::uint64_t offset,
                        ByteView data, SyncMode mode) {
  if (mode == SyncMode::kImmediate) return write_durably(file_system, path, offset, data);
  return file_system.open_file(path, OpenMode::kWrite).and_then([&](const auto& file) {
    return file->write(offset, data);
  });
}

/// Copies the delivery flag of `store` into `records`. Returns whether all of them store it.
bool apply_delivery_flag(FileSystem& file_system, const TransferStore& store,
                         std::vector<LoadedRecord>& records) {
  bool is_saved = true;
  for (auto& [record, file, save_uptime] : records) {
    if (!is_outgoing_file(record) || record.phase > RecordPhase::kSuspended ||
        record.may_be_delivered) {
      continue;
    }
    record.is_offered = record.may_be_delivered = true;
    is_saved = is_saved && file.save(file_system, record, SyncMode::kDeferred);
  }
  if (!records.empty() && !file_system.sync_file_system(store.get_record_directory())) return false;
  for (LoadedRecord& loaded : records) loaded.file.mark_synced();
  return is_saved;
}

/// Completes or undoes an interrupted `remove_records_atomically` for `loaded`. Returns whether the
/// record is deleted.
Result<bool> recover_removal(FileSystem& file_system, const TransferStore& store,
                             LoadedRecord& loaded) {
  const std::optional<TransferId> commit_id = std::exchange(loaded.record.commit_id, std::nullopt);
  if (!commit_id) return false;
  const auto info = file_system.get_info(make_store_path(store, *commit_id, kRecordExtension));
  if (info) return loaded.file.save(file_system, loaded.record).map([] { return false; });
  if (info.error().code != ErrorCode::kNotFound) return tl::unexpected(info.error());
  // A killed process may not have synced the commit.
  return file_system.sync_directory(store.get_record_directory()).map([&] {
    std::ignore = loaded.file.remove(file_system, SyncMode::kDeferred);
    return true;
  });
}

/// Saves the records of `log` that have no file, and adds them to `records`. A torn log ends early,
/// but no record was deleted before it was durable. With `marker_paths`, which gets every record of
/// the log, also adds those that do not fit.
Result<void> apply_undo_log(FileSystem& file_system, const std::shared_ptr<TransferStore>& store,
                            File& log, std::vector<LoadedRecord>& records,
                            TransferStore::MarkerPaths* marker_paths = nullptr) {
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
    const std::string marker_path = make_marker_path(*store, slot->record);
    if (marker_paths != nullptr) {
      marker_paths->emplace(slot->record.id, make_marker_paths(*store, slot->record));
    }
    const auto info =
        file_system.get_info(make_store_path(*store, slot->record.id, kRecordExtension));
    if (info) continue;
    if (info.error().code != ErrorCode::kNotFound) return tl::unexpected(info.error());
    RecordFile file(store, slot->record.id);
    if (file_system.get_info(marker_path)) file.adopt_marker(slot->record);
    if (auto saved = file.save(file_system, slot->record); !saved) {
      const bool is_full = saved.error().code == ErrorCode::kLimitExceeded;
      if (marker_paths == nullptr || !is_full) return saved;
    }
    records.push_back({std::move(slot->record), std::move(file), slot->save_uptime});
  }
}

/// Restores the records of the undo log at `path`, and durably deletes it.
Result<void> roll_back_removal(FileSystem& file_system, const std::shared_ptr<TransferStore>& store,
                               const std::string& path) {
  std::vector<LoadedRecord> records;
  const auto log = file_system.open_file(path, OpenMode::kRead);
  if (!log && log.error().code != ErrorCode::kNotFound) return tl::unexpected(log.error());
  return (log ? apply_undo_log(file_system, store, **log, records) : Result<void>())
      .and_then([&] { return remove_existing_file(file_system, path); })
      .and_then([&] { return file_system.sync_directory(store->get_record_directory()); });
}

/// Durably deletes the undo log at `path`, whose records are loaded, if it has one of
/// `removed_ids`. Returns whether it did. Fails if it is the only copy of another record that
/// is not obsolete.
Result<bool> release_undo_log(FileSystem& file_system, const TransferStore& store,
                              const std::string& path,
                              const TransferStore::MarkerPaths& marker_paths,
                              std::span<const TransferId> removed_ids) {
  if (std::ranges::none_of(removed_ids, [&](TransferId id) { return marker_paths.contains(id); })) {
    return false;
  }
  const std::string& directory = store.get_record_directory();
  const std::set<TransferId> exempt_ids(removed_ids.begin(), removed_ids.end());
  std::vector<std::string> version_paths;
  for (const auto& [id, markers] : marker_paths) {
    if (exempt_ids.contains(id) || markers.id_path.empty() ||
        file_system.get_info(make_store_path(store, id, kRecordExtension))) {
      continue;
    }
    if (!markers.version_path.empty()) version_paths.push_back(markers.version_path);
    if (file_system.get_info(markers.id_path)) continue;
    return make_error(ErrorCode::kIo,
                      fmt::format("{} has no space for the record of transfer {}; free space and "
                                  "inodes there",
                                  directory, to_string(id)));
  }
  // Without its version marker, an edited file only fails once.
  for (const std::string& version_path : version_paths) {
    std::ignore = file_system.open_file(version_path, OpenMode::kWrite);
  }
  return file_system.sync_directory(directory)
      .and_then([&] { return remove_existing_file(file_system, path); })
      .and_then([&] { return file_system.sync_directory(directory); })
      .map([] { return true; });
}

/// Must precede the removal of the records of `removed_ids`, which a remaining undo log would
/// revert at the next start.
Result<void> roll_back_failed_removals(FileSystem& file_system,
                                       const std::shared_ptr<TransferStore>& store,
                                       std::span<const TransferId> removed_ids) {
  return store->drain_undo_logs(
      [&](const std::string& path, const TransferStore::MarkerPaths& marker_paths) {
        return marker_paths.empty()
                   ? roll_back_removal(file_system, store, path).map([] { return true; })
                   : release_undo_log(file_system, *store, path, marker_paths, removed_ids);
      });
}

Result<void> remove_record_files(FileSystem& file_system, const TransferStore& store,
                                 std::span<const LoadedRecord> records) {
  for (const LoadedRecord& loaded : records) {
    const std::string path = make_store_path(store, loaded.record.id, kRecordExtension);
    if (auto removed = remove_existing_file(file_system, path); !removed) return removed;
  }
  return records.empty() ? Result<void>()
                         : file_system.sync_directory(store.get_record_directory());
}

Result<void> write_undo_log(FileSystem& file_system, const TransferStore& store,
                            const std::string& path, std::span<const LoadedRecord> records) {
  Bytes log;
  for (const LoadedRecord& loaded : records) {
    TransferRecord record = loaded.record;
    record.commit_id.reset();
    const Bytes slot = encode_slot(0, loaded.save_uptime, record);
    log.resize(log.size() + sizeof(std::uint16_t));
    ByteWriter(MutableByteView(log).last(sizeof(std::uint16_t)))
        .write(static_cast<std::uint16_t>(slot.size()));
    log.insert(log.end(), slot.begin(), slot.end());
  }
  return write_durably(file_system, path, 0, log).and_then([&] {
    return file_system.sync_directory(store.get_record_directory());
  });
}

/// Binds the other records to the first one in place.
Result<void> write_commit_ids(FileSystem& file_system, const TransferStore& store,
                              std::span<LoadedRecord> records) {
  const SyncMode mode = choose_sync_mode(records.size());
  const TransferId commit_id = records.front().record.id;
  for (LoadedRecord& loaded : records.subspan(1)) {
    loaded.record.commit_id = commit_id;
    if (auto saved = loaded.file.save(file_system, loaded.record, mode); !saved) return saved;
  }
  if (mode == SyncMode::kImmediate) return {};
  return file_system.sync_file_system(store.get_record_directory());
}

/// Returns the path whose deletion commits the removal of `records`, and leaves those in `records`
/// that must be deleted after it. An undo log leaves none, so that the caller can exit at once.
Result<std::string> prepare_removal(FileSystem& file_system, TransferStore& store,
                                    std::vector<LoadedRecord>& records) {
  const TransferId first_id = records.front().record.id;
  if (records.size() > 1) {
    const std::string log_path = make_store_path(store, first_id, kUndoLogExtension);
    const Result<void> written = write_undo_log(file_system, store, log_path, records);
    if (!written) std::ignore = file_system.remove_file(log_path);
    if (written || !is_absent(file_system, log_path)) {
      return written
          .and_then(
              [&] { return remove_record_files(file_system, store, std::exchange(records, {})); })
          .or_else([&](const Error& /*error*/) { store.add_undo_log(log_path); })
          .map([&] { return log_path; });
    }
  }
  return write_commit_ids(file_system, store, records).map([&] {
    records.erase(records.begin());
    return make_store_path(store, first_id, kRecordExtension);
  });
}

}  // namespace

SyncMode choose_sync_mode(std::size_t change_count) {
  return change_count < kMinSharedSyncCount ? SyncMode::kImmediate : SyncMode::kDeferred;
}

RecordFile::RecordFile(std::shared_ptr<TransferStore> store, TransferId id, std::uint64_t sequence,
                       std::size_t slot_size)
    : store_(std::move(store)),
      id_(id),
      path_(make_store_path(*store_, id, kRecordExtension)),
      durable_{sequence, slot_size} {}

bool RecordFile::is_stored() const {
  const std::scoped_lock lock(*mutex_);
  return durable_.slot_size != 0;
}

Result<void> RecordFile::save(FileSystem& file_system, const TransferRecord& record, SyncMode mode,
                              bool is_final) {
  const std::scoped_lock lock(*mutex_);
  if (is_final_) return {};
  is_final_ = is_final;
  unsynced_.reset();
  const Position next{durable_.sequence + 1, durable_.slot_size};
  const Bytes slot = encode_slot(next.sequence, store_->get_uptime(), record);
  const auto write_record = [&]() -> Result<Position> {
    if (next.slot_size == 0) return create(file_system, path_, record, mode);
    if (slot.size() > next.slot_size) {
      mode = SyncMode::kImmediate;
      return enlarge(file_system, record);
    }
    return write_file(file_system, path_, next.sequence % 2 * next.slot_size, slot, mode).map([&] {
      return next;
    });
  };
  Result<Position> position = write_record();
  // On a copy-on-write file system, an overwrite needs space too.
  if (!position && position.error().code == ErrorCode::kLimitExceeded && is_outgoing_file(record) &&
      store_->remove_spare_file(file_system)) {
    position = write_record();
  }
  // Until a slot is durable, each save overwrites it again, so that the other one stays valid.
  if (position && mode == SyncMode::kImmediate) {
    durable_ = *position;
  } else if (position) {
    unsynced_ = *position;
  }
  update_marker(file_system, record, mode, position && mode == SyncMode::kImmediate);
  return position.map([](const Position& /*written*/) {});
}

Result<void> RecordFile::store_delivery_marker(FileSystem& file_system,
                                               const TransferRecord& record) {
  const std::scoped_lock lock(*mutex_);
  if (is_final_ || is_absent(file_system, path_)) return {};
  adopt_marker(record);
  const Result<void> created =
      file_system.open_file(marker_path_, OpenMode::kWrite).and_then([&](const auto& /*file*/) {
        return file_system.sync_directory(store_->get_record_directory());
      });
  const bool is_full = !created && created.error().code == ErrorCode::kLimitExceeded;
  return is_full && store_->set_delivery_flag(file_system) ? Result<void>() : created;
}

void RecordFile::update_marker(FileSystem& file_system, const TransferRecord& record, SyncMode mode,
                               bool is_record_durable) {
  if (!is_outgoing_file(record) || (is_stored() && !is_record_durable)) return;
  bool is_changed = false;
  if (is_stored() || record.phase == RecordPhase::kFailed) {
    is_changed = remove_marker(file_system).value_or(false);
  } else if (!unsynced_ && marker_path_.empty()) {
    adopt_marker(record);
    is_changed = file_system.open_file(marker_path_, OpenMode::kWrite).has_value();
    if (!is_changed) marker_path_.clear();
  }
  if (is_changed && mode == SyncMode::kImmediate) {
    std::ignore = file_system.sync_directory(store_->get_record_directory());
  }
}

void RecordFile::adopt_marker(const TransferRecord& record) {
  const std::scoped_lock lock(*mutex_);
  marker_path_ = make_marker_path(*store_, record);
}

Result<bool> RecordFile::remove_marker(FileSystem& file_system) {
  const std::scoped_lock lock(*mutex_);
  if (marker_path_.empty()) return false;
  return remove_existing_file(file_system, marker_path_).map([&] {
    marker_path_.clear();
    return true;
  });
}

bool RecordFile::mark_final() {
  const std::scoped_lock lock(*mutex_);
  return !std::exchange(is_final_, true);
}

void RecordFile::reopen(FileSystem& file_system) {
  const std::scoped_lock lock(*mutex_);
  is_final_ = false;
  unsynced_.reset();
  if (!is_stored()) return;
  if (const Result<LoadedRecord> loaded = load_record(file_system, store_, path_)) {
    durable_ = loaded->file.durable_;
  } else if (loaded.error().code == ErrorCode::kNotFound) {
    durable_ = {};
  }
}

void RecordFile::mark_synced() {
  const std::scoped_lock lock(*mutex_);
  durable_ = std::exchange(unsynced_, std::nullopt).value_or(durable_);
}

Result<RecordFile::Position> RecordFile::create(FileSystem& file_system, const std::string& path,
                                                const TransferRecord& record, SyncMode mode) {
  Bytes slot = encode_slot(0, store_->get_uptime(), record);
  const std::size_t spare_size = record.name.size() + kStoredNameSpareSize;
  const std::size_t slot_size = ((slot.size() + spare_size) / kSectorSize + 1) * kSectorSize;
  // Both slots are allocated now, so that a later save succeeds on a full disk.
  slot.resize(2 * slot_size);
  const std::string& directory = store_->get_record_directory();
  const Result<void> result =
      store_->prepare_directory(file_system, directory)
          .and_then([&] { return write_file(file_system, path, 0, slot, mode); })
          .and_then([&] {
            return mode == SyncMode::kImmediate ? file_system.sync_directory(directory)
                                                : Result<void>();
          });
  if (!result) std::ignore = file_system.remove_file(path);
  return result.map([&] { return Position{0, slot_size}; });
}

Result<RecordFile::Position> RecordFile::enlarge(FileSystem& file_system,
                                                 const TransferRecord& record) {
  const std::string new_path = path_ + std::string(kReplacementExtension);
  return create(file_system, new_path, record, SyncMode::kImmediate)
      .and_then([&](const Position& position) {
        return file_system.replace_file(new_path, path_)
            .or_else([&](const Error& /*error*/) {
              // A stale replacement would restore the record after its removal.
              if (file_system.get_info(path_)) std::ignore = file_system.remove_file(new_path);
            })
            .and_then([&] {
              durable_ = position;
              return file_system.sync_directory(store_->get_record_directory());
            })
            .map([&] { return position; });
      });
}

Result<void> RecordFile::remove(FileSystem& file_system, SyncMode mode) {
  const std::scoped_lock lock(*mutex_);
  is_final_ = true;
  store_->mark_records_obsolete({&id_, 1});
  if (auto undone = roll_back_failed_removals(file_system, store_, {&id_, 1}); !undone)
    return undone;
  // A read-only file system refuses the removal even of a file that it does not have.
  const Result<void> removed = file_system.remove_file(path_);
  if (!removed && is_stored() && removed.error().code != ErrorCode::kNotFound) return removed;
  const Result<bool> had_marker = remove_marker(file_system);
  if (!had_marker) return tl::unexpected(had_marker.error());
  if (!removed && !is_stored() && !*had_marker) return {};
  if (mode == SyncMode::kDeferred) return {};
  return file_system.sync_directory(store_->get_record_directory());
}

Result<void> remove_records_atomically(FileSystem& file_system,
                                       const std::shared_ptr<TransferStore>& store,
                                       std::span<const TransferId> ids, bool* is_committed) {
  if (auto undone = roll_back_failed_removals(file_system, store, ids); !undone) return undone;
  std::vector<LoadedRecord> records;
  std::vector<LoadedRecord> committed_records;  // By an earlier attempt.
  for (const TransferId id : ids) {
    Result<LoadedRecord> loaded =
        load_record(file_system, store, make_store_path(*store, id, kRecordExtension),
                    choose_sync_mode(ids.size()));
    if (!loaded) {
      const ErrorCode code = loaded.error().code;
      if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruptData) continue;
      return tl::unexpected(loaded.error());
    }
    const std::optional<TransferId> commit_id = loaded->record.commit_id;
    const bool was_committed =
        commit_id && is_absent(file_system, make_store_path(*store, *commit_id, kRecordExtension));
    (was_committed ? committed_records : records).push_back(std::move(*loaded));
  }
  if (records.empty() && committed_records.empty()) return {};
  if (!records.empty()) {
    const Result<std::string> commit_path = prepare_removal(file_system, *store, records);
    if (!commit_path) return tl::unexpected(commit_path.error());
    if (auto removed = remove_existing_file(file_system, *commit_path); !removed) {
      if (commit_path->ends_with(kUndoLogExtension)) store->add_undo_log(*commit_path);
      return removed;
    }
    if (is_committed != nullptr) *is_committed = true;
  }
  std::ranges::move(committed_records, std::back_inserter(records));
  return file_system.sync_directory(store->get_record_directory())
      .or_else([&](const Error& /*error*/) {
        // The rollback of a log that does not exist only repeats this sync.
        store->add_undo_log(make_store_path(*store, ids.front(), kUndoLogExtension));
      })
      .and_then([&] { return remove_record_files(file_system, *store, records); });
}

bool UnreadRecords::may_contain(TransferId id) const {
  const std::string name = to_string(id) + std::string(kRecordExtension);
  return (error && names.empty()) || names.contains(name) || newer_names.contains(name);
}

std::vector<LoadedRecord> load_records(FileSystem& file_system,
                                       const std::shared_ptr<TransferStore>& store,
                                       UnreadRecords& unread) {
  const std::string& directory = store->get_record_directory();
  std::vector<LoadedRecord> records;
  const auto names = unread.names.empty() ? file_system.list_directory(directory)
                                          : std::vector(unread.names.begin(), unread.names.end());
  unread.names.clear();
  unread.error.reset();
  if (!names && names.error().code != ErrorCode::kNotFound) unread.error = names.error();
  if (!names) return records;
  const auto record_failure = [&](const std::string& name, const Error& error) {
    if (error.code == ErrorCode::kUnsupportedVersion) {
      unread.newer_names.insert(name);
    } else if (error.code != ErrorCode::kNotFound) {
      unread.names.insert(name);
      unread.error = error;
    }
  };
  for (const std::string& name : *names) {
    std::string path = fmt::format("{}/{}", directory, name);
    if (name.ends_with(kReplacementExtension)) {
      // It counts only if the record that it was to replace is gone.
      const std::string new_path = path;
      path.resize(path.size() - kReplacementExtension.size());
      if (const Result<void> renamed = file_system.rename_file(new_path, path); !renamed) {
        if (renamed.error().code == ErrorCode::kAlreadyExists) {
          std::ignore = file_system.remove_file(new_path);
        }
        continue;
      }
    }
    if (!path.ends_with(kRecordExtension)) continue;
    auto loaded = load_record(file_system, store, path);
    if (loaded) {
      records.push_back(std::move(*loaded));
    } else if (loaded.error().code == ErrorCode::kCorruptData) {
      std::ignore = file_system.remove_file(path);
    } else {
      record_failure(name, loaded.error());
    }
  }
  store->raise_uptime(store->read_uptime(file_system));
  for (const LoadedRecord& loaded : records) store->raise_uptime(loaded.save_uptime);
  std::erase_if(records, [&](LoadedRecord& loaded) {
    const Result<bool> is_removed = recover_removal(file_system, *store, loaded);
    if (!is_removed) {
      record_failure(to_string(loaded.record.id) + std::string(kRecordExtension),
                     is_removed.error());
    }
    return is_removed.value_or(true);
  });
  for (const std::string& name : *names) {
    if (const auto marker = parse_marker_name(name)) {
      if (!file_system.get_info(make_store_path(*store, marker->second, kRecordExtension))) {
        unread.markers.insert(*marker);
      }
    } else if (const auto marker_name = parse_version_marker_name(name)) {
      if (is_absent(file_system, fmt::format("{}/{}", directory, *marker_name))) {
        std::ignore = file_system.remove_file(fmt::format("{}/{}", directory, name));
      } else {
        unread.version_markers.emplace(*marker_name, name);
      }
    }
  }
  for (const std::string& name : *names) {
    if (!name.ends_with(kUndoLogExtension)) continue;
    const std::string path = fmt::format("{}/{}", directory, name);
    const std::size_t first_restored_index = records.size();
    TransferStore::MarkerPaths marker_paths;
    const Result<void> applied =
        file_system.open_file(path, OpenMode::kRead).and_then([&](const auto& log) {
          return apply_undo_log(file_system, store, *log, records, &marker_paths);
        });
    bool has_unstored_record = false;
    for (const LoadedRecord& restored : std::span(records).subspan(first_restored_index)) {
      unread.markers.erase(compute_submission_key(restored.record));
      has_unstored_record |= !restored.file.is_stored();
    }
    if (applied && has_unstored_record) {
      store->add_undo_log(path, std::move(marker_paths));
    } else if (applied) {
      if (!file_system.sync_directory(directory) || !file_system.remove_file(path)) {
        store->add_undo_log(path);
      }
    } else {
      record_failure(name, applied.error());
    }
  }
  if (store->read_delivery_flag(file_system) &&
      (!apply_delivery_flag(file_system, *store, records) || unread.error)) {
    store->retain_delivery_flag();
  }
  std::ignore = file_system.sync_directory(directory);
  std::ranges::stable_sort(records, {}, [](const LoadedRecord& loaded) {
    return std::pair(loaded.record.submission_index, loaded.save_uptime);
  });
  return records;
}

}  // namespace roamlink
