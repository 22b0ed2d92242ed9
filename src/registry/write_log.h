#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/time_util.h"
#include "registry/record_table.h"
#include "registry/registry_storage.h"

namespace roamlink {

/// Makes the table and the pool maps durable by group commit, and keeps the storage within about
/// twice the size of the live records by rewriting them.
class WriteLog {
 public:
  /// Loads the stored records into `table`, and the stored map into `pool` unless the map of `pool`
  /// succeeds it.
  WriteLog(RegistryStorage& storage, PoolView& pool, RecordTable& table, Duration commit_interval,
           TimePoint now);

  /// Handles the result of the commit in progress, if it has one.
  void poll_commit(TimePoint now);
  /// Starts a commit if one is due.
  void start_commit(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

  /// Returns whether the change `sequence`, or a later change of the same record, is durable.
  [[nodiscard]] bool is_durable(std::uint64_t sequence) const {
    return sequence <= progress_.durable_sequence;
  }
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] bool is_map_durable() const { return progress_.epoch == pool_.get_epoch(); }
  /// Returns why the last commit failed or has stalled, or an empty string if it succeeded.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }

 private:
  /// Copies the records up to `end_sequence` to new batches, so that older ones can be deleted.
  struct Rewrite {
    std::uint64_t cursor = 0;
    std::uint64_t end_sequence = 0;
    std::uint64_t first_index = 0;
    std::size_t obsolete_size = 0;
  };
  struct Progress {
    std::uint64_t next_index = 1;
    std::uint64_t epoch = 0;
    std::uint64_t other_maps_fingerprint = 0;
    std::uint64_t cursor = 0;
    /// Equals `cursor` only when that has reached the end of the table: before then, a change that
    /// was skipped as replaced may have a successor that is not written.
    std::uint64_t durable_sequence = 0;
    std::size_t stored_size = 0;
    std::optional<Rewrite> rewrite;
  };

  void load_batch(ByteView batch, TimePoint now);
  void load_other_maps(ByteReader& reader);
  [[nodiscard]] bool has_unwritten_other_maps(const Progress& progress) const;
  [[nodiscard]] bool has_work() const;
  [[nodiscard]] StorageCommit build_commit(Progress& progress) const;
  /// Appends about `max_size` bytes of the records in (`cursor`, `end_sequence`], and returns the
  /// new cursor.
  std::uint64_t append_records(Bytes& batch, std::uint64_t cursor, std::uint64_t end_sequence,
                               std::size_t max_size) const;

  RegistryStorage& storage_;
  PoolView& pool_;
  RecordTable& table_;
  Duration commit_interval_;
  bool is_loaded_;
  bool is_loading_other_fleet_ = false;  ///< Another authority signed the last map that was loaded.
  Progress progress_;
  std::optional<Progress> pending_progress_;  ///< Takes effect if the commit in progress succeeds.
  TimePoint next_commit_time_;
  TimePoint commit_deadline_ = kNever;  ///< When the commit in progress counts as stalled.
  std::string error_;
  std::uint64_t commit_count_ = 0;
};

}  // namespace roamlink
