#include "transfer/record_batcher.h"

namespace roamlink {
namespace {

/// The callbacks of this many changes take about a millisecond.
constexpr std::size_t kMaxBatchSize = 256;
/// Each failure is followed by an event, which costs more than a callback.
constexpr std::size_t kMaxBatchFailureCount = 128;

}  // namespace

void RecordBatcher::advance(TimePoint now) {
  if (is_batch_due()) start_batch(get_batch_size(), now);
}

std::size_t RecordBatcher::get_batch_size() const {
  std::size_t size = 0;
  for (std::size_t failure_count = 0;
       size < std::min(entries_.size(), kMaxBatchSize) && failure_count < kMaxBatchFailureCount;
       ++size) {
    failure_count += entries_[size].change.rows.failures.size();
  }
  return size;
}

void RecordBatcher::flush(TimePoint now) {
  if (!entries_.empty()) start_batch(entries_.size(), now);
}

void RecordBatcher::start_batch(std::size_t max_count, TimePoint now) {
  std::vector<StoreChange> changes;
  std::vector<Preparation> preparations;
  for (; changes.size() < max_count && !entries_.empty(); entries_.pop_front()) {
    // A callback may own protocol state, which a storage task must not release.
    callbacks_.push_back(std::move(entries_.front().callback));
    changes.push_back(std::move(entries_.front().change));
    preparations.push_back(std::move(entries_.front().prepare));
  }
  is_writing_ = true;
  tasks_.run_task(
      [store = store_, changes = std::make_shared<decltype(changes)>(std::move(changes)),
       preparations = std::move(preparations)](FileSystem& file_system) {
        for (std::size_t index = 0; index < changes->size(); ++index) {
          if (preparations[index]) preparations[index](file_system, (*changes)[index]);
        }
        return store->commit_changes(file_system, *changes);
      },
      [this](const std::vector<CommitResult>& results, TimePoint time) {
        is_writing_ = false;
        const auto callbacks = std::exchange(callbacks_, {});
        for (std::size_t index = 0; index < results.size(); ++index) {
          if (callbacks[index]) callbacks[index](results[index], time);
        }
      },
      now);
}

}  // namespace roamlink
