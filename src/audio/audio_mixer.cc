#include "audio/audio_mixer.h"

#include <algorithm>

namespace roamlink {

void AudioMixer::add_frame(const Source& source, Duration deadline, EncodedFrame frame) {
  if (!source.first.empty() && !select_copy(source, deadline, frame)) {
    return;
  }
  PlayoutBuffer& buffer = buffers_.try_emplace(source, deadline).first->second;
  buffer.set_deadline(deadline);
  buffer.add_frame(std::move(frame));
}

bool AudioMixer::select_copy(const Source& source, Duration deadline, const EncodedFrame& frame) {
  // The call with the shortest deadline, then the lowest id, keeps a copy, so that one decoder gets
  // consecutive frames.
  for (auto entry = buffers_.lower_bound({source.first, CallId{}});
       entry != buffers_.end() && entry->first.first == source.first; ++entry) {
    if (entry->first == source) {
      continue;
    }
    if (std::pair(entry->second.get_deadline(), entry->first.second) >
        std::pair(deadline, source.second)) {
      entry->second.remove_copy(frame);
    }
    if (entry->second.has_copy(frame)) {
      return false;
    }
  }
  return true;
}

void AudioMixer::mix_samples(TimePoint start_time, std::span<float> output,
                             Duration deadline_margin) {
  std::ranges::fill(output, 0.0F);
  for (auto& [source, buffer] : buffers_) {
    buffer.mix_samples(start_time, output, deadline_margin);
  }
  for (float& sample : output) {
    sample = std::clamp(sample, -1.0F, 1.0F);
  }
  std::erase_if(buffers_, [](const auto& entry) { return entry.second.is_idle(); });
}

void AudioMixer::remove_call(CallId call) {
  std::erase_if(buffers_, [call](const auto& entry) { return entry.first.second == call; });
}

std::vector<AudioMixer::Source> AudioMixer::list_sources() const {
  std::vector<Source> sources;
  sources.reserve(buffers_.size());
  for (const auto& [source, buffer] : buffers_) {
    sources.push_back(source);
  }
  return sources;
}

}  // namespace roamlink
