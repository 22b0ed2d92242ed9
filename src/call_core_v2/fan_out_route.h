#pragma once

#include <optional>

#include "call_core_v2/path_types.h"
#include "wire/realtime_payload.h"

namespace roamlink::v2 {

/// Decides whether the group packets for one listener take the hop from the copying relay to the
/// listener's relay. No report covers that hop, so the listener's feedback must confirm it.
class FanOutRoute {
 public:
  enum class Doubt : std::uint8_t {
    kNone,
    kHop,   ///< The hop, which is avoided from now on, or the listener's relay.
    kPath,  ///< The packets took no hop, so the listener's relay or its bindings there.
  };

  /// Returns whether the hop from `copying_relay` has recently failed.
  [[nodiscard]] bool avoids_relay(ServerId copying_relay, TimePoint now) const;
  /// Records a packet for the primary `path` whose request goes to `first_relay`.
  void record_packet(const PathSnapshot& path, ServerId first_relay, TimePoint now);
  /// Returns whether the next packet must request feedback, and records that it does.
  [[nodiscard]] bool request_feedback(const PathSnapshot& path, TimePoint now);
  /// Precondition: `payload` has feedback.
  void handle_feedback(const RealtimePayload& payload, TimePoint now);

  /// Returns and clears what must be checked because the listener misses frames.
  [[nodiscard]] Doubt poll_doubt(TimePoint now);

 private:
  std::optional<ServerId> first_relay_;  ///< Of the last primary packet, if it took a hop.
  std::optional<ServerId> avoided_relay_;
  TimePoint avoidance_time_ = kDistantPast;
  TimePoint change_time_ = kDistantPast;  ///< Of `first_relay_`.
  TimePoint confirmation_time_ = kDistantPast;
  TimePoint request_time_ = kDistantPast;
  TimePoint feedback_deadline_ = kNever;
  Duration feedback_delay_{};
};

}  // namespace roamlink::v2
