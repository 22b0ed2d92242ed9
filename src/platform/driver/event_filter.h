#pragma once

#include <functional>
#include <map>
#include <set>
#include <string_view>

#include "roamlink/events.h"

namespace roamlink {

/// The label of the call with which `roamlink doctor` measures the paths to a peer.
inline constexpr std::string_view kProbeCallLabel = "roamlink-probe";

/// Keeps the events of diagnostics from the application, at both ends. Not thread-safe.
class EventFilter {
 public:
  /// Must not block.
  using LookupListener = std::function<void(const LookupCompletedEvent& event)>;

  void hide_call(CallId call) { hidden_calls_.insert(call); }
  void divert_lookup(LookupId lookup, LookupListener listener) {
    lookups_[lookup] = std::move(listener);
  }
  /// Returns false if `event` is for the application.
  [[nodiscard]] bool consume_event(const Event& event);

 private:
  std::set<CallId> hidden_calls_;
  std::map<LookupId, LookupListener> lookups_;
};

}  // namespace roamlink
