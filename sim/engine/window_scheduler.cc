#include "sim/engine/window_scheduler.h"

#include <thread>

namespace roamlink::sim {
namespace {

/// Waking a thread takes about as long as a window of a small run, so a thread polls first.
constexpr auto kPollTime = 300us;
constexpr std::uint32_t kFinishedWindow = 0;

class WindowScheduler {
 public:
  WindowScheduler(std::span<const std::unique_ptr<Partition>> partitions, Duration lookahead,
                  std::size_t thread_count, const std::function<void(RunTime)>& handle_window_end)
      : partitions_(partitions),
        lookahead_(lookahead),
        handle_window_end_(handle_window_end),
        queues_(thread_count),
        window_end_(lookahead),
        pending_count_(partitions.size()) {}

  void run_worker(std::size_t thread) {
    for (std::uint32_t window = window_; window != kFinishedWindow;
         window = wait_for_change(window)) {
      RunTime earliest_time = kEndOfTime;
      std::size_t run_count = 0;
      for (std::size_t offset = 0; offset < queues_.size(); ++offset) {
        const std::size_t queue = (thread + offset) % queues_.size();
        while (Partition* partition = claim_partition(queue, window)) {
          earliest_time = std::min(earliest_time, partition->run_until(window_end_));
          ++run_count;
        }
      }
      if (run_count > 0) report_partitions(run_count, earliest_time);
    }
  }

 private:
  /// Holds the window of the last claim in its upper half and the count of claims in its lower.
  struct alignas(64) Queue {
    std::atomic<std::uint64_t> cursor = 0;
  };

  /// Queue N holds the partitions N, N + the thread count, and so on.
  Partition* claim_partition(std::size_t queue, std::uint32_t window) {
    std::atomic<std::uint64_t>& cursor = queues_[queue].cursor;
    for (std::uint64_t value = cursor;;) {
      const std::uint64_t claim = std::max(value, std::uint64_t{window} << 32);
      const std::size_t index = queue + static_cast<std::uint32_t>(claim) * queues_.size();
      if (claim >> 32 != window || index >= partitions_.size()) return nullptr;
      if (cursor.compare_exchange_weak(value, claim + 1)) return partitions_[index].get();
    }
  }

  void report_partitions(std::size_t run_count, RunTime earliest_time) {
    for (RunTime time = next_start_;
         earliest_time < time && !next_start_.compare_exchange_weak(time, earliest_time);) {
    }
    if (pending_count_.fetch_sub(run_count) != run_count) return;
    const RunTime start = next_start_.exchange(kEndOfTime);
    handle_window_end_(start);
    window_end_ = start + lookahead_;
    pending_count_ = partitions_.size();
    window_ = start == kEndOfTime ? kFinishedWindow : window_ + 1;
    window_.notify_all();
  }

  std::uint32_t wait_for_change(std::uint32_t window) {
    if (window_ != window) return window_;
    const auto poll_end = std::chrono::steady_clock::now() + kPollTime;
    while (window_ == window && std::chrono::steady_clock::now() < poll_end) {
    }
    window_.wait(window);
    return window_;
  }

  std::span<const std::unique_ptr<Partition>> partitions_;
  Duration lookahead_;
  const std::function<void(RunTime)>& handle_window_end_;
  std::vector<Queue> queues_;
  RunTime window_end_;  ///< Constant while any partition is claimed.
  alignas(64) std::atomic<std::uint32_t> window_ = 1;
  alignas(64) std::atomic<std::size_t> pending_count_;
  std::atomic<RunTime> next_start_ = kEndOfTime;
};

}  // namespace

void run_windows(std::span<const std::unique_ptr<Partition>> partitions, Duration lookahead,
                 std::size_t thread_count, const std::function<void(RunTime)>& handle_window_end) {
  if (thread_count == 1) {
    for (RunTime start{}; start != kEndOfTime; handle_window_end(start)) {
      const RunTime end = std::exchange(start, kEndOfTime) + lookahead;
      for (const auto& partition : partitions) start = std::min(start, partition->run_until(end));
    }
    return;
  }
  WindowScheduler scheduler(partitions, lookahead, thread_count, handle_window_end);
  std::vector<std::jthread> threads;
  for (std::size_t thread = 0; thread < thread_count; ++thread) {
    threads.emplace_back([&scheduler, thread] { scheduler.run_worker(thread); });
  }
}

}  // namespace roamlink::sim
