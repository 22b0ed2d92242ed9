#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

/// A stream counts in `usable_stream_ratio` with this many frames, and is usable at this ratio.
constexpr double kMinJudgedFrameCount = 15;
constexpr double kMinUsableRatio = 0.95;
/// A link counts in `full_link_voice_share` if it is full for this long.
constexpr Duration kMinFullTime = 1s;

/// The frames of one stream in one window.
struct WindowTally {
  Ratio on_time;  ///< Of the frames submitted while a feasible path existed.
  double srtp_bytes = 0;
};

WindowTally tally_window(const AnalysisContext& context, const StreamHistory& history,
                         const Interval& window) {
  const CallEndRecord& end = context.record.call_ends[history.get_stream()];
  WindowTally tally;
  const std::size_t end_frame = history.find_frame(window.end);
  for (std::size_t frame = history.find_frame(window.start); frame < end_frame; ++frame) {
    // A lost frame is priced in the address family of the next delivered one.
    const DeliveredFrame* delivery = history.find_delivery(frame);
    const AddressFamily family =
        delivery != nullptr ? delivery->path.sender_family : AddressFamily::kIpv4;
    tally.srtp_bytes += static_cast<double>(get_srtp_size(end.frame_sizes[frame], family));
    if (history.get_period(end.submit_times[frame]).paths.empty()) continue;
    tally.on_time.add({history.is_on_time(frame) ? 1.0 : 0.0, 1});
  }
  return tally;
}

/// Returns the sizes of the on-time frames submitted in `window`, over their number.
Ratio sum_frame_sizes(const AnalysisContext& context, const StreamHistory& history,
                      const Interval& window, bool includes_local_paths) {
  const CallEndRecord& end = context.record.call_ends[history.get_stream()];
  Ratio sizes;
  for (const DeliveredFrame& frame : history.get_deliveries()) {
    if (history.is_on_time(frame.index) && window.contains(end.submit_times[frame.index]) &&
        (includes_local_paths || frame.path.kind != PathKind::kLocal)) {
      sizes.add({static_cast<double>(frame.size), 1});
    }
  }
  return sizes;
}

void measure_frame_sizes(const AnalysisContext& context, const StreamHistory& history) {
  context.summary.ratios["mean_frame_size_steady"].add(
      sum_frame_sizes(context, history, context.get_steady_window(), true));
  const Interval window = context.get_fault_window();
  const std::vector<RunTime> failures = history.list_failures(window);
  if (failures.empty()) return;
  context.summary.ratios["mean_frame_size"].add(
      sum_frame_sizes(context, history, {failures.front(), window.end}, false));
}

void measure_deliveries(const AnalysisContext& context, const StreamHistory& history) {
  const CallEndRecord& end = context.record.call_ends[history.get_stream()];
  Ratio& fault_share = context.summary.ratios["relayed_frame_share"];
  Ratio& steady_share = context.summary.ratios["relayed_frame_share_steady"];
  std::uint64_t& late_count = context.summary.counts["frames_past_deadline"];
  for (const DeliveredFrame& frame : history.get_deliveries()) {
    if (frame.delay > context.world.scenario.voice.deadline) ++late_count;
    const Ratio share{frame.path.kind == PathKind::kRelayed ? 1.0 : 0.0, 1};
    const RunTime time = end.submit_times[frame.index];
    if (context.get_fault_window().contains(time)) fault_share.add(share);
    if (context.get_steady_window().contains(time)) steady_share.add(share);
  }
  context.summary.counts["closed_call_ends"] += static_cast<std::uint64_t>(
      std::ranges::count_if(end.closures, [&](const CallClosure& closure) {
        return closure.connect_time != kEndOfTime &&
               closure.time < context.world.calls[history.get_stream() / 2].end;
      }));
}

/// Returns whether any frame of the fault window crossed a full link.
bool add_full_queue_bytes(const AnalysisContext& context, const StreamHistory& history,
                          FrameTotals& totals) {
  const CallEndRecord& end = context.record.call_ends[history.get_stream()];
  const Interval window = context.get_fault_window();
  bool crosses_full_link = false;
  const std::size_t end_frame = history.find_frame(window.end);
  for (std::size_t frame = history.find_frame(window.start); frame < end_frame; ++frame) {
    const TruePath* path = history.find_carrier(frame);
    if (path == nullptr) continue;
    const RunTime time = end.submit_times[frame];
    for (const LinkQueue& queue : context.demand.list_queues(history, *path, time)) {
      if (!context.demand.is_full(queue, get_bucket(time))) continue;
      crosses_full_link = true;
      if (!history.is_on_time(frame)) continue;
      totals.full_queue_bytes[queue] += static_cast<double>(
          get_srtp_size(history.find_delivery(frame)->size, AddressFamily::kIpv4));
    }
  }
  return crosses_full_link;
}

}  // namespace

void measure_frames(const AnalysisContext& context, const StreamHistory& history,
                    const std::string& class_name, FrameTotals& totals) {
  Summary& summary = context.summary;
  const WindowTally steady = tally_window(context, history, context.get_steady_window());
  summary.ratios["on_time_ratio_steady"].add(steady.on_time);
  totals.steady_srtp_bytes += steady.srtp_bytes;
  if (context.world.scenario.voice.is_elastic()) measure_frame_sizes(context, history);
  measure_deliveries(context, history);

  const Interval window = context.get_fault_window();
  const auto [on_time, srtp_bytes] = tally_window(context, history, window);
  totals.srtp_bytes += srtp_bytes;
  if (on_time.denominator == 0) return;
  summary.ratios["on_time_ratio"].add(on_time);
  summary.ratios["on_time_ratio_" + (class_name.starts_with("excluded") ? "excluded" : class_name)]
      .add(on_time);

  const auto add_overlapping_class = [&](const std::string& name) {
    ++summary.counts[name + "_streams"];
    summary.ratios["on_time_ratio_" + name].add(on_time);
  };
  const auto refusal_count =
      std::ranges::count_if(context.record.call_ends[history.get_stream()].refusal_times,
                            [&](RunTime time) { return window.contains(time); });
  summary.counts["refused_talkspurts"] += static_cast<std::uint64_t>(refusal_count);
  const bool crosses_full_link = add_full_queue_bytes(context, history, totals);
  if (refusal_count > 0) add_overlapping_class("refused");
  if (crosses_full_link) add_overlapping_class("full_link");
  if (context.world.calls[history.get_stream() / 2].is_emergency)
    add_overlapping_class("emergency");

  if (on_time.denominator < kMinJudgedFrameCount) return;
  const Ratio usable{on_time.numerator >= kMinUsableRatio * on_time.denominator ? 1.0 : 0.0, 1};
  summary.ratios["usable_stream_ratio"].add(usable);
  if (crosses_full_link) summary.ratios["usable_stream_ratio_full_link"].add(usable);
}

void measure_full_links(const AnalysisContext& context, const FrameTotals& totals) {
  const Interval window = context.get_fault_window();
  for (const LinkQueue& queue : context.demand.list_used_queues()) {
    Duration full_time{};
    double capacity_bits = 0;
    for (std::size_t bucket = get_bucket(window.start); bucket < get_bucket(window.end); ++bucket) {
      if (!context.demand.is_full(queue, bucket)) continue;
      full_time += kBucketLength;
      capacity_bits += context.demand.get_capacity_bits(queue, bucket);
    }
    if (full_time < kMinFullTime || capacity_bits == 0) continue;
    const auto entry = totals.full_queue_bytes.find(queue);
    const double bytes = entry == totals.full_queue_bytes.end() ? 0 : entry->second;
    context.summary.distributions["full_link_voice_share"].add({8 * bytes / capacity_bits});
  }
}

}  // namespace roamlink::sim
