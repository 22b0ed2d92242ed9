#include "audio_api/call_audio.h"

#include <samplerate.h>

#include <algorithm>
#include <array>
#include <string>
#include <system_error>

#include "audio/frame_format.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;
using std::chrono::steady_clock;

constexpr std::uint32_t kMinSampleRate = 8'000;
constexpr std::uint32_t kMaxSampleRate = 192'000;
/// The first frame of a longer block would be past the default deadline.
constexpr Duration kMaxLiveBlockDuration = milliseconds(100);
/// The longest bursts of blocks. A lag of the capture counts against the deadline, so a pause of
/// the input must not pass for one.
constexpr Duration kMaxCaptureLag = milliseconds(70);
constexpr Duration kMaxPlaybackLag = milliseconds(200);
/// The time within which a call's thread notices its removal.
constexpr Duration kReceiveTimeout = milliseconds(100);
/// Pushes the last samples of a talkspurt out of the resampler.
constexpr Duration kResamplerFlushDuration = milliseconds(3);

}  // namespace

Result<std::unique_ptr<CallAudio>> CallAudio::create(const AudioOptions& options) {
  if (options.sample_rate < kMinSampleRate || options.sample_rate > kMaxSampleRate) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "sample_rate must be from 8000 to 192000 Hz, got " + std::to_string(options.sample_rate));
  }
  return std::unique_ptr<CallAudio>(new CallAudio(options.sample_rate));
}

CallAudio::CallAudio(std::uint32_t sample_rate)
    : sample_rate_(sample_rate),
      playback_clock_(kMaxPlaybackLag),
      playback_resampler_(kSampleRate, sample_rate) {}

CallAudio::~CallAudio() {
  for (auto& [id, added] : calls_) {
    added->is_receiving = false;
  }
  for (auto& [id, added] : calls_) {
    added->receiver.join();
  }
}

Duration CallAudio::get_duration(std::size_t sample_count) const {
  return Duration(std::chrono::seconds(sample_count)) / sample_rate_;
}

Result<void> CallAudio::add_call(CallId id, std::unique_ptr<AudioCall> call,
                                 AudioCallOptions options) {
  const std::scoped_lock lock(membership_mutex_, calls_mutex_);
  std::erase_if(calls_, [](const auto& entry) {
    const bool has_ended = !entry.second->is_receiving;
    if (has_ended) {
      entry.second->receiver.join();
    }
    return has_ended;
  });
  const auto [entry, is_new] = calls_.try_emplace(id, std::make_shared<AddedCall>());
  AddedCall& added = *entry->second;
  added.is_listen_only = options.is_listen_only;
  if (!is_new) {
    return {};
  }
  added.call = std::move(call);
  try {
    added.receiver = std::thread([this, id, &added] { receive_frames(id, added); });
  } catch (const std::system_error& error) {
    calls_.erase(entry);
    return make_error(ErrorCode::kLimitExceeded,
                      "cannot start the thread of a call: " + error.code().message());
  }
  return {};
}

void CallAudio::remove_call(CallId id) {
  const std::scoped_lock membership_lock(membership_mutex_);
  std::unique_lock calls_lock(calls_mutex_);
  const auto entry = calls_.extract(id);
  calls_lock.unlock();
  if (entry) {
    entry.mapped()->is_receiving = false;
    entry.mapped()->receiver.join();
  }
  const std::scoped_lock playback_lock(playback_mutex_);
  mixer_.remove_call(id);
}

void CallAudio::receive_frames(CallId id, AddedCall& added) {
  std::map<std::string, FrameFormatChecker> formats;
  while (added.is_receiving) {
    std::optional<Frame> frame = added.call->receive_frame(kReceiveTimeout);
    const TimePoint now = steady_clock::now();
    if (!frame) {
      if (!added.call->get_target_bitrate()) {
        added.is_receiving = false;
      }
    } else if (FrameFormatChecker& format = formats[frame->speaker];
               format.check_frame(frame->payload)) {
      const AudioMixer::Source source(frame->speaker, id);
      const Duration deadline = frame->deadline;
      const std::scoped_lock lock(playback_mutex_);
      mixer_.add_frame(source, deadline, to_encoded_frame(std::move(*frame), now));
    } else if (format.get_foreign_format() && frame->speaker.empty()) {
      added.call->reject_format();  // A group goes on without that member's frames.
    }
  }
}

void CallAudio::write_samples(std::span<const std::int16_t> samples) {
  const std::scoped_lock lock(capture_mutex_);
  const bool is_recording = get_duration(samples.size()) > kMaxLiveBlockDuration;
  const std::size_t block_size =
      is_recording ? kFrameSampleCount * sample_rate_ / kSampleRate : samples.size();
  while (!samples.empty()) {
    const auto block = samples.first(std::min(block_size, samples.size()));
    samples = samples.subspan(block.size());
    capture_block(block, /*is_live=*/!is_recording);
    send_frames(/*ends_talkspurt=*/false);
  }
}

void CallAudio::end_talkspurt() {
  const std::scoped_lock lock(capture_mutex_);
  if (!talkspurt_) {
    return;
  }
  capture_block(
      std::vector<std::int16_t>(sample_rate_ * kResamplerFlushDuration / std::chrono::seconds(1)),
      /*is_live=*/false);
  talkspurt_->assembler.add_final_silence();
  send_frames(/*ends_talkspurt=*/true);
  talkspurt_.reset();
}

void CallAudio::capture_block(std::span<const std::int16_t> samples, bool is_live) {
  if (!talkspurt_) {
    talkspurt_.emplace(
        Talkspurt{Resampler(sample_rate_, kSampleRate), SampleClock(kMaxCaptureLag)});
  }
  const Duration duration = get_duration(samples.size());
  TimePoint latest_start_time = steady_clock::now() - duration;
  if (const std::optional<TimePoint> end_time = talkspurt_->clock.get_end_time();
      end_time && !is_live) {
    latest_start_time = std::max(latest_start_time, *end_time);
  }
  std::vector<float> input(samples.size());
  src_short_to_float_array(samples.data(), input.data(), static_cast<int>(samples.size()));
  std::vector<float> resampled;
  talkspurt_->resampler.convert_samples(input, resampled);
  talkspurt_->assembler.add_samples(
      resampled, talkspurt_->clock.date_block(duration, latest_start_time) + duration);
}

void CallAudio::send_frames(bool ends_talkspurt) {
  for (FrameAssembler& assembler = talkspurt_->assembler; assembler.has_frame();) {
    std::this_thread::sleep_until(assembler.get_frame_end_time());
    std::vector<std::shared_ptr<AddedCall>> listeners;
    {
      const std::scoped_lock lock(calls_mutex_);
      for (const auto& [id, added] : calls_) {
        if (added->is_receiving && !added->is_listen_only) {
          listeners.push_back(added);
        }
      }
    }
    SharedBitrate bitrate;
    for (const auto& listener : listeners) {
      bitrate.add_target(listener->call->get_target_bitrate().value_or(0));
    }
    const FrameAssembler::Packet packet = assembler.take_frame(bitrate.get_value());
    for (const auto& listener : listeners) {
      listener->call->send_frame(packet.payload,
                                 {.ends_talkspurt = ends_talkspurt && !assembler.has_frame(),
                                  .age = steady_clock::now() - packet.end_time});
    }
  }
}

void CallAudio::read_samples(std::span<std::int16_t> samples) {
  const std::scoped_lock lock(playback_mutex_);
  const Duration duration = get_duration(samples.size());
  // Frames arrive at most about one frame before they are due, so a longer block starts earlier.
  TimePoint time = playback_clock_.date_block(
      duration, steady_clock::now() - std::max<Duration>(duration - kFrameDuration, {}));
  std::array<float, kFrameSampleCount> buffer{};
  while (!samples.empty()) {
    if (playback_samples_.empty()) {
      const std::size_t needed_count = (samples.size() * kSampleRate - 1) / sample_rate_ + 1;
      const auto mixed = std::span(buffer).first(std::min(needed_count, buffer.size()));
      mixer_.mix_samples(time, mixed, kCodecDelay);
      time += to_duration(mixed.size());
      playback_resampler_.convert_samples(mixed, playback_samples_);
    }
    const auto count = static_cast<int>(std::min(samples.size(), playback_samples_.size()));
    src_float_to_short_array(playback_samples_.data(), samples.data(), count);
    playback_samples_.erase(playback_samples_.begin(), playback_samples_.begin() + count);
    samples = samples.subspan(static_cast<std::size_t>(count));
  }
}

std::vector<AudioSpeaker> CallAudio::list_speakers() {
  const std::scoped_lock lock(playback_mutex_);
  std::vector<AudioSpeaker> speakers;
  for (auto& [name, call] : mixer_.list_sources()) {
    speakers.push_back({call, std::move(name)});
  }
  return speakers;
}

}  // namespace roamlink
