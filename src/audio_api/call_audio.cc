#include "audio_api/call_audio.h"

#include <samplerate.h>

#include <algorithm>
#include <limits>
#include <string>
#include <thread>
#include <utility>

#include "base/time_util.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t kMinSampleRate = 8'000;
constexpr std::uint32_t kMaxSampleRate = 192'000;
/// The first frame of a longer block would be past the default deadline.
constexpr Duration kMaxLiveBlockDuration = milliseconds(100);
/// The longest irregular burst. A lag of the capture counts against the deadline, so a pause of
/// the input must not pass for one.
constexpr Duration kMaxCaptureLag = milliseconds(70);
/// A microphone delivers its samples in periods of up to this.
constexpr Duration kMaxBacklogError = milliseconds(40);
/// A microphone whose bursts are not yet known has stopped after this time without a block.
constexpr Duration kMicrophoneTimeout = milliseconds(150);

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
  if (const std::optional<std::uint64_t> id = submit_samples(samples)) {
    while (!send_recording(*id, std::chrono::hours(1))) {
    }
  }
}

std::optional<std::uint64_t> CallAudio::submit_samples(std::span<const std::int16_t> samples) {
  if (samples.empty()) {
    return std::nullopt;
  }
  const Duration duration = to_duration(samples.size(), sample_rate_);
  std::vector<std::int16_t> block(samples.begin(), samples.end());
  const std::scoped_lock lock(capture_mutex_);
  if (duration > kMaxLiveBlockDuration && !is_backlog(duration)) {
    if (live_block_ && live_block_->writer == std::this_thread::get_id()) {
      live_block_.reset();
    }
    recordings_.push_back({++last_recording_id_, std::move(block)});
    return last_recording_id_;
  }
  is_end_requested_ = false;
  const TimePoint end_time = send_mixed_block(std::move(block), /*is_from_microphone=*/true);
  live_block_ = {std::this_thread::get_id(), end_time, std::min(duration, kMaxLiveBlockDuration)};
  return std::nullopt;
}

bool CallAudio::is_backlog(Duration duration) const {
  // Another thread's recording goes on alone during the stall.
  return live_block_ && talkspurt_ &&
         (talkspurt_->has_live_block || live_block_->writer == std::this_thread::get_id()) &&
         std::chrono::abs(read_clock() - live_block_->end_time - duration) <= kMaxBacklogError;
}

bool CallAudio::send_recording(std::uint64_t id, Duration timeout) {
  const TimePoint end_time = read_clock() + timeout;
  std::unique_lock lock(capture_mutex_);
  while (std::ranges::find(recordings_, id, &Recording::id) != recordings_.end()) {
    const TimePoint now = read_clock();
    const TimePoint block_time = get_recording_block_time();
    if (block_time <= std::min(now, end_time)) {
      send_mixed_block(std::vector<std::int16_t>(get_recording_block_size()),
                       /*is_from_microphone=*/false);
      end_talkspurt_if_requested();
    } else if (now >= end_time) {
      return false;
    } else {
      recordings_changed_.wait_for(lock, std::min(block_time, end_time) - now);
    }
  }
  return true;
}

void CallAudio::cancel_recording(std::uint64_t id) {
  const std::scoped_lock lock(capture_mutex_);
  std::erase_if(recordings_, [id](const Recording& recording) { return recording.id == id; });
  recordings_changed_.notify_all();
  end_talkspurt_if_requested();
}

std::size_t CallAudio::get_recording_block_size() const {
  const Recording& recording = recordings_.front();
  return std::min(kFrameSampleCount * sample_rate_ / kSampleRate,
                  recording.samples.size() - recording.sent_count);
}

TimePoint CallAudio::get_recording_block_time() const {
  if (!talkspurt_) {
    return kDistantPast;
  }
  // While a microphone runs, its blocks carry the recording, so that they keep their times.
  if (live_block_ && talkspurt_->has_live_block) {
    return live_block_->end_time +
           std::max(kMicrophoneTimeout, live_block_->duration + talkspurt_->clock.get_max_lag());
  }
  return talkspurt_->clock.get_end_time().value_or(kDistantPast) +
         to_duration(get_recording_block_size(), sample_rate_);
}

TimePoint CallAudio::send_mixed_block(std::vector<std::int16_t> block, bool is_from_microphone) {
  using Limits = std::numeric_limits<std::int16_t>;
  for (auto sample = block.begin(); sample != block.end() && !recordings_.empty(); ++sample) {
    Recording& recording = recordings_.front();
    *sample = static_cast<std::int16_t>(std::clamp<int>(
        *sample + recording.samples[recording.sent_count++], Limits::min(), Limits::max()));
    if (recording.sent_count == recording.samples.size()) {
      recordings_.pop_front();
      recordings_changed_.notify_all();
    }
  }
  Talkspurt& talkspurt = capture_block(block, /*is_live=*/true);
  talkspurt.has_live_block = is_from_microphone;
  send_frames(/*ends_talkspurt=*/false);
  return talkspurt.clock.get_end_time().value_or(kDistantPast);
}

void CallAudio::end_talkspurt() {
  const std::scoped_lock lock(capture_mutex_);
  live_block_.reset();
  is_end_requested_ = true;
  recordings_changed_.notify_all();
  end_talkspurt_if_requested();
}

void CallAudio::end_talkspurt_if_requested() {
  if (!recordings_.empty() || !std::exchange(is_end_requested_, false) || !talkspurt_) {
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
