#include "clock/offset_range.h"

#include <absl/container/inlined_vector.h>

#include <cassert>
#include <functional>

namespace roamlink {

OffsetEstimate combine_estimates(std::span<const OffsetEstimate> estimates) {
  assert(!estimates.empty());
  if (estimates.size() == 1) return estimates.front();
  // The tightest bound of each side may be the wrong one, so the second tightest is used.
  const auto combine_ranges = [estimates](OffsetRange OffsetEstimate::*range) {
    absl::InlinedVector<Duration, 4> lower_bounds;
    absl::InlinedVector<Duration, 4> upper_bounds;
    for (const OffsetEstimate& estimate : estimates) {
      lower_bounds.push_back((estimate.*range).lower);
      upper_bounds.push_back((estimate.*range).upper);
    }
    std::ranges::sort(lower_bounds, std::greater{});
    std::ranges::sort(upper_bounds);
    return OffsetRange{std::min(lower_bounds[1], upper_bounds[1]),
                       std::max(lower_bounds[1], upper_bounds[1])};
  };
  const OffsetRange proven = combine_ranges(&OffsetEstimate::proven);
  return {proven, proven.narrow_to(combine_ranges(&OffsetEstimate::likely))};
}

}  // namespace roamlink
