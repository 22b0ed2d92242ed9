#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "roamlink/transfer_storage.h"

// Chooses where a received transfer is stored. All functions block, and none follows a symbolic
// link or replaces an entry.

namespace roamlink {

/// Creates the entry `path`. Fails with kAlreadyExists or kInvalidArgument to get another name.
using EntryCreator = std::function<Result<void>(const std::string& path)>;

/// Durably creates or finds the directories of the transfer name `name` below `root`, and returns
/// the path of the last one.
Result<std::string> create_stored_directories(FileSystem& file_system, std::string root,
                                              std::string_view name);

/// Calls `create_entry` with unused paths for `component` in `directory` until one is accepted.
Result<void> create_stored_file(FileSystem& file_system, const std::string& directory,
                                std::string_view component, const EntryCreator& create_entry);

}  // namespace roamlink
