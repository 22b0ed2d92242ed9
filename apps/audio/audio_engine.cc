#include "audio/audio_engine.h"

#include <algorithm>
#include <array>
#include <cassert>
#include <vector>

namespace roamlink {

AudioEngine::AudioEngine(std::unique_ptr<AudioSource> source, std::unique_ptr<AudioSink> sink,
                         Callbacks callbacks)
    : source_(std::move(source)), sink_(std::move(sink)), callbacks_(std::move(callbacks)) {}

void AudioEngine::start() {
  assert(!capture_thread_.joinable());
  if (source_) {
    capture_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      run_capture(stop_token).or_else(callbacks_.handle_error);
    });
  }
  if (sink_) {
    playback_thread_ = std::jthread([this](const std::stop_token& stop_token) {
      run_playback(stop_token).or_else(callbacks_.handle_error);
    });
  }
}

void AudioEngine::add_frame(const Speaker& speaker, Duration deadline, EncodedFrame frame) {
  if (sink_) {
    const std::scoped_lock lock(mutex_);
    buffers_.try_emplace(speaker, deadline).first->second.add_frame(std::move(frame));
  }
}

void AudioEngine::request_stop() {
  capture_thread_.request_stop();
  playback_thread_.request_stop();
}

Result<void> AudioEngine::run_capture(const std::stop_token& stop_token) {
  SpeechEncoder encoder;
  std::array<float, kFrameSampleCount> samples{};
  while (!stop_token.stop_requested()) {
    const Result<CapturedFrame> frame = source_->read_frame(samples);
    if (!frame) {
      return tl::unexpected(frame.error());
    }
    callbacks_.send_packet(encoder.encode_frame(samples, bitrate_), *frame);
    if (frame->is_last) {
      break;
    }
  }
  return {};
}

Result<void> AudioEngine::run_playback(const std::stop_token& stop_token) {
  std::vector<float> samples;
  for (bool has_audio = false; has_audio || !stop_token.stop_requested();) {
    const Result<PlaybackBlock> block = sink_->wait_for_block();
    if (!block) {
      return tl::unexpected(block.error());
    }
    samples.assign(block->sample_count, 0);
    has_audio = mix_calls(block->start_time, samples);
    if (Result<void> result = sink_->write_block(samples); !result) {
      return result;
    }
  }
  return {};
}

bool AudioEngine::mix_calls(TimePoint start_time, std::span<float> output) {
  const std::scoped_lock lock(mutex_);
  for (auto& [call, buffer] : buffers_) {
    buffer.mix_samples(start_time, output);
  }
  for (float& sample : output) {
    sample = std::clamp(sample, -1.0F, 1.0F);
  }
  std::erase_if(buffers_, [](const auto& entry) { return entry.second.is_idle(); });
  return !buffers_.empty();
}

}  // namespace roamlink
