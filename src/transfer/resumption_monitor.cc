#include "transfer/resumption_monitor.h"

#include "transfer/file_names.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxCheckCount = 256;
/// Each stalled directory occupies a thread.
constexpr std::size_t kMaxStalledDirectoryCount = 64;

}  // namespace

void ResumptionMonitor::check_transfers(TimePoint now) {
  if (batch_) abandon_stalled_batch();
  if (batch_) return;
  auto& keys = context_.blocked_transfers;
  std::vector<TransferRecord> records;
  auto key = keys.lower_bound(next_key_);
  for (std::size_t count = 0; key != keys.end() && count < kMaxCheckCount; ++count) {
    const auto transfer = table_.find_transfer<OutgoingTransfer>(key->second);
    if (transfer && transfer->is_blocked()) {
      const TransferRecord& record = transfer->get_record();
      if (!stalled_directories_.contains(get_parent_path(record.path))) records.push_back(record);
      ++key;
    } else {
      key = keys.erase(key);
    }
  }
  next_key_ = key == keys.end() ? QueueKey() : *key;
  if (records.empty()) return;
  batch_ = std::make_shared<Batch>();
  batch_->records = std::move(records);
  tasks_.run_detached_task(
      [batch = batch_](FileSystem& file_system) {
        std::vector<std::pair<QueueKey, bool>> results;
        results.reserve(batch->records.size());
        for (const TransferRecord& record : batch->records) {
          if (batch->is_abandoned) break;
          ++batch->started_count;
          results.emplace_back(QueueKey(record.submission_index, record.id),
                               !inspect_record(file_system, record, /*is_submission=*/false).error);
        }
        return results;
      },
      [this, batch = batch_](const auto& results, TimePoint time) {
        if (batch->is_abandoned) {
          stalled_directories_.erase(batch->stalled_directory);
          // Directories that stall in turn may let no batch complete.
          for (const auto& [checked_key, is_readable] : results) {
            handle_check(checked_key, is_readable, time);
          }
          return;
        }
        batch_.reset();
        bool has_resumed = false;
        for (const auto& [checked_key, is_readable] : results) {
          has_resumed |= handle_check(checked_key, is_readable, time);
        }
        if (has_resumed) check_transfers(time);
      },
      now);
}

void ResumptionMonitor::abandon_stalled_batch() {
  const std::size_t started_count = batch_->started_count;
  if (std::exchange(batch_->observed_count, started_count) != started_count || started_count == 0 ||
      stalled_directories_.size() >= kMaxStalledDirectoryCount) {
    return;
  }
  batch_->stalled_directory = get_parent_path(batch_->records[started_count - 1].path);
  stalled_directories_.insert(batch_->stalled_directory);
  batch_->is_abandoned = true;
  batch_.reset();
}

bool ResumptionMonitor::handle_check(QueueKey key, bool is_source_readable, TimePoint now) {
  const auto transfer = table_.find_transfer<OutgoingTransfer>(key.second);
  if (!transfer || !transfer->try_unblock(is_source_readable)) return false;
  context_.blocked_transfers.erase(key);
  enqueue_transfer_(transfer, now);
  return true;
}

}  // namespace roamlink
