#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "platform/io/file_descriptor.h"
#include "roamlink/types.h"

struct uv_loop_s;

// Watchers and timers are created and destroyed on the thread that runs their loop, or while it is
// not running, and before the loop is destroyed. A callback may destroy its own watcher or timer.
// Constructors throw std::system_error if the process has no descriptors left.

namespace roamlink {

class EventLoop;
using Callback = std::function<void()>;

/// Calls a function while a descriptor is ready (level-triggered) or has a pending error.
/// The descriptor becomes non-blocking, must outlive the watcher, and may have only one watcher.
class DescriptorWatcher {
 public:
  /// Starts with an interest in readability.
  DescriptorWatcher(EventLoop& loop, int descriptor, Callback on_ready);
  DescriptorWatcher(const DescriptorWatcher&) = delete;
  DescriptorWatcher& operator=(const DescriptorWatcher&) = delete;
  ~DescriptorWatcher();

  void set_interest(bool is_reading, bool is_writing);

 private:
  struct Handle;
  Handle* handle_;  // Freed by the loop after the destructor, as libuv requires.
};

/// A one-shot timer on `read_clock()` with the kernel's full resolution. Uses one descriptor.
class Timer {
 public:
  Timer(EventLoop& loop, Callback on_expiry);

  /// Replaces the deadline. `kNever` cancels the timer. Thread-safe.
  void set_deadline(TimePoint deadline);

 private:
  [[nodiscard]] bool consume_expiry();

  FileDescriptor descriptor_;
  std::mutex mutex_;
  TimePoint deadline_ = kNever;
  DescriptorWatcher watcher_;
};

/// Calls a function on the loop's thread when the process receives a signal.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, int signal_number, Callback on_signal);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;
  ~SignalWatcher();

 private:
  struct Handle;
  Handle* handle_;  // Freed by the loop after the destructor, as libuv requires.
};

/// A descriptor that is readable from `set` until `clear`. Thread-safe.
class Notification {
 public:
  Notification();

  void set();
  void clear();
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

/// A libuv event loop.
class EventLoop {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  /// Runs callbacks on the calling thread until `stop`. May be called again afterwards.
  void run();
  /// Runs the callbacks that are ready on the calling thread, without waiting.
  void run_ready_callbacks();
  /// Makes the current or next `run` return after the tasks posted so far. Thread-safe.
  void stop();
  /// Runs `task` on the loop's thread, in order of posting. Thread-safe.
  void post(Callback task);

  [[nodiscard]] uv_loop_s* get_native_loop() { return loop_.get(); }

 private:
  void run_posted_tasks();

  std::unique_ptr<uv_loop_s> loop_;
  std::mutex mutex_;
  std::vector<Callback> posted_tasks_;
  Notification has_tasks_;
  std::unique_ptr<DescriptorWatcher> task_watcher_;
};

}  // namespace roamlink
