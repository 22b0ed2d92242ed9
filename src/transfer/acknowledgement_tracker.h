#pragma once

#include <optional>

#include "base/time_util.h"
#include "transfer/range_set.h"

namespace roamlink {

/// The longest time for which a receiver withholds an acknowledgement.
inline constexpr Duration kMaxAcknowledgementDelay = 15ms;

/// Returns `time` in microseconds, modulo 2^32.
[[nodiscard]] inline std::uint32_t truncate_time(TimePoint time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

/// Records the packets that arrived in one file space, and decides when to acknowledge them.
class AcknowledgementTracker {
 public:
  void record_packet(std::uint64_t number, TimePoint now);
  /// Returns the time at which `take_acknowledgement` is due, or `kNever`.
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Precondition: a packet has been recorded.
  [[nodiscard]] PacketAcknowledgement take_acknowledgement(PacketSpace space, TimePoint now);

 private:
  RangeSet earlier_numbers_;
  IntegerRange latest_numbers_;  ///< Kept apart, so that a packet in order costs one increment.
  TimePoint largest_arrival_time_;
  TimePoint first_pending_time_;
  TimePoint acknowledgement_time_ = kDistantPast;
  unsigned pending_count_ = 0;
};

}  // namespace roamlink
