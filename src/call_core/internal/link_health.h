#pragma once

#include <cstdint>

#include "base/time_util.h"

namespace roamlink::call_core {

enum class LinkState : std::uint8_t {
  kUp,
  kSuspect,  ///< Something is overdue on it, while another link receives.
  kDown,     ///< No relay answers on it, and no peer is heard.
};

/// Decides whether a link works, from what arrives on it and on the others.
///
/// A timeout alone proves nothing, since the sender or a relay may have failed. The link becomes
/// suspect when another link has received something that was sent after the missing packet, and
/// that packet would have arrived here too. It has *failed* when that lasts longer than a burst of
/// loss. Any reception makes it `kUp`.
class LinkHealth {
 public:
  static constexpr Duration kFailureDelay = 150ms;
  /// A link on which a peer was heard this recently works, even if no server answers on it.
  static constexpr Duration kDownDelay = 2400ms;

  struct Evidence {
    TimePoint other_send_time;  ///< Of the newest packet on any other link.
    Duration max_delay{};       ///< Of a packet on this link.
    bool is_responsive = true;  ///< See LinkReachability.
  };

  [[nodiscard]] LinkState get_state() const { return state_; }
  [[nodiscard]] bool has_failed() const {
    return state_ != LinkState::kUp && failure_time_ == kNever;
  }
  /// Returns whether nothing has arrived since a timeout.
  [[nodiscard]] bool has_timeout() const { return missing_send_time_ != kNever; }
  /// Returns whether the link becomes suspect unless a packet arrives within its delay.
  [[nodiscard]] bool awaits_packet() const { return suspect_time_ != kNever; }
  /// Returns a cost that doubles with each failure, and decays.
  [[nodiscard]] Duration get_penalty(TimePoint now) const;

  void record_reception(TimePoint now);
  /// A packet is overdue that the far end should have sent at `send_time`.
  void record_timeout(TimePoint send_time);
  /// Returns whether the link has failed just now.
  bool advance(const Evidence& evidence, TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  LinkState state_ = LinkState::kUp;
  bool is_responsive_ = true;
  TimePoint receive_time_ = kDistantPast;
  TimePoint missing_send_time_ = kNever;
  TimePoint suspect_time_ = kNever;
  TimePoint failure_time_ = kNever;  ///< Set while the link is suspect and has not failed.
  Duration penalty_{};               ///< At `penalty_time_`.
  TimePoint penalty_time_ = kDistantPast;
};

}  // namespace roamlink::call_core
