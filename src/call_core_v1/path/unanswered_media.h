#pragma once

#include <algorithm>
#include <vector>

#include "base/time_util.h"

namespace roamlink {

/// The media to one destination that no answer has followed, over all paths that lead there. Each
/// path's own Lease would otherwise give an address's new owner its own period of ciphertext.
class UnansweredMedia {
 public:
  [[nodiscard]] bool is_overdue(TimePoint now) const { return now >= end_time_; }
  /// Returns when the destination is overdue if nothing more is answered, or `kNever`.
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

  /// Records media that may go unanswered for `limit`.
  void record_media(TimePoint now, Duration limit) {
    if (is_overdue(now) || (!entries_.empty() && now - entries_.back().send_time < kResolution))
      return;
    entries_.push_back({now, now + limit - kResolution});
    end_time_ = std::min(end_time_, entries_.back().end_time);
  }

  /// Records the answer to a packet that was sent at `send_time`.
  void record_answer(TimePoint send_time) {
    if (entries_.empty() || send_time < entries_.front().send_time) return;
    std::erase_if(entries_,
                  [send_time](const Entry& entry) { return entry.send_time <= send_time; });
    end_time_ = kNever;
    for (const Entry& entry : entries_) end_time_ = std::min(end_time_, entry.end_time);
    if (entries_.empty() && entries_.capacity() > kMaxIdleCapacity) entries_.shrink_to_fit();
  }

 private:
  struct Entry {
    TimePoint send_time;
    TimePoint end_time;
  };

  /// Packets within this time share an entry, so the limit is shortened by as much.
  static constexpr Duration kResolution = 8ms;
  static constexpr std::size_t kMaxIdleCapacity = 8;

  std::vector<Entry> entries_;  ///< Oldest first.
  TimePoint end_time_ = kNever;
};

}  // namespace roamlink
