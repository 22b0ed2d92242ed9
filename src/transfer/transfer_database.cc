#include "transfer/transfer_database.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"
#include "transfer/space_reserve.h"
#include "transfer/store_tables.h"

namespace roamlink {
namespace {

using LoadResult = Result<DatabaseFile::Content>;

constexpr const char* kDamagedSuffix = ".damaged";

bool is_intact(const LoadResult& file) { return file && !file->damage; }

std::uint64_t get_commit_number(const LoadResult& file) {
  return !file || file->rows.commits.empty() ? 0 : file->rows.commits.front().number;
}

Duration find_latest_uptime(const StoreRows& rows) {
  Duration latest = rows.uptimes.empty() ? Duration() : rows.uptimes.front().uptime;
  for (const auto& stored : rows.records) latest = std::max(latest, stored.save_uptime);
  return latest;
}

/// Marks the copy as damaged if a damaged primary has later changes by release 0.4.0, which
/// updates neither the copy nor the commit number.
void invalidate_outdated_copy(const LoadResult& primary, LoadResult& copy) {
  if (!primary || !primary->damage || !copy ||
      find_latest_uptime(primary->rows) <= find_latest_uptime(copy->rows)) {
    return;
  }
  if (primary->rows.commits.empty()) {
    // The primary may instead be ahead by one unconfirmed commit, so the rows of both count.
    copy->rows.commits.clear();
  } else if (get_commit_number(primary) == get_commit_number(copy)) {
    // Its rows would revive the transfers that have ended since.
    copy->rows = {};
  } else {
    return;
  }
  copy->damage = Error{ErrorCode::kCorruptData, "it is outdated"};
}

/// Returns the intact file that has every confirmed commit, or null.
LoadResult* select_source(LoadResult& primary, LoadResult& copy) {
  // Release 0.4.0 ignores the copy and the commit number, so the primary wins without a number.
  if (is_intact(primary) &&
      (primary->rows.commits.empty() || get_commit_number(primary) >= get_commit_number(copy))) {
    return &primary;
  }
  // The copy follows the primary, so a crash can leave it behind by one unconfirmed commit.
  const bool is_current = get_commit_number(copy) + 1 >= get_commit_number(primary);
  return is_intact(copy) && is_current ? &copy : nullptr;
}

std::string describe_defect(const LoadResult& file) {
  if (!file) return file.error().message;
  return file->damage ? file->damage->message : "it lacks the latest commits";
}

/// A sender's record and a confirmed one promise the peer nothing more than their predecessors.
bool has_unconfirmed_incoming(const StoreRows& rows) {
  return std::ranges::any_of(rows.records, [](const StoredTransferRecord& stored) {
    return stored.record.direction == TransferDirection::kIncoming &&
           stored.record.phase != RecordPhase::kConfirmed;
  });
}

}  // namespace

TransferDatabase::TransferDatabase(std::string directory)
    : directory_(std::move(directory)),
      primary_(directory_ + "/transfers.db"),
      copy_(directory_ + "/transfers.db.copy") {}

Result<StoreRows> TransferDatabase::load_rows(FileSystem& file_system) {
  if (is_loaded_) return image_.list_rows();
  if (auto read = read_files(file_system); !read) return tl::unexpected(read.error());
  StoreRows rows = image_.list_rows();
  if (exists()) {
    const Result<void> synced = make_durable(file_system);
    if (!synced && has_unconfirmed_incoming(rows)) return tl::unexpected(synced.error());
    write_checkpoints(file_system);
    restore_copy(file_system);
  }
  is_loaded_ = true;
  return rows;
}

Result<void> TransferDatabase::make_durable(FileSystem& file_system) {
  if (primary_.is_open()) return primary_.sync_log(file_system);
  const Result<void> restored = restore_primary(file_system);
  return restored || !copy_.is_open() ? restored : copy_.sync_log(file_system);
}

Result<void> TransferDatabase::read_files(FileSystem& file_system) {
  LoadResult primary = primary_.load_content(file_system);
  LoadResult copy = copy_.load_content(file_system);
  invalidate_outdated_copy(primary, copy);
  LoadResult* const source = select_source(primary, copy);
  for (const LoadResult* file : {&primary, &copy}) {
    if (*file || has_error(*file, ErrorCode::kNotFound)) continue;
    if (source == nullptr || has_error(*file, ErrorCode::kUnsupportedVersion)) {
      return tl::unexpected(file->error());
    }
  }
  image_ = {};
  if (!primary && !copy) return {};
  location_ = find_location(file_system);
  commit_number_ = std::max(get_commit_number(primary), get_commit_number(copy));
  const bool are_equal = is_intact(primary) && is_intact(copy) &&
                         compute_rows_checksum(primary->rows) == compute_rows_checksum(copy->rows);
  if (source != &primary) primary_.close();
  if (source != &copy && !are_equal) copy_.close();
  if (source != nullptr) {
    if (source == &copy) {
      report_repair(primary_, describe_defect(primary));
    } else if (!is_intact(copy) && !has_error(copy, ErrorCode::kNotFound)) {
      report_repair(copy_, describe_defect(copy));
    }
    image_.apply_change({std::move((*source)->rows)});
    return {};
  }
  std::array files{&copy, &primary};
  if (get_commit_number(copy) > get_commit_number(primary)) std::ranges::reverse(files);
  for (LoadResult* file : files) {
    if (*file) image_.apply_change({std::move((*file)->rows)});
  }
  keeps_damaged_primary_ = primary.has_value();
  damage_report_ = fmt::format(
      "the transfer database was damaged ({}) and had no intact copy; {} transfers were recovered, "
      "and any others are forgotten, so sending their files again can make second copies; if there "
      "is space, the damaged file is kept as {}{}",
      describe_defect(primary), image_.get_record_count(), primary_.get_path(), kDamagedSuffix);
  return {};
}

void TransferDatabase::report_repair(const DatabaseFile& file, std::string_view cause) {
  damage_report_ = fmt::format("{} is damaged ({}), and is written again; no transfer is lost",
                               file.get_path(), cause);
}

TransferDatabase::Location TransferDatabase::find_location(FileSystem& file_system) const {
  const FileInfo parent = file_system.open_directory(get_parent_path(directory_))
                              .and_then([](const auto& opened) { return opened->get_info("."); })
                              .value_or(FileInfo());
  return {find_mount_depth(file_system, directory_), {parent.device, parent.inode}};
}

Result<void> TransferDatabase::check_files(FileSystem& file_system) {
  if (!is_loaded_) {
    if (auto rows = load_rows(file_system); !rows) return tl::unexpected(rows.error());
  }
  std::vector<DatabaseFile*> changed_files;
  for (DatabaseFile* file : {&primary_, &copy_}) {
    if (file->is_open() && file->has_external_change(file_system)) changed_files.push_back(file);
  }
  if (primary_.is_open() && changed_files.empty()) return {};
  if (!location_) {
    if (!file_system.get_info(primary_.get_path())) return {};
    return make_error(ErrorCode::kIo, primary_.get_path() + " appeared after the Endpoint's start");
  }
  // A disk that returns can have another device number, but has the files.
  const Location location = find_location(file_system);
  if (location.mount_depth != location_->mount_depth ||
      (location.parent_id != location_->parent_id && !file_system.get_info(primary_.get_path()))) {
    return make_error(
        ErrorCode::kIo,
        fmt::format("{} was unmounted, covered by a mount, moved or deleted", directory_));
  }
  location_ = location;
  for (DatabaseFile* file : changed_files) {
    file->close();
    report_repair(*file, "another program has changed or deleted it or its log");
  }
  return {};
}

Result<void> TransferDatabase::write_file(FileSystem& file_system, DatabaseFile& file,
                                          ChangePriority priority) {
  Result<void> result;
  do {
    StoreRows rows = image_.list_rows();
    rows.commits = {{commit_number_}};
    result = file.write_content(file_system, std::move(rows));
  } while (has_error(result, ErrorCode::kLimitExceeded) &&
           (release_reserved_space(file_system, directory_, priority) ||
            (priority == ChangePriority::kUpdate &&
             file_system.remove_file(primary_.get_path() + kDamagedSuffix))));
  return result;
}

Result<void> TransferDatabase::restore_primary(FileSystem& file_system) {
  if (primary_.is_open()) return {};
  const std::string& path = primary_.get_path();
  Result<void> result;
  if (exists() && !copy_.is_open() && check_existence(file_system, path).value_or(true)) {
    result = write_file(file_system, copy_, ChangePriority::kUpdate);
  }
  if (!location_) location_ = find_location(file_system);
  if (result && std::exchange(keeps_damaged_primary_, false)) {
    std::ignore = file_system.replace_file(path, path + kDamagedSuffix);
  }
  return result.and_then(
      [&] { return write_file(file_system, primary_, ChangePriority::kUpdate); });
}

void TransferDatabase::restore_copy(FileSystem& file_system) {
  if (copy_.is_open() || !primary_.is_open() || !has_space_for_copy_) return;
  const Result<void> written = write_file(file_system, copy_, ChangePriority::kNewIncomingTransfer);
  if (!written) discard_copy(file_system, written.error());
}

void TransferDatabase::discard_copy(FileSystem& file_system, const Error& cause) {
  has_space_for_copy_ = cause.code != ErrorCode::kLimitExceeded;
  std::ignore = copy_.remove_files(file_system);
}

CommitResult TransferDatabase::commit_changes(FileSystem& file_system,
                                              std::span<const StoreChange* const> changes) {
  const ChangePriority priority = std::ranges::min(changes, {}, &StoreChange::priority)->priority;
  // The last half of the reserve is only for the primary, which gets the copy's space before it.
  const auto release_shared_space = [&] {
    return release_reserved_space(file_system, directory_,
                                  std::min(priority, ChangePriority::kNewOutgoingTransfer));
  };
  const auto free_primary_space = [&] {
    if (release_shared_space()) return true;
    if (priority == ChangePriority::kNewIncomingTransfer) return false;
    if (!copy_.is_open()) return release_reserved_space(file_system, directory_, priority);
    discard_copy(file_system, {ErrorCode::kLimitExceeded});
    return true;
  };
  const auto commit_to_primary = [&]() -> CommitResult {
    if (auto restored = restore_primary(file_system); !restored) {
      return tl::unexpected(CommitError{restored.error()});
    }
    return commit_to_file(file_system, primary_, changes, free_primary_space);
  };
  const bool was_open = primary_.is_open();
  CommitResult result = commit_to_primary();
  if (!result && was_open && !primary_.is_open()) {
    const CommitError first = result.error();
    report_repair(primary_, first.error.message);
    result = check_files(file_system)
                 .map_error([](const Error& error) { return CommitError{error}; })
                 .and_then(commit_to_primary);
    if (!result) result.error().may_be_committed |= first.may_be_committed;
  }
  if (!result) return result;
  if (copy_.is_open()) {
    const CommitResult copied = commit_to_file(file_system, copy_, changes, release_shared_space);
    if (!copied) discard_copy(file_system, copied.error().error);
  }
  ++commit_number_;
  for (const StoreChange* change : changes) image_.apply_change(*change);
  restore_copy(file_system);
  return {};
}

CommitResult TransferDatabase::commit_to_file(FileSystem& file_system, DatabaseFile& file,
                                              std::span<const StoreChange* const> changes,
                                              const std::function<bool()>& free_space) {
  bool may_be_committed = false;
  for (bool is_first = true;; is_first = false) {
    CommitResult result = file.commit_changes(file_system, changes, commit_number_ + 1);
    if (result) return result;
    may_be_committed = result.error().may_be_committed |= may_be_committed;
    // The log's own space is used first.
    if (result.error().error.code != ErrorCode::kLimitExceeded || !file.is_open() ||
        (!is_first && !free_space())) {
      return result;
    }
    std::ignore = file.write_checkpoint(file_system);
    if (!file.is_open()) return result;
  }
}

void TransferDatabase::reserve_commit_space(FileSystem& file_system) {
  if (fill_space_reserve(file_system, directory_) && primary_.is_open() &&
      !primary_.has_external_change(file_system)) {
    std::ignore = primary_.preallocate_space(file_system);
  }
}

void TransferDatabase::write_checkpoints(FileSystem& file_system) {
  for (DatabaseFile* file : {&primary_, &copy_}) {
    if (file->is_open()) std::ignore = file->write_checkpoint(file_system);
  }
}

}  // namespace roamlink
