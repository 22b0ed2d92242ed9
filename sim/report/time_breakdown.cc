#include "sim/report/time_breakdown.h"

#include <fmt/format.h>

#include <numeric>

#include "sim/analysis/stream_history.h"
#include "sim/analysis/voice_incident_index.h"

namespace roamlink::sim {
namespace {

constexpr std::array<std::string_view, 8> kPhaseMetrics = {
    "audio_gap_talking_ms", "gap_recovery_ms", "impaired_span_talking_ms",    "reattach_talking_ms",
    "redundancy_ms",        "call_setup_ms",   "registration_new_address_ms", "file_stall_ms"};
/// A frame may wait this long for the other frames of its packet.
constexpr Duration kMaxPackingDelay = 2 * kFrameInterval;
/// A shorter queue is a burst, and does not count as the cause of a lost frame.
constexpr Duration kMinCausalQueueDelay = 15ms;

using Totals = std::map<std::string_view, double>;

/// Lists the largest first, each divided by `divisor`.
std::string format_totals(const Totals& totals, double divisor, std::string_view unit) {
  std::vector<std::pair<std::string_view, double>> entries(totals.begin(), totals.end());
  std::ranges::stable_sort(entries, std::greater(), [](const auto& each) { return each.second; });
  std::vector<std::string> fields;
  fields.reserve(entries.size());
  for (const auto& [name, value] : entries)
    fields.push_back(fmt::format("{} {:.1f}{}", name, value / divisor, unit));
  return fields.empty() ? "none" : fmt::format("{}", fmt::join(fields, ", "));
}

std::size_t count_frames(const Sample& gap) {
  return static_cast<std::size_t>(gap.value / to_milliseconds(kFrameInterval));
}

class TimeBreakdown {
 public:
  TimeBreakdown(const World& world, const RunRecord& record)
      : world_(world), record_(record), incidents_(record, ConnectionDirectory(record)) {}

  /// Adds the milliseconds of the gap of `sample` to `totals`, by the cause of each lost frame.
  void add_gap_causes(const Sample& sample, Totals& totals) const {
    const StreamHistory history(world_, record_, find_stream(sample));
    const std::size_t first_frame = history.find_frame(sample.time);
    for (std::size_t frame = first_frame; frame < first_frame + count_frames(sample); ++frame)
      totals[find_loss_cause(history, frame)] += to_milliseconds(kFrameInterval);
  }

  /// Adds the delay of the frame that ends the gap of `sample` to `totals`, by its parts. Returns
  /// whether there is such a frame.
  bool add_frame_delay(const Sample& sample, Totals& totals) const {
    const StreamHistory history(world_, record_, find_stream(sample));
    const DeliveredFrame* delivery = history.find_delivery(history.find_frame(sample.time));
    if (delivery == nullptr || delivery->index >= history.get_submit_times().size()) return false;
    const TruePath* path = history.find_carrier(delivery->index);
    if (path == nullptr) return false;
    const auto [uplink, downlink] =
        get_queue_delays(history, *path, history.get_submit_times()[delivery->index]);
    totals["propagation"] += to_milliseconds(path->delay);
    totals["shared_queues"] += to_milliseconds(uplink + downlink);
    totals["packing_jitter_relay_and_cpu"] +=
        to_milliseconds(delivery->delay - path->delay - uplink - downlink);
    return true;
  }

  /// Adds the bytes, by class, that the queues on the path were offered in the gap of `sample`.
  void add_queue_traffic(const Sample& sample, Totals& totals) const {
    const StreamHistory history(world_, record_, find_stream(sample));
    const std::size_t first_frame = history.find_frame(sample.time);
    for (std::size_t frame = first_frame; frame < first_frame + count_frames(sample); ++frame) {
      const RunTime time = history.get_submit_times()[frame];
      const TruePath* path = history.find_carrier(frame);
      if (path == nullptr) continue;
      for (const Direction direction : kDirections) {
        const Index link = find_shared_link(history, *path, direction, time);
        if (get_queue_delay(link, direction, time) >= kMinCausalQueueDelay)
          add_offered_bytes(link, direction, get_bucket(time), totals);
      }
    }
  }

 private:
  void add_offered_bytes(Index link, Direction direction, std::size_t bucket,
                         Totals& totals) const {
    const TrafficSeries& series = record_.shared_traffic[link][to_underlying(direction)];
    const TrafficSeries& copies = record_.shared_copy_traffic[link][to_underlying(direction)];
    if (bucket >= series.size()) return;
    for (std::size_t index = 0; index < kTrafficClassNames.size(); ++index)
      totals[kTrafficClassNames[index]] += static_cast<double>(series[bucket][index]);
    if (bucket >= copies.size()) return;
    totals["copy"] += static_cast<double>(copies[bucket].front());
    totals["voice"] -= static_cast<double>(copies[bucket].front());
  }

  [[nodiscard]] Index find_stream(const Sample& sample) const {
    Index found = kNoIndex;
    for (const Index call : world_.phones[sample.sender].calls) {
      const Index stream = 2 * call + (world_.calls[call].source == sample.sender ? 0 : 1);
      if (world_.get_receiver(stream) != sample.receiver) continue;
      if (found == kNoIndex ||
          std::ranges::binary_search(record_.call_ends[stream].submit_times, sample.time))
        found = stream;
    }
    return found;
  }

  [[nodiscard]] Index find_shared_link(const StreamHistory& history, const TruePath& path,
                                       Direction direction, RunTime time) const {
    if (path.kind == PathKind::kLocal) return kNoIndex;
    const bool is_uplink = direction == Direction::kUplink;
    const Phone& phone = world_.phones[is_uplink ? history.get_sender() : history.get_receiver()];
    const LinkId link = is_uplink ? path.sender.link : path.receiver.link;
    return phone.links[to_underlying(link)].get_epoch(time).shared_link;
  }

  /// Integrates the offered bytes, which are taken to arrive evenly within each bucket.
  [[nodiscard]] Duration get_queue_delay(Index link, Direction direction, RunTime time) const {
    if (link == kNoIndex) return {};
    const SharedLink& shared_link = world_.shared_links[link];
    const TrafficSeries& series = record_.shared_traffic[link][to_underlying(direction)];
    const Duration limit = world_.scenario.link_profiles[shared_link.profile].queue_limit;
    Duration delay{};
    for (RunTime start{}; start < time; start += kBucketLength) {
      const ClassBytes bytes =
          get_bucket(start) < series.size() ? series[get_bucket(start)] : ClassBytes{};
      const double load = 8 * static_cast<double>(std::reduce(bytes.begin(), bytes.end())) /
                          shared_link.get_capacity_bits(direction, {start, start + kBucketLength});
      delay = std::clamp(delay + scale_duration(std::min(kBucketLength, time - start), load - 1),
                         Duration{}, limit);
    }
    return delay;
  }

  [[nodiscard]] std::array<Duration, 2> get_queue_delays(const StreamHistory& history,
                                                         const TruePath& path, RunTime time) const {
    std::array<Duration, 2> delays{};
    for (const Direction direction : kDirections) {
      delays[to_underlying(direction)] =
          get_queue_delay(find_shared_link(history, path, direction, time), direction, time);
    }
    return delays;
  }

  [[nodiscard]] std::string_view find_loss_cause(const StreamHistory& history,
                                                 std::size_t frame) const {
    const RunTime time = history.get_submit_times()[frame];
    const TruePath* path = history.find_carrier(frame);
    if (path == nullptr) return "no_feasible_path";
    const auto incidents = incidents_.list_incidents(history.get_sender(), history.get_receiver(),
                                                     {time, time + kMaxPackingDelay});
    const auto [uplink, downlink] = get_queue_delays(history, *path, time);
    const Duration slack = world_.scenario.voice.deadline - path->delay;
    if (uplink + downlink >= std::max(kMinCausalQueueDelay, slack - kMaxPackingDelay))
      return uplink > downlink ? "uplink_queue" : "downlink_queue";
    const auto& refusal_times = record_.call_ends[history.get_stream()].refusal_times;
    const auto next_refusal = std::ranges::upper_bound(refusal_times, time);
    if (next_refusal != refusal_times.begin() &&
        history.find_delivery(history.find_frame(*std::prev(next_refusal))) ==
            history.find_delivery(frame)) {
      return "refused";
    }
    for (const VoiceIncident& incident : incidents) {
      if (incident.cause) return kDropCauseNames[to_underlying(*incident.cause)];
    }
    return incidents.empty() ? "sender_or_receiver" : "slow_path";
  }

  const World& world_;
  const RunRecord& record_;
  VoiceIncidentIndex incidents_;
};

const Distribution* find_samples(const Summary& summary, std::string_view name) {
  const auto entry = summary.distributions.find(name);
  const bool has_samples = entry != summary.distributions.end() && entry->second.get_count() > 0;
  return has_samples ? &entry->second : nullptr;
}

void append_percentiles(const Summary& summary, std::string_view name, int precision,
                        std::vector<std::string>& lines) {
  const Distribution* samples = find_samples(summary, name);
  if (samples == nullptr) return;
  lines.push_back(fmt::format("{:28}{:8}", name, samples->get_count()));
  for (const double share : {0.5, 0.9, 0.99, 1.0})
    lines.back() += fmt::format("{:8.{}f}", samples->get_percentile(share), precision);
}

}  // namespace

std::vector<std::string> format_time_breakdown(const World& world, const RunRecord& record,
                                               const Summary& summary) {
  std::vector<std::string> lines{
      fmt::format("{:28}{:>8}{:>8}{:>8}{:>8}{:>8}", "", "count", "p50", "p90", "p99", "last")};
  for (const std::string_view name : kPhaseMetrics) append_percentiles(summary, name, 0, lines);
  for (const std::string_view name :
       {"phone_cores", "relay_cores", "registry_cores", "shared_link_load"})
    append_percentiles(summary, name, 3, lines);
  const Distribution* distribution = find_samples(summary, kPhaseMetrics.front());
  if (distribution == nullptr) return lines;

  const TimeBreakdown breakdown(world, record);
  const std::span<const Sample> gaps = distribution->get_samples();
  const std::size_t typical_count = gaps.size() - gaps.size() / 10;
  const std::size_t slowest_count = (gaps.size() + 99) / 100;
  const auto append_causes = [&](std::string_view title, std::span<const Sample> samples) {
    Totals causes;
    for (const Sample& gap : samples) breakdown.add_gap_causes(gap, causes);
    lines.push_back(fmt::format("{}: {}", title,
                                format_totals(causes, static_cast<double>(samples.size()), " ms")));
  };
  append_causes("mean gap up to the p90", gaps.first(typical_count));
  Totals delays;
  const auto frame_count = std::ranges::count_if(gaps.first(typical_count), [&](const Sample& gap) {
    return gap.value > 0 && breakdown.add_frame_delay(gap, delays);
  });
  lines.push_back("mean delay of the frame that ends such a gap: " +
                  format_totals(delays, static_cast<double>(frame_count), " ms"));
  append_causes("mean gap beyond the p90", gaps.subspan(typical_count));
  append_causes("mean gap in the slowest 1%", gaps.last(slowest_count));
  Totals traffic;
  for (const Sample& gap : gaps.last(slowest_count)) breakdown.add_queue_traffic(gap, traffic);
  double byte_count = 0;
  for (const auto& [name, count] : traffic) byte_count += count;
  lines.push_back("bytes offered to the queues in those gaps: " +
                  format_totals(traffic, byte_count / 100, "%"));
  for (const Sample& gap : gaps.last(slowest_count)) {
    append_causes(fmt::format("  {:.0f} ms from {:.3f} s, {},{} (regions {}, {})", gap.value,
                              to_seconds(gap.time), world.phones[gap.sender].name,
                              world.phones[gap.receiver].name, world.phones[gap.sender].region,
                              world.phones[gap.receiver].region),
                  {&gap, 1});
  }
  return lines;
}

}  // namespace roamlink::sim
