#include "transfer/transfer_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/file_names.h"
#include "transfer/legacy_records.h"
#include "transfer/partial_path.h"
#include "transfer/space_reserve.h"

namespace roamlink {
namespace {

/// A file occupies whole blocks, which commonly have this size.
constexpr std::uint64_t kBlockSize = 4096;

}  // namespace

void TransferStore::raise_uptime(Duration uptime) {
  Duration current = get_uptime();
  while (current < uptime && !uptime_.compare_exchange_weak(current, uptime)) {
  }
}

std::map<std::string, DirectoryIdentity> TransferStore::get_directory_identities() {
  const std::scoped_lock lock(mutex_);
  return directory_identities_;
}

std::string TransferStore::get_damage_report() {
  if (!has_damage_report_) return {};
  const std::scoped_lock lock(mutex_);
  return damage_report_;
}

void TransferStore::publish_damage_report() {
  std::string report = database_.take_damage_report();
  if (report.empty()) return;
  const std::scoped_lock lock(mutex_);
  damage_report_ = std::move(report);
  has_damage_report_ = true;
}

Result<StoreRows> TransferStore::load_rows(FileSystem& file_system) {
  const std::scoped_lock database_lock(database_mutex_);
  Result<StoreRows> rows = database_.load_rows(file_system);
  load_result_ =
      rows.and_then([&](StoreRows& loaded) { return migrate_legacy_records(file_system, loaded); });
  publish_damage_report();
  if (!load_result_) return tl::unexpected(load_result_.error());
  for (const StoredUptime& stored : rows->uptimes) raise_uptime(stored.uptime);
  for (auto& [record, save_uptime] : rows->records) {
    raise_uptime(save_uptime);
    if (record.kind != TransferKind::kStream) continue;
    // The state directory may have moved.
    const bool is_outgoing = record.direction == TransferDirection::kOutgoing;
    record.path = is_outgoing ? get_partial_path(record_directory_, record.id) : record_directory_;
  }
  std::ranges::stable_sort(rows->records, {}, [](const StoredTransferRecord& stored) {
    return std::pair(stored.record.submission_index, stored.save_uptime);
  });
  const std::scoped_lock lock(mutex_);
  for (const DirectoryIdentity& identity : rows->directories) {
    directory_identities_[identity.path] = identity;
  }
  return rows;
}

/// After a crash during the deletion of the files, the database has the right version of each row.
Result<void> TransferStore::migrate_legacy_records(FileSystem& file_system, StoreRows& rows) {
  remove_legacy_spare_file(file_system, record_directory_);
  const Result<LegacyRecords> legacy = read_legacy_records(file_system, record_directory_);
  if (!legacy) return tl::unexpected(legacy.error());
  StoreChange change{legacy->rows};
  std::set<TransferId> stored_ids;
  if (!change.rows.records.empty()) {
    for (const StoredTransferRecord& stored : rows.records) stored_ids.insert(stored.record.id);
  }
  std::erase_if(change.rows.records, [&](const StoredTransferRecord& stored) {
    return stored_ids.contains(stored.record.id);
  });
  if (!rows.directories.empty()) change.rows.directories.clear();
  if (!change.rows.records.empty()) {
    const CommitResult committed =
        database_.commit_changes(file_system, std::array{&std::as_const(change)});
    Result<StoreRows> migrated =
        committed.map_error([](const CommitError& failure) { return failure.error; }).and_then([&] {
          return database_.load_rows(file_system);
        });
    if (!migrated) return tl::unexpected(migrated.error());
    rows = std::move(*migrated);
  }
  // The rows must be durable first, which a load does not always ensure.
  if (!legacy->rows.records.empty() && !database_.is_open()) {
    return make_error(ErrorCode::kIo, fmt::format("cannot synchronize {}", record_directory_));
  }
  return remove_legacy_records(file_system, record_directory_, *legacy);
}

std::vector<CommitResult> TransferStore::commit_changes(FileSystem& file_system,
                                                        std::span<const StoreChange> changes) {
  CommitRequest request{changes};
  std::unique_lock lock(mutex_);
  commit_requests_.push_back(&request);
  commit_condition_.wait(lock, [&] { return request.is_finished || !is_committing_; });
  if (request.is_finished) return std::move(request.results);
  is_committing_ = true;
  const std::vector<CommitRequest*> requests = std::exchange(commit_requests_, {});
  lock.unlock();
  {
    const std::scoped_lock database_lock(database_mutex_);
    commit_requests(file_system, requests);
    publish_damage_report();
  }
  lock.lock();
  for (CommitRequest* finished : requests) finished->is_finished = true;
  is_committing_ = false;
  lock.unlock();
  commit_condition_.notify_all();
  return std::move(request.results);
}

void TransferStore::commit_requests(FileSystem& file_system,
                                    std::span<CommitRequest* const> requests) {
  std::vector<const StoreChange*> changes;
  for (const CommitRequest* request : requests) {
    for (const StoreChange& change : request->changes) changes.push_back(&change);
  }
  database_.close_if_moved(file_system);
  const Result<void> prepared = load_result_.and_then([&] {
    return database_.is_open() ? Result<void>() : prepare_directory(file_system, record_directory_);
  });
  const CommitResult result = prepared ? database_.commit_changes(file_system, changes)
                                       : tl::unexpected(CommitError{prepared.error()});
  // A change that does not fit must not fail those that do.
  const bool commits_separately = prepared && !result && changes.size() > 1 &&
                                  result.error().error.code == ErrorCode::kLimitExceeded;
  for (CommitRequest* request : requests) {
    for (const StoreChange& change : request->changes) {
      request->results.push_back(
          commits_separately ? database_.commit_changes(file_system, std::array{&change}) : result);
    }
  }
}

Result<void> TransferStore::commit_change(FileSystem& file_system, const StoreChange& change) {
  return commit_changes(file_system, {&change, 1})
      .front()
      .map_error([](const CommitError& failure) { return failure.error; });
}

void TransferStore::save_uptime(FileSystem& file_system) {
  const std::scoped_lock lock(database_mutex_);
  database_.close_if_moved(file_system);
  if (!load_result_ || !database_.is_open()) return;
  // The commit that follows a checkpoint invalidates the log's frames, but keeps its space.
  database_.write_checkpoint();
  commit_uptime(file_system);
  if (keeps_space_reserve_) fill_space_reserve(file_system, record_directory_);
}

void TransferStore::commit_uptime(FileSystem& file_system) {
  const StoreChange change{.rows = {.uptimes = {{get_uptime()}}},
                           .priority = ChangePriority::kNewIncomingTransfer};
  std::ignore = database_.commit_changes(file_system, std::array{&change});
}

void TransferStore::keep_space_reserve(FileSystem& file_system) {
  const std::scoped_lock lock(database_mutex_);
  keeps_space_reserve_ = true;
  if (!load_result_ || !prepare_directory(file_system, record_directory_)) return;
  // On a full Btrfs, creating the database needs more space than changing it.
  if (!database_.is_open()) commit_uptime(file_system);
  fill_space_reserve(file_system, record_directory_);
}

Result<void> TransferStore::save_directory_identity(FileSystem& file_system,
                                                    const DirectoryIdentity& identity) {
  return commit_change(file_system, {.rows = {.directories = {identity}}}).map([&] {
    const std::scoped_lock lock(mutex_);
    directory_identities_[identity.path] = identity;
  });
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
