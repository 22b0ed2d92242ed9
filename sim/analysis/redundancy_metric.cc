#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

struct Sightings {
  std::span<const PathSighting> packets;
  std::span<const PathSighting> proofs;
};

/// Returns the earliest time at which the sender can have a lease that covers `path`: when the
/// answer to the first packet that arrived over it can be back, or when a relay has the proof of
/// the receiver's address. A relay lease covers every link of the sender.
RunTime estimate_lease_time(const TruePath& path, const Sightings& sightings) {
  const auto proof =
      std::ranges::find(sightings.proofs, path.receiver, &PathSighting::receiver_end);
  if (path.kind != PathKind::kLocal && proof != sightings.proofs.end()) return proof->time;
  for (const PathSighting& sighting : sightings.packets) {
    const bool is_same_kind =
        (sighting.kind == PathKind::kLocal) == (path.kind == PathKind::kLocal);
    if (is_same_kind && sighting.receiver_end == path.receiver &&
        (sighting.kind == PathKind::kRelayed || sighting.sender_end == path.sender)) {
      return sighting.time + path.return_delay;
    }
  }
  return kEndOfTime;
}

/// Returns nothing if no two of `paths` are link-disjoint.
std::optional<RunTime> find_redundancy_time(const PathList& paths, const Sightings& sightings) {
  std::optional<RunTime> earliest;
  for (std::size_t first = 0; first < paths.size(); ++first) {
    for (std::size_t second = 0; second < first; ++second) {
      if (!paths[first].is_link_disjoint(paths[second])) continue;
      earliest = std::min(earliest.value_or(kEndOfTime),
                          std::max(estimate_lease_time(paths[first], sightings),
                                   estimate_lease_time(paths[second], sightings)));
    }
  }
  return earliest;
}

}  // namespace

void measure_redundancy(const AnalysisContext& context, const StreamHistory& history) {
  const Call& call = context.world.calls[history.get_stream() / 2];
  const Interval call_interval{call.start, std::min(call.end, context.world.scenario.duration)};
  const Sightings sightings{
      context.connections.get_sightings(history.get_sender(), history.get_receiver()),
      context.connections.get_sightings(kNoIndex, history.get_receiver())};
  Distribution& distribution = context.summary.distributions["redundancy_ms"];

  bool was_redundant = false;
  std::optional<Interval> wait;
  const auto finish_wait = [&](bool is_lower_bound) {
    if (wait)
      distribution.add(history.make_sample(wait->get_length(), wait->start, is_lower_bound));
    wait.reset();
  };
  for (const PathPeriod& period : history.get_periods()) {
    if (!period.interval.overlaps(call_interval)) continue;
    const RunTime start = std::max(period.interval.start, call_interval.start);
    const RunTime end = std::min(period.interval.end, call_interval.end);
    const std::optional<RunTime> lease_time = find_redundancy_time(period.paths, sightings);
    if (!lease_time) finish_wait(true);
    if (lease_time && !was_redundant && context.get_fault_window().contains(start))
      wait = {start, start};
    was_redundant = lease_time.has_value();
    if (!wait) continue;
    wait->end = std::clamp(*lease_time, start, end);
    if (*lease_time < end) finish_wait(false);
  }
  finish_wait(true);
}

}  // namespace roamlink::sim
