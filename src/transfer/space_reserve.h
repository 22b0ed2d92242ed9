#pragma once

#include <string>

#include "roamlink/transfer_storage.h"
#include "transfer/store_change.h"

// The space reserve is a set of files whose deletion makes room for the transfer database on a full
// disk. A copy-on-write file system needs that even for an overwrite. Both functions block.

namespace roamlink {

/// Creates the missing files of the reserve in `directory`, and fails at the first that it cannot.
Result<void> fill_space_reserve(FileSystem& file_system, const std::string& directory);

/// Deletes one file of the reserve. Returns false if a change of `priority` may take no more.
[[nodiscard]] bool release_reserved_space(FileSystem& file_system, const std::string& directory,
                                          ChangePriority priority);

}  // namespace roamlink
