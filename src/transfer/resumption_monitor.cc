#include "transfer/resumption_monitor.h"

#include "transfer/file_names.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxCheckCount = 256;
/// Each busy directory occupies a thread.
constexpr std::size_t kMaxBusyDirectoryCount = 64;

}  // namespace

void ResumptionMonitor::check_transfers(TimePoint now) {
  remaining_count_ = kMaxCheckCount;
  start_checks(now);
}

void ResumptionMonitor::start_checks(TimePoint now) {
  auto& keys = context_.blocked_transfers;
  std::map<std::string, std::vector<TransferRecord>> batches;
  auto key = keys.lower_bound(next_key_);
  while (key != keys.end() && remaining_count_ > 0 &&
         busy_directories_.size() + batches.size() < kMaxBusyDirectoryCount) {
    --remaining_count_;
    const auto transfer = table_.find_transfer<OutgoingTransfer>(key->second);
    if (transfer && transfer->is_blocked()) {
      const TransferRecord& record = transfer->get_record();
      const std::string directory = get_parent_path(record.path);
      if (!busy_directories_.contains(directory)) batches[directory].push_back(record);
      ++key;
    } else {
      key = keys.erase(key);
    }
  }
  next_key_ = key == keys.end() ? QueueKey() : *key;
  if (key == keys.end()) remaining_count_ = 0;
  for (auto& [directory, records] : batches) check_directory(directory, std::move(records), now);
}

void ResumptionMonitor::check_directory(const std::string& directory,
                                        std::vector<TransferRecord> records, TimePoint now) {
  busy_directories_.insert(directory);
  tasks_.run_detached_task(
      [records = std::move(records)](FileSystem& file_system) {
        std::vector<std::pair<QueueKey, bool>> results;
        results.reserve(records.size());
        for (const TransferRecord& record : records) {
          results.emplace_back(QueueKey(record.submission_index, record.id),
                               !inspect_record(file_system, record, /*is_submission=*/false).error);
        }
        return results;
      },
      [this, directory](const auto& results, TimePoint time) {
        busy_directories_.erase(directory);
        bool has_resumed = false;
        for (const auto& [checked_key, is_readable] : results) {
          has_resumed |= handle_check(checked_key, is_readable, time);
        }
        return has_resumed ? check_transfers(time) : start_checks(time);
      },
      now);
}

bool ResumptionMonitor::handle_check(QueueKey key, bool is_source_readable, TimePoint now) {
  const auto transfer = table_.find_transfer<OutgoingTransfer>(key.second);
  if (!transfer || !transfer->try_unblock(is_source_readable)) return false;
  context_.blocked_transfers.erase(key);
  enqueue_transfer_(transfer, now);
  return true;
}

}  // namespace roamlink
