#include "transfer/resumption_monitor.h"

#include "transfer/file_names.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxCheckCount = 256;
/// Each busy directory occupies a thread.
constexpr std::size_t kMaxBusyDirectoryCount = 64;

}  // namespace

void ResumptionMonitor::check_transfers(TimePoint now) {
  auto& keys = context_.blocked_transfers;
  auto key = keys.lower_bound(next_key_);
  for (std::size_t count = 0; key != keys.end() && count < kMaxCheckCount; ++count) {
    if (const TransferRecord* record = find_blocked_record(*key)) {
      enqueue_check(*key, get_parent_path(record->path));
      ++key;
    } else {
      key = keys.erase(key);
    }
  }
  next_key_ = key == keys.end() ? QueueKey() : *key;
  start_checks(now);
}

const TransferRecord* ResumptionMonitor::find_blocked_record(QueueKey key) const {
  const auto transfer = table_.find_transfer<OutgoingTransfer>(key.second);
  return transfer && transfer->is_blocked() ? &transfer->get_record() : nullptr;
}

void ResumptionMonitor::enqueue_check(QueueKey key, const std::string& directory) {
  if (!pending_keys_.insert(key).second) return;
  auto& queue = queued_keys_[directory];
  if (queue.empty() && !busy_directories_.contains(directory)) ready_directories_.push(directory);
  queue.push(key);
}

void ResumptionMonitor::start_checks(TimePoint now) {
  while (!ready_directories_.empty() && busy_directories_.size() < kMaxBusyDirectoryCount) {
    const std::string directory = std::move(ready_directories_.front());
    ready_directories_.pop();
    auto& queue = queued_keys_.at(directory);
    std::vector<TransferRecord> records;
    for (; !queue.empty() && records.size() < kMaxCheckCount; queue.pop()) {
      pending_keys_.erase(queue.front());
      if (const auto* record = find_blocked_record(queue.front())) records.push_back(*record);
    }
    if (queue.empty()) queued_keys_.erase(directory);
    if (!records.empty()) check_directory(directory, std::move(records), now);
  }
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
        if (queued_keys_.contains(directory)) ready_directories_.push(directory);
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
