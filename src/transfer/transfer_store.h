#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "roamlink/transfer_storage.h"
#include "transfer/transfer_database.h"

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

  /// Returns the stored identities by path.
  [[nodiscard]] std::map<std::string, DirectoryIdentity> get_directory_identities();
  /// Returns why the latest successful load has omitted the record of an earlier release.
  [[nodiscard]] std::optional<Error> get_migration_error();
  /// Returns a message about the latest damage of the database, or an empty string.
  [[nodiscard]] std::string get_damage_report();

  // The remaining methods block.

  /// Returns the stored rows, with the records in submission order, and restores the uptime.
  /// Migrates the files of earlier releases. All commits fail between an error and the first
  /// success. Later calls return only the records that the earlier ones omitted.
  Result<StoreRows> load_rows(FileSystem& file_system);
  /// Durably applies each of `changes`, in order. Concurrent calls share a transaction.
  std::vector<CommitResult> commit_changes(FileSystem& file_system,
                                           std::span<const StoreChange> changes);
  Result<void> commit_change(FileSystem& file_system, const StoreChange& change);
  /// Also writes a checkpoint. Has no effect without a database.
  void save_uptime(FileSystem& file_system);
  /// Creates the database, and sets aside disk space for it, now and with each `save_uptime`.
  void keep_space_reserve(FileSystem& file_system);
  Result<void> save_directory_identity(FileSystem& file_system, const DirectoryIdentity& identity);

  /// Durably creates `path` and its parents. Fails for a record directory that has been detached.
  Result<void> prepare_directory(FileSystem& file_system, const std::string& path);

  /// Replaces the reservation of `transfer` with `size` bytes in `directory`. Fails with
  /// kLimitExceeded if the free space does not cover it and all other reservations on its
  /// file system.
  Result<void> reserve_space(FileSystem& file_system, TransferId transfer,
                             const std::string& directory, std::uint64_t size);
  /// Reduces the reservation of `transfer` by up to `size` bytes.
  void release_space(TransferId transfer, std::uint64_t size);

 private:
  struct CommitRequest {
    std::span<const StoreChange> changes;
    std::vector<CommitResult> results;
    bool is_finished = false;
  };

  struct Reservation {
    std::uint64_t device = 0;
    std::uint64_t size = 0;
  };

  Result<void> create_directories(FileSystem& file_system, const std::string& path);
  [[nodiscard]] std::uint64_t get_reserved_size(std::uint64_t device);
  /// Returns whether a growing database would take space that incoming transfers have reserved.
  [[nodiscard]] bool is_free_space_reserved(FileSystem& file_system);
  /// Precondition for these: `database_mutex_` is locked.
  Result<void> prepare_commit(FileSystem& file_system);
  CommitResult try_commit(FileSystem& file_system, std::span<const StoreChange* const> changes);
  void commit_requests(FileSystem& file_system, std::span<CommitRequest* const> requests);
  void commit_uptime(FileSystem& file_system);
  void publish_damage_report();

  std::string record_directory_;
  std::atomic<Duration> uptime_{};

  std::mutex database_mutex_;
  TransferDatabase database_{record_directory_};
  Result<void> load_result_;
  bool has_loaded_ = false;
  std::set<TransferId> pending_ids_;  ///< Of the migrated records that no load has returned.
  bool keeps_space_reserve_ = false;

  std::mutex mutex_;  ///< Never held during I/O. Guards the next members.
  std::condition_variable commit_condition_;
  std::vector<CommitRequest*> commit_requests_;
  bool is_committing_ = false;
  std::map<std::string, DirectoryIdentity> directory_identities_;
  std::map<TransferId, Reservation> reservations_;
  std::optional<Error> migration_error_;
  std::string damage_report_;
  std::atomic<bool> has_damage_report_ = false;

  std::mutex directory_mutex_;
  std::set<std::string> synced_directories_;  ///< Their entries in their parents are durable.
  std::mutex reservation_mutex_;              ///< Orders the calls of `reserve_space`.
};

}  // namespace roamlink
