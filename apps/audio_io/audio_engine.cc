#include "audio_io/audio_engine.h"

#include <array>
#include <cassert>
#include <condition_variable>
#include <system_error>
#include <vector>

#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr std::chrono::seconds kReopenInterval{1};

/// Returns false if a stop is requested first.
bool wait_for_reopening(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, kReopenInterval, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace

AudioEngine::AudioEngine(AudioChannel<AudioSource> source, AudioChannel<AudioSink> sink,
                         Callbacks callbacks)
    : source_(std::move(source)), sink_(std::move(sink)), callbacks_(std::move(callbacks)) {}

template <typename Stream>
std::jthread AudioEngine::start_channel(AudioChannel<Stream>& channel,
                                        Result<void> (AudioEngine::*run)(const std::stop_token&)) {
  if (!channel.stream && !channel.reopen) {
    return {};
  }
  const auto run_channel = [this, &channel, run](const std::stop_token& stop_token) {
    while (true) {
      if (channel.stream) {
        channel.stream->set_warning_handler(callbacks_.handle_warning);
        const Result<void> result = (this->*run)(stop_token);
        if (result) {
          return;
        }
        (channel.reopen ? callbacks_.handle_device_loss : callbacks_.handle_error)(result.error());
        channel.stream.reset();
      }
      if (!channel.reopen || !wait_for_reopening(stop_token)) {
        return;
      }
      channel.stream = channel.reopen().value_or(nullptr);
    }
  };
  try {
    return std::jthread(run_channel);
  } catch (const std::system_error& error) {
    callbacks_.handle_error(
        {ErrorCode::kLimitExceeded, "cannot start an audio thread: " + error.code().message()});
    return {};
  }
}

void AudioEngine::start_capture() {
  assert(!capture_thread_.joinable());
  capture_thread_ = start_channel(source_, &AudioEngine::run_capture);
}

void AudioEngine::start_playback(TimePoint start_time) {
  assert(!playback_thread_.joinable());
  if (sink_.stream) {
    sink_.stream->set_start_time(start_time);
  }
  playback_thread_ = start_channel(sink_, &AudioEngine::run_playback);
}

void AudioEngine::add_frame(const AudioMixer::Source& source, Duration deadline,
                            EncodedFrame frame) {
  const std::scoped_lock lock(mutex_);
  if (is_playing_) {
    mixer_.add_frame(source, deadline, std::move(frame));
  }
}

void AudioEngine::set_playing(bool is_playing) {
  const std::scoped_lock lock(mutex_);
  is_playing_ = is_playing;
  if (!is_playing) {
    mixer_.remove_sources();
  }
}

Result<void> AudioEngine::finish() {
  const bool has_started = playback_thread_.joinable();
  request_stop();
  capture_thread_ = {};
  playback_thread_ = {};
  if (playback_error_ && !sink_.reopen) {
    return tl::unexpected(*playback_error_);
  }
  return has_started && sink_.stream ? sink_.stream->finish() : Result<void>();
}

void AudioEngine::request_stop() {
  capture_thread_.request_stop();
  playback_thread_.request_stop();
}

Result<void> AudioEngine::run_capture(const std::stop_token& stop_token) {
  SpeechEncoder encoder;
  std::array<float, kFrameSampleCount> samples{};
  while (!stop_token.stop_requested()) {
    const Result<CapturedFrame> frame = source_.stream->read_frame(samples);
    if (!frame) {
      return tl::unexpected(frame.error());
    }
    if (frame->has_samples) {
      callbacks_.send_packet(encoder.encode_frame(samples, bitrate_), *frame);
    }
    if (frame->is_last) {
      break;
    }
  }
  return {};
}

Result<void> AudioEngine::run_playback(const std::stop_token& stop_token) {
  set_playing(true);
  Result<void> result = play_blocks(stop_token);
  set_playing(false);
  if (!result) {
    playback_error_ = result.error();
  }
  return result;
}

Result<void> AudioEngine::play_blocks(const std::stop_token& stop_token) {
  std::vector<float> samples;
  for (bool has_audio = false; has_audio || !stop_token.stop_requested();) {
    const Result<PlaybackBlock> block = sink_.stream->wait_for_block();
    if (!block) {
      return tl::unexpected(block.error());
    }
    samples.resize(block->sample_count);
    has_audio = mix_calls(*block, samples);
    sink_.stream->set_deferred(is_recording_deferred_);
    if (Result<void> result = sink_.stream->write_block(samples); !result) {
      return result;
    }
  }
  return {};
}

bool AudioEngine::mix_calls(const PlaybackBlock& block, std::span<float> output) {
  const std::scoped_lock lock(mutex_);
  // The frames' times are on a clock that stops in a suspend.
  if (suspend_detector_.detect_resume(compare_clock(CLOCK_MONOTONIC))) {
    mixer_.remove_sources();
  }
  mixer_.mix_samples(block.timing, output);
  while (const std::optional<AudioMixer::Report> report = mixer_.take_report()) {
    callbacks_.handle_report(*report);
  }
  return !mixer_.is_idle();
}

}  // namespace roamlink
