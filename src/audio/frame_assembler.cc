#include "audio/frame_assembler.h"

#include <cassert>

namespace roamlink {

void FrameAssembler::add_samples(std::span<const float> samples, TimePoint end_time) {
  samples_.insert(samples_.end(), samples.begin(), samples.end());
  end_time_ = end_time;
}

void FrameAssembler::add_final_silence() {
  constexpr std::size_t kDelaySampleCount = std::chrono::ceil<SampleCount>(kCodecDelay).count();
  const std::size_t frame_count =
      (samples_.size() + kDelaySampleCount + kFrameSampleCount - 1) / kFrameSampleCount;
  end_time_ += to_duration(frame_count * kFrameSampleCount - samples_.size());
  samples_.resize(frame_count * kFrameSampleCount);
}

FrameAssembler::Packet FrameAssembler::take_frame(std::uint32_t bitrate) {
  assert(has_frame());
  Packet packet{encoder_.encode_frame(std::span(samples_).first(kFrameSampleCount), bitrate),
                get_frame_end_time()};
  samples_.erase(samples_.begin(), samples_.begin() + kFrameSampleCount);
  return packet;
}

}  // namespace roamlink
