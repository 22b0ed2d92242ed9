#include "transfer/resumption_monitor.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxCheckCount = 256;

}  // namespace

void ResumptionMonitor::check_transfers(TimePoint now) {
  if (is_checking_) return;
  auto& keys = context_.blocked_transfers;
  std::vector<TransferRecord> records;
  auto key = keys.lower_bound(next_key_);
  for (std::size_t count = 0; key != keys.end() && count < kMaxCheckCount; ++count) {
    const auto transfer = table_.find_transfer<OutgoingTransfer>(key->second);
    if (transfer && transfer->is_blocked()) {
      records.push_back(transfer->get_record());
      ++key;
    } else {
      key = keys.erase(key);
    }
  }
  next_key_ = key == keys.end() ? QueueKey() : *key;
  if (records.empty()) return;
  is_checking_ = true;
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
      [this](const auto& results, TimePoint time) {
        is_checking_ = false;
        bool has_resumed = false;
        for (const auto& [checked_key, is_readable] : results) {
          has_resumed |= handle_check(checked_key, is_readable, time);
        }
        if (has_resumed) check_transfers(time);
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
