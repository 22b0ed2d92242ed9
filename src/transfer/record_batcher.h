#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "transfer/task_scope.h"
#include "transfer/transfer_store.h"

namespace roamlink {

/// The task queue of the RecordBatcher. Its tasks access only the record directory, except at a
/// shutdown.
inline constexpr TransferId kCommitQueueId{1};

/// Commits the changes of many transfers in order, with one transaction for each batch.
class RecordBatcher {
 public:
  /// Runs when the change is durable or has failed.
  using Callback = std::function<void(const CommitResult&, TimePoint)>;
  /// Completes a change in the storage task.
  using Preparation = std::function<void(FileSystem&, StoreChange&)>;

  RecordBatcher(TransferStorage& storage, std::shared_ptr<TransferStore> store)
      : tasks_(storage, kCommitQueueId), store_(std::move(store)) {}

  void add_change(StoreChange change, Callback callback, Preparation prepare = {}) {
    entries_.push_back({std::move(change), std::move(callback), std::move(prepare)});
  }
  [[nodiscard]] bool is_batch_due() const { return !is_writing_ && !entries_.empty(); }
  /// Starts the next batch if it is due.
  void advance(TimePoint now);
  /// Queues the storage tasks of all changes, for a shutdown that runs no more callbacks.
  void flush(TimePoint now);

 private:
  struct Entry {
    StoreChange change;
    Callback callback;
    Preparation prepare;
  };

  [[nodiscard]] std::size_t get_batch_size() const;
  void start_batch(std::size_t max_count, TimePoint now);

  TaskScope tasks_;
  std::shared_ptr<TransferStore> store_;
  std::deque<Entry> entries_;
  std::vector<Callback> callbacks_;  ///< Of the running batch.
  bool is_writing_ = false;
};

}  // namespace roamlink
