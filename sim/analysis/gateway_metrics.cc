#include "sim/analysis/analysis_steps.h"
#include "sim/world/gateway_reachability.h"

namespace roamlink::sim {
namespace {

/// A stream counts with 300 ms of frames, and is audible if this share of them is on time.
constexpr std::size_t kMinFrameCount = 15;
constexpr double kMinAudibleRatio = 0.9;

/// Counts a subset of the frames of one stream.
struct FrameTally {
  std::size_t frame_count = 0;
  std::size_t on_time_count = 0;
  std::size_t gap_frame_count = 0;
  std::size_t longest_gap_frame_count = 0;
  RunTime longest_gap_end{};

  void add_frame(bool is_on_time, RunTime submit_time) {
    ++frame_count;
    on_time_count += is_on_time ? 1 : 0;
    gap_frame_count = is_on_time ? 0 : gap_frame_count + 1;
    if (gap_frame_count <= longest_gap_frame_count) return;
    longest_gap_frame_count = gap_frame_count;
    longest_gap_end = submit_time + kFrameInterval;
  }
};

void count_stream(const FrameTally& tally, const std::string& prefix, Summary& summary) {
  summary.counts[prefix + "_frames"] += tally.frame_count;
  summary.counts[prefix + "_on_time_frames"] += tally.on_time_count;
  if (tally.frame_count < kMinFrameCount) return;
  const double ratio =
      static_cast<double>(tally.on_time_count) / static_cast<double>(tally.frame_count);
  ++summary.counts[prefix + "_talking_streams"];
  summary.counts[prefix + "_audible_streams"] += ratio >= kMinAudibleRatio ? 1 : 0;
}

}  // namespace

void measure_pathless_frames(const AnalysisContext& context, const StreamHistory& history) {
  const Interval window = context.get_fault_window();
  const bool is_established = context.world.calls[history.get_stream() / 2].start < window.start;
  FrameTally pathless;
  FrameTally forwardable;
  const std::size_t end_frame = history.find_frame(window.end);
  for (std::size_t frame = history.find_frame(window.start); frame < end_frame; ++frame) {
    const RunTime time = history.get_submit_times()[frame];
    if (!history.get_period(time).paths.empty()) continue;
    pathless.add_frame(history.is_on_time(frame), time);
    const std::optional<GatewayDelays> delays =
        find_gateway_delays(context.world, history.get_sender(), history.get_receiver(), time);
    if (delays && delays->lowest <= kMaxFeasibleDelay) {
      forwardable.add_frame(history.is_on_time(frame), time);
    }
  }
  if (pathless.frame_count == 0) return;
  count_stream(pathless, "pathless", context.summary);
  count_stream(forwardable, "gateway", context.summary);
  if (!is_established || forwardable.frame_count == 0) return;
  const Duration gap = static_cast<int>(forwardable.longest_gap_frame_count) * kFrameInterval;
  context.summary.distributions["gateway_gap_ms"].add(
      history.make_sample(gap, std::max(forwardable.longest_gap_end - gap, window.start)));
}

}  // namespace roamlink::sim
