#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "transfer/sqlite_vfs.h"

namespace roamlink {

/// An integer or a blob.
using SqlValue = std::variant<std::int64_t, std::string>;

/// The only connection to an SQLite database on a FileSystem. All methods block; the destructor
/// performs no I/O. Not thread-safe.
///
/// An error is that of the FileSystem, kCorruptData if the database is damaged, or else kIo.
class SqliteConnection {
 public:
  using RowCallback = std::function<void(std::vector<SqlValue>)>;

  /// Creates a missing file.
  static Result<std::unique_ptr<SqliteConnection>> open(FileSystem& file_system,
                                                        const std::string& path);

  /// Runs one statement, which stays prepared, and calls `handle_row` with each row.
  Result<void> execute(const std::string& sql, std::span<const SqlValue> parameters = {},
                       const RowCallback& handle_row = {});
  /// Runs several statements.
  Result<void> execute_script(const std::string& sql);
  /// Returns the first column of the last row.
  Result<SqlValue> query_value(const std::string& sql);
  /// Moves the write-ahead log into the database, so that the next commit overwrites the log.
  Result<void> write_checkpoint();
  [[nodiscard]] const SqliteVfs& get_vfs() const { return vfs_; }

 private:
  struct Closer {
    void operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
    void operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }
  };

  SqliteConnection(FileSystem& file_system, std::string path)
      : vfs_(file_system), path_(std::move(path)) {}

  Result<void> check_code(int code);

  SqliteVfs vfs_;
  std::string path_;
  std::unique_ptr<sqlite3, Closer> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Closer>> statements_;
};

}  // namespace roamlink
