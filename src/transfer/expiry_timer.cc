#include "transfer/expiry_timer.h"

#include <algorithm>
#include <map>

namespace roamlink {
namespace {

/// A transfer expires at most this fraction of the expiry late.
constexpr int kChecksPerExpiry = 16;
constexpr Duration kMinCheckInterval = 100ms;
/// A restart loses the uptime since the last check.
constexpr Duration kMaxCheckInterval = 10min;

}  // namespace

ExpiryTimer::ExpiryTimer(TransferContext& context, const TransferTable& table, TimePoint now)
    : context_(context),
      table_(table),
      tasks_(context.storage, TransferId{}),
      uptime_origin_(now - context.store->get_uptime()) {
  find_expired_transfers(now);
  expire_transfers(expired_ids_.size(), now);
  advance(now);
}

void ExpiryTimer::advance(TimePoint now) {
  context_.store->set_uptime(now - uptime_origin_);
  const bool has_transfers = !table_.get_transfers().empty();
  if (now >= check_time_) {
    check_time_ = kNever;
    find_expired_transfers(now);
    step_time_ = now;
    tasks_.run_task(
        std::bind_front(has_transfers ? &TransferStore::save_uptime : &TransferStore::remove_uptime,
                        context_.store),
        now);
  }
  if (now >= step_time_) expire_transfers(kBulkStepSize, now);
  if (has_transfers && check_time_ == kNever) {
    check_time_ = now + std::clamp(context_.settings.expiry / kChecksPerExpiry, kMinCheckInterval,
                                   kMaxCheckInterval);
  }
}

void ExpiryTimer::expire_transfers(std::size_t max_count, TimePoint now) {
  for (; max_count > 0 && !expired_ids_.empty(); --max_count, expired_ids_.pop_front()) {
    const auto transfer = table_.find_transfer(expired_ids_.front());
    if (transfer && transfer->is_expired(now)) transfer->expire(now);
  }
  step_time_ = expired_ids_.empty() ? kNever : now + kBulkStepInterval;
}

void ExpiryTimer::find_expired_transfers(TimePoint now) {
  expired_ids_.clear();
  std::map<DeviceId, std::vector<StoredTransfer*>> delivered_by_peer;
  for (const auto& [id, transfer] : table_.get_transfers()) {
    if (!transfer->is_expired(now)) continue;
    if (transfer->get_record().phase == RecordPhase::kConfirmed) {
      delivered_by_peer[transfer->get_peer_id()].push_back(transfer.get());
    } else {
      expired_ids_.push_back(id);
    }
  }
  // A sender that stopped before it learned of a delivery counts no uptime, and repeats its offer
  // at any later time. That concerns only its last transfers, so their records stay.
  for (auto& [peer, transfers] : delivered_by_peer) {
    std::ranges::stable_sort(transfers, std::greater(), &StoredTransfer::get_activity_time);
    for (std::size_t index = kMaxActiveTransfersPerPeer; index < transfers.size(); ++index) {
      expired_ids_.push_back(transfers[index]->get_record().id);
    }
  }
}

}  // namespace roamlink
