#pragma once

#include <chrono>

#include "roamlink/types.h"

namespace roamlink {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

/// The time of an event that has not occurred. Any clock reading minus this does not overflow.
inline constexpr TimePoint kDistantPast = TimePoint(Duration::min() / 4);

[[nodiscard]] inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace roamlink
