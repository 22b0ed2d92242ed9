#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

struct SRC_STATE_tag;

namespace roamlink {

/// Converts a stream of mono samples to another rate. At equal rates, it changes no sample.
class Resampler {
 public:
  /// Precondition: the rates differ by a factor of at most 256.
  Resampler(std::uint32_t input_rate, std::uint32_t output_rate);
  /// Appends the converted `input` to `output`, except for up to 3 ms that the filter keeps.
  void convert_samples(std::span<const float> input, std::vector<float>& output);

 private:
  double ratio_;
  std::unique_ptr<SRC_STATE_tag, SRC_STATE_tag* (*)(SRC_STATE_tag*)> state_;
};

}  // namespace roamlink
