#pragma once

#include <functional>

#include "common/output.h"
#include "daemon/background_tasks.h"
#include "daemon/trace_recorder.h"
#include "platform/io/event_loop.h"
#include "roamlink/endpoint.h"

namespace roamlink {

/// Sends an event to a client, or does nothing once the client is gone. Call it on the main loop.
using EventSink = std::function<void(const Json& event)>;

/// What the parts of a Daemon share.
struct DaemonContext {
  Endpoint& endpoint;
  EventLoop& loop;          ///< Carries frames, so nothing that runs on it may block.
  EventLoop& worker;        ///< For computations that take long.
  BackgroundTasks& tasks;   ///< For work that blocks.
  TraceRecorder* trace;     ///< Null without `--trace`.
  Callback forward_events;  ///< Passes all of the Endpoint's queued events to the clients.

  /// Runs `work` on a thread of its own, then passes its result to `complete` on the main loop.
  template <typename Work, typename Complete>
  void run_in_background(Work work, Complete complete) const {
    tasks.start_task([&main_loop = loop, work = std::move(work), complete = std::move(complete)] {
      main_loop.post([complete, result = std::make_tuple(work())]() mutable {
        complete(std::get<0>(std::move(result)));
      });
    });
  }
};

[[nodiscard]] inline Json make_warning_event(const std::string& message) {
  return {{"event", "warning"}, {"message", message}};
}

}  // namespace roamlink
