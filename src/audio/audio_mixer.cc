#include "audio/audio_mixer.h"

#include <algorithm>

namespace roamlink {

void AudioMixer::add_frame(const Source& source, Duration deadline, EncodedFrame frame) {
  if (!select_copy(source, deadline, frame)) {
    return;
  }
  const auto [entry, is_new] = buffers_.try_emplace(source, deadline);
  PlayoutBuffer& buffer = entry->second;
  buffer.set_deadline(deadline);
  buffer.add_frame(std::move(frame));
  if (const std::uint32_t late_count = buffer.take_late_frame_count(); is_new || late_count > 0) {
    unreported_late_counts_[source] += late_count;
  }
}

bool AudioMixer::select_copy(const Source& source, Duration deadline, const EncodedFrame& frame) {
  // The call with the shortest deadline, then the lowest id, keeps a copy, so that one decoder gets
  // consecutive frames.
  for (auto entry = buffers_.lower_bound({source.name});
       entry != buffers_.end() && entry->first.name == source.name; ++entry) {
    if (entry->first == source) {
      continue;
    }
    if (std::pair(entry->second.get_deadline(), entry->first.call) >
        std::pair(deadline, source.call)) {
      entry->second.remove_copy(frame);
    }
    if (entry->second.has_copy(frame)) {
      return false;
    }
  }
  return true;
}

void AudioMixer::mix_samples(const BlockTiming& timing, std::span<float> output) {
  margin_ = timing.lookahead + timing.deadline_margin;
  std::ranges::fill(output, 0.0F);
  for (auto& [source, buffer] : buffers_) {
    buffer.mix_samples(timing, output);
    if (const std::uint32_t late_count = buffer.take_late_frame_count(); late_count > 0) {
      unreported_late_counts_[source] += late_count;
    }
  }
  for (float& sample : output) {
    sample = std::clamp(sample, -1.0F, 1.0F);
  }
  std::erase_if(buffers_, [](const auto& entry) { return entry.second.is_idle(); });
}

std::optional<AudioMixer::Report> AudioMixer::take_report() {
  if (unreported_late_counts_.empty()) {
    return std::nullopt;
  }
  auto entry = unreported_late_counts_.extract(unreported_late_counts_.begin());
  return Report{std::move(entry.key()), margin_, entry.mapped()};
}

void AudioMixer::remove_call(CallId call) {
  std::erase_if(buffers_, [call](const auto& entry) { return entry.first.call == call; });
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
