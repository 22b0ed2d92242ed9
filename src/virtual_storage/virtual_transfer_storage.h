#pragma once

#include <chrono>
#include <list>
#include <optional>

#include "virtual_storage/virtual_file_system.h"

namespace roamlink {

/// Runs storage tasks in virtual time. The driver needs no timer of its own for it, because
/// TransferManager::get_next_timeout includes `get_next_timeout`.
class VirtualTransferStorage final : public TransferStorage {
 public:
  explicit VirtualTransferStorage(Duration sync_latency = std::chrono::milliseconds(2))
      : sync_latency_(sync_latency) {}

  void submit_task(TransferId transfer, StorageTask task, TimePoint now) override;
  [[nodiscard]] std::optional<StorageCallback> poll_callback(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_timeout() const override;
  [[nodiscard]] VirtualFileSystem& get_file_system() override { return file_system_; }

  void set_sync_latency(Duration sync_latency) { sync_latency_ = sync_latency; }
  /// Models SIGKILL: discards the queued tasks and callbacks. Call it whenever the TransferManager
  /// is destroyed. For a power loss, also call VirtualFileSystem::lose_power.
  void discard_tasks();

 private:
  void start_next_task(TimePoint now);

  VirtualFileSystem file_system_;
  Duration sync_latency_;
  std::list<StorageTask> tasks_;
  std::optional<StorageCallback> running_callback_;
  TimePoint finish_time_;  ///< Valid while `running_callback_` has a value.
};

}  // namespace roamlink
