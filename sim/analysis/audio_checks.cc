#include <fmt/format.h>

#include "sim/analysis/call_conditions.h"

namespace roamlink::sim {
namespace {

constexpr std::size_t kMaxResumeFrameCount = kMaxResumeTime / kFrameInterval;
/// More than this many unexplained losses within `kLossWindowFrameCount` frames are a violation.
constexpr std::size_t kMaxUnexplainedLossCount = 5;
constexpr std::size_t kLossWindowFrameCount = 250;

class AudioChecker {
 public:
  AudioChecker(const AnalysisContext& context, const StreamHistory& history)
      : context_(context),
        deadline_(context.world.scenario.voice.deadline),
        history_(history),
        conditions_(context, history),
        submit_times_(history.get_submit_times()),
        lost_frames_(history.list_lost_frames({})) {}

  /// The losses that a working link causes by itself do not extend a span. After a link failure, a
  /// gap counts whatever its cause.
  void check_spans() {
    std::vector<std::size_t> frames = lost_frames_;
    std::erase_if(frames, [&](std::size_t frame) { return is_link_noise(frame); });
    std::vector<Gap> reported_spans;
    for (const Gap& span : group_frames(frames, kRecoveryFrameCount)) {
      if (check_span(span)) reported_spans.push_back(span);
    }
    for (const Gap& gap : group_frames(lost_frames_, 1)) {
      const auto overlaps = [&](const Gap& span) {
        return span.first_frame < gap.first_frame + gap.frame_count &&
               gap.first_frame < span.first_frame + span.frame_count;
      };
      if (gap.frame_count > kMaxResumeFrameCount && follows_link_failure(gap) &&
          std::ranges::none_of(reported_spans, overlaps)) {
        check_span(gap, /*counts_exemption=*/false);
      }
    }
  }

  void check_unexplained_losses() {
    if (lost_frames_.size() <= kMaxUnexplainedLossCount) return;
    std::vector<std::size_t> frames;
    for (const std::size_t frame : lost_frames_) {
      if (!is_unexplained(frame)) continue;
      frames.push_back(frame);
      if (frames.size() <= kMaxUnexplainedLossCount) continue;
      const std::size_t first_frame = frames[frames.size() - 1 - kMaxUnexplainedLossCount];
      if (frame - first_frame >= kLossWindowFrameCount) continue;
      report(Check::kUnexplainedLoss, submit_times_[first_frame],
             fmt::format("{} of frames {} to {} were lost although the network neither dropped nor "
                         "delayed them",
                         kMaxUnexplainedLossCount + 1, first_frame, frame));
      return;
    }
  }

  void check_recovery(Duration limit) {
    for (const Gap& gap : group_frames(lost_frames_, 1)) {
      const auto times = submit_times_.subspan(gap.first_frame, gap.frame_count);
      if (times.back() - times.front() <= limit) continue;
      for (const Interval& episode : history_.list_episodes(times.front())) {
        // Frames of the gap must span the limit, and more than a loss burst must be left of them.
        const auto first = std::ranges::lower_bound(times, episode.start);
        if (first == times.end()) break;
        const auto due = std::ranges::lower_bound(times, *first + limit);
        if (times.end() - due <= kMaxResumeTime / kFrameInterval) break;
        const Interval interval{*first, due[kMaxResumeFrameCount] + deadline_};
        if (interval.end > episode.end || !conditions_.is_undisturbed(interval) ||
            !has_relay(interval) ||
            conditions_.select_usable_paths(history_.get_period(*due).paths, interval).empty()) {
          continue;
        }
        report(Check::kSlowRecovery, *first,
               fmt::format("no audio for {:.0f} ms although a path existed",
                           to_milliseconds(std::min(times.back(), episode.end) - *first)));
      }
    }
  }

 private:
  void report(Check check, RunTime time, std::string detail) {
    context_.summary.violations.add(
        {check, time, history_.get_sender(), history_.get_receiver(), std::move(detail)});
  }

  /// Returns the time from the first frame of `span` to the deadline of the one that must arrive.
  /// Precondition: `span` has more than kMaxResumeFrameCount frames.
  [[nodiscard]] Interval get_resume_interval(const Gap& span) const {
    return {submit_times_[span.first_frame],
            submit_times_[span.first_frame + kMaxResumeFrameCount] + deadline_};
  }

  [[nodiscard]] bool follows_link_failure(const Gap& span) const {
    const Interval interval = get_resume_interval(span);
    return !history_
                .list_failures(
                    {interval.start - context_.world.scenario.measurement.window, interval.end})
                .empty();
  }

  /// Returns whether it reported a violation.
  bool check_span(const Gap& span, bool counts_exemption = true) {
    if (span.frame_count <= kMaxResumeFrameCount) return false;
    const Interval interval = get_resume_interval(span);
    if (!conditions_.is_undisturbed(interval) ||
        has_unnoticed_rebind(context_, history_, interval.start) ||
        conditions_
            .select_usable_paths(conditions_.list_settled_paths(interval), interval,
                                 counts_exemption)
            .empty()) {
      return false;
    }
    report(follows_link_failure(span) ? Check::kSlowResume : Check::kImpairedAudio, interval.start,
           fmt::format("{} frames were lost in a span of {:.0f} ms although a path remained",
                       span.lost_count, to_milliseconds(span.get_length())));
    return true;
  }

  /// Returns whether random loss, a stall or a radio's wake-up hit the datagram of `frame`.
  [[nodiscard]] bool is_link_noise(std::size_t frame) const {
    const RunTime time = submit_times_[frame];
    return conditions_.is_held_on_every_path(frame) ||
           std::ranges::any_of(
               list_incidents({time, time + kFrameInterval}), [&](const VoiceIncident& incident) {
                 return incident.cause ? incident.cause == DropCause::kLoss
                                       : incident.delay > conditions_.get_delay_budget() &&
                                             conditions_.has_radio_delays(time);
               });
  }

  /// The first 300 ms after a change of the paths belong to `check_spans`.
  [[nodiscard]] bool is_unexplained(std::size_t frame) const {
    const RunTime time = submit_times_[frame];
    const Interval lifetime{time, time + deadline_};
    const Interval interval{time - kMaxResumeTime, lifetime.end};
    const Interval& period = history_.get_period(time).interval;
    return period.start <= interval.start && period.end >= interval.end &&
           !conditions_.is_held_on_every_path(frame) &&
           std::ranges::none_of(list_incidents(lifetime),
                                [&](const VoiceIncident& incident) {
                                  return incident.cause ||
                                         incident.delay > conditions_.get_delay_budget();
                                }) &&
           conditions_.is_undisturbed(interval) &&
           !has_unnoticed_rebind(context_, history_, time) &&
           !conditions_
                .select_usable_paths(conditions_.list_settled_paths(interval), interval, false)
                .empty();
  }

  [[nodiscard]] std::span<const VoiceIncident> list_incidents(const Interval& send_times) const {
    return context_.incidents.list_incidents(history_.get_sender(), history_.get_receiver(),
                                             send_times);
  }

  /// Without a server, phones may not know the addresses of a path that the topology allows.
  [[nodiscard]] bool has_relay(const Interval& interval) const {
    return std::ranges::all_of(history_.get_periods(), [&](const PathPeriod& period) {
      return period.has_relay || !period.interval.overlaps(interval);
    });
  }

  const AnalysisContext& context_;
  Duration deadline_;
  const StreamHistory& history_;
  CallConditions conditions_;
  std::span<const RunTime> submit_times_;
  std::vector<std::size_t> lost_frames_;
};

}  // namespace

void check_audio(const AnalysisContext& context, const StreamHistory& history) {
  const MeasurementSettings& measurement = context.world.scenario.measurement;
  AudioChecker checker(context, history);
  if (measurement.checks_resume) {
    checker.check_spans();
    checker.check_unexplained_losses();
  }
  if (measurement.max_recovery_time) checker.check_recovery(*measurement.max_recovery_time);
}

}  // namespace roamlink::sim
