#pragma once

#include <thread>

#include "platform/io/event_loop.h"

namespace roamlink {

/// Runs an EventLoop on a thread of its own, which handles no signals.
class LoopThread {
 public:
  /// `name`, of at most 15 characters, appears in debuggers and in `top -H`.
  LoopThread(EventLoop& loop, const char* name);
  LoopThread(const LoopThread&) = delete;
  LoopThread& operator=(const LoopThread&) = delete;
  /// Waits for the tasks that are already posted, and stops the loop.
  ~LoopThread();

 private:
  EventLoop& loop_;
  std::thread thread_;
};

}  // namespace roamlink
