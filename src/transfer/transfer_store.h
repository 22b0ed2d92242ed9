#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// What the storage tasks of all transfers share. Thread-safe.
///
/// The uptime is the total time for which this device's Endpoints have run. Expiry counts uptime,
/// because a wall clock that jumps forward would delete acknowledged bytes.
class TransferStore {
 public:
  explicit TransferStore(std::string record_directory)
      : record_directory_(std::move(record_directory)) {}

  [[nodiscard]] const std::string& get_record_directory() const { return record_directory_; }
  [[nodiscard]] Duration get_uptime() const { return uptime_.load(std::memory_order_relaxed); }
  /// Has no effect if the uptime is already larger.
  void raise_uptime(Duration uptime);

  // The remaining methods block.

  /// Returns the saved uptime, or zero if it is missing or damaged, which only delays expiry.
  [[nodiscard]] Duration read_uptime(FileSystem& file_system) const;
  void save_uptime(FileSystem& file_system) const;
  void remove_uptime(FileSystem& file_system) const;

  /// Creates the spare file, which holds space for records, unless it exists or space is short.
  void create_spare_file(FileSystem& file_system) const;
  /// Frees the space of the spare file. Returns whether it existed.
  bool remove_spare_file(FileSystem& file_system) const;

  // The delivery flag stands in for TransferRecord::may_be_delivered of all outgoing files. Setting
  // it only deletes a file, which a full copy-on-write file system still permits.

  /// Stores the flag as cleared, unless it is retained.
  void prepare_delivery_flag(FileSystem& file_system);
  /// Sets and retains the flag. Returns whether that is durable, which needs an earlier
  /// preparation.
  [[nodiscard]] bool set_delivery_flag(FileSystem& file_system);
  /// Returns true if the flag is set or unreadable.
  [[nodiscard]] bool read_delivery_flag(FileSystem& file_system) const;
  /// Keeps this process from clearing the flag.
  void retain_delivery_flag();

  struct RecordMarkers {
    std::string id_path;       ///< Empty for an obsolete record.
    std::string version_path;  ///< Empty unless the record needs a version marker.
  };
  /// The paths of the markers of an undo log's records, by id.
  using MarkerPaths = std::map<TransferId, RecordMarkers>;
  /// Remembers an undo log that is still on the disk after an error. `marker_paths` is empty unless
  /// a start has loaded its records and could not store all of them.
  void add_undo_log(std::string path, MarkerPaths marker_paths = {});
  /// Lets an undo log be deleted although it has the only records of `ids`, whose removal is final.
  void mark_records_obsolete(std::span<const TransferId> ids);
  /// Calls `roll_back` with each remembered log, and forgets those for which it returns true.
  Result<void> drain_undo_logs(
      const std::function<Result<bool>(const std::string&, const MarkerPaths&)>& roll_back);

  /// Creates `path` and its missing parents, and makes all of them durable.
  Result<void> prepare_directory(FileSystem& file_system, const std::string& path);

  /// Replaces the reservation of `transfer` with `size` bytes in `directory`. Fails with
  /// kLimitExceeded if the free space does not cover it and all other reservations on its
  /// file system.
  Result<void> reserve_space(FileSystem& file_system, TransferId transfer,
                             const std::string& directory, std::uint64_t size);
  /// Reduces the reservation of `transfer` by up to `size` bytes.
  void release_space(TransferId transfer, std::uint64_t size);

 private:
  struct Reservation {
    std::uint64_t device = 0;
    std::uint64_t size = 0;
  };

  Result<void> create_directories(FileSystem& file_system, const std::string& path);
  [[nodiscard]] std::string get_uptime_path() const { return record_directory_ + "/uptime"; }
  [[nodiscard]] std::string get_spare_path() const { return record_directory_ + ".spare"; }
  /// The delivery flag is set while the first of these files exists without the second.
  [[nodiscard]] std::string get_flag_path() const { return record_directory_ + ".flag"; }
  [[nodiscard]] std::string get_mask_path() const { return record_directory_ + ".mask"; }

  std::string record_directory_;
  std::atomic<Duration> uptime_{};
  std::mutex undo_mutex_;
  std::map<std::string, MarkerPaths> undo_logs_;
  std::mutex flag_mutex_;
  bool is_flag_retained_ = false;
  std::mutex directory_mutex_;
  std::set<std::string> synced_directories_;  ///< Their entries in their parents are durable.
  std::mutex reservation_mutex_;
  std::map<TransferId, Reservation> reservations_;
};

}  // namespace roamlink
