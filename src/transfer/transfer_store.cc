#include "transfer/transfer_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"
#include "transfer/legacy_migration.h"
#include "transfer/partial_path.h"
#include "transfer/space_reserve.h"

namespace roamlink {
namespace {

/// A file occupies whole blocks, which commonly have this size.
constexpr std::uint64_t kBlockSize = 4096;
/// What a commit of a few records adds to both write-ahead logs.
constexpr std::uint64_t kCommitGrowthSize = 32 << 10;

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

std::optional<Error> TransferStore::get_migration_error() {
  const std::scoped_lock lock(mutex_);
  return migration_error_;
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
  Result<Migration> migration =
      migrate_legacy_records(file_system, record_directory_, database_, get_uptime(), pending_ids_);
  publish_damage_report();
  if (!migration) {
    if (!has_loaded_) load_result_ = tl::unexpected(migration.error());
    return tl::unexpected(migration.error());
  }
  load_result_ = {};
  Result<StoreRows> rows = std::move(migration->rows);
  std::erase_if(rows->records, [&](const StoredTransferRecord& stored) {
    const TransferId id = stored.record.id;
    return migration->remaining_ids.contains(id) || (has_loaded_ && !pending_ids_.contains(id));
  });
  pending_ids_ = std::move(migration->remaining_ids);
  if (std::exchange(has_loaded_, true)) rows->failures.clear();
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
  migration_error_ = std::move(migration->error);
  for (const DirectoryIdentity& identity : rows->directories) {
    directory_identities_[identity.path] = identity;
  }
  return rows;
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

Result<void> TransferStore::prepare_commit(FileSystem& file_system) {
  return load_result_.and_then([&] { return database_.check_files(file_system); }).and_then([&] {
    if (database_.is_open()) return Result<void>();
    const std::scoped_lock lock(directory_mutex_);
    return create_directories(file_system, record_directory_);
  });
}

CommitResult TransferStore::try_commit(FileSystem& file_system,
                                       std::span<const StoreChange* const> changes) {
  // The updates of an incoming transfer consume the reserve, so none starts in its freed space.
  const bool starts_incoming = std::ranges::any_of(changes, [](const StoreChange* change) {
    return change->priority == ChangePriority::kNewIncomingTransfer;
  });
  if (keeps_space_reserve_ && starts_incoming) {
    const Result<void> filled = fill_space_reserve(file_system, record_directory_);
    if (has_error(filled, ErrorCode::kLimitExceeded)) {
      return tl::unexpected(CommitError{filled.error()});
    }
  }
  return database_.commit_changes(file_system, changes);
}

void TransferStore::commit_requests(FileSystem& file_system,
                                    std::span<CommitRequest* const> requests) {
  std::vector<const StoreChange*> changes;
  for (const CommitRequest* request : requests) {
    for (const StoreChange& change : request->changes) changes.push_back(&change);
  }
  const Result<void> prepared = prepare_commit(file_system);
  // After a checkpoint, a commit reuses the space of the logs.
  if (prepared && is_free_space_reserved(file_system)) database_.write_checkpoints(file_system);
  const CommitResult result =
      prepared ? try_commit(file_system, changes) : tl::unexpected(CommitError{prepared.error()});
  // A change that does not fit must not fail those that do.
  const bool commits_separately = prepared && !result && changes.size() > 1 &&
                                  result.error().error.code == ErrorCode::kLimitExceeded;
  for (CommitRequest* request : requests) {
    for (const StoreChange& change : request->changes) {
      CommitResult& own_result = request->results.emplace_back(
          commits_separately ? try_commit(file_system, std::array{&change}) : result);
      if (!own_result) own_result.error().may_be_committed |= result.error().may_be_committed;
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
  if (!database_.exists() || !prepare_commit(file_system)) return;
  // The commit that follows a checkpoint invalidates the log's frames, but keeps its space.
  database_.write_checkpoints(file_system);
  database_.retry_copy();
  commit_uptime(file_system);
  publish_damage_report();
  if (keeps_space_reserve_) database_.reserve_commit_space(file_system);
}

void TransferStore::commit_uptime(FileSystem& file_system) {
  const StoreChange change{.rows = {.uptimes = {{get_uptime()}}},
                           .priority = ChangePriority::kNewIncomingTransfer};
  std::ignore = database_.commit_changes(file_system, std::array{&change});
}

void TransferStore::keep_space_reserve(FileSystem& file_system) {
  const std::scoped_lock lock(database_mutex_);
  keeps_space_reserve_ = true;
  if (!prepare_commit(file_system)) return;
  // On a full Btrfs, creating the database needs more space than changing it.
  if (!database_.is_open()) commit_uptime(file_system);
  database_.reserve_commit_space(file_system);
}

Result<void> TransferStore::save_directory_identity(FileSystem& file_system,
                                                    const DirectoryIdentity& identity) {
  return commit_change(file_system, {.rows = {.directories = {identity}}}).map([&] {
    const std::scoped_lock lock(mutex_);
    directory_identities_[identity.path] = identity;
  });
}

Result<void> TransferStore::prepare_directory(FileSystem& file_system, const std::string& path) {
  // Spools belong beside the database, so this fails while the path leads to another directory.
  if (path == record_directory_) {
    const std::scoped_lock lock(database_mutex_);
    return prepare_commit(file_system);
  }
  const std::scoped_lock lock(directory_mutex_);
  return create_directories(file_system, path);
}

Result<void> TransferStore::reserve_space(FileSystem& file_system, TransferId transfer,
                                          const std::string& directory, std::uint64_t size) {
  const std::scoped_lock lock(reservation_mutex_);
  release_space(transfer, std::numeric_limits<std::uint64_t>::max());
  if (size == 0) return {};
  // Unlike FileSystem::get_info, this follows a symbolic link.
  const std::uint64_t device = file_system.open_file(directory, OpenMode::kRead)
                                   .and_then([](const auto& file) { return file->get_info(); })
                                   .value_or(FileInfo())
                                   .device;
  const std::uint64_t reserved_size = get_reserved_size(device);
  return file_system.get_free_bytes(directory).and_then([&](auto free_size) -> Result<void> {
    if (reserved_size + size > free_size) {
      return make_error(
          ErrorCode::kLimitExceeded,
          fmt::format("{} has {} free bytes, other transfers have reserved {}, and {} "
                      "are required",
                      directory, free_size, reserved_size, size));
    }
    const std::scoped_lock table_lock(mutex_);
    reservations_[transfer] = {device, size};
    return {};
  });
}

std::uint64_t TransferStore::get_reserved_size(std::uint64_t device) {
  const std::scoped_lock lock(mutex_);
  std::uint64_t size = 0;
  for (const auto& [id, reservation] : reservations_) {
    if (reservation.device != device) continue;
    size += (reservation.size + kBlockSize - 1) / kBlockSize * kBlockSize;
  }
  return size;
}

bool TransferStore::is_free_space_reserved(FileSystem& file_system) {
  const std::uint64_t reserved_size =
      get_reserved_size(file_system.get_info(record_directory_).value_or(FileInfo()).device);
  return reserved_size > 0 && file_system.get_free_bytes(record_directory_).value_or(0) <
                                  reserved_size + kCommitGrowthSize;
}

void TransferStore::release_space(TransferId transfer, std::uint64_t size) {
  const std::scoped_lock lock(mutex_);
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
