#pragma once

#include <cstdint>

#include "path/path_manager.h"
#include "roamlink/tuning.h"

namespace roamlink {

/// Decides how the voice of one connection yields when shared links are full.
///
/// After a tower fails, every phone of a crew moves onto the same links, and no sender can reorder
/// their queues. Senders first put two frames in each packet. If a queue still forms, all of them
/// skip frames, so that short gaps in many streams replace long gaps in the slowest.
class OverloadPolicy {
 public:
  OverloadPolicy(const PathManager& paths, const Tuning& tuning) : paths_(paths), tuning_(tuning) {}

  /// Returns whether frames are skipped if a queue is measured.
  [[nodiscard]] bool is_shedding_allowed(TimePoint now) const;
  /// Returns whether a frame should wait `interval` for the next one, and share its packet.
  [[nodiscard]] bool should_pair_frame(Duration time_left, Duration interval, TimePoint now) const;
  /// Returns how many frames to skip after the frame `sequence`, which is sent now.
  [[nodiscard]] std::uint8_t get_skip_count(std::uint64_t sequence, Duration time_left,
                                            TimePoint now) const;
  /// Returns how much longer feedback is awaited, because a recovery would only add load.
  [[nodiscard]] Duration get_feedback_allowance(TimePoint now) const;

 private:
  /// Returns whether this is a call of a crew that has recently lost or changed links.
  [[nodiscard]] bool is_mass_failover(TimePoint now) const;

  const PathManager& paths_;
  const Tuning& tuning_;
};

}  // namespace roamlink
