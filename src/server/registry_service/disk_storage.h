#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "platform/io/event_loop.h"
#include "server/registry_service/batch_database.h"

namespace roamlink {

/// A RegistryStorage whose commits run on a thread of their own.
class DiskStorage final : public RegistryStorage {
 public:
  /// Reads the database in `data_directory`. A damaged one gets the suffix ".corrupt", and its
  /// intact batches are copied to a new one. If the disk is full, this succeeds and commits fail
  /// until there is space. After any other I/O error, the result is not readable and all its
  /// commits fail; open it again later. Fails only for a database of an unknown version.
  /// Each committed map is also written to `pool_map_path`, unless that is empty; a failed write
  /// is repeated.
  [[nodiscard]] static Result<std::unique_ptr<DiskStorage>> open(
      const std::filesystem::path& data_directory, const std::filesystem::path& pool_map_path = {});
  explicit DiskStorage(std::filesystem::path path) : path_(std::move(path)) {}

  /// Returns the damage that `open` found, or an empty string.
  [[nodiscard]] const std::string& get_damage() const { return damage_; }
  /// Returns a descriptor that is readable while `poll_commit` has a result.
  [[nodiscard]] int get_descriptor() const { return completion_.get_descriptor(); }

  [[nodiscard]] bool is_readable() const override { return !read_error_; }
  void load_batches(BatchVisitor visit_batch) override;
  void start_commit(StorageCommit commit, TimePoint now) override;
  [[nodiscard]] std::optional<Result<void>> poll_commit(TimePoint now) override;
  [[nodiscard]] TimePoint get_completion_time() const override { return kNever; }

 private:
  [[nodiscard]] Result<void> read_database();
  [[nodiscard]] Result<void> replace_damaged_database();
  [[nodiscard]] Result<void> open_database();
  [[nodiscard]] Result<void> write_commit(const StorageCommit& commit);
  void copy_pool_map();
  void run_commits(const std::stop_token& stop_token);

  std::filesystem::path path_;
  std::filesystem::path pool_map_path_;
  std::optional<BatchDatabase> database_;  ///< Absent while it cannot be created.
  std::map<std::uint64_t, Bytes> loaded_batches_;
  Bytes uncopied_map_;  ///< Committed, and not written to `pool_map_path_` yet.
  std::chrono::steady_clock::time_point map_copy_time_;  ///< The earliest for the next attempt.
  std::string damage_;
  std::optional<Error> read_error_;
  std::mutex mutex_;
  std::condition_variable_any has_commit_;
  std::optional<StorageCommit> commit_;
  std::optional<Result<void>> result_;
  Notification completion_;
  std::jthread thread_;
};

}  // namespace roamlink
