#pragma once

#include <span>
#include <string>

#include "transfer/database_file.h"
#include "transfer/store_image.h"

namespace roamlink {

/// The rows of a record directory, in memory and in two SQLite files: the primary and its copy.
/// All methods block, and must get the same FileSystem. The destructor performs no I/O. Not
/// thread-safe.
///
/// Invariants: memory has the rows of the latest successful commit, and so has each open file. A
/// file that is damaged, behind or changed by another program is closed, and written again from
/// memory. A copy that cannot follow a commit is deleted. The primary is replaced only while
/// the copy is open.
class TransferDatabase {
 public:
  explicit TransferDatabase(std::string directory);

  /// Returns all rows and makes them durable. Has no effect if there is no database. Reads the disk
  /// only until it has succeeded.
  Result<StoreRows> load_rows(FileSystem& file_system);
  /// Closes each file that another program has changed. Instead fails if the path of the directory
  /// leads elsewhere, as during an unmount.
  Result<void> check_files(FileSystem& file_system);
  /// Durably applies `changes` in one transaction. On a full disk, consumes the space reserve.
  /// Precondition: `check_files` has succeeded, and the directory exists.
  CommitResult commit_changes(FileSystem& file_system, std::span<const StoreChange* const> changes);
  /// Empties the write-ahead logs.
  void write_checkpoints(FileSystem& file_system);
  /// Fills the space reserve, and preallocates space in the primary.
  void reserve_commit_space(FileSystem& file_system);
  /// Makes the next commit create a copy that did not fit before.
  void retry_copy() { has_space_for_copy_ = true; }
  [[nodiscard]] bool is_open() const { return primary_.is_open(); }
  /// Returns whether it was found or created, even if its files are lost now.
  [[nodiscard]] bool exists() const { return location_.has_value(); }
  [[nodiscard]] bool has_record(TransferId id) const { return image_.has_record(id); }
  /// Succeeds if a power loss would keep all rows. Precondition: `exists()`.
  Result<void> make_durable(FileSystem& file_system);
  /// Returns a message about the latest damage, once, or an empty string.
  std::string take_damage_report() { return std::exchange(damage_report_, {}); }

 private:
  /// Tells the directory from one below its mount point, or from another one at its path.
  struct Location {
    std::uint16_t mount_depth = 0;
    std::pair<std::uint64_t, std::uint64_t> parent_id;  ///< A device and an inode.
  };

  [[nodiscard]] Location find_location(FileSystem& file_system) const;
  /// Fills `image_` from the files, and leaves those open that equal it.
  Result<void> read_files(FileSystem& file_system);
  void report_repair(const DatabaseFile& file, std::string_view cause);
  /// Writes `file` from memory. On a full disk, consumes the reserve as a change of `priority` may.
  Result<void> write_file(FileSystem& file_system, DatabaseFile& file, ChangePriority priority);
  /// These have no effect on an open file.
  Result<void> restore_primary(FileSystem& file_system);
  void restore_copy(FileSystem& file_system);
  /// Repeats the commit while `free_space` returns true.
  CommitResult commit_to_file(FileSystem& file_system, DatabaseFile& file,
                              std::span<const StoreChange* const> changes,
                              const std::function<bool()>& free_space);
  void discard_copy(FileSystem& file_system, const Error& cause);

  std::string directory_;
  DatabaseFile primary_;
  DatabaseFile copy_;
  StoreImage image_;
  std::uint64_t commit_number_ = 0;
  std::optional<Location> location_;
  bool is_loaded_ = false;
  bool has_space_for_copy_ = true;
  bool keeps_damaged_primary_ = false;  ///< It may have rows that the load did not reach.
  std::string damage_report_;
};

}  // namespace roamlink
