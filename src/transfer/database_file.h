#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "roamlink/transfer_storage.h"
#include "transfer/store_change.h"

namespace roamlink {

class SqliteConnection;

/// One SQLite file of the transfer database, with its write-ahead log. All methods block, and must
/// get the same FileSystem. The destructor performs no I/O. Not thread-safe.
class DatabaseFile {
 public:
  struct Content {
    StoreRows rows;
    std::optional<Error> damage;  ///< If it is set, `rows` has only those that could be reached.
  };

  explicit DatabaseFile(std::string path);
  ~DatabaseFile();

  [[nodiscard]] const std::string& get_path() const { return path_; }
  [[nodiscard]] bool is_open() const { return connection_ != nullptr; }
  /// Fails with kNotFound if there is no file. Leaves an intact one open.
  Result<Content> load_content(FileSystem& file_system);
  void close();
  /// Deletes the former file, if any, and then durably creates one with `rows`, which stays open.
  Result<void> write_content(FileSystem& file_system, StoreRows rows);
  /// Durably deletes the file and its log.
  Result<void> remove_files(FileSystem& file_system);

  // Precondition for the remaining methods: the file is open.

  /// Returns whether anything but this object has changed, replaced or removed the file or its log.
  [[nodiscard]] bool has_external_change(FileSystem& file_system) const;
  /// Syncs what a killed process may have left in the page cache only.
  Result<void> sync_log(FileSystem& file_system);
  /// Durably applies `changes` in one transaction. Closes a file that turns out to be damaged,
  /// unreadable or no longer at its path.
  CommitResult commit_changes(FileSystem& file_system, std::span<const StoreChange* const> changes,
                              std::uint64_t commit_number);
  /// Empties the log, so that the next commit overwrites it. Closes the file as a commit does.
  Result<void> write_checkpoint(FileSystem& file_system);
  /// Extends the file and its log, so that commits need no free space where an overwrite needs
  /// none.
  Result<void> preallocate_space(FileSystem& file_system);

 private:
  /// Of the file and its log, without the status change times.
  using FileStates = std::array<FileInfo, 2>;

  Result<void> open_connection(FileSystem& file_system);
  [[nodiscard]] FileStates read_file_states(FileSystem& file_system) const;
  /// Follows each write of this object. Returns `result`, or an error if the file has moved.
  Result<void> finish_write(FileSystem& file_system, Result<void> result);

  std::string path_;
  std::unique_ptr<SqliteConnection> connection_;
  FileStates file_states_;
  /// The log is from an earlier process. After a failed sync, Linux keeps pages readable that it
  /// never writes, and a power loss would undo the commits that follow them.
  bool needs_checkpoint_ = false;
  bool has_commit_table_ = false;
};

}  // namespace roamlink
