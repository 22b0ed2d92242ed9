#include "sim/workload/talk_schedule.h"

#include <cmath>

namespace roamlink::sim {
namespace {

/// The radio checks of all streams are spread over this time before the regular talk starts.
constexpr Duration kRadioCheckPeriod = 4s;
/// Keeps two talkspurts apart by more than any jitter.
constexpr Duration kMinSilence = 3 * kFrameInterval;
constexpr double kMaxSilenceSeconds = 1e6;

}  // namespace

TalkSchedule::TalkSchedule(const World& world, Index stream)
    : voice_(&world.scenario.voice),
      talk_share_(
          world.scenario.call_groups[world.calls[stream / 2].group].channel_talk_share.value_or(
              world.calls[stream / 2].talk_share)),
      sampler_(derive_seed(world.seed, SeedPurpose::kTalk, stream)) {
  const Call& call = world.calls[stream / 2];
  if (call.is_new_call && stream % 2 == 0) {
    start_talkspurt(call.start, draw_talkspurt(false));
    return;
  }
  const RunTime radio_check_time =
      voice_->start - voice_->radio_check - sampler_.draw(TimeRange{{}, kRadioCheckPeriod});
  is_in_radio_check_ = voice_->radio_check > Duration::zero() && radio_check_time >= call.start;
  if (is_in_radio_check_) {
    frame_time_ = radio_check_time;
    talkspurt_end_ = frame_time_ + voice_->radio_check;
  } else {
    start_stationary(std::max(call.start, voice_->start));
  }
}

void TalkSchedule::advance_frame() {
  if (!is_last_of_talkspurt()) {
    frame_time_ += kFrameInterval;
  } else if (std::exchange(is_in_radio_check_, false)) {
    start_stationary(std::max(voice_->start, frame_time_ + kMinSilence));
  } else {
    start_after_silence(frame_time_);
  }
}

void TalkSchedule::start_stationary(RunTime time) {
  if (!sampler_.draw_bool(talk_share_)) {
    start_after_silence(time);
    return;
  }
  const RunTime first_frame_time = time + sampler_.draw(TimeRange{{}, kFrameInterval});
  const Duration whole_length = draw_talkspurt(true);
  start_talkspurt(first_frame_time, sampler_.draw(TimeRange{{}, whole_length}));
}

void TalkSchedule::start_talkspurt(RunTime time, Duration length) {
  ++talkspurt_count_;
  frame_time_ = time;
  talkspurt_end_ = talk_share_ >= 1 ? kEndOfTime : time + length;
}

void TalkSchedule::start_after_silence(RunTime time) {
  if (talk_share_ <= 0) {
    frame_time_ = kEndOfTime;
    return;
  }
  const double sigma = voice_->talkspurt_sigma;
  const double mean_talk_seconds =
      to_seconds(voice_->talkspurt_median) * std::exp(sigma * sigma / 2);
  const double silence_seconds =
      -std::log1p(-sampler_.draw_unit()) * mean_talk_seconds * (1 - talk_share_) / talk_share_;
  const Duration silence = scale_duration(1s, std::min(silence_seconds, kMaxSilenceSeconds));
  start_talkspurt(time + std::max(silence, kMinSilence), draw_talkspurt(false));
}

// A random moment falls into a talkspurt with a probability proportional to its length, which
// shifts the lognormal distribution's mu by sigma squared.
Duration TalkSchedule::draw_talkspurt(bool is_length_biased) {
  const double sigma = voice_->talkspurt_sigma;
  const double normal = std::normal_distribution<double>()(sampler_.get_generator());
  return scale_duration(voice_->talkspurt_median,
                        std::exp(sigma * normal + (is_length_biased ? sigma * sigma : 0)));
}

}  // namespace roamlink::sim
