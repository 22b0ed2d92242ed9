#pragma once

#include <filesystem>
#include <memory>

#include "registry/registry_storage.h"

struct sqlite3;
struct sqlite3_stmt;

namespace roamlink {

/// The batches of one server in an SQLite database, each with a checksum. Every method blocks,
/// and fails with `kLimitExceeded` if the disk is full.
class BatchDatabase {
 public:
  /// Opens or creates the database. Fails with `kCorruptData` if it is damaged, and with
  /// `kUnsupportedVersion` if a later release wrote it.
  [[nodiscard]] static Result<BatchDatabase> open(const std::filesystem::path& path);

  /// Visits the batches whose checksums match. Fails with `kCorruptData` if any is unreadable.
  [[nodiscard]] Result<void> load_batches(RegistryStorage::BatchVisitor visit_batch);
  [[nodiscard]] Result<void> write_commit(const StorageCommit& commit);

 private:
  struct Closer {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };
  using Statement = std::unique_ptr<sqlite3_stmt, Closer>;

  explicit BatchDatabase(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] Result<void> initialize_schema();
  [[nodiscard]] Result<void> execute_sql(const char* sql);
  [[nodiscard]] Result<Statement> prepare_statement(const char* sql);
  [[nodiscard]] Result<void> insert_batch(const StorageCommit& commit);
  [[nodiscard]] bool has_damaged_structure() const;
  /// Reads `errno`, which each public method clears first.
  [[nodiscard]] tl::unexpected<Error> make_database_error() const;

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, Closer> connection_;
  Statement insert_;
};

}  // namespace roamlink
