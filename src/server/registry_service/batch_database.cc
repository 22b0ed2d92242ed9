#include "server/registry_service/batch_database.h"

#include <fmt/format.h>
#include <sqlite3.h>
#include <unistd.h>
#include <xxhash.h>

#include <bit>
#include <cerrno>
#include <string_view>
#include <utility>

namespace roamlink {
namespace {

constexpr int kSchemaVersion = 1;

// With an exclusive lock the write-ahead log needs no shared memory, and a commit is one fsync.
constexpr const char* kConfigurationSql =
    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA page_size = 16384; PRAGMA journal_mode = WAL;"
    "PRAGMA synchronous = FULL; PRAGMA secure_delete = OFF; PRAGMA wal_autocheckpoint = 256;"
    "PRAGMA journal_size_limit = 16777216; PRAGMA cell_size_check = ON;";
constexpr const char* kSchemaSql =
    "BEGIN; CREATE TABLE batches (id INTEGER PRIMARY KEY, checksum INTEGER, batch BLOB);"
    "PRAGMA user_version = 1; COMMIT;";

/// No checksum covers `user_version`. Releases use values of one byte, and skip those that differ
/// from 1 in a single bit.
bool is_plausible_version(int version) {
  return version > 0 && version <= UINT8_MAX &&
         !std::has_single_bit(static_cast<unsigned>(version) ^ 1U);
}

/// SQLite reports a read that fails with one of these as SQLITE_CORRUPT.
bool has_read_error() { return errno == EIO || errno == ENXIO || errno == ERANGE; }

std::int64_t compute_checksum(std::uint64_t index, ByteView batch) {
  return static_cast<std::int64_t>(XXH3_64bits_withSeed(batch.data(), batch.size(), index));
}

}  // namespace

void BatchDatabase::Closer::operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
void BatchDatabase::Closer::operator()(sqlite3_stmt* statement) const {
  sqlite3_finalize(statement);
}

Result<BatchDatabase> BatchDatabase::open(const std::filesystem::path& path) {
  BatchDatabase database(path);
  sqlite3* connection = nullptr;
  errno = 0;
  const int code = sqlite3_open(path.c_str(), &connection);
  database.connection_.reset(connection);
  if (code != SQLITE_OK) return database.make_database_error();
  // SQLite falls back to reading, and would refuse writes even after the cause has ended.
  if (sqlite3_db_readonly(connection, "main") == 1) {
    return make_error(ErrorCode::kIo, fmt::format("database '{}' is not writable", path.string()));
  }
  return database.execute_sql(kConfigurationSql)
      .and_then([&] { return database.initialize_schema(); })
      .and_then([&] {
        return database.prepare_statement("INSERT OR REPLACE INTO batches VALUES (?, ?, ?)");
      })
      .map([&](Statement insert) {
        database.insert_ = std::move(insert);
        return std::move(database);
      });
}

Result<void> BatchDatabase::initialize_schema() {
  Result<Statement> query = prepare_statement("PRAGMA user_version");
  if (!query) return tl::unexpected(query.error());
  if (sqlite3_step(query->get()) != SQLITE_ROW) return make_database_error();
  const int version = sqlite3_column_int(query->get(), 0);
  query->reset();
  if (version == 0) return execute_sql(kSchemaSql);
  if (version == kSchemaVersion) return {};
  if (!is_plausible_version(version)) {
    return make_error(
        ErrorCode::kCorruptData,
        fmt::format("database '{}' has the invalid format version {}", path_.string(), version));
  }
  return make_error(ErrorCode::kUnsupportedVersion,
                    fmt::format("database '{}' has format version {}, expected {}; upgrade this "
                                "server, or delete the file to recover from the other servers",
                                path_.string(), version, kSchemaVersion));
}

Result<void> BatchDatabase::load_batches(RegistryStorage::BatchVisitor visit_batch) {
  errno = 0;
  const Result<Statement> query = prepare_statement("SELECT * FROM batches ORDER BY id");
  if (!query) return tl::unexpected(query.error());
  sqlite3_stmt* row = query->get();
  std::size_t damaged_count = 0;
  int code = 0;
  while ((code = sqlite3_step(row)) == SQLITE_ROW) {
    const std::uint64_t index = sqlite3_column_int64(row, 0);
    const auto* data = static_cast<const std::uint8_t*>(sqlite3_column_blob(row, 2));
    if (sqlite3_errcode(connection_.get()) == SQLITE_NOMEM) return make_database_error();
    const ByteView batch(data, sqlite3_column_bytes(row, 2));
    if (sqlite3_column_int64(row, 1) == compute_checksum(index, batch)) {
      visit_batch(index, batch);
    } else {
      ++damaged_count;
    }
  }
  if (code != SQLITE_DONE) return make_database_error();
  if (damaged_count == 0) return {};
  return make_error(ErrorCode::kCorruptData, fmt::format("database '{}' has {} damaged batches",
                                                         path_.string(), damaged_count));
}

Result<void> BatchDatabase::write_commit(const StorageCommit& commit) {
  errno = 0;
  if (commit.first_retained_index == 0) return insert_batch(commit);
  const std::string deletion =
      fmt::format("BEGIN; DELETE FROM batches WHERE id < {}", commit.first_retained_index);
  Result<void> result =
      execute_sql(deletion.c_str()).and_then([&] { return insert_batch(commit); }).and_then([&] {
        return execute_sql("COMMIT");
      });
  // SQLite rolls back by itself after some errors, and then this statement fails harmlessly.
  if (!result) std::ignore = execute_sql("ROLLBACK");
  return result;
}

Result<void> BatchDatabase::insert_batch(const StorageCommit& commit) {
  sqlite3_stmt* insert = insert_.get();
  sqlite3_bind_int64(insert, 1, static_cast<std::int64_t>(commit.index));
  sqlite3_bind_int64(insert, 2, compute_checksum(commit.index, commit.batch));
  sqlite3_bind_blob64(insert, 3, commit.batch.data(), commit.batch.size(), SQLITE_STATIC);
  sqlite3_step(insert);
  if (sqlite3_reset(insert) != SQLITE_OK) return make_database_error();
  return {};
}

Result<void> BatchDatabase::execute_sql(const char* sql) {
  if (sqlite3_exec(connection_.get(), sql, nullptr, nullptr, nullptr) == SQLITE_OK) return {};
  return make_database_error();
}

Result<BatchDatabase::Statement> BatchDatabase::prepare_statement(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(connection_.get(), sql, -1, &statement, nullptr) != SQLITE_OK) {
    return make_database_error();
  }
  return Statement(statement);
}

bool BatchDatabase::has_damaged_structure() const {
  // The check also reports each page that it fails to load, so it needs memory and a working disk.
  constexpr int kRequiredMemorySize = 16 << 20;
  if (!std::unique_ptr<void, void (*)(void*)>(sqlite3_malloc(kRequiredMemorySize), sqlite3_free)) {
    return false;
  }
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(connection_.get(), "PRAGMA quick_check(1)", -1, &statement, nullptr);
  const Statement query(statement);
  if (!query || sqlite3_step(statement) != SQLITE_ROW) return false;
  const auto* text = reinterpret_cast<const char*>(sqlite3_column_text(statement, 0));
  return text != nullptr && std::string_view(text) != "ok" && !has_read_error();
}

tl::unexpected<Error> BatchDatabase::make_database_error() const {
  const bool is_read_error = has_read_error();
  const int code = sqlite3_errcode(connection_.get());
  const std::string message =
      fmt::format("cannot use database '{}': {}", path_.string(),
                  is_read_error ? sqlite3_errstr(SQLITE_IOERR) : sqlite3_errmsg(connection_.get()));
  // The statements are constant, so a generic error means that the stored schema is damaged. So
  // does a refusal to write to a file that is writable. A row whose size field is damaged
  // gives the same error as a lack of memory.
  const bool is_corrupt =
      !is_read_error &&
      (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR ||
       code == SQLITE_TOOBIG || (code == SQLITE_READONLY && access(path_.c_str(), W_OK) == 0) ||
       (code == SQLITE_NOMEM && has_damaged_structure()));
  const ErrorCode other_code = code == SQLITE_FULL ? ErrorCode::kLimitExceeded : ErrorCode::kIo;
  return make_error(is_corrupt ? ErrorCode::kCorruptData : other_code, message);
}

}  // namespace roamlink
