#include "registry/memory_registry_storage.h"

#include <cassert>
#include <utility>

namespace roamlink {

std::size_t MemoryRegistryStorage::get_stored_size() const {
  std::size_t size = 0;
  for (const auto& [index, batch] : batches_) size += batch.size();
  return size;
}

void MemoryRegistryStorage::load_batches(BatchVisitor visit_batch) {
  discard_pending_commit();
  for (const auto& [index, batch] : batches_) visit_batch(index, batch);
}

void MemoryRegistryStorage::start_commit(StorageCommit commit, TimePoint now) {
  assert(!pending_commit_);
  pending_commit_ = std::move(commit);
  completion_time_ = now + commit_latency_;
}

std::optional<Result<void>> MemoryRegistryStorage::poll_commit(TimePoint now) {
  if (!pending_commit_ || now < completion_time_) return std::nullopt;
  StorageCommit commit = std::move(*pending_commit_);
  pending_commit_.reset();
  if (is_full_) return make_error(ErrorCode::kIo, "the virtual disk is full");
  if (std::exchange(is_corrupt_, false)) {
    batches_.clear();
    return make_error(ErrorCode::kCorruptData, "the virtual disk is corrupt");
  }
  batches_.erase(batches_.begin(), batches_.lower_bound(commit.first_retained_index));
  batches_[commit.index] = std::move(commit.batch);
  return Result<void>();
}

TimePoint MemoryRegistryStorage::get_completion_time() const {
  return pending_commit_ ? completion_time_ : kNever;
}

}  // namespace roamlink
