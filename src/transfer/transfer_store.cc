#include "transfer/transfer_store.h"

#include <fmt/format.h>

#include <array>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"

namespace roamlink {
namespace {

constexpr std::uint32_t kUptimeMagic = 0x524c5550;  // "RLUP"
constexpr std::uint8_t kUptimeVersion = 1;
/// Whole seconds, and their complement as a check. Version 0 has nothing else.
constexpr std::size_t kUptimeValueSize = 2 * sizeof(std::uint32_t);
using UptimeBytes =
    std::array<std::uint8_t, sizeof(kUptimeMagic) + sizeof(kUptimeVersion) + kUptimeValueSize>;
/// A file occupies whole blocks, which commonly have this size.
constexpr std::uint64_t kBlockSize = 4096;
/// The record directory and about 60 records.
constexpr std::uint64_t kSpareFileSize = 64 * kBlockSize;

}  // namespace

void TransferStore::raise_uptime(Duration uptime) {
  Duration current = get_uptime();
  while (current < uptime && !uptime_.compare_exchange_weak(current, uptime)) {
  }
}

Duration TransferStore::read_uptime(FileSystem& file_system) const {
  UptimeBytes bytes{};
  const std::size_t size = file_system.open_file(get_uptime_path(), OpenMode::kRead)
                               .and_then([&](const auto& file) { return file->read(0, bytes); })
                               .value_or(0);
  ByteReader reader(bytes);
  if (size != kUptimeValueSize && (reader.read<std::uint32_t>() != kUptimeMagic ||
                                   reader.read<std::uint8_t>() != kUptimeVersion)) {
    return {};
  }
  const auto seconds = reader.read<std::uint32_t>();
  return std::chrono::seconds(reader.read<std::uint32_t>() == ~seconds ? seconds : 0);
}

void TransferStore::save_uptime(FileSystem& file_system) const {
  const auto seconds =
      static_cast<std::uint32_t>(std::chrono::round<std::chrono::seconds>(get_uptime()).count());
  UptimeBytes bytes{};
  ByteWriter writer(bytes);
  writer.write(kUptimeMagic);
  writer.write(kUptimeVersion);
  writer.write(seconds);
  writer.write(~seconds);
  std::ignore = write_durably(file_system, get_uptime_path(), 0, bytes);
}

void TransferStore::remove_uptime(FileSystem& file_system) const {
  std::ignore = file_system.remove_file(get_uptime_path());
}

void TransferStore::create_spare_file(FileSystem& file_system) const {
  const std::string path = get_spare_path();
  if (file_system.get_info(path).value_or(FileInfo()).size == kSpareFileSize ||
      file_system.get_free_bytes(get_parent_path(path)).value_or(0) < 2 * kSpareFileSize) {
    return;
  }
  std::ignore = write_durably(file_system, path, 0, Bytes(kSpareFileSize));
}

bool TransferStore::remove_spare_file(FileSystem& file_system) const {
  if (!file_system.remove_file(get_spare_path())) return false;
  // A journaling file system reuses the blocks only after that.
  std::ignore = file_system.sync_directory(get_parent_path(get_spare_path()));
  return true;
}

void TransferStore::prepare_delivery_flag(FileSystem& file_system) {
  const std::scoped_lock lock(flag_mutex_);
  if (is_flag_retained_) return;
  for (const std::string& path : {get_mask_path(), get_flag_path()}) {
    if (file_system.get_info(path)) continue;
    if (!file_system.open_file(path, OpenMode::kWrite) ||
        !file_system.sync_directory(get_parent_path(path))) {
      return;
    }
  }
}

bool TransferStore::set_delivery_flag(FileSystem& file_system) {
  retain_delivery_flag();
  if (!file_system.get_info(get_flag_path())) return false;
  return remove_existing_file(file_system, get_mask_path()) &&
         file_system.sync_directory(get_parent_path(get_mask_path()));
}

bool TransferStore::read_delivery_flag(FileSystem& file_system) const {
  return check_existence(file_system, get_flag_path()).value_or(true) &&
         !file_system.get_info(get_mask_path());
}

void TransferStore::retain_delivery_flag() {
  const std::scoped_lock lock(flag_mutex_);
  is_flag_retained_ = true;
}

void TransferStore::add_undo_log(std::string path, MarkerPaths marker_paths) {
  const std::scoped_lock lock(undo_mutex_);
  undo_logs_.emplace(std::move(path), std::move(marker_paths));
}

void TransferStore::mark_records_obsolete(std::span<const TransferId> ids) {
  const std::scoped_lock lock(undo_mutex_);
  for (auto& [path, marker_paths] : undo_logs_) {
    for (const TransferId id : ids) {
      if (const auto entry = marker_paths.find(id); entry != marker_paths.end()) {
        entry->second = {};
      }
    }
  }
}

Result<void> TransferStore::drain_undo_logs(
    const std::function<Result<bool>(const std::string&, const MarkerPaths&)>& roll_back) {
  const std::scoped_lock lock(undo_mutex_);
  for (auto log = undo_logs_.begin(); log != undo_logs_.end();) {
    const Result<bool> is_deleted = roll_back(log->first, log->second);
    if (!is_deleted) return tl::unexpected(is_deleted.error());
    log = *is_deleted ? undo_logs_.erase(log) : std::next(log);
  }
  return {};
}

Result<void> TransferStore::prepare_directory(FileSystem& file_system, const std::string& path) {
  const std::scoped_lock lock(directory_mutex_);
  return create_directories(file_system, path);
}

Result<void> TransferStore::reserve_space(FileSystem& file_system, TransferId transfer,
                                          const std::string& directory, std::uint64_t size) {
  const std::scoped_lock lock(reservation_mutex_);
  reservations_.erase(transfer);
  if (size == 0) return {};
  // Unlike FileSystem::get_info, this follows a symbolic link.
  const std::uint64_t device = file_system.open_file(directory, OpenMode::kRead)
                                   .and_then([](const auto& file) { return file->get_info(); })
                                   .value_or(FileInfo())
                                   .device;
  std::uint64_t reserved_size = 0;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation.device != device) continue;
    reserved_size += (reservation.size + kBlockSize - 1) / kBlockSize * kBlockSize;
  }
  return file_system.get_free_bytes(directory).and_then([&](auto free_size) -> Result<void> {
    if (reserved_size + size > free_size) {
      return make_error(
          ErrorCode::kLimitExceeded,
          fmt::format("{} has {} free bytes, other transfers have reserved {}, and {} "
                      "are required",
                      directory, free_size, reserved_size, size));
    }
    reservations_[transfer] = {device, size};
    return {};
  });
}

void TransferStore::release_space(TransferId transfer, std::uint64_t size) {
  const std::scoped_lock lock(reservation_mutex_);
  const auto entry = reservations_.find(transfer);
  if (entry == reservations_.end()) return;
  entry->second.size -= std::min(size, entry->second.size);
  if (entry->second.size == 0) reservations_.erase(entry);
}

Result<void> TransferStore::create_directories(FileSystem& file_system, const std::string& path) {
  const std::string parent = get_parent_path(path);
  const bool exists = file_system.get_info(path).has_value();
  if (parent == path || (exists && synced_directories_.contains(path))) return {};
  Result<void> result = create_directories(file_system, parent);
  if (result && !exists) {
    result = file_system.create_directory(
        path, path == record_directory_ ? DirectoryAccess::kOwnerOnly : DirectoryAccess::kDefault);
  }
  if (!result && result.error().code != ErrorCode::kAlreadyExists) return result;
  // A killed process may have created an existing directory without a sync, but not in a parent
  // that is unreadable or on a file system that cannot sync.
  if (result = file_system.sync_directory(parent); !result && !exists) return result;
  synced_directories_.insert(path);
  return {};
}

}  // namespace roamlink
