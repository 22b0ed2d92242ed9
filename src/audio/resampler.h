#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

struct SRC_STATE_tag;

namespace roamlink {

/// Converts a stream of mono samples to another rate. At equal rates, it changes no sample.
class Resampler {
 public:
  /// Exceeds the delay of the output at any rate from 8 kHz.
  static constexpr std::chrono::milliseconds kMaxDelay{3};

  /// Precondition: the rates differ by a factor of at most 256.
  Resampler(std::uint32_t input_rate, std::uint32_t output_rate);
  /// Appends the converted `input` to `output`. The stream starts with the silence of the filter's
  /// delay, so the output is never shorter than the input.
  void convert_samples(std::span<const float> input, std::vector<float>& output);

 private:
  double ratio_;
  std::size_t leading_zero_count_ = 0;  ///< Covers the rounding of the output's length.
  std::unique_ptr<SRC_STATE_tag, SRC_STATE_tag* (*)(SRC_STATE_tag*)> state_;
};

}  // namespace roamlink
