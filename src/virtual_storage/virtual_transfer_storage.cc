#include "virtual_storage/virtual_transfer_storage.h"

#include <utility>

namespace roamlink {

void VirtualTransferStorage::submit_task(TransferId /*transfer*/, StorageTask task, TimePoint now) {
  tasks_.push_back(std::move(task));
  if (!running_callback_) start_next_task(now);
}

std::optional<StorageCallback> VirtualTransferStorage::poll_callback(TimePoint now) {
  if (now < get_next_timeout()) return std::nullopt;
  std::optional<StorageCallback> callback = std::exchange(running_callback_, std::nullopt);
  start_next_task(now);
  return callback;
}

TimePoint VirtualTransferStorage::get_next_timeout() const {
  return running_callback_ ? finish_time_ : kNever;
}

void VirtualTransferStorage::discard_tasks() {
  tasks_.clear();
  running_callback_.reset();
}

/// The task's effects are immediate; its callback is delayed by the syncs that it made.
void VirtualTransferStorage::start_next_task(TimePoint now) {
  if (tasks_.empty()) return;
  const std::uint64_t sync_count = file_system_.get_sync_count();
  running_callback_ = tasks_.front()(file_system_);
  tasks_.pop_front();
  finish_time_ = now + sync_latency_ * static_cast<int>(file_system_.get_sync_count() - sync_count);
  // A halted disk stands for a dead process, which must not act on the errors.
  if (file_system_.is_halted()) finish_time_ = kNever;
}

}  // namespace roamlink
