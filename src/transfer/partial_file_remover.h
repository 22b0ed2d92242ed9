#pragma once

#include <deque>
#include <functional>
#include <map>

#include "transfer/task_scope.h"
#include "transfer/transfer_record.h"

namespace roamlink {

/// Deletes partial files in directories that may never answer. Each directory occupies at most one
/// detached task, and no storage worker.
class PartialFileRemover {
 public:
  using Callback = std::function<void(const Result<void>&, TimePoint)>;

  explicit PartialFileRemover(TransferStorage& storage) : tasks_(storage, TransferId{}) {}

  /// Precondition: no task needs the partial file of `record` any more.
  void enqueue_deletion(const TransferRecord& record, Callback callback, TimePoint now);

 private:
  struct Deletion {
    TransferRecord record;
    Callback callback;
  };

  void start_deletion(const TransferRecord& record, TimePoint now);

  TaskScope tasks_;
  /// By directory. The first deletion of each is running.
  std::map<std::string, std::deque<Deletion>> queues_;
};

}  // namespace roamlink
