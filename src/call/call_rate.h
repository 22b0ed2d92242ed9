#pragma once

#include <cstdint>

#include "base/time_util.h"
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
  void record_sent_frame(std::uint64_t sequence, Duration deadline, TimePoint now);
  /// Returns when the peer must be asked for a report, or `kNever`. It sends none by itself if no
  /// frame arrives, and a missing report alone may have been lost.
  [[nodiscard]] TimePoint get_request_time() const;
  /// Returns the frames that `report` adds to those that the peer had reported as on time.
  std::uint64_t handle_report(CallId call, const ReceptionReport& report, EventQueue& events,
                              TimePoint now);

 private:
  float reported_on_time_ratio_ = 1;
  std::uint32_t reported_bitrate_ = 0;
  ReceptionReport reception_;
  /// The frames from `judged_count_` up to `sent_count_` are in no ratio yet. Both wrap.
  std::uint32_t judged_count_ = 0;
  std::uint32_t sent_count_ = 0;
  Duration report_timeout_{};
  TimePoint request_time_ = kNever;
  bool is_refused_ = false;
};

}  // namespace roamlink
