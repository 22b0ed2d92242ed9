#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/time_util.h"

namespace roamlink {

/// A closed interval of the difference between two clocks.
struct OffsetRange {
  Duration lower{};
  Duration upper{};

  [[nodiscard]] Duration get_width() const { return upper - lower; }
  [[nodiscard]] Duration get_midpoint() const { return lower + get_width() / 2; }
  [[nodiscard]] bool overlaps(const OffsetRange& other) const {
    return lower <= other.upper && other.lower <= upper;
  }
  /// Returns the intersection, or the bound of this range that is nearest to a disjoint `other`.
  [[nodiscard]] OffsetRange narrow_to(const OffsetRange& other) const {
    return {std::clamp(other.lower, lower, upper), std::clamp(other.upper, lower, upper)};
  }

  friend OffsetRange operator+(const OffsetRange& left, const OffsetRange& right) {
    return {left.lower + right.lower, left.upper + right.upper};
  }
  friend OffsetRange operator-(const OffsetRange& left, const OffsetRange& right) {
    return {left.lower - right.upper, left.upper - right.lower};
  }
};

/// Bounds the rate at which an offset changes. The default is for two clocks that each drift by
/// 100 ppm.
struct DriftRange {
  std::int32_t min_ppm = -200;
  std::int32_t max_ppm = 200;

  /// Returns the possible change of the offset in `duration`.
  [[nodiscard]] OffsetRange get_change(Duration duration) const {
    const Duration step = std::max(duration, Duration{}) / 1000;
    return {step * min_ppm / 1000, step * max_ppm / 1000};
  }
};

struct OffsetEstimate {
  /// Holds if no packet arrives before it is sent, and the clocks keep their stated bounds.
  OffsetRange proven;
  /// Holds if, in addition, both directions of a route have the same base delay. Within `proven`.
  OffsetRange likely;

  friend OffsetEstimate operator+(const OffsetEstimate& estimate, const OffsetRange& change) {
    return {estimate.proven + change, estimate.likely + change};
  }
  friend OffsetEstimate operator-(const OffsetEstimate& left, const OffsetEstimate& right) {
    return {left.proven - right.proven, left.likely - right.likely};
  }
};

/// Returns an estimate that holds if at most one of `estimates` is wrong, or the only one.
/// Precondition: `estimates` is not empty.
[[nodiscard]] OffsetEstimate combine_estimates(std::span<const OffsetEstimate> estimates);

}  // namespace roamlink
