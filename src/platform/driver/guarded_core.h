#pragma once

#include <unistd.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <type_traits>

#include "platform/driver/event_filter.h"
#include "platform/driver/event_queue.h"
#include "platform/driver/fair_mutex.h"
#include "platform/driver/playout_table.h"
#include "platform/io/clock.h"
#include "platform/network/link_table.h"
#include "roamlink/call.h"
#include "roamlink/endpoint_core.h"

namespace roamlink {

/// An EndpointCore and its send queues behind one mutex, with its timer and its events.
/// Thread-safe. No blocking call runs under the mutex.
///
/// Whichever thread passes input to the core also writes the resulting datagrams.
class GuardedCore {
 public:
  /// `log` must not block.
  GuardedCore(EventLoop& media_loop, LogFunction log);

  /// `environment.sink` must lead to `get_links()`. Precedes all other use.
  void start(const std::shared_ptr<const DeviceIdentity>& identity, EndpointEnvironment environment,
             const EndpointSettings& settings);
  /// Closes the connections, destroys the core and ends all waits. Waits up to 1 s for the peers to
  /// acknowledge the end of their calls. Precondition: no other thread is in this method.
  void close();
  /// Returns whether this process is a child of fork(), in which the core counts as closed.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

  /// Returns the Result of `function(core, now)` after sending what it made ready, or kClosed.
  template <typename Function>
  auto update_core(Function function) {
    return read_core([&](EndpointCore& core, TimePoint now) {
      if constexpr (std::is_void_v<decltype(function(core, now))>) {
        function(core, now);
        advance_core(core, now);
        return Result<void>();
      } else {
        auto result = function(core, now);
        advance_core(core, now);
        return result;
      }
    });
  }

  /// Returns the Result of `function(core, now)`, which must not produce output, or kClosed.
  template <typename Function>
  auto read_core(Function function) -> std::invoke_result_t<Function, EndpointCore&, TimePoint> {
    if (is_inherited()) {
      return make_error(ErrorCode::kClosed, "the Endpoint belongs to the parent process");
    }
    const std::scoped_lock lock(mutex_);
    if (!core_) return make_error(ErrorCode::kClosed, "the Endpoint is closed");
    return function(*core_, read_core_time());
  }

  /// Runs due timers and finished storage tasks.
  void advance();
  /// Waits up to `timeout` for the application's next event.
  [[nodiscard]] std::optional<Event> take_event(Duration timeout);
  [[nodiscard]] std::optional<Frame> receive_frame(CallId call, Duration timeout);
  /// Makes `playout` take the frames of `call` until that ends. Fails if it has ended.
  Result<void> attach_playout(CallId call, Playout& playout);
  /// Once it returns, `playout` gets no more calls for `call`.
  void detach_playout(CallId call, const Playout& playout);
  /// Includes the latest late frames of the call's Playout.
  [[nodiscard]] Result<CallStats> get_call_stats(CallId call);

  /// Only for use inside `update_core` and `read_core`.
  [[nodiscard]] LinkTable& get_links() { return links_; }
  [[nodiscard]] EventFilter& get_event_filter() { return event_filter_; }

  [[nodiscard]] BlockingEventQueue& get_events() { return events_; }

 private:
  /// Reads the clock, and tells the core if the system was suspended since the last reading.
  [[nodiscard]] TimePoint read_core_time();
  void advance_core(EndpointCore& core, TimePoint now);

  pid_t process_id_ = getpid();
  BlockingEventQueue events_;
  Timer timer_;
  SuspendDetector suspend_detector_;
  FairMutex mutex_;
  std::condition_variable_any has_call_activity_;
  LogFunction log_;
  std::string logged_pool_error_;
  std::string logged_peer_version_error_;
  std::uint64_t logged_conflict_count_ = 0;
  std::string logged_storage_error_;
  LinkTable links_;
  EventFilter event_filter_;
  PlayoutTable playouts_;
  std::optional<EndpointCore> core_;
};

}  // namespace roamlink
