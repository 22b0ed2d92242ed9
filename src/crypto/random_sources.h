#pragma once

#include <array>
#include <cstdint>

#include "roamlink/environment.h"

namespace roamlink {

/// Draws from the operating system's generator. Thread-safe.
class SystemRandom final : public RandomSource {
 public:
  void fill_bytes(MutableByteView output) override;
};

/// A reproducible generator (xoshiro256++) for tests and simulations. Its output is predictable,
/// so it must never supply the keys of a real fleet. Also a UniformRandomBitGenerator.
class SeededRandom final : public RandomSource {
 public:
  using result_type = std::uint64_t;  // NOLINT(readability-identifier-naming)

  explicit SeededRandom(std::uint64_t seed);

  void fill_bytes(MutableByteView output) override;

  result_type operator()();
  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return UINT64_MAX; }

 private:
  std::array<std::uint64_t, 4> state_{};
};

/// The SplitMix64 finalizer: a fast, non-cryptographic bijection with full avalanche.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace roamlink
