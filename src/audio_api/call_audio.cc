#include "audio_api/call_audio.h"

#include <samplerate.h>

#include <algorithm>
#include <string>
#include <thread>
#include <utility>

#include "platform/io/clock.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t kMinSampleRate = 8'000;
constexpr std::uint32_t kMaxSampleRate = 192'000;
/// The first frame of a longer block would be past the default deadline.
constexpr Duration kMaxLiveBlockDuration = milliseconds(100);
/// The longest bursts of blocks. A lag of the capture counts against the deadline, so a pause of
/// the input must not pass for one.
constexpr Duration kMaxCaptureLag = milliseconds(70);
/// A microphone delivers its samples in periods of up to this.
constexpr Duration kMaxBacklogError = milliseconds(40);

void sleep_until(TimePoint time) { std::this_thread::sleep_for(time - read_clock()); }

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
    : SessionPlayout(sample_rate), sample_rate_(sample_rate) {}

CallAudio::~CallAudio() {
  std::unique_lock lock(calls_mutex_);
  const std::map<CallId, AddedCall> calls = std::exchange(calls_, {});
  lock.unlock();
  // Also for a closed call, whose `handle_closure` may still be running.
  for (const auto& [id, added] : calls) {
    added.call->detach_playout(*this);
  }
}

Result<void> CallAudio::add_call(CallId id, std::unique_ptr<AudioCall> call,
                                 AudioCallOptions options) {
  const std::scoped_lock membership_lock(membership_mutex_);
  std::unique_lock calls_lock(calls_mutex_);
  std::erase_if(calls_, [](const auto& entry) { return !entry.second.is_open; });
  const auto [entry, is_new] = calls_.try_emplace(id, AddedCall{std::move(call)});
  entry->second.is_listen_only = options.is_listen_only;
  calls_lock.unlock();
  if (is_new && !entry->second.call->attach_playout(*this)) {
    handle_closure(id);
  }
  return {};
}

void CallAudio::remove_call(CallId id) {
  const std::scoped_lock membership_lock(membership_mutex_);
  std::unique_lock calls_lock(calls_mutex_);
  const auto entry = calls_.extract(id);
  calls_lock.unlock();
  if (entry) {
    entry.mapped().call->detach_playout(*this);
  }
  discard_call(id);
}

void CallAudio::handle_closure(CallId call) {
  SessionPlayout::handle_closure(call);
  const std::scoped_lock lock(calls_mutex_);
  if (const auto entry = calls_.find(call); entry != calls_.end()) {
    entry->second.is_open = false;
  }
}

void CallAudio::write_samples(std::span<const std::int16_t> samples) {
  const Duration duration = to_duration(samples.size(), sample_rate_);
  std::unique_lock lock(capture_mutex_);
  if (duration > kMaxLiveBlockDuration && !is_backlog(duration)) {
    lock.unlock();
    write_recording(samples);
  } else if (!samples.empty()) {
    capture_block(samples, /*is_live=*/true).has_live_block = true;
    send_frames(/*ends_talkspurt=*/false);
  }
}

bool CallAudio::is_backlog(Duration duration) const {
  const auto end_time =
      talkspurt_ && talkspurt_->has_live_block ? talkspurt_->clock.get_end_time() : std::nullopt;
  return end_time && std::chrono::abs(read_clock() - *end_time - duration) <= kMaxBacklogError;
}

void CallAudio::write_recording(std::span<const std::int16_t> samples) {
  const std::scoped_lock recording_lock(recording_mutex_);
  const std::size_t block_size = kFrameSampleCount * sample_rate_ / kSampleRate;
  while (!samples.empty()) {
    const auto block = samples.first(std::min(block_size, samples.size()));
    samples = samples.subspan(block.size());
    std::unique_lock lock(capture_mutex_);
    if (const auto start_time = talkspurt_ ? talkspurt_->clock.get_end_time() : std::nullopt) {
      lock.unlock();
      sleep_until(*start_time + to_duration(block.size(), sample_rate_));
      lock.lock();
    }
    capture_block(block, /*is_live=*/true).has_live_block = false;
    send_frames(/*ends_talkspurt=*/false);
  }
}

void CallAudio::end_talkspurt() {
  const std::scoped_lock lock(capture_mutex_);
  if (!talkspurt_) {
    return;
  }
  capture_block(
      std::vector<std::int16_t>(sample_rate_ * Resampler::kMaxDelay / std::chrono::seconds(1)),
      /*is_live=*/false);
  talkspurt_->assembler.add_final_silence();
  send_frames(/*ends_talkspurt=*/true);
  talkspurt_.reset();
}

CallAudio::Talkspurt& CallAudio::capture_block(std::span<const std::int16_t> samples,
                                               bool is_live) {
  if (!talkspurt_) {
    talkspurt_.emplace(
        Talkspurt{Resampler(sample_rate_, kSampleRate), SampleClock(kMaxCaptureLag)});
  }
  const Duration duration = to_duration(samples.size(), sample_rate_);
  TimePoint latest_start_time = read_clock() - duration;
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
  return *talkspurt_;
}

void CallAudio::send_frames(bool ends_talkspurt) {
  for (FrameAssembler& assembler = talkspurt_->assembler; assembler.has_frame();) {
    sleep_until(assembler.get_frame_end_time());
    std::vector<std::shared_ptr<AudioCall>> listeners;
    {
      const std::scoped_lock lock(calls_mutex_);
      for (const auto& [id, added] : calls_) {
        if (added.is_open && !added.is_listen_only) {
          listeners.push_back(added.call);
        }
      }
    }
    SharedBitrate bitrate;
    for (const auto& listener : listeners) {
      bitrate.add_target(listener->get_target_bitrate().value_or(0));
    }
    const FrameAssembler::Packet packet = assembler.take_frame(bitrate.get_value());
    for (const auto& listener : listeners) {
      listener->send_frame(packet.payload,
                           {.ends_talkspurt = ends_talkspurt && !assembler.has_frame(),
                            .age = read_clock() - packet.end_time});
    }
  }
}

}  // namespace roamlink
