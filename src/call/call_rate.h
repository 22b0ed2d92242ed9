#pragma once

#include <cstdint>

#include "call/event_queue.h"
#include "roamlink/call_types.h"
#include "wire/realtime_payload.h"

namespace roamlink {

class RandomSource;

/// Tells the application of one call its bitrate, its refusals and how its frames arrive.
class CallRate {
 public:
  struct Context {
    CallId call{};
    const CallOptions& options;
    EventQueue& events;
    RandomSource& random;
  };

  /// Tells the application that its talkspurt is refused, once until `end_refusal`.
  void report_refusal(const Context& context);
  void end_refusal() { is_refused_ = false; }
  /// Tells the application the bitrate of `share`, if that has changed enough.
  void report_bitrate(const Context& context, float share);
  /// Returns whether the peer may be too far behind `sequence` to expand its truncated value.
  [[nodiscard]] bool needs_full_sequence(std::uint64_t sequence) const;
  /// Returns the frames that `report` adds to those that the peer had reported as on time.
  std::uint64_t handle_report(CallId call, const ReceptionReport& report, EventQueue& events);

 private:
  float reported_on_time_ratio_ = 1;
  std::uint32_t reported_bitrate_ = 0;
  ReceptionReport reception_;
  bool is_refused_ = false;
};

}  // namespace roamlink
