#include "roamlink/threaded_transfer_storage.h"

#include <pthread.h>

#include <condition_variable>
#include <csignal>
#include <mutex>
#include <queue>
#include <thread>
#include <utility>

#include "platform/transfer_storage/posix_file_system.h"

namespace roamlink {
namespace {

class ThreadedTransferStorage final : public TransferStorage {
 public:
  explicit ThreadedTransferStorage(std::function<void()> wake_driver)
      : wake_driver_(std::move(wake_driver)),
        worker_(std::bind_front(&ThreadedTransferStorage::run_worker, this)) {}

  void submit_task(StorageTask task, TimePoint /*now*/) override {
    {
      const std::scoped_lock lock(mutex_);
      tasks_.push(std::move(task));
    }
    task_condition_.notify_one();
  }

  std::optional<StorageCallback> poll_callback(TimePoint /*now*/) override {
    const std::scoped_lock lock(mutex_);
    if (callbacks_.empty()) return std::nullopt;
    StorageCallback callback = std::move(callbacks_.front());
    callbacks_.pop();
    return callback;
  }

  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  FileSystem& get_file_system() override { return file_system_; }

 private:
  void run_worker(const std::stop_token& stop_token) {
    // Signals belong to the application's threads. A blocked SIGXFSZ also becomes EFBIG.
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (StorageTask task = wait_for_task(stop_token)) {
      StorageCallback callback = std::exchange(task, nullptr)(file_system_);
      {
        const std::scoped_lock lock(mutex_);
        callbacks_.push(std::move(callback));
      }
      if (!stop_token.stop_requested()) wake_driver_();
    }
  }

  /// Returns null when a stop is requested and no task is left.
  StorageTask wait_for_task(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    if (!task_condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); })) return nullptr;
    StorageTask task = std::move(tasks_.front());
    tasks_.pop();
    return task;
  }

  std::function<void()> wake_driver_;
  PosixFileSystem file_system_;
  std::mutex mutex_;
  std::condition_variable_any task_condition_;
  std::queue<StorageTask> tasks_;
  std::queue<StorageCallback> callbacks_;
  std::jthread worker_;  ///< Last, so that it is joined before the other members are destroyed.
};

}  // namespace

std::unique_ptr<TransferStorage> create_threaded_transfer_storage(
    std::function<void()> wake_driver) {
  return std::make_unique<ThreadedTransferStorage>(std::move(wake_driver));
}

}  // namespace roamlink
