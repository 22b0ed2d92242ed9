#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "transfer/record_file.h"
#include "transfer/task_scope.h"

namespace roamlink {

/// Changes the record files of many transfers with one sync for each batch, in order.
class RecordBatcher {
 public:
  struct Change {
    std::shared_ptr<RecordFile> file;
    /// Runs in a storage task, and passes the mode to `file`. Returns whether it saved a record.
    std::function<Result<bool>(FileSystem&, SyncMode)> work;
    /// Runs when the change is durable or has failed.
    std::function<void(const Result<void>&, TimePoint)> callback;
  };

  RecordBatcher(TransferStorage& storage, std::shared_ptr<TransferStore> store)
      : tasks_(storage, TransferId{}), store_(std::move(store)) {}

  void add_change(Change change) { changes_.push_back(std::move(change)); }
  [[nodiscard]] bool is_batch_due() const { return !is_writing_ && !changes_.empty(); }
  /// Starts the next batch if it is due.
  void advance(TimePoint now);
  /// Queues the storage tasks of all changes, for a shutdown that runs no more callbacks.
  void flush(TimePoint now);

 private:
  void start_batch(std::size_t max_count, TimePoint now);

  TaskScope tasks_;
  std::shared_ptr<TransferStore> store_;
  std::deque<Change> changes_;
  std::vector<decltype(Change::callback)> callbacks_;  ///< Of the running batch.
  bool is_writing_ = false;
};

}  // namespace roamlink
