#pragma once

#include <map>
#include <vector>

#include "roamlink/endpoint_core.h"

namespace roamlink::fuzz {

/// Uses an EndpointCore as an application would, and checks what no peer may be able to break.
class Application {
 public:
  /// Submits a frame on every call if `is_talking`, advances `core` and handles its events.
  void advance(EndpointCore& core, bool is_talking, TimePoint now);
  void open_call(EndpointCore& core, std::string_view peer, TimePoint now);
  [[nodiscard]] std::vector<CallId> list_calls() const;

 private:
  void handle_event(EndpointCore& core, const Event& event, TimePoint now);

  std::map<CallId, std::uint64_t> next_sequences_;  ///< Of the open calls.
};

}  // namespace roamlink::fuzz
