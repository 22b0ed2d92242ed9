#pragma once

#include <fmt/format.h>

#include <queue>

#include "roamlink/endpoint_core.h"
#include "sim/record/run_record.h"
#include "sim/record/trace_log.h"

namespace roamlink::sim {

/// One moment on the true clock and on a phone's own.
struct Instant {
  RunTime time{};
  TimePoint local;
};

enum class ActionKind : std::uint8_t {
  kOpenCall,
  kEndCall,
  kSubmitFrame,
  kResumeReading,
  kOpenChannel,
  kSubmitChannelFrame,
  kResumeChannelReading,
  kSendFile,
  kStartLookup,
};

struct Action {
  RunTime time{};
  ActionKind kind{};
  Index index = 0;  ///< Its meaning depends on `kind`.

  friend auto operator<=>(const Action&, const Action&) = default;
};

/// Where a phone's observations go. The logs belong to the thread that runs the phone.
struct PhoneObservers {
  RunRecord& record;
  ViolationLog& violations;
  TraceLog& trace;
};

/// What the parts of one phone's application share.
struct ApplicationContext : PhoneObservers {
  const World& world;
  Index phone;
  EndpointCore* endpoint = nullptr;  ///< Null while the phone is off.
  std::priority_queue<Action, std::vector<Action>, std::greater<>> actions;

  [[nodiscard]] const Phone& get_phone() const { return world.phones[phone]; }

  void add_violation(Check check, RunTime now, Index sender, std::string detail) const {
    violations.add({check, now, sender, phone, std::move(detail)});
  }

  template <typename... Arguments>
  void add_trace(Index peer, RunTime now, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) const {
    if (!trace.is_traced(phone, now)) return;
    trace.add_event(phone, peer, now, fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace roamlink::sim
