#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// An open directory and its open subdirectories along one path. All methods block, and none
/// follows a symbolic link below the first directory or replaces an entry.
class DirectoryChain {
 public:
  using Directories = std::vector<std::shared_ptr<Directory>>;

  /// Opens `root`, and as much of `relative_path` as consists of directories.
  static Result<DirectoryChain> open(FileSystem& file_system, const std::string& root,
                                     std::string_view relative_path);

  /// Extends the chain by the directories of the transfer name `name`, under the first stored names
  /// that are usable. Creates the missing ones, which are durable once the caller has synced the
  /// staging directory. Fails with kNotFound if another program removes one meanwhile.
  Result<void> create_subdirectories(std::string_view name);

  [[nodiscard]] const Directories& get_directories() const { return directories_; }
  [[nodiscard]] Directory& get_last_directory() const { return *directories_.back(); }
  /// Returns the path of the last directory below the first one.
  [[nodiscard]] const std::string& get_relative_path() const { return relative_path_; }
  /// Returns the first directory from which a file can be renamed into the last one.
  [[nodiscard]] const std::shared_ptr<Directory>& get_staging_directory() const {
    return directories_[staging_index_];
  }
  /// Returns the last directory that has the entry `name`, or null.
  [[nodiscard]] Result<std::shared_ptr<Directory>> find_entry(const std::string& name) const;
  /// Returns whether the path of the last directory still leads to it.
  [[nodiscard]] bool is_at_its_path(FileSystem& file_system) const;

 private:
  explicit DirectoryChain(std::shared_ptr<Directory> root) : directories_{std::move(root)} {}

  Result<void> open_subdirectory(const std::string& name);

  Directories directories_;
  std::string relative_path_;
  std::size_t staging_index_ = 0;
};

/// Returns whether both are the same directory under the same path. An inode number identifies a
/// directory for as long as that is open.
[[nodiscard]] bool is_same_directory(Directory& first, Directory& second);

/// Returns whether `directory` has the entry `name`, and fails if that cannot be determined.
Result<bool> check_existence(Directory& directory, const std::string& name);
/// Deletes a file. Returns whether it existed, and fails if it may remain.
Result<bool> remove_if_present(Directory& directory, const std::string& name);

/// Creates the entry `name`. Fails with kAlreadyExists or kInvalidArgument to get another name.
using EntryCreator = std::function<Result<void>(const std::string& name)>;

/// Calls `create_entry` with unused stored names for `component` until one is accepted.
Result<void> create_stored_file(Directory& directory, std::string_view component,
                                const EntryCreator& create_entry);

/// Returns the path under which the directories of the transfer name `name` are stored unless an
/// entry is in the way or the file system rejects a name.
[[nodiscard]] std::string get_preferred_path(std::string_view name);

}  // namespace roamlink
