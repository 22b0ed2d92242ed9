#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "path/path_manager.h"
#include "wire/realtime_payload.h"

namespace roamlink {

/// Records which realtime packets have arrived, and describes them as Feedback.
class ArrivalLog {
 public:
  /// `has_frames` makes the packet's arrival time part of the next feedback.
  void record_packet(std::uint64_t number, bool has_frames, const Arrival& arrival, TimePoint now);
  /// Returns the number of packets with frames since the last `make_feedback`.
  [[nodiscard]] std::uint32_t get_unreported_count() const { return unreported_count_; }
  /// Queues `report` in place of an earlier one of its call. Each feedback takes one report.
  void add_reception(const ReceptionReport& report);
  [[nodiscard]] std::size_t get_reception_count() const { return receptions_.size(); }
  /// Sets `Feedback::deadline_margin` of all further feedback.
  void set_deadline_margin(Duration margin) { deadline_margin_ = margin; }
  /// Sets `Feedback::lacks_pair_slack` of the next feedback.
  void record_lack_of_pair_slack() { lacks_pair_slack_ = true; }
  [[nodiscard]] Feedback make_feedback(TimePoint now);

 private:
  struct Sample {
    Arrival arrival;
    std::uint64_t number = 0;
    TimePoint time;
  };

  std::uint64_t number_limit_ = 0;  ///< One more than the largest number.
  std::uint32_t missing_mask_ = 0;
  std::uint32_t unreported_count_ = 0;
  absl::InlinedVector<Sample, 3> samples_;              ///< The newest few of each route.
  absl::InlinedVector<ReceptionReport, 1> receptions_;  ///< Oldest first.
  Duration deadline_margin_{};
  bool lacks_pair_slack_ = false;
};

}  // namespace roamlink
