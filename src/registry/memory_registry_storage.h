#pragma once

#include <map>

#include "base/time_util.h"
#include "registry/registry_storage.h"

namespace roamlink {

/// A virtual disk for simulations and tests. To crash a server, destroy it and call
/// `discard_pending_commit`. Then restart it on this object (the disk is kept), on a copy made
/// earlier (an old disk) or on a new object (an empty disk).
class MemoryRegistryStorage final : public RegistryStorage {
 public:
  explicit MemoryRegistryStorage(Duration commit_latency = 2ms) : commit_latency_(commit_latency) {}

  /// Applies to commits that start later.
  void set_commit_latency(Duration commit_latency) { commit_latency_ = commit_latency; }
  /// While the disk is full, every commit fails.
  void set_is_full(bool is_full) { is_full_ = is_full; }
  /// Makes the next commit find the disk corrupt, and erase it.
  void corrupt_disk() { is_corrupt_ = true; }
  /// Drops the commit in progress, as a power loss does.
  void discard_pending_commit() { pending_commit_.reset(); }
  [[nodiscard]] std::size_t get_stored_size() const;

  /// Also discards a commit that an earlier server left in progress.
  void load_batches(BatchVisitor visit_batch) override;
  void start_commit(StorageCommit commit, TimePoint now) override;
  [[nodiscard]] std::optional<Result<void>> poll_commit(TimePoint now) override;
  [[nodiscard]] TimePoint get_completion_time() const override;

 private:
  Duration commit_latency_;
  bool is_full_ = false;
  bool is_corrupt_ = false;
  std::map<std::uint64_t, Bytes> batches_;
  std::optional<StorageCommit> pending_commit_;
  TimePoint completion_time_;
};

}  // namespace roamlink
