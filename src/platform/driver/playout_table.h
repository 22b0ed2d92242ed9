#pragma once

#include <map>
#include <span>
#include <vector>

#include "platform/driver/playout.h"
#include "roamlink/endpoint_core.h"

namespace roamlink {

/// Passes the frames of calls to their Playouts, and the reports of those to the core. Not
/// thread-safe.
class PlayoutTable {
 public:
  /// Precondition: `call` is open, and `playout` is not attached to it.
  void attach_playout(EndpointCore& core, CallId call, Playout& playout, TimePoint now);
  void detach_playout(EndpointCore& core, CallId call, const Playout& playout);
  void handle_event(EndpointCore& core, const Event& event, TimePoint now);
  void collect_reports(EndpointCore& core, CallId call) const;
  void close_calls();

 private:
  [[nodiscard]] std::span<Playout* const> get_playouts(CallId call) const;
  void deliver_frames(EndpointCore& core, CallId call, TimePoint now) const;

  std::map<CallId, std::vector<Playout*>> playouts_;
};

}  // namespace roamlink
