#pragma once

#include <memory>
#include <span>
#include <string>

#include "transfer/store_change.h"

namespace roamlink {

class FileSystem;
class SqliteConnection;

/// The SQLite database in a record directory. The first commit creates it, and a damaged one is
/// rebuilt from its intact rows. All methods block, and must get the same FileSystem. The
/// destructor performs no I/O. Not thread-safe.
class TransferDatabase {
 public:
  explicit TransferDatabase(std::string directory);
  ~TransferDatabase();

  /// Returns all rows and makes them durable. Has no effect if there is no database.
  Result<StoreRows> load_rows(FileSystem& file_system);
  /// Durably applies `changes` in one transaction. On a full disk, consumes the space reserve.
  /// Precondition: `load_rows` has succeeded, and the directory exists.
  CommitResult commit_changes(FileSystem& file_system, std::span<const StoreChange* const> changes);
  /// Empties the write-ahead log, in which a damaged byte loses all later commits.
  void write_checkpoint();
  /// Closes the database if it or its log has left its path, so that the next commit uses that
  /// path.
  void close_if_moved(FileSystem& file_system);
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  /// Returns a message about the latest rebuild, once, or an empty string.
  std::string take_damage_report() { return std::exchange(damage_report_, {}); }

 private:
  /// A device and an inode.
  using FileId = std::pair<std::uint64_t, std::uint64_t>;

  Result<void> open_connection(FileSystem& file_system);
  /// Atomically replaces the database, if any. Precondition: its write-ahead log is not needed.
  Result<void> create_database(FileSystem& file_system, StoreRows rows);
  /// On a full disk, consumes the space reserve.
  Result<void> rebuild_database(FileSystem& file_system, const Error& cause);
  Result<void> try_rebuild(FileSystem& file_system, const Error& cause);
  CommitResult try_commit(FileSystem& file_system, std::span<const StoreChange* const> changes);

  std::string directory_;
  std::string path_;
  std::unique_ptr<SqliteConnection> connection_;
  FileId file_id_;      ///< Of the open database.
  FileId log_file_id_;  ///< Of its write-ahead log.
  std::string damage_report_;
};

}  // namespace roamlink
