#pragma once

#include <future>
#include <list>
#include <memory>
#include <system_error>
#include <utility>

#include "platform/io/event_loop.h"

namespace roamlink {

/// Runs each task on a thread of its own, so that one that blocks delays no other. The destructor
/// waits for all of them. Not thread-safe.
class BackgroundTasks {
 public:
  /// Tasks run on `fallback` while the process is at its limit of threads.
  explicit BackgroundTasks(EventLoop& fallback) : fallback_(fallback) {}

  void start_task(Callback task) {
    tasks_.remove_if([](const std::future<void>& result) {
      return result.wait_for(Duration::zero()) == std::future_status::ready;
    });
    // What the task holds is destroyed on the thread that runs it.
    const auto run_task = [shared = std::make_shared<Callback>(std::move(task))]() noexcept {
      std::exchange(*shared, nullptr)();
    };
    try {
      tasks_.push_back(std::async(std::launch::async, run_task));
    } catch (const std::system_error&) {
      fallback_.post(run_task);
    }
  }

 private:
  EventLoop& fallback_;
  std::list<std::future<void>> tasks_;
};

}  // namespace roamlink
