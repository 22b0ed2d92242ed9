#pragma once

#include <cstdint>
#include <utility>

#include "base/time_util.h"
#include "call/event_queue.h"
#include "roamlink/call_types.h"
#include "wire/realtime_payload.h"

namespace roamlink {

class RandomSource;

/// Applies a budget's share to the frames that one call sends, and tells the application.
class CallRate {
 public:
  struct Context {
    CallId call{};
    const CallOptions& options;
    EventQueue& events;
    RandomSource& random;
    Duration congestion_delay{};  ///< The queue on the active path, if that is congested.
  };

  /// Returns whether the frame that is submitted at `now` may take the current links. If not,
  /// the caller either moves the call to other links or calls `refuse_talkspurt`.
  [[nodiscard]] bool admit_frame(const Context& context, float share, TimePoint now);
  /// Refuses the rest of the talkspurt and tells the application, unless it is refused already.
  void refuse_talkspurt(const Context& context, TimePoint now);
  /// Makes the next `refuse_talkspurt` tell the application again.
  void end_refusal() { refusal_end_time_ = kDistantPast; }
  /// Tells the application the bitrate of `share`, if that has changed enough.
  void report_bitrate(const Context& context, float share);
  /// Records the links that the call's frames take. A refusal ends when they change.
  void set_links(std::uint32_t local_generation, LinkId remote_link);
  /// Returns whether the peer may be too far behind `sequence` to expand its truncated value.
  [[nodiscard]] bool needs_full_sequence(std::uint64_t sequence) const;
  /// Returns whether the current talkspurt should send two frames per packet.
  [[nodiscard]] bool needs_pairing(float share) const;
  /// Returns whether the application can lower its bitrate. Valid after the first frame.
  [[nodiscard]] bool is_elastic() const { return is_elastic_; }
  /// Returns the frames that `report` adds to those that the peer had reported as on time.
  std::uint64_t handle_report(CallId call, const ReceptionReport& report, EventQueue& events);

 private:
  TimePoint frame_time_ = kDistantPast;
  TimePoint talkspurt_time_ = kDistantPast;
  TimePoint refusal_end_time_ = kDistantPast;
  /// From when a queue is no longer explained by a move or by a share above the minimum.
  TimePoint settled_time_ = kNever;
  /// Drawn for each talkspurt, from 0 to 1. The higher it is, the sooner the talkspurt yields, so
  /// that senders that cannot see each other do not all yield at once.
  float rank_ = 0;
  float reported_on_time_ratio_ = 1;
  std::uint32_t reported_bitrate_ = 0;
  std::pair<std::uint32_t, LinkId> links_{};
  ReceptionReport reception_;
  bool is_elastic_ = false;
};

}  // namespace roamlink
