#include "transfer/partial_file_remover.h"

#include "transfer/staging_files.h"

namespace roamlink {

void PartialFileRemover::enqueue_deletion(const TransferRecord& record, Callback callback,
                                          TimePoint now) {
  std::deque<Deletion>& queue = queues_[record.path];
  queue.push_back({record, std::move(callback)});
  if (queue.size() == 1) start_deletion(record, now);
}

void PartialFileRemover::start_deletion(const TransferRecord& record, TimePoint now) {
  tasks_.run_detached_task(
      [record](FileSystem& file_system) { return remove_staging_files(file_system, record); },
      [this, directory = record.path](const Result<void>& result, TimePoint time) {
        std::deque<Deletion>& queue = queues_.at(directory);
        const Callback callback = std::move(queue.front().callback);
        queue.pop_front();
        if (queue.empty()) {
          queues_.erase(directory);
        } else {
          start_deletion(queue.front().record, time);
        }
        callback(result, time);
      },
      now);
}

}  // namespace roamlink
