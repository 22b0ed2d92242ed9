#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time_util.h"

namespace roamlink {

/// How long a direct lease lasts, from the send time of its challenge.
inline constexpr Duration kDirectLeaseDuration = 5s;
/// How long media may go unanswered on a path that is fast enough for voice.
inline constexpr Duration kUnansweredMediaLimit = 300ms;
/// Twice the longest one-way delay with which a frame meets the default deadline.
inline constexpr Duration kMaxVoiceRtt = 220ms;

/// Decides when the limit for unanswered media grows on a path that seems too slow for voice. A
/// queue can make any path seem so. In ascending order of tolerance.
enum class MediaKind : std::uint8_t {
  kVoice,              ///< Never.
  kFile,               ///< When the path has stayed slow over several challenges.
  kLongDeadlineVoice,  ///< At once, since the application expects a slow path.
};

/// Permission to send media to one destination. It is granted by an answered challenge or, for a
/// relay route, by the relay's own proofs. It is suspended when media goes unanswered.
class Lease {
 public:
  [[nodiscard]] bool is_valid(TimePoint now) const { return now < get_end_time(); }
  /// Returns when the lease ends if nothing more is answered.
  [[nodiscard]] TimePoint get_end_time() const {
    const TimePoint end_time = std::min(expiry_time_, loss_end_time_);
    if (unanswered_slots_ == 0) return end_time;
    return std::min(end_time, first_slot_time_ + get_limit() - kSlotDuration);
  }
  [[nodiscard]] bool has_unanswered_media() const { return unanswered_slots_ != 0; }
  /// Returns from when a challenge must be sent for its answer to cancel `record_loss`. Returns
  /// `kNever` if no loss is recorded, or if media that was sent since then does the same.
  [[nodiscard]] TimePoint get_loss_check_time() const;
  /// Returns how long the media that is now unanswered may stay so.
  [[nodiscard]] Duration get_limit() const {
    const Duration limit =
        unanswered_kind_ >= min_extended_kind_ ? unanswered_limit_ : kUnansweredMediaLimit;
    return unanswered_kind_ == MediaKind::kLongDeadlineVoice ? std::max(limit, measured_limit_)
                                                             : limit;
  }
  /// Returns whether the path seems too slow for voice, and further challenges must confirm that.
  [[nodiscard]] bool is_slowness_in_doubt() const {
    return slow_grant_count_ > 0 && min_extended_kind_ != MediaKind::kFile;
  }

  /// Records the answer to a challenge that was sent at `challenge_time`. `rtt` may extend the
  /// limit for unanswered media; see MediaKind.
  void grant(TimePoint challenge_time, TimePoint expiry_time, Duration rtt);
  /// Grants the lease of a relay route. With `needs_recent_proof`, this lifts a suspension: until
  /// some media is answered, the relay must have proven the address within `kRecentProofAge`.
  void grant_route(bool needs_recent_proof, TimePoint now);
  [[nodiscard]] bool needs_recent_proof() const { return needs_recent_proof_; }
  void revoke() { expiry_time_ = kDistantPast; }

  /// `measured_rtt` includes jitter and queues. It extends only the limit of `kLongDeadlineVoice`.
  void record_media(TimePoint now, MediaKind kind, Duration measured_rtt = {});
  /// Records that media sent at `send_time` was answered. Never revives an ended lease.
  void record_answer(TimePoint send_time, TimePoint now);
  /// Records that media sent at `send_time` was lost, and nothing later on its path was answered.
  /// An answered packet from another link may have overtaken it, and then proves nothing.
  void record_loss(TimePoint send_time);

 private:
  /// Media may be noted up to one slot after its send time, so the limit is shortened by one slot.
  static constexpr Duration kSlotDuration = 8ms;

  [[nodiscard]] static std::uint64_t get_slot_bit(Duration offset);
  void update_limit(TimePoint challenge_time, Duration rtt);
  void clear_media_until(TimePoint send_time);

  TimePoint expiry_time_ = kDistantPast;
  Duration unanswered_limit_ = kUnansweredMediaLimit;
  Duration measured_limit_ = kUnansweredMediaLimit;  ///< For the last `measured_rtt`.
  /// The first of `slow_grant_count_` consecutive challenges that found the path too slow for
  /// voice.
  TimePoint first_slow_time_;
  std::uint8_t slow_grant_count_ = 0;
  bool needs_recent_proof_ = false;
  MediaKind min_extended_kind_ = MediaKind::kLongDeadlineVoice;
  MediaKind unanswered_kind_{};             ///< The least tolerant kind among the unanswered media.
  TimePoint answered_time_ = kDistantPast;  ///< The send time of the newest answered packet.
  TimePoint loss_end_time_ = kNever;  ///< When overtaken media has gone unanswered for the limit.
  TimePoint last_media_time_ = kDistantPast;
  /// Bit i is set if unanswered media was sent in slot i after `first_slot_time_`. Bit 63 also
  /// stands for all later slots. If any bit is set, bit 0 is.
  std::uint64_t unanswered_slots_ = 0;
  TimePoint first_slot_time_;
};

}  // namespace roamlink
