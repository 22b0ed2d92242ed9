#pragma once

#include <sqlite3.h>

#include <optional>
#include <string>

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// A registered SQLite VFS that performs all I/O through a FileSystem. It has no shared memory and
/// syncs no directory. It holds SQLite's shared lock on an open database, so that another client
/// never takes itself for the last one, which would write a checkpoint and delete the log.
/// Not thread-safe.
class SqliteVfs {
 public:
  /// `file_system` must outlive all I/O. Closing a database performs none.
  explicit SqliteVfs(FileSystem& file_system);
  SqliteVfs(const SqliteVfs&) = delete;
  SqliteVfs& operator=(const SqliteVfs&) = delete;
  ~SqliteVfs();

  [[nodiscard]] const char* get_name() const { return name_.c_str(); }
  /// Returns the first error of the FileSystem since the previous call.
  std::optional<Error> take_error() { return std::exchange(error_, std::nullopt); }
  /// Returns whether the latest write was more than the header of the write-ahead log, and the
  /// sync that followed it failed.
  [[nodiscard]] bool has_unsynced_frames() const { return has_unsynced_frames_; }
  [[nodiscard]] bool has_failed_read() const { return has_failed_read_; }

 private:
  struct Callbacks;

  FileSystem& file_system_;
  std::string name_;
  sqlite3_vfs vfs_{};
  std::optional<Error> error_;
  bool has_unsynced_frames_ = false;
  bool has_failed_read_ = false;
};

}  // namespace roamlink
