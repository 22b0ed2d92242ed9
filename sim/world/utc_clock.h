#pragma once

#include <chrono>
#include <cmath>
#include <numbers>

#include "sim/world/sampler.h"
#include "sim/world/world.h"

// Clocks that follow UTC. They draw no random numbers, so they change nothing else in a world.

namespace roamlink::sim {

/// Returns a value from 0 to 1. Those of consecutive indexes are spread evenly.
[[nodiscard]] inline double get_even_fraction(Index index) {
  return std::fmod(index * std::numbers::phi, 1);
}

[[nodiscard]] inline bool has_time_reference(const Scenario& scenario, Index phone) {
  return scenario.time_reference_error != Duration{} &&
         get_even_fraction(phone) < scenario.time_reference_share;
}

/// Returns what the node with `index` takes for UTC. Its error is constant and at most `max_error`.
[[nodiscard]] inline UtcTime read_utc_time(Index index, Duration max_error, RunTime time) {
  constexpr UtcTime kStartTime = std::chrono::sys_days(std::chrono::year(2030) / 1 / 1);
  return kStartTime + time + scale_duration(max_error, 2 * get_even_fraction(index) - 1);
}

}  // namespace roamlink::sim
