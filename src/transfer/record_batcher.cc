#include "transfer/record_batcher.h"

#include <algorithm>

namespace roamlink {
namespace {

/// The callbacks of this many changes take about a millisecond.
constexpr std::size_t kMaxBatchSize = 256;

std::vector<Result<void>> write_batch(const std::vector<RecordBatcher::Change>& changes,
                                      const std::string& directory, FileSystem& file_system) {
  const SyncMode mode = choose_sync_mode(changes.size());
  std::vector<Result<void>> results;
  std::vector<std::size_t> saved_indices;
  for (const RecordBatcher::Change& change : changes) {
    results.push_back(change.work(file_system, mode).map([&](bool has_saved) {
      if (has_saved) saved_indices.push_back(results.size());
    }));
  }
  if (mode == SyncMode::kImmediate) return results;
  const Result<void> synced = saved_indices.empty() ? file_system.sync_directory(directory)
                                                    : file_system.sync_file_system(directory);
  if (!synced) {
    std::ranges::replace_if(
        results, [](const Result<void>& result) { return result.has_value(); }, synced);
    return results;
  }
  for (const std::size_t index : saved_indices) changes[index].file->mark_synced();
  return results;
}

}  // namespace

void RecordBatcher::advance(TimePoint now) {
  if (is_batch_due()) start_batch(kMaxBatchSize, now);
}

void RecordBatcher::flush(TimePoint now) {
  if (!changes_.empty()) start_batch(changes_.size(), now);
}

void RecordBatcher::start_batch(std::size_t max_count, TimePoint now) {
  std::vector<Change> batch;
  for (; batch.size() < max_count && !changes_.empty(); changes_.pop_front()) {
    // A callback may own protocol state, which a storage task must not release.
    callbacks_.push_back(std::exchange(changes_.front().callback, nullptr));
    batch.push_back(std::move(changes_.front()));
  }
  is_writing_ = true;
  tasks_.run_task(
      std::bind_front(write_batch, std::move(batch), store_->get_record_directory()),
      [this](const std::vector<Result<void>>& results, TimePoint time) {
        is_writing_ = false;
        const auto callbacks = std::exchange(callbacks_, {});
        for (std::size_t index = 0; index < results.size(); ++index) {
          if (callbacks[index]) callbacks[index](results[index], time);
        }
      },
      now);
}

}  // namespace roamlink
