#pragma once

#include "sim/analysis/connection_directory.h"
#include "sim/analysis/stream_history.h"
#include "sim/analysis/voice_demand.h"
#include "sim/analysis/voice_incident_index.h"

// The steps of `analyze_run`.

namespace roamlink::sim {

struct AnalysisContext {
  const World& world;
  const RunRecord& record;
  const ConnectionDirectory& connections;
  const VoiceDemand& demand;
  const VoiceIncidentIndex& incidents;
  Summary& summary;

  [[nodiscard]] Interval get_fault_window() const {
    const MeasurementSettings& measurement = world.scenario.measurement;
    return {measurement.fault_time,
            std::min(measurement.fault_time + measurement.window, world.scenario.duration)};
  }
  [[nodiscard]] Interval get_steady_window() const {
    return {world.scenario.measurement.steady_start, world.scenario.measurement.fault_time};
  }
};

/// Sums over all streams, in the fault window unless the name says otherwise.
struct FrameTotals {
  double srtp_bytes = 0;
  double steady_srtp_bytes = 0;
  /// The SRTP bytes of the on-time frames that crossed each queue while it was full.
  std::map<LinkQueue, double> full_queue_bytes;
};

/// Classifies the stream and adds its gap, span, reattach and setup samples. Returns the name of
/// its class.
std::string measure_stream(const AnalysisContext& context, const StreamHistory& history);
/// Adds the longest gap of an established stream, whatever its class.
void measure_longest_gap(const AnalysisContext& context, const StreamHistory& history);
/// Adds the time from `failure_time` until an elastic stream that talks then has its full bitrate.
void measure_bitrate_recovery(const AnalysisContext& context, const StreamHistory& history,
                              RunTime failure_time);
void measure_redundancy(const AnalysisContext& context, const StreamHistory& history);
/// Counts the frames with no feasible path, and those of them that a crew gateway could carry.
void measure_pathless_frames(const AnalysisContext& context, const StreamHistory& history);
/// Adds the stream's frames to the on-time ratios, the frame sizes and `totals`.
void measure_frames(const AnalysisContext& context, const StreamHistory& history,
                    const std::string& class_name, FrameTotals& totals);
void measure_full_links(const AnalysisContext& context, const FrameTotals& totals);
void measure_moves(const AnalysisContext& context);
void measure_phone_traffic(const AnalysisContext& context, const FrameTotals& totals);
void measure_shared_links(const AnalysisContext& context);
void measure_files(const AnalysisContext& context);
void measure_registrations(const AnalysisContext& context);
void measure_resources(const AnalysisContext& context);
/// The CPU time and bytes of the relays in the fault window, and the CPU time of phones.
void measure_costs(const AnalysisContext& context);

/// Returns whether the stream's only paths at `time` end at a NAT mapping of the receiver that
/// changed less than one proof interval before, while that phone neither talked nor listened.
[[nodiscard]] bool has_unnoticed_rebind(const AnalysisContext& context,
                                        const StreamHistory& history, RunTime time);

/// The continuity of audio: P2's 300 ms, unexplained losses and P5's recovery.
void check_audio(const AnalysisContext& context, const StreamHistory& history);
/// The rest of P2 and P5, and the liveness of calls.
void check_call(const AnalysisContext& context, const StreamHistory& history);
/// P3 and the liveness of transfers.
void check_transfers(const AnalysisContext& context);
/// P4 and the liveness of lookups.
void check_lookups(const AnalysisContext& context);

}  // namespace roamlink::sim
