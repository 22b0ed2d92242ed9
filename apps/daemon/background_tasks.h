#pragma once

#include <future>
#include <list>
#include <utility>

#include "platform/io/event_loop.h"

namespace roamlink {

/// Runs each task on a thread of its own, so that one that blocks delays no other. The destructor
/// waits for all of them. Not thread-safe.
class BackgroundTasks {
 public:
  void start_task(Callback task) {
    tasks_.remove_if([](const std::future<void>& result) {
      return result.wait_for(Duration::zero()) == std::future_status::ready;
    });
    // What the task holds is destroyed on its thread.
    tasks_.push_back(std::async(std::launch::async, [run = std::move(task)]() mutable noexcept {
      std::exchange(run, nullptr)();
    }));
  }

 private:
  std::list<std::future<void>> tasks_;
};

}  // namespace roamlink
