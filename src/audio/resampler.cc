#include "audio/resampler.h"

#include <samplerate.h>

#include <array>
#include <new>
#include <utility>

#include "audio/sample_format.h"

namespace roamlink {

Resampler::Resampler(std::uint32_t input_rate, std::uint32_t output_rate)
    : ratio_(static_cast<double>(output_rate) / input_rate), state_(nullptr, src_delete) {
  if (input_rate != output_rate) {
    state_.reset(src_new(SRC_SINC_FASTEST, 1, nullptr));
    if (!state_) {
      throw std::bad_alloc();
    }
    // The filter keeps the last samples of its input. Without this silence in their place, a block
    // of 20 ms would complete its frame only with the next block.
    std::vector<float> silence;
    while (silence.empty()) {
      convert_samples(std::array{0.0F}, silence);
    }
    leading_zero_count_ = silence.size() + 1;
  }
}

void Resampler::convert_samples(std::span<const float> input, std::vector<float>& output) {
  if (!state_ || input.empty()) {
    output.insert(output.end(), input.begin(), input.end());
    return;
  }
  output.resize(output.size() + std::exchange(leading_zero_count_, 0));
  std::array<float, kFrameSampleCount> buffer{};
  SRC_DATA data{.data_in = input.data(),
                .data_out = buffer.data(),
                .input_frames = std::ssize(input),
                .output_frames = std::ssize(buffer),
                .src_ratio = ratio_};
  for (bool has_more = true; has_more && src_process(state_.get(), &data) == 0;) {
    output.insert(output.end(), buffer.begin(), buffer.begin() + data.output_frames_gen);
    data.data_in += data.input_frames_used;
    data.input_frames -= data.input_frames_used;
    has_more = data.input_frames > 0 || data.output_frames_gen == data.output_frames;
  }
}

}  // namespace roamlink
