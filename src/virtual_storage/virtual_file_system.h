#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roamlink/transfer_storage.h"
#include "virtual_storage/synthetic_content.h"

namespace roamlink {

/// A deterministic in-memory file system that models what a power loss keeps. Paths are compared
/// as strings; "/" and "." exist.
class VirtualFileSystem final : public FileSystem {
 public:
  struct Node {
    FileInfo info;  ///< Without the size.
    SparseContent content;
    SparseContent durable_content;
    bool is_synced = true;
    std::optional<std::uint64_t> damaged_offset;  ///< Differs between the disk and the cache.
    std::optional<std::uint64_t> unreadable_offset;
  };
  /// The durable state of a disk.
  using Snapshot = std::map<std::string, Node>;

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override;
  Result<FileInfo> get_info(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Result<void> create_directory(const std::string& path, DirectoryAccess access) override;
  Result<void> sync_directory(const std::string& path) override;
  Result<void> sync_file_system(const std::string& directory) override;
  Result<void> replace_file(const std::string& source, const std::string& target) override;
  Result<void> rename_file(const std::string& source, const std::string& target) override;
  Result<void> remove_file(const std::string& path) override;
  Result<std::uint64_t> get_free_bytes(const std::string& directory) override;
  std::uint64_t get_mount_id(const std::string& /*directory*/) override { return mount_id_; }
  bool has_atomic_rename(const std::string& /*directory*/) override { return has_atomic_rename_; }
  std::optional<std::uint16_t> get_mount_depth(const std::string& directory) override;

  /// Returns the paths of all files and directories, sorted.
  [[nodiscard]] std::vector<std::string> list_paths() const;
  /// Durably creates or overwrites a file and its parent directories.
  void put_file(const std::string& path, SparseContent content);
  void set_modification_stamp(const std::string& path, std::uint64_t stamp);
  /// Inverts one byte and leaves the stamps, as a write through a memory mapping can.
  void invert_byte(const std::string& path, std::uint64_t offset);
  /// Inverts one byte on the disk only, so that reads return it after File::drop_cache.
  void damage_disk(const std::string& path, std::uint64_t offset);
  /// Returns the file at `path`, or null.
  [[nodiscard]] const Node* find_node(const std::string& path) const;
  /// Returns how many leading bytes of `path` equal the synthetic content of `seed` and would
  /// survive a power loss, or 0 if the file would not survive it.
  [[nodiscard]] std::uint64_t get_durable_matching_size(const std::string& path,
                                                        std::uint64_t seed) const;

  /// Keeps, drops or tears each unsynced change, depending on `seed`. Seed 0 drops all of them.
  void lose_power(std::uint64_t seed);
  [[nodiscard]] Snapshot take_snapshot() const;
  void restore_snapshot(const Snapshot& snapshot);

  /// Makes the creation of an entry fail if its name has one of `characters`, as on FAT.
  void set_forbidden_characters(std::string characters) {
    forbidden_characters_ = std::move(characters);
  }
  /// Makes opening and inspecting each path that starts with `prefix` fail, unless it is empty.
  void set_unreadable_prefix(std::string prefix) { unreadable_prefix_ = std::move(prefix); }
  /// Makes deleting each file whose path starts with `prefix` fail, unless it is empty.
  void set_undeletable_prefix(std::string prefix) { undeletable_prefix_ = std::move(prefix); }
  /// Makes a rename into or out of `directory` fail, as between two mounts.
  void set_mount_point(const std::string& directory) { mount_prefix_ = directory + "/"; }
  /// Without an atomic rename, `lose_power` can also remove both names of a file, as on FAT.
  void set_atomic_rename(bool is_atomic) { has_atomic_rename_ = is_atomic; }
  /// Makes every modification and sync fail, while the process goes on.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  /// Exempts the next `count` modifications and syncs from `set_read_only`.
  void delay_read_only(std::uint64_t count) { writable_limit_ = operation_count_ + count; }
  /// Makes each read fail that includes the byte of `path` at `offset`.
  void set_unreadable_offset(const std::string& path, std::uint64_t offset) {
    entries_.at(path)->unreadable_offset = offset;
  }
  void set_capacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  /// Makes overwriting need free space too, as on Btrfs.
  void set_copy_on_write(bool is_copy_on_write) { is_copy_on_write_ = is_copy_on_write; }
  /// Makes the creation of an empty file need free space too, as on Btrfs with mixed block groups.
  void set_empty_files_need_space(bool needs_space) { empty_files_need_space_ = needs_space; }
  /// Makes every modification and sync fail once `get_operation_count()` equals `limit`.
  void set_operation_limit(std::optional<std::uint64_t> limit) { operation_limit_ = limit; }
  /// Returns whether an operation failed because of the limit.
  [[nodiscard]] bool is_halted() const {
    return operation_limit_ && operation_count_ > *operation_limit_;
  }
  /// Counts modifications and syncs.
  [[nodiscard]] std::uint64_t get_operation_count() const { return operation_count_; }
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }
  /// Returns the bytes that all reads have requested.
  [[nodiscard]] std::uint64_t get_read_size() const { return read_size_; }

 private:
  class OpenFile;
  using Entries = std::map<std::string, std::shared_ptr<Node>>;

  /// An unsynced change of directory entries. A rename has both paths, and is atomic.
  struct EntryChange {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<Node> node;
  };

  void change_entries(EntryChange change);
  static void apply_change(const EntryChange& change, Entries& entries);
  Result<void> begin_operation();
  Result<void> check_readable(const std::string& path) const;
  Result<void> check_new_entry(const std::string& path) const;
  std::shared_ptr<Node> create_node(FileType type);
  void mark_modified(Node& node);
  [[nodiscard]] static FileInfo describe_node(const Node& node);

  Entries entries_;
  Entries durable_entries_;
  std::vector<EntryChange> unsynced_changes_;
  std::string forbidden_characters_;
  std::string unreadable_prefix_;
  std::string undeletable_prefix_;
  std::string mount_prefix_;
  bool is_read_only_ = false;
  bool has_atomic_rename_ = true;
  bool is_copy_on_write_ = false;
  bool empty_files_need_space_ = false;
  std::optional<std::uint64_t> capacity_bytes_;
  std::optional<std::uint64_t> operation_limit_;
  std::uint64_t operation_count_ = 0;
  std::uint64_t writable_limit_ = 0;
  std::uint64_t sync_count_ = 0;
  std::uint64_t read_size_ = 0;
  std::uint64_t next_stamp_ = 1;
  std::uint64_t mount_id_ = 1;
};

}  // namespace roamlink
