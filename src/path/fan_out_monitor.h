#pragma once

#include <algorithm>
#include <utility>

#include "base/time_util.h"

namespace roamlink {

/// Detects that shared packets do not reach one listener although its path works, as when two
/// relays are cut off from each other: each return to shared packets then starts a new recovery.
class FanOutMonitor {
 public:
  /// Records the state of the connection at a packet, and returns whether that may be shared.
  /// `is_congested` says that a queue explains a recovery, and separate packets would lengthen it.
  [[nodiscard]] bool admit_packet(bool is_recovering, bool is_congested, TimePoint now) {
    const bool was_recovering = std::exchange(is_recovering_, is_recovering);
    if (now < return_time_) return false;
    if (was_recovering && !is_recovering) return_time_ = now;
    if (was_recovering || !is_recovering) return true;
    const bool is_relapse = !is_congested && now - return_time_ < kMaxDetectionTime;
    relapse_count_ = is_relapse ? std::min(relapse_count_ + 1, kMaxRelapseCount) : 0;
    if (relapse_count_ < kMinRelapseCount) return true;
    return_time_ = now + kMinPause * (1 << (relapse_count_ - kMinRelapseCount));
    return false;
  }

 private:
  static constexpr Duration kMaxDetectionTime = 500ms;
  /// One relapse may be a second burst of loss.
  static constexpr int kMinRelapseCount = 2;
  /// Each further relapse doubles the pause.
  static constexpr int kMaxRelapseCount = 6;
  static constexpr Duration kMinPause = 4s;

  TimePoint return_time_ = kDistantPast;  ///< When sharing resumed, or will.
  int relapse_count_ = 0;
  bool is_recovering_ = false;
};

}  // namespace roamlink
