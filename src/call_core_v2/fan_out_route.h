#pragma once

#include <optional>

#include "call_core_v2/path_types.h"
#include "wire/realtime_payload.h"

namespace roamlink::v2 {

/// Watches the way of one listener's shared packets, from the copying relay through the listener's
/// relay. No report covers it, so the listener's feedback must confirm it.
class FanOutRoute {
 public:
  /// Returns whether the hop from `copying_relay` to `listener_relay` has recently failed.
  [[nodiscard]] bool avoids_hop(ServerId copying_relay, ServerId listener_relay,
                                TimePoint now) const;
  /// Records a packet for the primary `path` whose request goes to `first_relay`.
  void record_packet(const PathSnapshot& path, ServerId first_relay, TimePoint now);
  /// Returns whether the listener's relay may have had no answer to this talkspurt yet, so that it
  /// would hold a packet that needs a recent proof.
  [[nodiscard]] bool is_starting(TimePoint now) const {
    return now < first_answer_time_ && !has_queue_;
  }
  /// Returns whether the next packet must request feedback, and records that it does.
  [[nodiscard]] bool request_feedback(const PathSnapshot& path, TimePoint now);
  /// Returns whether the path has had no probe in this talkspurt, or within `interval`.
  [[nodiscard]] bool needs_probe(Duration interval, TimePoint now) const;
  void record_probe(TimePoint now) { probe_time_ = now; }
  /// Returns the path of the last packet if the listener misses frames, and avoids its hop.
  /// Precondition: `payload` has feedback.
  [[nodiscard]] std::optional<PathId> handle_feedback(const RealtimePayload& payload,
                                                      TimePoint now);
  /// Avoids a hop for which requested feedback is overdue.
  void advance(TimePoint now);

 private:
  struct Hop {
    ServerId first_relay{};
    ServerId listener_relay{};

    friend bool operator==(const Hop&, const Hop&) = default;
  };

  void avoid_hop(TimePoint now);

  PathId path_{};
  std::optional<Hop> hop_;  ///< Absent before the first packet.
  Hop avoided_hop_;
  TimePoint avoidance_time_ = kDistantPast;
  /// From these times on, an arrival and an absence concern the packets on `path_` and `hop_`.
  TimePoint answer_time_ = kNever;
  TimePoint settling_time_ = kNever;
  TimePoint probe_time_ = kDistantPast;
  TimePoint first_answer_time_ = kDistantPast;
  TimePoint send_time_ = kDistantPast;
  TimePoint confirmation_time_ = kDistantPast;
  TimePoint request_time_ = kDistantPast;
  TimePoint feedback_deadline_ = kNever;
  bool has_queue_ = false;  ///< Both as of the last packet.
  bool is_congested_ = false;
};

}  // namespace roamlink::v2
