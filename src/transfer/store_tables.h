#pragma once

#include "transfer/sqlite_connection.h"
#include "transfer/store_change.h"

// Converts between the rows of the transfer database and SQL. All functions block.

namespace roamlink {

inline constexpr std::int64_t kStoreSchemaVersion = 1;

/// Creates those that are missing.
Result<void> create_tables(SqliteConnection& connection);
/// Release 0.4.0 has no table of the latest commit.
Result<bool> has_commit_table(SqliteConnection& connection);
/// Precondition: a transaction is open.
Result<void> apply_change(SqliteConnection& connection, const StoreChange& change);
/// Fails with kCorruptData if a row or the structure of the database is damaged.
Result<StoreRows> read_rows(SqliteConnection& connection);
/// Returns the intact rows that can be reached in a damaged database.
Result<StoreRows> salvage_rows(SqliteConnection& connection);
/// Returns the sum of the checksums of `rows`. Does not block.
[[nodiscard]] std::uint64_t compute_rows_checksum(const StoreRows& rows);

}  // namespace roamlink
