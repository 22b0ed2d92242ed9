#include "transfer/legacy_records.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"

namespace roamlink {
namespace {

constexpr std::uint32_t kRecordMagic = 0x524c5452;  // "RLTR"
constexpr std::uint32_t kUptimeMagic = 0x524c5550;  // "RLUP"
constexpr std::uint64_t kMaxUptimeMs = std::uint64_t{1} << 40;
constexpr std::size_t kMaxSlotSize = 16384;
/// Exceeds the undo log of the largest queue.
constexpr std::uint64_t kMaxFileSize = std::uint64_t{1} << 31;

struct Slot {
  std::uint64_t sequence = 0;
  StoredTransferRecord stored;
  /// If it differs from the record's id, the record counts only while that one exists.
  TransferId commit_id{};
  std::uint16_t mount_depth = 0;  ///< Of the receive directory.
};

/// The contents of the files of a record directory.
struct LegacyFiles {
  std::map<TransferId, Slot> slots;
  std::vector<Slot> logged_slots;
  std::map<TransferId, TransferRecord> markers;
  std::map<TransferId, std::pair<std::uint64_t, std::uint64_t>> delivered_versions;
  std::set<TransferId> unreadable_ids;  ///< Of record files.
};

/// Reads a checksum, and returns whether it is that of the part of `bytes` before it.
bool verify_checksum(ByteView bytes, ByteReader& reader) {
  const ContentHash checksum =
      compute_content_hash(bytes.first(bytes.size() - reader.get_remaining_size()));
  return reader.read_array<sizeof(ContentHash)>() == checksum && reader.is_valid();
}

void decode_sender_trailer(ByteView bytes, ByteReader& reader, Slot& slot) {
  TransferRecord record = slot.stored.record;
  const auto version = reader.read<std::uint8_t>();
  record.submission_index = reader.read<std::uint64_t>();
  record.is_inspected = read_enumerator(reader, true);
  record.may_be_delivered = record.is_offered = read_enumerator(reader, true);
  record.is_resubmitted = read_enumerator(reader, true);
  record.acknowledged.hash = reader.read_array<sizeof(ContentHash)>();
  TransferId commit_id = record.id;
  if (version != 1) {
    record.may_be_delivered = read_enumerator(reader, true);
    record.is_self_confirming = read_enumerator(reader, true);
    commit_id = reader.read<TransferId>();
  }
  if (verify_checksum(bytes, reader)) {
    slot.stored.record = std::move(record);
    slot.commit_id = commit_id;
  } else {
    TransferRecord& legacy = slot.stored.record;
    legacy.is_legacy = legacy.is_offered = legacy.may_be_delivered = true;
  }
}

std::optional<Slot> decode_slot(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read<std::uint32_t>() != kRecordMagic || reader.read<std::uint8_t>() > 1) return {};
  Slot slot{reader.read<std::uint64_t>()};
  slot.stored.save_uptime =
      std::chrono::milliseconds(std::min(reader.read<std::uint64_t>(), kMaxUptimeMs));
  TransferRecord& record = slot.stored.record;
  slot.commit_id = record.id = reader.read<TransferId>();
  record.direction = read_enumerator(reader, TransferDirection::kIncoming);
  record.kind = read_enumerator(reader, TransferKind::kStream);
  record.phase = read_enumerator(reader, RecordPhase::kFailed);
  record.failure = read_enumerator(reader, TransferFailure::kQuotaExceeded);
  record.is_size_final = read_enumerator(reader, true);
  record.size = reader.read<std::uint64_t>();
  record.source_stamp = reader.read<std::uint64_t>();
  record.acknowledged = {reader.read<std::uint64_t>(), reader.read_array<sizeof(ContentHash)>()};
  for (std::string* text : {&record.peer, &record.name, &record.path, &record.stored_name}) {
    *text = as_string_view(reader.read_sized_bytes(kMaxSlotSize));
  }
  if (!verify_checksum(bytes, reader)) return {};
  if (record.direction == TransferDirection::kOutgoing) {
    decode_sender_trailer(bytes, reader, slot);
  } else if (record.phase == RecordPhase::kPublishing) {
    const auto mount_id = reader.read<std::uint64_t>();
    if (verify_checksum(bytes, reader)) record.rename_mount_id = mount_id;
  } else if (record.phase == RecordPhase::kTransferring) {
    const auto mount_depth = reader.read<std::uint16_t>();
    if (verify_checksum(bytes, reader)) slot.mount_depth = mount_depth;
  }
  return slot;
}

bool has_unknown_version(ByteView content) {
  ByteReader reader(content);
  return reader.read<std::uint32_t>() == kRecordMagic && reader.read<std::uint8_t>() > 1;
}

/// Names are sorted, so a replacement ("ID.transfer.new") counts only without its record.
void decode_record_file(ByteView content, LegacyFiles& files) {
  std::optional<Slot> slot = decode_slot(content.first(content.size() / 2));
  std::optional<Slot> second = decode_slot(content.subspan(content.size() / 2));
  if (!slot || (second && second->sequence >= slot->sequence)) slot = std::move(second);
  if (slot) files.slots.emplace(slot->stored.record.id, *slot);
}

/// A torn log ends early, but no record was deleted before the log was durable.
void decode_undo_log(ByteView content, LegacyFiles& files) {
  ByteReader reader(content);
  while (auto slot = decode_slot(reader.read_bytes(reader.read<std::uint16_t>()))) {
    files.logged_slots.push_back(std::move(*slot));
  }
}

Duration decode_uptime(ByteView content) {
  ByteReader reader(content);
  if (content.size() != 2 * sizeof(std::uint32_t) &&
      (reader.read<std::uint32_t>() != kUptimeMagic || reader.read<std::uint8_t>() != 1)) {
    return {};
  }
  const auto seconds = reader.read<std::uint32_t>();
  return std::chrono::seconds(reader.read<std::uint32_t>() == ~seconds ? seconds : 0);
}

/// Parses "ID-KEY.marker" or "ID-KEY.marker.SIZE-TIME". Returns false for any other `name`.
bool parse_marker_name(std::string name, LegacyFiles& files) {
  std::ranges::replace(name, '-', '.');
  const std::vector<std::string> parts = absl::StrSplit(name, '.');
  const std::optional<TransferId> id = parse_transfer_id(parts[0]);
  if (!id || parts.size() < 3 || parts[2] != "marker") return false;
  std::pair<std::uint64_t, std::uint64_t> version;
  if (parts.size() == 3) {
    files.markers[*id] = {
        .id = *id, .phase = RecordPhase::kReserved, .name = parts[1], .is_inspected = false};
  } else if (parts.size() == 5 && absl::SimpleAtoi(parts[3], &version.first) &&
             absl::SimpleAtoi(parts[4], &version.second)) {
    files.delivered_versions[*id] = version;
  }
  return true;
}

std::optional<TransferId> parse_id_prefix(const std::string& path) {
  const std::string_view name = get_base_name(path);
  return parse_transfer_id(name.substr(0, name.find_first_of(".-")));
}

Result<Bytes> read_whole_file(FileSystem& file_system, const std::string& path) {
  return file_system.open_file(path, OpenMode::kRead).and_then([](const auto& file) {
    return file->get_info().and_then([&](const FileInfo& info) {
      Bytes content(info.size > kMaxFileSize ? 0 : info.size);
      return read_exactly(*file, 0, content).map([&] { return std::move(content); });
    });
  });
}

/// `has_delivery_flag` stands for `may_be_delivered` in every unfinished outgoing file.
void convert_files(LegacyFiles files, bool has_delivery_flag,
                   const std::function<bool(TransferId)>& is_stored, StoreRows& rows) {
  std::map<TransferId, StoredTransferRecord> records;
  for (auto& [id, slot] : files.slots) {
    if (files.slots.contains(slot.commit_id) || files.unreadable_ids.contains(slot.commit_id) ||
        is_stored(slot.commit_id)) {
      if (slot.mount_depth > 0)
        rows.directories.push_back({slot.stored.record.path, 0, slot.mount_depth});
      records[id] = std::move(slot.stored);
    } else {
      files.markers.erase(id);
    }
  }
  for (Slot& slot : files.logged_slots) records.emplace(slot.stored.record.id, slot.stored);
  for (auto& [id, stored] : records) {
    TransferRecord& record = stored.record;
    const bool has_marker = files.markers.erase(id) > 0;
    if (record.direction == TransferDirection::kOutgoing && record.kind != TransferKind::kStream &&
        (has_marker || (has_delivery_flag && record.phase <= RecordPhase::kSuspended))) {
      record.is_offered = record.may_be_delivered = true;
    }
    rows.records.push_back(std::move(stored));
  }
  for (auto& [id, record] : files.markers) {
    if (const auto version = files.delivered_versions.extract(id)) {
      std::tie(record.size, record.source_stamp) = version.mapped();
      record.is_inspected = true;
    }
    rows.records.push_back({std::move(record)});
  }
  std::erase_if(rows.records, [&](const StoredTransferRecord& stored) {
    return files.unreadable_ids.contains(stored.record.id);
  });
}

}  // namespace

Result<LegacyRecords> read_legacy_records(FileSystem& file_system, const std::string& directory,
                                          const std::function<bool(TransferId)>& is_stored) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (!names && names.error().code != ErrorCode::kNotFound) return tl::unexpected(names.error());
  LegacyRecords records;
  LegacyFiles files;
  std::vector<std::string> marker_paths;
  std::vector<std::string> record_paths;
  bool has_unreadable_log = false;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    const std::string path = fmt::format("{}/{}", directory, name);
    if (parse_marker_name(name, files)) {
      marker_paths.push_back(path);
      continue;
    }
    const bool is_record = name.ends_with(".transfer") || name.ends_with(".transfer.new");
    if (!is_record && !name.ends_with(".undo") && name != "uptime") continue;
    const Result<Bytes> content = read_whole_file(file_system, path);
    if (!content) {
      records.read_error = content.error();
      if (const auto id = parse_id_prefix(path); id && is_record) files.unreadable_ids.insert(*id);
      has_unreadable_log |= name.ends_with(".undo");
      continue;
    }
    if (is_record && has_unknown_version(*content)) continue;
    record_paths.push_back(path);
    if (is_record) {
      decode_record_file(*content, files);
    } else if (name == "uptime") {
      records.rows.uptimes.push_back({decode_uptime(*content)});
    } else {
      decode_undo_log(*content, files);
    }
  }
  // The undo log may have any record, and would restore it after its deletion.
  if (has_unreadable_log) return records;
  const bool has_files = !marker_paths.empty() || !record_paths.empty();
  for (std::vector<std::string>* paths : {&marker_paths, &record_paths}) {
    std::erase_if(*paths, [&](const std::string& path) {
      const std::optional<TransferId> id = parse_id_prefix(path);
      return id && files.unreadable_ids.contains(*id) && !path.ends_with(".undo");
    });
  }
  records.unreadable_ids = files.unreadable_ids;
  if (!has_files) return records;
  const bool has_delivery_flag = check_existence(file_system, directory + ".flag").value_or(true) &&
                                 !file_system.get_info(directory + ".mask");
  convert_files(std::move(files), has_delivery_flag, is_stored, records.rows);
  records.path_groups = {std::move(marker_paths), std::move(record_paths)};
  return records;
}

Result<std::optional<Error>> remove_legacy_records(FileSystem& file_system,
                                                   const std::string& directory,
                                                   const LegacyRecords& records) {
  std::optional<Error> error;
  for (const std::vector<std::string>& paths : records.path_groups) {
    for (const std::string& path : paths) {
      if (auto removed = remove_existing_file(file_system, path); !removed) error = removed.error();
    }
    const Result<void> synced = file_system.sync_directory(directory);
    if (!synced) return tl::unexpected(synced.error());
    if (error) return error;
  }
  if (records.read_error) return records.read_error;
  // These have no meaning without records.
  for (const char* suffix : {".flag", ".mask"}) {
    std::ignore = file_system.remove_file(directory + suffix);
  }
  return std::nullopt;
}

void remove_legacy_spare_file(FileSystem& file_system, const std::string& directory) {
  std::ignore = file_system.remove_file(directory + ".spare");
}

std::string compute_submission_key(const TransferRecord& record) {
  const std::string text =
      fmt::format("{1}{0}{2}{0}{3}", '\0', record.peer, record.path, record.name);
  return fmt::format("{:02x}", fmt::join(compute_content_hash(as_byte_view(text)), ""));
}

}  // namespace roamlink
