#include "platform/io/background_runner.h"

#include <mutex>
#include <system_error>
#include <thread>

namespace roamlink {

struct BackgroundRunner::SharedState {
  std::mutex mutex;
  EventLoop* loop = nullptr;  ///< Null after the runner's destruction.
};

BackgroundRunner::BackgroundRunner(EventLoop& loop) : state_(std::make_shared<SharedState>()) {
  state_->loop = &loop;
}

BackgroundRunner::~BackgroundRunner() {
  const std::scoped_lock lock(state_->mutex);
  state_->loop = nullptr;
}

bool BackgroundRunner::start_task(Task task) try {
  std::thread([state = state_, task = std::move(task)] {
    Callback completion = task();
    const std::scoped_lock lock(state->mutex);
    if (state->loop == nullptr) return;
    state->loop->post([state, completion = std::move(completion)] {
      if (state->loop != nullptr) completion();
    });
  }).detach();
  return true;
} catch (const std::system_error&) {
  return false;
}

}  // namespace roamlink
