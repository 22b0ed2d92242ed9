#include "transfer/database_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/file_names.h"
#include "transfer/file_operations.h"
#include "transfer/store_tables.h"

namespace roamlink {
namespace {

/// Each changed row adds a page to the write-ahead log.
constexpr int kPageSize = 1024;
/// A checkpoint of this many pages fits the part of the space reserve that only updates may take.
constexpr int kCheckpointPageCount = 512;
/// Holds a log up to its checkpoint, or about 2,000 more records with short paths.
constexpr std::uint64_t kPreallocatedSize = 576 << 10;
constexpr const char* kLogSuffix = "-wal";

Result<void> sync_file(FileSystem& file_system, const std::string& path) {
  return file_system.open_file(path, OpenMode::kRead).and_then([](const auto& file) {
    return file->sync();
  });
}

Result<void> extend_file(FileSystem& file_system, const std::string& path, std::uint64_t size) {
  return file_system.get_info(path).and_then([&](const FileInfo& info) -> Result<void> {
    if (info.size >= size) return {};
    return file_system.open_file(path, OpenMode::kWrite).and_then([&](const auto& file) {
      return file->write(info.size, Bytes(size - info.size));
    });
  });
}

/// Writes a complete database that needs no journal.
Result<void> write_database(FileSystem& file_system, const std::string& path, StoreRows rows) {
  auto opened = remove_existing_file(file_system, path).and_then([&] {
    return SqliteConnection::open(file_system, path);
  });
  if (!opened) return tl::unexpected(opened.error());
  SqliteConnection& connection = **opened;
  return connection
      .execute_script(fmt::format("PRAGMA page_size = {}; PRAGMA journal_mode = OFF; "
                                  "PRAGMA synchronous = OFF; BEGIN; PRAGMA user_version = {}",
                                  kPageSize, kStoreSchemaVersion))
      .and_then([&] { return create_tables(connection); })
      .and_then([&] { return apply_change(connection, {std::move(rows)}); })
      .and_then([&] { return connection.execute("COMMIT"); })
      .and_then([&] { return connection.execute("PRAGMA journal_mode = WAL"); })
      .and_then([&] { return sync_file(file_system, path); });
}

/// A newer release repeats its version in `application_id`, which tells it from a damaged one.
Result<void> check_schema_version(SqliteConnection& connection, const std::string& path) {
  return connection.query_value("PRAGMA user_version")
      .and_then([&](const SqlValue& version) -> Result<void> {
        if (version == SqlValue(kStoreSchemaVersion)) return {};
        if (version < SqlValue(kStoreSchemaVersion) ||
            connection.query_value("PRAGMA application_id") != version) {
          return make_error(ErrorCode::kCorruptData, path + " has no valid schema version");
        }
        return make_error(ErrorCode::kUnsupportedVersion,
                          fmt::format("{} has schema version {}, which needs a newer release", path,
                                      std::get<std::int64_t>(version)));
      });
}

}  // namespace

DatabaseFile::DatabaseFile(std::string path) : path_(std::move(path)) {}

DatabaseFile::~DatabaseFile() = default;

void DatabaseFile::close() { connection_.reset(); }

Result<DatabaseFile::Content> DatabaseFile::load_content(FileSystem& file_system) {
  close();
  Result<StoreRows> rows =
      file_system.get_info(path_)
          .and_then([&](const FileInfo& /*info*/) { return open_connection(file_system); })
          .and_then([&] { return read_rows(*connection_); });
  needs_checkpoint_ = true;
  if (rows) return Content{std::move(*rows)};
  close();
  if (!has_error(rows, ErrorCode::kCorruptData)) return tl::unexpected(rows.error());
  Result<StoreRows> salvaged =
      SqliteConnection::open(file_system, path_).and_then([](auto connection) {
        return salvage_rows(*connection);
      });
  if (has_error(salvaged, ErrorCode::kCorruptData)) salvaged = StoreRows();
  if (!salvaged) return tl::unexpected(salvaged.error());
  return Content{std::move(*salvaged), rows.error()};
}

Result<void> DatabaseFile::open_connection(FileSystem& file_system) {
  auto opened = SqliteConnection::open(file_system, path_);
  if (!opened) return tl::unexpected(opened.error());
  SqliteConnection& connection = **opened;
  return check_schema_version(connection, path_)
      .and_then([&] {
        return connection.execute_script(fmt::format(
            "PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = {}", kCheckpointPageCount));
      })
      .and_then([&] { return has_commit_table(connection); })
      .map([&](bool has_table) {
        has_commit_table_ = has_table;
        file_states_ = read_file_states(file_system);
        connection_ = std::move(*opened);
      });
}

Result<void> DatabaseFile::write_content(FileSystem& file_system, StoreRows rows) {
  const std::string new_path = path_ + ".new";
  needs_checkpoint_ = false;
  return remove_files(file_system)
      .and_then([&] { return write_database(file_system, new_path, std::move(rows)); })
      .and_then([&] { return file_system.replace_file(new_path, path_); })
      .and_then([&] { return open_connection(file_system); })
      .and_then([&] { return file_system.sync_directory(get_parent_path(path_)); })
      .or_else([&](const Error& /*error*/) {
        close();
        std::ignore = file_system.remove_file(new_path);
      });
}

Result<void> DatabaseFile::remove_files(FileSystem& file_system) {
  close();
  bool has_removed = false;
  for (const std::string& path : {path_, path_ + kLogSuffix}) {
    const Result<bool> was_present = remove_if_present(file_system, path);
    if (!was_present) return tl::unexpected(was_present.error());
    has_removed |= *was_present;
  }
  return has_removed ? file_system.sync_directory(get_parent_path(path_)) : Result<void>();
}

DatabaseFile::FileStates DatabaseFile::read_file_states(FileSystem& file_system) const {
  FileStates states{file_system.get_info(path_).value_or(FileInfo()),
                    file_system.get_info(path_ + kLogSuffix).value_or(FileInfo())};
  for (FileInfo& state : states) state.change_stamp = 0;
  return states;
}

bool DatabaseFile::has_external_change(FileSystem& file_system) const {
  return read_file_states(file_system) != file_states_;
}

Result<void> DatabaseFile::finish_write(FileSystem& file_system, Result<void> result) {
  const FileStates former_states = std::exchange(file_states_, read_file_states(file_system));
  const auto get_file_id = [](const FileInfo& info) { return std::pair(info.device, info.inode); };
  if (!std::ranges::equal(former_states, file_states_, {}, get_file_id, get_file_id)) {
    result = make_error(ErrorCode::kCorruptData, path_ + " or its log was moved or deleted");
  }
  if (has_error(result, ErrorCode::kCorruptData) ||
      (!result && connection_->get_vfs().has_failed_read())) {
    close();
  }
  return result;
}

Result<void> DatabaseFile::sync_log(FileSystem& file_system) {
  return sync_file(file_system, path_ + kLogSuffix).and_then([&] {
    return file_system.sync_directory(get_parent_path(path_));
  });
}

CommitResult DatabaseFile::commit_changes(FileSystem& file_system,
                                          std::span<const StoreChange* const> changes,
                                          std::uint64_t commit_number) {
  Result<void> result = needs_checkpoint_ ? write_checkpoint(file_system) : Result<void>();
  if (!result) return tl::unexpected(CommitError{result.error()});
  result = connection_->execute("BEGIN");
  if (result && !has_commit_table_) result = create_tables(*connection_);
  for (const StoreChange* change : changes) {
    result = result.and_then([&] { return apply_change(*connection_, *change); });
  }
  result = result
               .and_then([&] {
                 return apply_change(*connection_, {.rows = {.commits = {{commit_number}}}});
               })
               .and_then([&] { return connection_->execute("COMMIT"); });
  const bool may_be_committed = result || connection_->get_vfs().has_unsynced_frames();
  if (!result) {
    // SQLite rolls back by itself after some errors, and then this statement fails harmlessly.
    std::ignore = connection_->execute("ROLLBACK");
  } else if (!std::exchange(has_commit_table_, true)) {
    // Otherwise a damaged log would make this look like a file that release 0.4.0 wrote last.
    std::ignore = connection_->write_checkpoint();
  }
  return finish_write(file_system, std::move(result)).map_error([&](Error error) {
    return CommitError{std::move(error), may_be_committed};
  });
}

Result<void> DatabaseFile::preallocate_space(FileSystem& file_system) {
  // SQLite ignores the bytes after the last frame, and after the last page that the header counts.
  Result<void> result =
      extend_file(file_system, path_ + kLogSuffix, kPreallocatedSize)
          .and_then([&] { return connection_->query_value("PRAGMA page_count"); })
          .and_then([&](const SqlValue& page_count) {
            return extend_file(file_system, path_,
                               std::get<std::int64_t>(page_count) * kPageSize + kPreallocatedSize);
          });
  return finish_write(file_system, std::move(result));
}

Result<void> DatabaseFile::write_checkpoint(FileSystem& file_system) {
  Result<void> result = connection_->write_checkpoint();
  if (result && needs_checkpoint_) result = file_system.sync_directory(get_parent_path(path_));
  if (result) needs_checkpoint_ = false;
  return finish_write(file_system, std::move(result));
}

}  // namespace roamlink
