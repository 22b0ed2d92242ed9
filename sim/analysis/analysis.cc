#include "sim/analysis/analysis.h"

#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {

namespace {

void add_observer_counts(const World& world, const ObserverRecord& observer, Summary& summary) {
  const MeasurementSettings& measurement = world.scenario.measurement;
  const std::array phase_ends = {measurement.steady_start, measurement.fault_time,
                                 measurement.fault_time + measurement.window};
  for (std::size_t bucket = 0; bucket < observer.sent_traffic.size(); ++bucket) {
    const RunTime time = static_cast<int>(bucket) * kBucketLength;
    ClassBytes& bytes =
        summary.sent_bytes[std::ranges::upper_bound(phase_ends, time) - phase_ends.begin()];
    std::ranges::transform(bytes, observer.sent_traffic[bucket], bytes.begin(), std::plus<>());
  }
  add_counts(summary.drop_counts, observer.drop_counts);
  summary.violations.merge(observer.violations);
}

}  // namespace

Summary analyze_run(const World& world, const RunRecord& record) {
  Summary summary{.run_count = 1};
  for (const char* name : {"file_link_utilization", "on_time_ratio", "on_time_ratio_steady",
                           "mean_frame_size", "mean_frame_size_steady"}) {
    summary.ratios[name];
  }
  for (const char* name :
       {"audio_gap_ms", "audio_gap_talking_ms", "audio_gap_starting_ms", "impaired_span_ms",
        "impaired_span_talking_ms", "impaired_span_starting_ms", "lost_frame_count",
        "gap_recovery_ms", "file_stall_ms", "reattach_ms", "reattach_talking_ms",
        "check_link_share", "move_bytes", "registration_ms", "registration_new_address_ms",
        "registration_removal_ms", "redundancy_ms", "call_setup_ms"}) {
    summary.distributions[name];
  }
  for (const ObserverRecord& observer : record.observers)
    add_observer_counts(world, observer, summary);

  const ConnectionDirectory connections(record);
  const VoiceDemand demand(world, record);
  const VoiceIncidentIndex incidents(record, connections);
  const AnalysisContext context{world, record, connections, demand, incidents, summary};
  FrameTotals totals;
  for (Index stream = 0; stream < world.get_stream_count(); ++stream) {
    const StreamHistory history(world, record, stream);
    measure_frames(context, history, measure_stream(context, history), totals);
    measure_redundancy(context, history);
    measure_pathless_frames(context, history);
    check_audio(context, history);
    check_call(context, history);
  }
  measure_full_links(context, totals);
  measure_moves(context);
  measure_phone_traffic(context, totals);
  measure_shared_links(context);
  measure_files(context);
  measure_registrations(context);
  measure_resources(context);
  measure_costs(context);
  check_transfers(context);
  check_lookups(context);

  for (auto& [name, distribution] : summary.distributions) distribution.sort();
  return summary;
}

}  // namespace roamlink::sim
