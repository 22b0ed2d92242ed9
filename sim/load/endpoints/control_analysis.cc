#include "sim/load/endpoints/control_analysis.h"

#include <fmt/format.h>

#include <fstream>

#include "platform/state/file_io.h"

namespace roamlink::load {
namespace {

/// The real network carries a direct packet during its modelled hop, which is typically this long.
constexpr Duration kHiddenTransitTime = 20ms;

}  // namespace

ControlAnalysis::ControlAnalysis(const sim::Scenario& scenario)
    : frame_count_(count_control_frames(scenario)),
      server_round_trip_(2 * scenario.pool.core_delay) {}

ControlAnalysis::Frames& ControlAnalysis::get_frames(const ControlStreamId& id) {
  return streams_.try_emplace(id, frame_count_).first->second;
}

void ControlAnalysis::add_record(const ControlRecord& record) {
  for (const ControlStreamId& id : record.streams) get_frames(id);
  for (const ControlArrival& arrival : record.arrivals) {
    get_frames(arrival.stream).at(arrival.sequence) = arrival;
  }
}

Duration ControlAnalysis::get_extra_delay(const ControlArrival& arrival) const {
  if (arrival.stream.kind == ControlKind::kServer) {
    return std::max(arrival.transit_time - server_round_trip_, Duration::zero());
  }
  return arrival.send_lag + std::max(arrival.transit_time - kHiddenTransitTime, Duration::zero());
}

void ControlAnalysis::add_to_summary(sim::Summary& summary) const {
  for (const auto& [id, frames] : streams_) {
    const std::string prefix =
        id.kind == ControlKind::kServer ? "control_server_" : "control_direct_";
    Duration gap{};
    Duration longest_gap{};
    for (const std::optional<ControlArrival>& frame : frames) {
      bool is_on_time = false;
      if (frame) {
        const Duration delay = frame->send_lag + frame->transit_time;
        is_on_time = delay <= kFrameSlack;
        summary.distributions[prefix + "delay_ms"].add({to_milliseconds(delay)});
        summary.distributions["control_send_lag_ms"].add({to_milliseconds(frame->send_lag)});
      }
      summary.ratios[prefix + "loss_ratio"].add({frame ? 0.0 : 1.0, 1});
      summary.ratios[prefix + "on_time_ratio"].add({is_on_time ? 1.0 : 0.0, 1});
      gap = is_on_time ? Duration::zero() : gap + sim::kFrameInterval;
      longest_gap = std::max(longest_gap, gap);
    }
    summary.distributions[prefix + "gap_ms"].add({to_milliseconds(longest_gap)});
  }
}

sim::TraceValues ControlAnalysis::make_delay_trace(ControlKind kind) const {
  sim::TraceValues values;
  for (const auto& [id, frames] : streams_) {
    if (id.kind != kind) continue;
    for (const std::optional<ControlArrival>& frame : frames) {
      if (!frame) continue;
      const auto delay = std::chrono::round<std::chrono::milliseconds>(get_extra_delay(*frame));
      values.insert(values.end(), sim::kFrameInterval / sim::DelayTrace::kInterval,
                    std::min<std::int64_t>(delay.count(), sim::DelayTrace::kMaxDelayMs));
    }
  }
  if (values.empty()) values.push_back(0);
  return values;
}

Result<void> ControlAnalysis::write_delay_traces(const std::filesystem::path& directory) const {
  std::error_code ignored;  // Opening the files reports it.
  std::filesystem::create_directories(directory, ignored);
  for (const auto& [kind, name] : {std::pair(ControlKind::kDirect, "link.txt"),
                                   std::pair(ControlKind::kServer, "server.txt")}) {
    std::ofstream file(directory / name);
    file << fmt::format("{}\n", fmt::join(make_delay_trace(kind), "\n")) << std::flush;
    if (!file) return make_file_error("write", directory / name);
  }
  return {};
}

}  // namespace roamlink::load
