#pragma once

#include <functional>
#include <memory>

#include "platform/io/event_loop.h"

namespace roamlink {

/// Runs calls that block and cannot be interrupted, such as getaddrinfo, on temporary threads.
/// Used only on its loop's thread. The destructor does not wait: it discards pending results.
class BackgroundRunner {
 public:
  /// Must own everything that it uses. The function that it returns runs on the loop.
  using Task = std::function<Callback()>;

  explicit BackgroundRunner(EventLoop& loop);
  BackgroundRunner(const BackgroundRunner&) = delete;
  BackgroundRunner& operator=(const BackgroundRunner&) = delete;
  ~BackgroundRunner();

  /// Returns false if the system refuses a new thread.
  bool start_task(Task task);

 private:
  struct SharedState;
  std::shared_ptr<SharedState> state_;
};

}  // namespace roamlink
