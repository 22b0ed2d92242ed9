#include "transfer/sqlite_connection.h"

#include <fmt/format.h>

#include "transfer/file_names.h"

namespace roamlink {
namespace {

/// Exceeds every valid row, and keeps a damaged size from causing a huge allocation.
constexpr int kMaxRowSize = 1 << 20;

std::vector<SqlValue> read_row(sqlite3_stmt* statement) {
  std::vector<SqlValue> row(sqlite3_column_count(statement));
  for (int index = 0; std::cmp_less(index, row.size()); ++index) {
    if (sqlite3_column_type(statement, index) == SQLITE_INTEGER) {
      row[index] = sqlite3_column_int64(statement, index);
    } else {
      const auto* data = static_cast<const char*>(sqlite3_column_blob(statement, index));
      row[index] = std::string(std::string_view(data, sqlite3_column_bytes(statement, index)));
    }
  }
  return row;
}

void bind_parameters(sqlite3_stmt* statement, std::span<const SqlValue> parameters) {
  for (int index = 1; const SqlValue& parameter : parameters) {
    if (const auto* blob = std::get_if<std::string>(&parameter)) {
      sqlite3_bind_blob64(statement, index++, blob->data(), blob->size(), SQLITE_STATIC);
    } else {
      sqlite3_bind_int64(statement, index++, std::get<std::int64_t>(parameter));
    }
  }
}

}  // namespace

Result<std::unique_ptr<SqliteConnection>> SqliteConnection::open(FileSystem& file_system,
                                                                 const std::string& path) {
  std::unique_ptr<SqliteConnection> opened(new SqliteConnection(file_system, path));
  sqlite3* connection = nullptr;
  // SQLite would read a relative path that starts with "file:" as a URI.
  const int code = sqlite3_open_v2(
      (path.starts_with("file:") ? "./" + path : path).c_str(), &connection,
      SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, opened->vfs_.get_name());
  opened->connection_.reset(connection);
  return opened->check_code(code)
      .and_then([&] {
        sqlite3_db_config(connection, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
        sqlite3_limit(connection, SQLITE_LIMIT_LENGTH, kMaxRowSize);
        // With an exclusive lock, the index of the write-ahead log needs no shared memory.
        return opened->execute_script(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA temp_store = MEMORY; "
            "PRAGMA cell_size_check = ON");
      })
      .map([&] { return std::move(opened); });
}

Result<void> SqliteConnection::execute(const std::string& sql, std::span<const SqlValue> parameters,
                                       const RowCallback& handle_row) {
  auto& statement = statements_[sql];
  if (!statement) {
    sqlite3_stmt* prepared = nullptr;
    const int code = sqlite3_prepare_v2(connection_.get(), sql.c_str(), -1, &prepared, nullptr);
    if (code != SQLITE_OK) return check_code(code);
    statement.reset(prepared);
  }
  bind_parameters(statement.get(), parameters);
  while (sqlite3_step(statement.get()) == SQLITE_ROW) {
    if (handle_row) handle_row(read_row(statement.get()));
  }
  return check_code(sqlite3_reset(statement.get()));
}

Result<void> SqliteConnection::execute_script(const std::string& sql) {
  return check_code(sqlite3_exec(connection_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

Result<SqlValue> SqliteConnection::query_value(const std::string& sql) {
  SqlValue value;
  return execute(sql, {}, [&](const std::vector<SqlValue>& row) { value = row.front(); }).map([&] {
    return value;
  });
}

Result<void> SqliteConnection::write_checkpoint() {
  return check_code(sqlite3_wal_checkpoint(connection_.get(), nullptr));
}

Result<void> SqliteConnection::check_code(int code) {
  std::optional<Error> error = vfs_.take_error();
  if (code == SQLITE_OK) return {};
  if (error) return tl::unexpected(std::move(*error));
  // A damaged header can also claim a read-only file, a full one or another format, and a
  // damaged schema can lack a table or a column.
  const std::string_view message = sqlite3_errmsg(connection_.get());
  const bool is_damaged =
      code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_TOOBIG ||
      code == SQLITE_READONLY || code == SQLITE_FULL || message == "unsupported file format" ||
      message.starts_with("no such table") || message.starts_with("no such column");
  return make_error(is_damaged ? ErrorCode::kCorruptData : ErrorCode::kIo,
                    fmt::format("{}: {}", path_, escape_transfer_name(message)));
}

}  // namespace roamlink
