#pragma once

#include <optional>

#include "call_core_v2/path_types.h"
#include "wire/realtime_payload.h"

namespace roamlink::v2 {

/// Decides whether the group packets for one listener take the hop from the copying relay to the
/// listener's relay. No report covers that hop, so the listener's feedback must confirm it.
class FanOutRoute {
 public:
  /// Returns the relay to which the packet for the relayed `path` goes: `copying_relay`, unless its
  /// hop is in doubt.
  [[nodiscard]] ServerId select_first_relay(const PathSnapshot& path, ServerId copying_relay,
                                            bool is_primary, TimePoint now);
  /// Returns whether the next packet must request feedback, and records that it does.
  [[nodiscard]] bool request_feedback(const PathSnapshot& path, TimePoint now);
  /// Precondition: `payload` has feedback.
  void handle_feedback(const RealtimePayload& payload, TimePoint now);

 private:
  void avoid_hop(TimePoint now);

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
