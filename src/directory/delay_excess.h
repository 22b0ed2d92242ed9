#pragma once

#include <algorithm>

#include "base/time_util.h"

namespace roamlink {

/// By how much each direction of the latest round trips to relays exceeded its base delay.
struct DelayExcess {
  struct Range {
    Duration min{};
    Duration max{};
  };

  Range uplink;
  Range downlink;
  TimePoint sample_time = kDistantPast;
  /// The division between the directions holds if the local clock has not stepped since this time.
  TimePoint reference_time = kDistantPast;
};

/// Returns ranges that cover both `first` and `second`, with the earlier of their times.
[[nodiscard]] inline DelayExcess merge_delay_excess(const DelayExcess& first,
                                                    const DelayExcess& second) {
  const bool is_first_divided = first.reference_time != kDistantPast;
  if (is_first_divided != (second.reference_time != kDistantPast)) {
    // The other relay knows only the sum, so only a difference of the sums widens the ranges.
    DelayExcess result = is_first_divided ? first : second;
    const Duration difference =
        (is_first_divided ? second : first).uplink.max - result.uplink.max - result.downlink.min;
    for (DelayExcess::Range* range : {&result.uplink, &result.downlink}) {
      range->min = std::clamp(range->min + difference, Duration{}, range->min);
      range->max = std::max(range->max + difference, range->max);
    }
    return result;
  }
  const auto merge_ranges = [](const DelayExcess::Range& left, const DelayExcess::Range& right) {
    return DelayExcess::Range{std::min(left.min, right.min), std::max(left.max, right.max)};
  };
  return {merge_ranges(first.uplink, second.uplink), merge_ranges(first.downlink, second.downlink),
          std::min(first.sample_time, second.sample_time),
          std::min(first.reference_time, second.reference_time)};
}

}  // namespace roamlink
