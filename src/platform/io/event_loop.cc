#include "platform/io/event_loop.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include <uv.h>

#include <algorithm>
#include <system_error>

#include "platform/io/clock.h"

namespace roamlink {
namespace {

void require_success(int uv_status, const char* operation) {
  if (uv_status < 0) throw std::system_error(-uv_status, std::generic_category(), operation);
}

template <typename Handle>
void close_handle(Handle* handle) {
  uv_close(reinterpret_cast<uv_handle_t*>(&handle->native),
           [](uv_handle_t* native) { delete static_cast<Handle*>(native->data); });
}

}  // namespace

struct DescriptorWatcher::Handle {
  uv_poll_t native{};
  Callback on_ready;
  int events = 0;

  void start_polling() { uv_poll_start(&native, events, dispatch_event); }

  static void dispatch_event(uv_poll_t* poll, int status, int /*ready_events*/) {
    auto* const handle = static_cast<Handle*>(poll->data);
    // libuv stops polling after POLLERR, which is transient on datagram sockets.
    if (status < 0) handle->start_polling();
    handle->on_ready();
  }
};

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor, Callback on_ready) {
  auto handle = std::make_unique<Handle>();
  require_success(uv_poll_init(loop.get_native_loop(), &handle->native, descriptor),
                  "uv_poll_init");
  handle->native.data = handle.get();
  handle->on_ready = std::move(on_ready);
  handle_ = handle.release();
  set_interest(/*is_reading=*/true, /*is_writing=*/false);
}

DescriptorWatcher::~DescriptorWatcher() { close_handle(handle_); }

void DescriptorWatcher::set_interest(bool is_reading, bool is_writing) {
  const int events = (is_reading ? UV_READABLE : 0) | (is_writing ? UV_WRITABLE : 0);
  if (std::exchange(handle_->events, events) != events) handle_->start_polling();
}

Timer::Timer(EventLoop& loop, Callback on_expiry)
    : descriptor_(require_descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC),
                                     "timerfd_create")),
      watcher_(loop, descriptor_.get(), [this, on_expiry = std::move(on_expiry)] {
        if (consume_expiry()) on_expiry();
      }) {}

void Timer::set_deadline(TimePoint deadline) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(deadline_, deadline) == deadline) return;
  itimerspec setting{};  // A zero value disarms the timer.
  if (deadline != kNever) {
    setting.it_value = to_timespec(std::max(deadline.time_since_epoch(), Duration(1)));
  }
  timerfd_settime(descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

bool Timer::consume_expiry() {
  const std::scoped_lock lock(mutex_);
  std::uint64_t expiry_count = 0;
  if (read(descriptor_.get(), &expiry_count, sizeof(expiry_count)) < 0) return false;
  deadline_ = kNever;
  return true;
}

struct SignalWatcher::Handle {
  uv_signal_t native{};
  Callback on_signal;
};

SignalWatcher::SignalWatcher(EventLoop& loop, int signal_number, Callback on_signal) {
  auto handle = std::make_unique<Handle>();
  require_success(uv_signal_init(loop.get_native_loop(), &handle->native), "uv_signal_init");
  handle->native.data = handle.get();
  handle->on_signal = std::move(on_signal);
  handle_ = handle.release();
  uv_signal_start(
      &handle_->native,
      [](uv_signal_t* native, int /*number*/) { static_cast<Handle*>(native->data)->on_signal(); },
      signal_number);
}

SignalWatcher::~SignalWatcher() { close_handle(handle_); }

Notification::Notification()
    : descriptor_(require_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void Notification::set() { eventfd_write(descriptor_.get(), 1); }

void Notification::clear() {
  eventfd_t value = 0;
  eventfd_read(descriptor_.get(), &value);
}

EventLoop::EventLoop() : loop_(std::make_unique<uv_loop_t>()) {
  require_success(uv_loop_init(loop_.get()), "uv_loop_init");
  task_watcher_ = std::make_unique<DescriptorWatcher>(*this, has_tasks_.get_descriptor(),
                                                      [this] { run_posted_tasks(); });
}

EventLoop::~EventLoop() {
  posted_tasks_.clear();
  task_watcher_.reset();
  uv_run(loop_.get(), UV_RUN_NOWAIT);  // Frees the closed handles.
  uv_loop_close(loop_.get());
}

void EventLoop::run() { uv_run(loop_.get(), UV_RUN_DEFAULT); }

void EventLoop::run_ready_callbacks() { uv_run(loop_.get(), UV_RUN_NOWAIT); }

void EventLoop::stop() {
  post([this] { uv_stop(loop_.get()); });
}

void EventLoop::post(Callback task) {
  const std::scoped_lock lock(mutex_);
  if (posted_tasks_.empty()) has_tasks_.set();
  posted_tasks_.push_back(std::move(task));
}

void EventLoop::run_posted_tasks() {
  std::vector<Callback> tasks;
  {
    const std::scoped_lock lock(mutex_);
    has_tasks_.clear();
    tasks.swap(posted_tasks_);
  }
  for (const Callback& task : tasks) task();
}

}  // namespace roamlink
