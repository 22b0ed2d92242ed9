#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "roamlink/transfer_storage.h"
#include "transfer/store_change.h"

// Reads what releases 0.1.0 to 0.3.0 stored, for its migration. See docs/formats/transfer.md.
//
// An id marker without a record becomes a record in RecordPhase::kReserved, whose name is the
// result of `compute_submission_key`. If `is_inspected` is set, it has the delivered version.

namespace roamlink {

struct LegacyRecords {
  StoreRows rows;
  /// The files, in the order of their deletion. If any later ones remain, they yield no record
  /// whose id `rows` lacks.
  std::vector<std::vector<std::string>> path_groups;
  std::optional<Error> read_error;
  /// Their record may be in an unreadable file, so `rows` and `path_groups` omit them.
  std::set<TransferId> unreadable_ids;
};

/// Blocks, and changes nothing. Skips a damaged or unreadable file. `is_stored` returns whether the
/// database has a record.
Result<LegacyRecords> read_legacy_records(
    FileSystem& file_system, const std::string& directory,
    const std::function<bool(TransferId)>& is_stored = [](TransferId /*id*/) { return false; });

/// Deletes the files of `records`, and returns why any file remains. Fails if a deletion may not be
/// durable. Blocks.
Result<std::optional<Error>> remove_legacy_records(FileSystem& file_system,
                                                   const std::string& directory,
                                                   const LegacyRecords& records);

/// Frees the space that release 0.3.0 has set aside. Blocks.
void remove_legacy_spare_file(FileSystem& file_system, const std::string& directory);

/// Returns a hash of the peer, the source path and the name of `record`.
[[nodiscard]] std::string compute_submission_key(const TransferRecord& record);

}  // namespace roamlink
