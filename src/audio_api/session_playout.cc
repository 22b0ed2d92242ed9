#include "audio_api/session_playout.h"

#include <utility>

#include "platform/io/clock.h"

namespace roamlink {

bool SessionPlayout::handle_frame(CallId call, std::string_view peer, const ReceivedFrame& frame,
                                  TimePoint now) {
  const bool is_group = peer.empty();
  AudioMixer::Source source{std::string(is_group ? frame.speaker : peer), call, is_group};
  const std::scoped_lock lock(input_mutex_);
  FrameFormatChecker& format = formats_[call][source.name];
  if (!format.check_frame(frame.payload)) {
    return is_group || !format.get_foreign_format();  // A group goes on without these frames.
  }
  pending_frames_.push_back(
      {std::move(source),
       frame.deadline,
       {frame.sequence, now - frame.age, Bytes(frame.payload.begin(), frame.payload.end()),
        frame.ends_talkspurt, frame.age}});
  return true;
}

void SessionPlayout::handle_disconnection(CallId call, std::string_view member) {
  const std::scoped_lock lock(input_mutex_);
  formats_[call].erase(std::string(member));
}

void SessionPlayout::handle_closure(CallId call) {
  const std::scoped_lock lock(input_mutex_);
  formats_.erase(call);
}

std::optional<PlayoutReport> SessionPlayout::take_report() {
  const std::unique_lock lock(stream_mutex_, std::try_to_lock);
  if (!lock) {
    return std::nullopt;
  }
  report_ = update_mixer().take_report();
  if (!report_) {
    return std::nullopt;
  }
  return PlayoutReport{report_->source.call, report_->source.name, report_->margin,
                       report_->late_frame_count};
}

AudioMixer& SessionPlayout::update_mixer() {
  std::unique_lock lock(input_mutex_);
  std::vector<PendingFrame> frames = std::exchange(pending_frames_, {});
  lock.unlock();
  for (auto& [source, deadline, frame] : frames) {
    stream_.get_mixer().add_frame(source, deadline, std::move(frame));
  }
  return stream_.get_mixer();
}

void SessionPlayout::discard_call(CallId call) {
  handle_closure(call);
  const std::scoped_lock lock(stream_mutex_);
  update_mixer().remove_call(call);
}

void SessionPlayout::read_samples(std::span<std::int16_t> samples) {
  const std::scoped_lock lock(stream_mutex_);
  update_mixer();
  stream_.read_samples(samples, read_clock());
}

std::vector<AudioSpeaker> SessionPlayout::list_speakers() {
  const std::scoped_lock lock(stream_mutex_);
  std::vector<AudioSpeaker> speakers;
  for (const AudioMixer::Source& source : update_mixer().list_sources()) {
    speakers.push_back({source.call, source.is_group ? source.name : ""});
  }
  return speakers;
}

}  // namespace roamlink
