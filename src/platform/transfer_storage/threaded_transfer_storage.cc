#include "roamlink/threaded_transfer_storage.h"

#include <pthread.h>
#include <sqlite3.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <csignal>
#include <map>
#include <mutex>
#include <queue>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "platform/transfer_storage/posix_file_system.h"

namespace roamlink {
namespace {

/// Small files spend their time waiting for commits, which concurrent tasks share. Each active
/// transfer of a peer has a worker, and so has the confirmation of its predecessor.
constexpr std::size_t kMaxWorkerCount = 2 * kMaxActiveTransfersPerPeer;

/// Signals belong to the application's threads. A blocked SIGXFSZ also becomes EFBIG.
void block_signals() {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

/// SQLite's process-wide mutexes, in the order in which it nests them. It holds none during I/O.
constexpr std::array kSqliteMutexIds{SQLITE_MUTEX_STATIC_PRNG, SQLITE_MUTEX_STATIC_MAIN,
                                     SQLITE_MUTEX_STATIC_LRU, SQLITE_MUTEX_STATIC_PMEM,
                                     SQLITE_MUTEX_STATIC_MEM};

/// A child of fork() has no worker that could unlock a mutex, and may open its own Endpoint.
void lock_sqlite_during_fork() {
  static std::once_flag registration;
  std::call_once(registration, [] {
    if (sqlite3_initialize() != SQLITE_OK) return;
    constexpr auto kLockMutexes = [] {
      for (const int id : kSqliteMutexIds) sqlite3_mutex_enter(sqlite3_mutex_alloc(id));
    };
    constexpr auto kUnlockMutexes = [] {
      for (const int id : kSqliteMutexIds) sqlite3_mutex_leave(sqlite3_mutex_alloc(id));
    };
    pthread_atfork(kLockMutexes, kUnlockMutexes, kUnlockMutexes);
  });
}

class ThreadedTransferStorage final : public TransferStorage {
 public:
  explicit ThreadedTransferStorage(std::function<void()> wake_driver)
      : wake_driver_(std::move(wake_driver)) {
    lock_sqlite_during_fork();
    start_worker();
  }

  ~ThreadedTransferStorage() override {
    {
      const std::scoped_lock lock(detached_target_->mutex, mutex_);
      detached_target_->storage = nullptr;
      is_stopping_ = true;
    }
    task_condition_.notify_all();
    for (std::thread& worker : workers_) worker.join();
  }

  void submit_detached_task(StorageTask task, TimePoint now) override {
    try {
      std::thread([task, target = detached_target_] {
        block_signals();
        PosixFileSystem file_system;
        StorageCallback callback = task(file_system);
        const std::scoped_lock lock(target->mutex);
        if (target->storage != nullptr) target->storage->add_callback(std::move(callback));
      }).detach();
    } catch (const std::system_error&) {  // At the thread limit.
      TransferStorage::submit_detached_task(std::move(task), now);
    }
  }

  void submit_task(TransferId transfer, StorageTask task, TimePoint /*now*/) override {
    {
      const std::scoped_lock lock(mutex_);
      const auto [entry, is_new] = tasks_.try_emplace(transfer);
      entry->second.push(std::move(task));
      if (!is_new) return;
      ready_transfers_.push(transfer);
      if (workers_.size() < std::min(tasks_.size(), kMaxWorkerCount)) {
        try {
          start_worker();
        } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
          // At the thread limit, the existing workers run the task.
        }
      }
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
  /// Where detached threads deliver their callbacks.
  struct DetachedTarget {
    explicit DetachedTarget(ThreadedTransferStorage* owner) : storage(owner) {}

    std::mutex mutex;
    ThreadedTransferStorage* storage;  ///< Null once it is destroyed.
  };

  void add_callback(StorageCallback callback) {
    {
      const std::scoped_lock lock(mutex_);
      callbacks_.push(std::move(callback));
    }
    wake_driver_();
  }

  void start_worker() { workers_.emplace_back(&ThreadedTransferStorage::run_worker, this); }

  void run_worker() {
    block_signals();
    std::unique_lock lock(mutex_);
    while (true) {
      task_condition_.wait(lock, [this] { return is_stopping_ || !ready_transfers_.empty(); });
      if (ready_transfers_.empty()) return;
      const auto entry = tasks_.find(ready_transfers_.front());
      ready_transfers_.pop();
      StorageTask task = std::move(entry->second.front());
      entry->second.pop();
      lock.unlock();
      StorageCallback callback = std::exchange(task, nullptr)(file_system_);
      lock.lock();
      const bool should_wake_driver = callbacks_.empty() && !is_stopping_;
      callbacks_.push(std::move(callback));
      if (entry->second.empty()) {
        tasks_.erase(entry);
      } else {
        ready_transfers_.push(entry->first);
      }
      lock.unlock();
      if (should_wake_driver) wake_driver_();
      lock.lock();
    }
  }

  std::function<void()> wake_driver_;
  PosixFileSystem file_system_;
  std::mutex mutex_;
  std::condition_variable task_condition_;
  /// Has an entry for each transfer with a queued or running task.
  std::map<TransferId, std::queue<StorageTask>> tasks_;
  std::queue<TransferId> ready_transfers_;  ///< Have a queued task and no running one.
  std::queue<StorageCallback> callbacks_;
  std::shared_ptr<DetachedTarget> detached_target_ = std::make_shared<DetachedTarget>(this);
  bool is_stopping_ = false;  ///< The workers end once no task is ready.
  std::vector<std::thread> workers_;
};

}  // namespace

std::unique_ptr<TransferStorage> create_threaded_transfer_storage(
    std::function<void()> wake_driver) {
  return std::make_unique<ThreadedTransferStorage>(std::move(wake_driver));
}

}  // namespace roamlink
