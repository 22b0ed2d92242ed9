#include "audio/audio_mixer.h"

#include <algorithm>

namespace roamlink {
namespace {

/// A source that is silent for longer loses its history, because its call may have ended.
constexpr Duration kMaxHistoryAge = std::chrono::minutes(10);

}  // namespace

void AudioMixer::add_frame(const Source& source, Duration deadline, EncodedFrame frame) {
  ensure_history(source, frame.submit_time);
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

void AudioMixer::ensure_history(const Source& source, TimePoint submit_time) {
  if (histories_.contains(source)) {
    return;
  }
  std::erase_if(histories_, [&](const auto& entry) {
    const std::optional<TimePoint> last_time = entry.second.get_last_submit_time();
    return !buffers_.contains(entry.first) &&
           (!last_time || submit_time - *last_time > kMaxHistoryAge);
  });
  histories_.try_emplace(source);
}

bool AudioMixer::select_copy(const Source& source, Duration deadline, const EncodedFrame& frame) {
  for (auto entry = histories_.lower_bound({source.name});
       entry != histories_.end() && entry->first.name == source.name; ++entry) {
    auto& [other, history] = *entry;
    if (other == source) {
      continue;
    }
    const auto buffer = buffers_.find(other);
    const std::optional<std::uint64_t> waiting_sequence =
        buffer != buffers_.end() ? buffer->second.find_copy(frame) : std::nullopt;
    const std::optional<std::uint64_t> sequence =
        waiting_sequence ? waiting_sequence : history.find_copy(source.call, frame);
    if (!sequence) {
      continue;
    }
    history.add_common_frame(*sequence, source.call, frame.sequence);
    histories_.at(source).add_common_frame(frame.sequence, other.call, *sequence);
    // The call with the shortest deadline, then the lowest id, keeps a copy, so that one decoder
    // gets consecutive frames.
    if (!waiting_sequence ||
        std::pair(buffer->second.get_deadline(), other.call) <= std::pair(deadline, source.call)) {
      return false;
    }
    buffer->second.remove_frames(
        [&](const EncodedFrame& waiting) { return waiting.sequence == *sequence; });
  }
  return true;
}

void AudioMixer::remove_overtaken_frames(const Source& source, PlayoutBuffer& buffer) const {
  for (auto entry = histories_.lower_bound({source.name});
       entry != histories_.end() && entry->first.name == source.name; ++entry) {
    if (entry->first != source) {
      buffer.remove_frames(
          [&](const EncodedFrame& frame) { return entry->second.has_skipped(source.call, frame); });
    }
  }
}

void AudioMixer::mix_samples(const BlockTiming& timing, std::span<float> output) {
  margin_ = timing.lookahead + timing.deadline_margin;
  std::ranges::fill(output, 0.0F);
  for (auto& [source, buffer] : buffers_) {
    remove_overtaken_frames(source, buffer);
    for (const EncodedFrame& frame : buffer.mix_samples(timing, output)) {
      histories_.at(source).add_frame(frame);
    }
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
