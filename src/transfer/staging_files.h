#pragma once

#include <optional>

#include "transfer/directory_chain.h"
#include "transfer/record_file.h"

// The hidden files of an incoming transfer: its partial file and its intent marker. Both are in
// the staging directory of its destination. All functions block.
//
// A file gets its name in four durable steps: the marker, the record in RecordPhase::kPublishing
// (the intent), the rename, and the record in RecordPhase::kCompleted. Nothing else takes the
// partial file from a directory that has the marker. The marker therefore identifies the directory
// of the rename: a replaced, emptied or restored directory lacks it.

namespace roamlink {

/// Returns the part of the incoming `record`'s name that consists of directories.
[[nodiscard]] std::string_view get_directory_part(const TransferRecord& record);

/// Opens those directories in `root` that may hold the hidden files of `record`. Returns
/// `std::nullopt` if `root` is missing.
Result<std::optional<DirectoryChain>> open_staging_chain(FileSystem& file_system,
                                                         const std::string& root,
                                                         const TransferRecord& record);

Result<void> create_intent_marker(Directory& directory, TransferId id);
/// Succeeds if the marker is durably absent.
Result<void> remove_intent_marker(Directory& directory, TransferId id);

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
  std::shared_ptr<Directory> staging_directory;  ///< Null for State::kUnknown.
  std::shared_ptr<Directory> final_directory;    ///< Null if it does not exist.
};

Result<RenameEvidence> inspect_rename(FileSystem& file_system, const std::string& root,
                                      const TransferRecord& record);

}  // namespace roamlink
