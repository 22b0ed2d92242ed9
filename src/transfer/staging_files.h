#pragma once

#include <optional>

#include "transfer/directory_chain.h"
#include "transfer/transfer_record.h"

// The hidden files of an incoming transfer, in the staging directory of its destination: the
// partial file, and during its delivery the ready file and the intent marker. All functions block.
//
// A file gets its name in four durable steps:
// 1. The marker is created, and the partial file becomes the ready file.
// 2. The record enters RecordPhase::kPublishing. That is the intent.
// 3. The ready file is renamed.
// 4. The record enters RecordPhase::kCompleted.
// Nothing else takes the ready file from a directory that has the marker, so the marker alone
// proves step 3. A replaced, emptied or restored directory lacks the marker, and deleting partial
// files deletes no ready file.

namespace roamlink {

/// Returns the part of the incoming `record`'s name that consists of directories.
[[nodiscard]] std::string_view get_directory_part(const TransferRecord& record);

/// Opens those directories in `root` that may hold the hidden files of `record`. Returns
/// `std::nullopt` if `root` is missing.
Result<std::optional<DirectoryChain>> open_staging_chain(FileSystem& file_system,
                                                         const std::string& root,
                                                         const TransferRecord& record);

[[nodiscard]] std::string get_ready_name(TransferId id);
[[nodiscard]] std::string get_intent_marker_name(TransferId id);
/// Returns the transfers, of any device, that have a marker in `directory`.
std::vector<TransferId> list_intent_markers(FileSystem& file_system, const std::string& directory);

/// Returns the directory of `chain` with the partial file or the ready file, or null.
Result<std::shared_ptr<Directory>> find_staged_file(const DirectoryChain& chain, TransferId id);
Result<void> create_intent_marker(Directory& directory, TransferId id);
/// Undoes as much of step 1 as has happened.
Result<void> restore_partial_file(Directory& directory, TransferId id);

/// Deletes the hidden files of the transfer `id` in `directory`.
Result<void> remove_staging_files(Directory& directory, TransferId id);
/// Deletes the hidden files of `record`, also those of an interrupted move.
Result<void> remove_staging_files(FileSystem& file_system, const TransferRecord& record);

/// What a receive directory shows about the rename of a record in RecordPhase::kPublishing.
struct RenameEvidence {
  enum class State : std::uint8_t {
    kNotRenamed,
    kRenamed,
    /// It is the right directory, but a power loss may have removed both names.
    kPossiblyLost,
    /// It is another directory, or its hidden files were deleted.
    kUnknown,
  };

  State state = State::kUnknown;
  std::shared_ptr<Directory> staging_directory;  ///< Null without hidden files.
  std::shared_ptr<Directory> final_directory;    ///< Null if it does not exist.
};

Result<RenameEvidence> inspect_rename(FileSystem& file_system, const std::string& root,
                                      const TransferRecord& record);

}  // namespace roamlink
