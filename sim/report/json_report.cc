#include "sim/report/json_report.h"

#include <cmath>

namespace roamlink::sim {
namespace {

double round_value(double value) { return std::round(value * 1e4) / 1e4; }

/// Leaves out zeros.
Json format_class_table(std::span<const std::string_view> row_names,
                        std::span<const ClassBytes> rows) {
  Json json = Json::object();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    for (std::size_t index = 0; index < kTrafficClassNames.size(); ++index) {
      if (rows[row][index] > 0) json[row_names[row]][kTrafficClassNames[index]] = rows[row][index];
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
  json["min"] = round_value(distribution.get_samples().front().value);
  json["mean"] = round_value(distribution.get_mean());
  const auto lower_bound_count =
      std::ranges::count(distribution.get_samples(), true, &Sample::is_lower_bound);
  if (lower_bound_count > 0) json["lower_bound_count"] = lower_bound_count;
  return json;
}

Json format_summary_json(const World& world, const Summary& summary) {
  Json json = {{"event", "summary"}, {"scenario", world.scenario.name}, {"seed", world.seed}};
  for (const auto& [name, distribution] : summary.distributions)
    json[name] = format_distribution(distribution);
  for (const auto& [name, ratio] : summary.ratios) {
    const std::optional<double> value = summary.find_ratio(name);
    json[name] = value ? Json(round_value(*value)) : Json();
  }
  json["streams"] = summary.stream_counts;
  json["counts"] = summary.counts;
  json["sent_bytes"] = format_class_table(kPhaseNames, summary.sent_bytes);
  json["dropped_datagrams"] = format_class_table(kDropCauseNames, summary.drop_counts);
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
