#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time_util.h"

namespace roamlink {

/// How long a direct lease lasts, from the send time of its challenge.
inline constexpr Duration kDirectLeaseDuration = 5s;
/// How long media may go unanswered on a path that is fast enough for voice.
inline constexpr Duration kUnansweredMediaLimit = 300ms;

/// Permission to send media to one destination. It is granted by an answered challenge, and
/// suspended when media goes unanswered.
class Lease {
 public:
  [[nodiscard]] bool is_valid(TimePoint now) const { return now < get_end_time(); }
  /// Returns when the lease ends if nothing more is answered.
  [[nodiscard]] TimePoint get_end_time() const {
    if (unanswered_slots_ == 0) return expiry_time_;
    const Duration limit = has_unanswered_voice_ ? kUnansweredMediaLimit : unanswered_limit_;
    return std::min(expiry_time_, first_slot_time_ + limit - kSlotDuration);
  }
  [[nodiscard]] bool has_unanswered_media() const { return unanswered_slots_ != 0; }

  /// Records the answer to a challenge that was sent at `challenge_time`. `rtt` extends the limit
  /// for unanswered media if the path is too slow for voice.
  void grant(TimePoint challenge_time, TimePoint expiry_time, Duration rtt);
  void revoke() { expiry_time_ = kDistantPast; }

  /// `is_voice` keeps the limit for unanswered media at 300 ms, however slow the path seems.
  void record_media(TimePoint now, bool is_voice = false);
  /// Records that media sent at `send_time` was answered. Never revives an ended lease.
  void record_answer(TimePoint send_time, TimePoint now);

 private:
  /// Media may be noted up to one slot after its send time, so the limit is shortened by one slot.
  static constexpr Duration kSlotDuration = 8ms;

  [[nodiscard]] static std::uint64_t get_slot_bit(Duration offset);
  void clear_media_until(TimePoint send_time);

  TimePoint expiry_time_ = kDistantPast;
  Duration unanswered_limit_ = kUnansweredMediaLimit;
  bool has_unanswered_voice_ = false;
  TimePoint last_media_time_ = kDistantPast;
  /// Bit i is set if unanswered media was sent in slot i after `first_slot_time_`. Bit 63 also
  /// stands for all later slots. If any bit is set, bit 0 is.
  std::uint64_t unanswered_slots_ = 0;
  TimePoint first_slot_time_;
};

}  // namespace roamlink
