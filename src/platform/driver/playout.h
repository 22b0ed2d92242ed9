#pragma once

#include <optional>
#include <string_view>

#include "roamlink/call_types.h"

namespace roamlink {

/// The arguments of EndpointCore::report_playout.
struct PlayoutReport {
  CallId call{};
  std::string_view speaker;
  Duration margin{};
  std::uint32_t late_frame_count = 0;
};

/// Takes the frames of calls as soon as the core releases them, so that no thread waits for each
/// call. The methods run under the Endpoint's lock, on any thread: they must neither block nor use
/// the Endpoint. No argument owns memory, because the audio library may have another C++ runtime.
class Playout {
 public:
  virtual ~Playout() = default;
  /// `peer` is empty in a group call. Returns false to end the call with kUnsupportedFormat.
  virtual bool handle_frame(CallId call, std::string_view peer, const ReceivedFrame& frame,
                            TimePoint now) = 0;
  /// The member's later frames may come from another program.
  virtual void handle_disconnection(CallId call, std::string_view member) = 0;
  /// The call has ended, and is detached.
  virtual void handle_closure(CallId call) = 0;
  /// Returns a report on any of its calls, which is valid until the next call of this method.
  [[nodiscard]] virtual std::optional<PlayoutReport> take_report() = 0;
};

}  // namespace roamlink
