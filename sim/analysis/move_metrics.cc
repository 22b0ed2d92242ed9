#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

constexpr Duration kMoveTime = 2s;
/// The number of calls of the phones in `move_bytes_six_silent_calls`.
constexpr std::size_t kReferenceCallCount = 6;

/// A link of a phone that works with a new address from `time` on.
struct Move {
  Index phone = 0;
  LinkId link{};
  RunTime time{};
};

std::vector<Move> list_moves(const AnalysisContext& context, Index phone) {
  std::vector<Move> moves;
  const std::vector<Link>& links = context.world.phones[phone].links;
  for (std::size_t link = 0; link < links.size(); ++link) {
    const LinkEpoch* previous = nullptr;
    for (const LinkEpoch& epoch : links[link].epochs) {
      if (!epoch.is_working()) continue;
      if (previous != nullptr && previous->addresses != epoch.addresses &&
          context.get_fault_window().contains(epoch.start)) {
        moves.push_back({phone, static_cast<LinkId>(link), epoch.start});
      }
      previous = &epoch;
    }
  }
  return moves;
}

/// Returns the control bytes that `phone` sent in `interval`, less its steady rate.
double count_extra_bytes(const AnalysisContext& context, Index phone, const Interval& interval) {
  const auto count_bytes = [&](const Interval& part) {
    double bytes = 0;
    for (const TrafficSample& sample : context.record.phones[phone].traffic) {
      if (sample.bucket >= get_bucket(part.start) && sample.bucket < get_bucket(part.end)) {
        bytes += sample.control_bytes;
      }
    }
    return bytes;
  };
  const Interval steady = context.get_steady_window();
  const double steady_rate =
      steady.end > steady.start ? count_bytes(steady) / to_seconds(steady.get_length()) : 0;
  return count_bytes(interval) - steady_rate * to_seconds(interval.get_length());
}

bool has_only_silent_calls(const AnalysisContext& context, Index phone, const Interval& interval) {
  const Phone& phone_data = context.world.phones[phone];
  return phone_data.transfers.empty() && std::ranges::none_of(phone_data.calls, [&](Index call) {
           return context.world.calls[call].start >= interval.start ||
                  context.record.call_ends[2 * call].has_frame(interval) ||
                  context.record.call_ends[2 * call + 1].has_frame(interval);
         });
}

/// Returns when the last peer that the topology lets `move.link` reach directly got a packet so.
/// Only the peers with such a path at `end_time` count.
RunTime find_direct_paths_time(const AnalysisContext& context, const Move& move, RunTime end_time) {
  const auto is_direct = [&](PathKind kind, const PathEnd& end) {
    return kind == PathKind::kDirect && end.link == move.link;
  };
  RunTime latest = move.time;
  for (const Index index : context.world.phones[move.phone].calls) {
    const Call& call = context.world.calls[index];
    const Index peer = call.source == move.phone ? call.target : call.source;
    if (call.start > move.time || call.end < end_time ||
        std::ranges::none_of(
            list_paths(context.world, move.phone, peer, end_time),
            [&](const TruePath& path) { return is_direct(path.kind, path.sender); })) {
      continue;
    }
    const auto sightings = context.connections.get_sightings(move.phone, peer);
    const auto first = std::ranges::find_if(sightings, [&](const PathSighting& sighting) {
      return sighting.time >= move.time && is_direct(sighting.kind, sighting.sender_end);
    });
    latest = std::max(latest, first == sightings.end() ? kEndOfTime : first->time);
  }
  return latest;
}

void measure_move(const AnalysisContext& context, const Move& move) {
  const RunTime window_end = context.get_fault_window().end;
  const Interval interval{move.time, move.time + kMoveTime};
  if (interval.end > window_end) return;
  const RunTime direct_time = find_direct_paths_time(context, move, window_end);
  const Interval total_interval{move.time, std::clamp(direct_time, interval.end, window_end)};
  const Sample sample{count_extra_bytes(context, move.phone, interval), move.phone, kNoIndex,
                      move.time};
  const Sample total{count_extra_bytes(context, move.phone, total_interval), move.phone, kNoIndex,
                     move.time, direct_time > window_end};
  auto& distributions = context.summary.distributions;
  distributions["move_bytes"].add(sample);
  distributions["move_bytes_until_direct"].add(total);
  if (context.world.phones[move.phone].calls.size() == kReferenceCallCount &&
      has_only_silent_calls(context, move.phone, interval)) {
    distributions["move_bytes_six_silent_calls"].add(sample);
  }
}

}  // namespace

void measure_moves(const AnalysisContext& context) {
  for (Index phone = 0; phone < context.world.phones.size(); ++phone) {
    for (const Move& move : list_moves(context, phone)) measure_move(context, move);
  }
}

}  // namespace roamlink::sim
