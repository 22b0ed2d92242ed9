#include "sim/report/json_report.h"

#include <cmath>

namespace roamlink::sim {
namespace {

double round_value(double value) { return std::round(value * 1e4) / 1e4; }

Json format_sent_bytes(const World& world, const RunRecord& record) {
  const MeasurementSettings& measurement = world.scenario.measurement;
  constexpr std::array<std::string_view, 4> kPhaseNames = {"warm_up", "steady", "fault", "after"};
  const std::array phase_ends = {measurement.steady_start, measurement.fault_time,
                                 measurement.fault_time + measurement.window};
  std::array<ClassBytes, kPhaseNames.size()> phase_bytes{};
  for (const RegionRecord& region : record.regions) {
    for (std::size_t bucket = 0; bucket < region.sent_traffic.size(); ++bucket) {
      const RunTime time = static_cast<int>(bucket) * kBucketLength;
      ClassBytes& bytes =
          phase_bytes[std::ranges::upper_bound(phase_ends, time) - phase_ends.begin()];
      std::ranges::transform(bytes, region.sent_traffic[bucket], bytes.begin(), std::plus<>());
    }
  }
  Json json;
  for (std::size_t phase = 0; phase < kPhaseNames.size(); ++phase) {
    for (std::size_t index = 0; index < kTrafficClassNames.size(); ++index) {
      json[kPhaseNames[phase]][kTrafficClassNames[index]] = phase_bytes[phase][index];
    }
  }
  return json;
}

Json format_drops(const RunRecord& record) {
  Json json = Json::object();
  for (std::size_t cause = 0; cause < kDropCauseNames.size(); ++cause) {
    for (std::size_t index = 0; index < kTrafficClassNames.size(); ++index) {
      std::uint64_t count = 0;
      for (const RegionRecord& region : record.regions) count += region.drop_counts[cause][index];
      if (count > 0) json[kDropCauseNames[cause]][kTrafficClassNames[index]] = count;
    }
  }
  return json;
}

}  // namespace

Json format_distribution(const Distribution& distribution) {
  Json json = {
      {"count", distribution.get_count()}, {"p50", nullptr}, {"p99", nullptr}, {"max", nullptr}};
  if (distribution.get_count() == 0) return json;
  json["p50"] = round_value(distribution.get_percentile(0.5));
  json["p99"] = round_value(distribution.get_percentile(0.99));
  json["max"] = round_value(distribution.get_percentile(1));
  const auto lower_bound_count =
      std::ranges::count(distribution.get_samples(), true, &Sample::is_lower_bound);
  if (lower_bound_count > 0) json["lower_bound_count"] = lower_bound_count;
  return json;
}

Json format_summary_json(const World& world, const RunRecord& record, const Summary& summary) {
  Json json = {{"event", "summary"}, {"scenario", world.scenario.name}, {"seed", world.seed}};
  for (const auto& [name, distribution] : summary.distributions)
    json[name] = format_distribution(distribution);
  for (const char* name :
       {"on_time_ratio", "air_byte_ratio", "check_bits_per_s", "file_link_utilization"}) {
    json[name] = nullptr;
  }
  for (const auto& [name, value] : summary.scalars) json[name] = round_value(value);
  json["streams"] = summary.stream_counts;
  json["counts"] = summary.counts;
  json["sent_bytes"] = format_sent_bytes(world, record);
  json["dropped_datagrams"] = format_drops(record);
  json.update(format_violation_counts(summary.violations));
  return json;
}

Json format_violation_counts(const ViolationLog& violations) {
  Json by_invariant = Json::object();
  Json by_check = Json::object();
  for (std::size_t index = 0; index < kChecks.size(); ++index) {
    const std::uint64_t count = violations.get_count(static_cast<Check>(index));
    const std::string invariant(kChecks[index].invariant);
    by_invariant[invariant] = by_invariant.value(invariant, std::uint64_t{0}) + count;
    if (count > 0) by_check[kChecks[index].name] = count;
  }
  return {{"violations", by_invariant}, {"violations_by_check", by_check}};
}

Json format_violation_json(const World& world, const Violation& violation) {
  const CheckInfo& check = kChecks[static_cast<std::size_t>(violation.check)];
  Json phones = Json::array();
  for (const Index phone : {violation.first_phone, violation.second_phone}) {
    if (phone != kNoIndex) phones.push_back(world.phones[phone].name);
  }
  return {{"event", "violation"},
          {"seed", world.seed},
          {"invariant", check.invariant},
          {"check", check.name},
          {"time_s", round_value(to_seconds(violation.time))},
          {"phones", phones},
          {"detail", violation.detail}};
}

}  // namespace roamlink::sim
