#pragma once

#include <optional>
#include <set>
#include <string>

#include "transfer/transfer_database.h"

namespace roamlink {

struct Migration {
  StoreRows rows;  ///< All of the database.
  /// They still have a file, from which a later migration would restore a deleted record.
  std::set<TransferId> remaining_ids;
  std::optional<Error> error;  ///< Of a file that cannot be read or deleted.
};

/// Loads `database`, and moves the files of releases 0.1.0 to 0.3.0 in `directory` into it. Adds
/// the ids of the moved records to `added_ids`, also if it fails. `uptime` is the device's, if that
/// is already known. Blocks.
Result<Migration> migrate_legacy_records(FileSystem& file_system, const std::string& directory,
                                         TransferDatabase& database, Duration uptime,
                                         std::set<TransferId>& added_ids);

}  // namespace roamlink
