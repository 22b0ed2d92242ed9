#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "roamlink/environment.h"

namespace roamlink {

/// Returns a uniformly distributed integer, enumeration or byte array.
template <typename Value>
[[nodiscard]] Value generate_random(RandomSource& random) {
  std::array<std::uint8_t, sizeof(Value)> bytes{};
  random.fill_bytes(bytes);
  return std::bit_cast<Value>(bytes);
}

/// Returns a uniformly distributed duration in [0, `limit`].
[[nodiscard]] inline Duration generate_jitter(RandomSource& random, Duration limit) {
  const auto value_count = static_cast<std::uint64_t>(limit.count()) + 1;
  return Duration(generate_random<std::uint64_t>(random) % value_count);
}

}  // namespace roamlink
