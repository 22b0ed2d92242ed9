#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

/// The full bitrate must last this long, since a sender keeps it until it notices a failure.
constexpr std::size_t kFullBitrateFrameCount = 1s / kFrameInterval;

/// Returns whether the phones have a feasible path at `time`, or lack one while the pool is down.
bool has_working_links(const World& world, const StreamHistory& history, RunTime time) {
  const PathPeriod& period = history.get_period(time);
  const auto is_online = [&](Index phone) {
    return world.phones[phone].is_scheduled(time) && has_core_access(world, phone, time);
  };
  return !period.paths.empty() || (!period.has_relay && is_online(history.get_sender()) &&
                                   is_online(history.get_receiver()));
}

}  // namespace

void measure_longest_gap(const AnalysisContext& context, const StreamHistory& history) {
  const Interval window = context.get_fault_window();
  const std::span<const RunTime> submit_times = history.get_submit_times();
  if (history.find_frame(window.start) == history.find_frame(window.end)) return;
  Duration longest{};
  RunTime start = window.start;
  for (const Gap& gap : history.list_gaps(window)) {
    const Duration length =
        kFrameInterval *
        std::ranges::count_if(
            submit_times.subspan(gap.first_frame, gap.frame_count),
            [&](RunTime time) { return has_working_links(context.world, history, time); });
    if (length <= longest) continue;
    longest = length;
    start = submit_times[gap.first_frame];
  }
  context.summary.distributions["audio_gap_any_class_ms"].add(history.make_sample(longest, start));
}

void measure_bitrate_recovery(const AnalysisContext& context, const StreamHistory& history,
                              RunTime failure_time) {
  const VoiceSettings& voice = context.world.scenario.voice;
  const std::size_t first_frame = history.find_frame(failure_time);
  const std::size_t end_frame = history.find_talkspurt_end(first_frame);
  if (!voice.is_elastic() || end_frame - first_frame < kFullBitrateFrameCount) return;
  const CallEndRecord& end = context.record.call_ends[history.get_stream()];
  // The run starts with an on-time frame. A later loss does not end it, but a smaller frame does.
  std::size_t run_start = first_frame;
  std::size_t frame = first_frame;
  for (; frame < end_frame && frame - run_start < kFullBitrateFrameCount; ++frame) {
    const bool is_on_time = history.is_on_time(frame);
    const std::size_t size =
        is_on_time ? history.find_delivery(frame)->size : end.frame_sizes[frame];
    if (size < voice.frame_size || (frame == run_start && !is_on_time)) run_start = frame + 1;
  }
  const RunTime time = end.submit_times[std::min(run_start, end_frame - 1)];
  context.summary.distributions["full_bitrate_ms"].add(history.make_sample(
      time - failure_time, failure_time, frame - run_start < kFullBitrateFrameCount));
}

}  // namespace roamlink::sim
