#include "transfer/expiry_timer.h"

#include <algorithm>
#include <vector>

namespace roamlink {
namespace {

/// A transfer expires at most this fraction of the expiry late.
constexpr int kChecksPerExpiry = 16;
constexpr Duration kMinCheckInterval = 100ms;
/// A restart loses the uptime since the last check.
constexpr Duration kMaxCheckInterval = 10min;
/// Above this count of stored transfers, the oldest retired ones make room for new ones.
constexpr std::size_t kRetentionLimit = kMaxStoredTransferCount / 4 * 3;

}  // namespace

ExpiryTimer::ExpiryTimer(TransferContext& context, const TransferTable& table, TimePoint now)
    : context_(context),
      table_(table),
      tasks_(context.storage, kCommitQueueId),
      uptime_origin_(now - context.store->get_uptime()) {
  find_expired_transfers(now);
  expire_transfers(expired_ids_.size(), now);
  advance(now);
}

void ExpiryTimer::advance(TimePoint now) {
  // A repeated load may have raised the uptime.
  uptime_origin_ = std::min(uptime_origin_, now - context_.store->get_uptime());
  context_.store->raise_uptime(now - uptime_origin_);
  const bool has_transfers = !table_.get_transfers().empty();
  if (now >= check_time_) {
    check_time_ = kNever;
    find_expired_transfers(now);
    step_time_ = now;
    tasks_.run_task(std::bind_front(&TransferStore::save_uptime, context_.store), now);
  }
  if (now >= step_time_) expire_transfers(kBulkStepSize, now);
  if (has_transfers && check_time_ == kNever) {
    check_time_ = now + std::clamp(context_.settings.expiry / kChecksPerExpiry, kMinCheckInterval,
                                   kMaxCheckInterval);
  }
}

void ExpiryTimer::save_uptime(TimePoint now) {
  // Also without transfers, because this commit repairs the files of the database.
  context_.store->raise_uptime(now - uptime_origin_);
  tasks_.run_task(std::bind_front(&TransferStore::save_uptime, context_.store), now);
}

void ExpiryTimer::expire_transfers(std::size_t max_count, TimePoint now) {
  for (; max_count > 0 && !expired_ids_.empty(); --max_count, expired_ids_.pop_front()) {
    const auto transfer = table_.find_transfer(expired_ids_.front());
    if (!transfer) continue;
    if (transfer->is_expired(now)) {
      transfer->expire(now);
    } else if (transfer->is_retired(now)) {
      transfer->remove(now);
    }
  }
  step_time_ = expired_ids_.empty() ? kNever : now + kBulkStepInterval;
}

void ExpiryTimer::find_expired_transfers(TimePoint now) {
  expired_ids_.clear();
  const std::size_t count = table_.get_transfers().size();
  const std::size_t excess_count = count - std::min(count, kRetentionLimit);
  std::vector<std::pair<TimePoint, TransferId>> retired;
  for (const auto& [id, transfer] : table_.get_transfers()) {
    if (transfer->is_expired(now)) {
      expired_ids_.push_back(id);
    } else if (excess_count > 0 && transfer->is_retired(now)) {
      retired.emplace_back(transfer->get_activity_time(), id);
    }
  }
  std::ranges::sort(retired);
  retired.resize(std::min(retired.size(), excess_count));
  for (const auto& [time, id] : retired) expired_ids_.push_back(id);
}

}  // namespace roamlink
