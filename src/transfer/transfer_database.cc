#include "transfer/transfer_database.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "transfer/file_operations.h"
#include "transfer/space_reserve.h"
#include "transfer/store_tables.h"

namespace roamlink {
namespace {

/// Each changed row adds a page to the write-ahead log, and a damaged page loses its rows.
constexpr int kPageSize = 1024;
/// A checkpoint of this many pages fits the part of the space reserve that only updates may take.
constexpr int kCheckpointPageCount = 512;
constexpr std::size_t kCopyBufferSize = 1 << 20;
constexpr const char* kLogSuffix = "-wal";

template <typename Value>
bool has_error(const Result<Value>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

Result<void> sync_file(FileSystem& file_system, const std::string& path) {
  return file_system.open_file(path, OpenMode::kRead).and_then([](const auto& file) {
    return file->sync();
  });
}

Result<std::pair<std::uint64_t, std::uint64_t>> read_file_id(FileSystem& file_system,
                                                             const std::string& path) {
  return file_system.get_info(path).map(
      [](const FileInfo& info) { return std::pair(info.device, info.inode); });
}

Result<void> copy_file(FileSystem& file_system, const std::string& source,
                       const std::string& target) {
  return file_system.open_file(source, OpenMode::kRead).and_then([&](const auto& file) {
    Bytes buffer(kCopyBufferSize);
    Result<void> result = remove_existing_file(file_system, target);
    for (std::uint64_t offset = 0; result && !buffer.empty(); offset += buffer.size()) {
      result = file->read(offset, buffer).and_then([&](std::size_t size) {
        buffer.resize(size);
        return write_durably(file_system, target, offset, buffer);
      });
    }
    return result;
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

}  // namespace

TransferDatabase::TransferDatabase(std::string directory)
    : directory_(std::move(directory)), path_(directory_ + "/transfers.db") {}

TransferDatabase::~TransferDatabase() = default;

Result<StoreRows> TransferDatabase::load_rows(FileSystem& file_system) {
  connection_.reset();
  const Result<bool> exists = check_existence(file_system, path_);
  if (!exists.value_or(false)) return exists.map([](bool /*exists*/) { return StoreRows(); });
  const auto open_and_read = [&] {
    return open_connection(file_system).and_then([&] { return read_rows(*connection_); });
  };
  Result<StoreRows> rows = open_and_read();
  if (has_error(rows, ErrorCode::kCorruptData)) {
    rows = rebuild_database(file_system, rows.error()).and_then(open_and_read);
  }
  if (!rows) return rows;
  // A killed process may have left its last commit in the page cache only. A sender's record and a
  // confirmed one promise the peer nothing more than their predecessors.
  const Result<void> synced = sync_file(file_system, path_ + kLogSuffix).and_then([&] {
    return file_system.sync_directory(directory_);
  });
  const bool needs_sync =
      std::ranges::any_of(rows->records, [](const StoredTransferRecord& stored) {
        return stored.record.direction == TransferDirection::kIncoming &&
               stored.record.phase != RecordPhase::kConfirmed;
      });
  if (synced) return rows;
  connection_.reset();  // The next commit repeats the sync of the directory.
  return needs_sync ? tl::unexpected(synced.error()) : std::move(rows);
}

Result<void> TransferDatabase::open_connection(FileSystem& file_system) {
  connection_.reset();
  auto opened = SqliteConnection::open(file_system, path_);
  if (!opened) return tl::unexpected(opened.error());
  SqliteConnection& connection = **opened;
  return connection.query_value("PRAGMA user_version")
      .and_then([&](const SqlValue& version) -> Result<void> {
        if (version == SqlValue(kStoreSchemaVersion)) return {};
        if (version < SqlValue(kStoreSchemaVersion)) {
          return make_error(ErrorCode::kCorruptData, "it has no schema version");
        }
        return make_error(ErrorCode::kUnsupportedVersion,
                          fmt::format("{} has schema version {}, which needs a newer release",
                                      path_, std::get<std::int64_t>(version)));
      })
      .and_then([&] {
        return connection.execute_script(fmt::format(
            "PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = {}", kCheckpointPageCount));
      })
      .and_then([&] { return read_file_id(file_system, path_); })
      .map([&](auto file_id) {
        file_id_ = file_id;
        log_file_id_ = read_file_id(file_system, path_ + kLogSuffix).value_or(FileId());
        connection_ = std::move(*opened);
      });
}

Result<void> TransferDatabase::create_database(FileSystem& file_system, StoreRows rows) {
  const std::string new_path = path_ + ".new";
  return write_database(file_system, new_path, std::move(rows))
      .and_then([&] { return remove_if_present(file_system, path_ + kLogSuffix); })
      .and_then([&](bool had_log) {
        return had_log ? file_system.sync_directory(directory_) : Result<void>();
      })
      .and_then([&] { return file_system.replace_file(new_path, path_); })
      .or_else([&](const Error& /*error*/) { std::ignore = file_system.remove_file(new_path); });
}

Result<void> TransferDatabase::rebuild_database(FileSystem& file_system, const Error& cause) {
  Result<void> result = try_rebuild(file_system, cause);
  while (has_error(result, ErrorCode::kLimitExceeded) &&
         release_reserved_space(file_system, directory_, ChangePriority::kUpdate)) {
    result = try_rebuild(file_system, cause);
  }
  return result;
}

Result<void> TransferDatabase::try_rebuild(FileSystem& file_system, const Error& cause) {
  connection_.reset();
  const std::string copy_path = path_ + ".damaged";
  Result<StoreRows> rows = SqliteConnection::open(file_system, path_).and_then([](auto connection) {
    // After the checkpoint, a crash that follows the deletion of the log loses nothing.
    return salvage_rows(*connection).and_then([&](StoreRows salvaged) -> Result<StoreRows> {
      const Result<void> written = connection->write_checkpoint();
      if (written || has_error(written, ErrorCode::kCorruptData)) return salvaged;
      return tl::unexpected(written.error());
    });
  });
  if (has_error(rows, ErrorCode::kCorruptData)) rows = StoreRows();
  if (!rows) return tl::unexpected(rows.error());
  std::set<TransferId> ids;
  for (const StoredTransferRecord& stored : rows->records) ids.insert(stored.record.id);
  return copy_file(file_system, path_, copy_path)
      .and_then([&] { return create_database(file_system, std::move(*rows)); })
      .map([&] {
        damage_report_ = fmt::format(
            "the transfer database was damaged ({}); {} transfers were recovered, and any others "
            "are forgotten, so sending their files again can make second copies; the damaged file "
            "is kept as {}",
            cause.message, ids.size(), copy_path);
      });
}

CommitResult TransferDatabase::commit_changes(FileSystem& file_system,
                                              std::span<const StoreChange* const> changes) {
  const ChangePriority priority = std::ranges::min(changes, {}, &StoreChange::priority)->priority;
  CommitResult result = try_commit(file_system, changes);
  bool may_be_committed = false;
  const auto repeat_commit = [&] {
    may_be_committed |= result.error().may_be_committed;
    result = try_commit(file_system, changes);
    if (!result) result.error().may_be_committed |= may_be_committed;
  };
  if (!result && result.error().error.code == ErrorCode::kCorruptData &&
      rebuild_database(file_system, result.error().error)) {
    repeat_commit();
  }
  // The log's own space is used before the reserve.
  for (bool is_first = true;
       !result && result.error().error.code == ErrorCode::kLimitExceeded &&
       (is_first || release_reserved_space(file_system, directory_, priority));
       is_first = false) {
    write_checkpoint();
    repeat_commit();
  }
  return result;
}

CommitResult TransferDatabase::try_commit(FileSystem& file_system,
                                          std::span<const StoreChange* const> changes) {
  if (!connection_) {
    const Result<void> opened =
        check_existence(file_system, path_)
            .and_then([&](bool exists) {
              return exists ? Result<void>() : create_database(file_system, {});
            })
            .and_then([&] { return open_connection(file_system); })
            .and_then([&] { return file_system.sync_directory(directory_); });
    if (!opened) {
      connection_.reset();
      return tl::unexpected(CommitError{opened.error()});
    }
  }
  Result<void> result = connection_->execute("BEGIN");
  for (const StoreChange* change : changes) {
    result = result.and_then([&] { return apply_change(*connection_, *change); });
  }
  result = result.and_then([&] { return connection_->execute("COMMIT"); });
  if (result) return {};
  CommitError error{result.error(), connection_->get_vfs().has_unsynced_frames()};
  // SQLite rolls back by itself after some errors, and then this statement fails harmlessly.
  std::ignore = connection_->execute("ROLLBACK");
  return tl::unexpected(std::move(error));
}

void TransferDatabase::close_if_moved(FileSystem& file_system) {
  if (!connection_) return;
  if (read_file_id(file_system, path_) == file_id_) {
    if (read_file_id(file_system, path_ + kLogSuffix) == log_file_id_) return;
    write_checkpoint();  // The connection still reads the log that has left its path.
  }
  connection_.reset();
}

void TransferDatabase::write_checkpoint() {
  if (connection_) std::ignore = connection_->write_checkpoint();
}

}  // namespace roamlink
