#include "transfer/legacy_migration.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/legacy_records.h"

namespace roamlink {
namespace {

Duration find_latest_uptime(const StoreRows& rows) {
  Duration uptime{};
  for (const StoredUptime& stored : rows.uptimes) uptime = std::max(uptime, stored.uptime);
  for (const auto& stored : rows.records) uptime = std::max(uptime, stored.save_uptime);
  return uptime;
}

/// After a rollback, the earlier release counts its uptime from 0. Adds the difference to `uptime`,
/// so that each record keeps its age.
void align_uptimes(StoreRows& rows, Duration uptime) {
  const Duration legacy_uptime = find_latest_uptime(rows);
  uptime = std::max(uptime, legacy_uptime);
  for (StoredTransferRecord& stored : rows.records) stored.save_uptime += uptime - legacy_uptime;
  rows.uptimes = {{uptime}};
}

}  // namespace

Result<Migration> migrate_legacy_records(FileSystem& file_system, const std::string& directory,
                                         TransferDatabase& database, Duration uptime,
                                         std::set<TransferId>& added_ids) {
  Result<StoreRows> rows = database.load_rows(file_system);
  if (!rows) return tl::unexpected(rows.error());
  remove_legacy_spare_file(file_system, directory);
  const auto is_stored = std::bind_front(&TransferDatabase::has_record, &database);
  Result<LegacyRecords> legacy = read_legacy_records(file_system, directory, is_stored);
  if (!legacy) return tl::unexpected(legacy.error());
  StoreChange change{legacy->rows};
  align_uptimes(change.rows, std::max(uptime, find_latest_uptime(*rows)));
  // After a crash during the deletion of the files, the database has the right version of each row.
  std::erase_if(change.rows.records,
                [&](const StoredTransferRecord& stored) { return is_stored(stored.record.id); });
  if (!rows->directories.empty()) change.rows.directories.clear();
  if (!change.rows.records.empty()) {
    rows = database.check_files(file_system)
               .and_then([&] {
                 return database.commit_changes(file_system, std::array{&std::as_const(change)})
                     .map_error([](const CommitError& failure) { return failure.error; });
               })
               .and_then([&] { return database.load_rows(file_system); });
    if (!rows) return tl::unexpected(rows.error());
    for (const auto& stored : change.rows.records) added_ids.insert(stored.record.id);
  }
  // The rows must be durable first, which a load does not always ensure.
  if (!legacy->rows.records.empty() && !database.make_durable(file_system)) {
    return make_error(ErrorCode::kIo, fmt::format("cannot synchronize {}", directory));
  }
  const auto error = remove_legacy_records(file_system, directory, *legacy);
  if (!error) return tl::unexpected(error.error());
  if (!*error) return Migration{std::move(*rows)};
  return read_legacy_records(file_system, directory, is_stored).map([&](LegacyRecords remaining) {
    Migration migration{std::move(*rows), std::move(remaining.unreadable_ids), *error};
    for (const auto& stored : remaining.rows.records) {
      migration.remaining_ids.insert(stored.record.id);
    }
    return migration;
  });
}

}  // namespace roamlink
