#pragma once

#include <memory>
#include <utility>
#include <variant>

#include "roamlink/transfer_storage.h"

namespace roamlink {

/// Submits the storage tasks of one transfer. Their callbacks are skipped once this object is
/// destroyed; the tasks themselves always run.
class TaskScope {
 public:
  TaskScope(TransferStorage& storage, TransferId transfer)
      : storage_(&storage), transfer_(transfer) {}

  /// Makes later tasks run in sequence with all others that are submitted under `queue_id`.
  /// Precondition: `queue_id` is the current one, or no task of this object is queued or running.
  void set_queue_id(TransferId queue_id) { transfer_ = queue_id; }

  /// Runs `work(file_system)` as a task, then `callback(result, now)` on the protocol thread.
  template <typename Work, typename Callback>
  void run_task(Work work, Callback callback, TimePoint now) {
    storage_->submit_task(transfer_, make_task(std::move(work), std::move(callback)), now);
  }

  /// As `run_task`, with TransferStorage::submit_detached_task. `work` must own all that it uses.
  template <typename Work, typename Callback>
  void run_detached_task(Work work, Callback callback, TimePoint now) {
    storage_->submit_detached_task(make_task(std::move(work), std::move(callback)), now);
  }

  /// Runs `work(file_system)` as a task without a result.
  template <typename Work>
  void run_task(Work work, TimePoint now) {
    storage_->submit_task(
        transfer_,
        [work = std::move(work)](FileSystem& file_system) mutable -> StorageCallback {
          work(file_system);
          return [](TimePoint /*finish_time*/) {};
        },
        now);
  }

  /// Returns a `callback(result, now)` that has no effect once this object is destroyed.
  template <typename Callback>
  [[nodiscard]] auto bind_callback(Callback callback) const {
    return [callback = std::move(callback), token = std::weak_ptr(token_)](auto&& result,
                                                                           TimePoint now) {
      if (!token.expired()) callback(std::forward<decltype(result)>(result), now);
    };
  }

 private:
  template <typename Work, typename Callback>
  StorageTask make_task(Work work, Callback callback) {
    return [work = std::move(work), callback = bind_callback(std::move(callback))](
               FileSystem& file_system) -> StorageCallback {
      return [result = work(file_system), callback](TimePoint finish_time) mutable {
        callback(std::move(result), finish_time);
      };
    };
  }

  TransferStorage* storage_;
  TransferId transfer_;
  std::shared_ptr<std::monostate> token_ = std::make_shared<std::monostate>();
};

}  // namespace roamlink
