#pragma once

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "crypto/random_sources.h"
#include "sim/scenario/scenario.h"

namespace roamlink::sim {

/// Each purpose has its own random sequences, so that a change to one leaves the others as they
/// are.
enum class SeedPurpose : std::uint8_t {
  kTopology,
  kFaults,
  kSessions,
  kTalk,
  kNetwork,
  kLossBursts,
  kStalls,
  kFleet,
  kPhone,
  kServer,
  kFuzz,
  kTailJitter,
  kTraceOffsets,
};

[[nodiscard]] constexpr std::uint64_t derive_seed(std::uint64_t seed, SeedPurpose purpose,
                                                  std::uint64_t index = 0) {
  return mix_bits(mix_bits(seed + 1) ^ ((index << 8) | static_cast<std::uint64_t>(purpose)));
}

/// Maps uniformly distributed bits to [0, 1).
[[nodiscard]] constexpr double to_unit_interval(std::uint64_t bits) {
  return static_cast<double>(bits >> 11) * 0x1p-53;
}

[[nodiscard]] inline Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<Duration::rep>(static_cast<double>(duration.count()) * factor));
}

/// Draws values from the distributions that scenarios use.
class Sampler {
 public:
  explicit Sampler(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] SeededRandom& get_generator() { return random_; }
  [[nodiscard]] double draw_unit() { return to_unit_interval(random_()); }
  [[nodiscard]] bool draw_bool(double probability) {
    return probability > 0 && draw_unit() < probability;
  }
  /// Precondition: `count` > 0.
  [[nodiscard]] std::size_t draw_index(std::size_t count) {
    assert(count > 0);
    return random_() % count;
  }
  [[nodiscard]] std::size_t draw_weighted_index(std::span<const double> weights) {
    return std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(random_);
  }
  [[nodiscard]] Duration draw(const TimeRange& range) {
    return range.low + scale_duration(range.high - range.low, draw_unit());
  }
  [[nodiscard]] double draw(const Range<double>& range) {
    return range.low + (range.high - range.low) * draw_unit();
  }
  [[nodiscard]] std::size_t draw(const Range<std::size_t>& range) {
    return range.low + draw_index(range.high - range.low + 1);
  }

  template <typename Value>
  void shuffle(std::vector<Value>& values) {
    std::shuffle(values.begin(), values.end(), random_);
  }

 private:
  SeededRandom random_;
};

}  // namespace roamlink::sim
