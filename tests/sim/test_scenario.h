#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "sim/analysis/analysis.h"
#include "sim/engine/simulation.h"
#include "sim/report/json_report.h"
#include "sim/scenario/scenario_loader.h"
#include "sim/world/world_builder.h"

namespace roamlink::sim {

using Overrides = std::vector<std::string>;

/// Two phones with Wi-Fi and LTE on clean links, in one call in which both talk all the time.
inline constexpr std::string_view kPairScenario = R"(
duration_s = 20
measurement = { steady_start_s = 5, fault_s = 10 }
voice.talk_share = 1
links.wifi = { kind = "wifi", delay_ms = 5, rate_mbit_s = 20, nat.port_restricted = 1 }
links.lte = { kind = "cellular", delay_ms = 25, rate_mbit_s = 10, nat.port_restricted = 1 }
populations.phone = { count = 2, crew_size = 3, links = ["wifi", "lte"] }
calls.pair = { from = "phone", pairing = "in_order", start_s = 1 }
)";

/// Returns the override that adds a fault on the phones of `kPairScenario`.
inline std::string make_fault(const std::string& name, const std::string& type,
                              const std::string& fields) {
  return "faults." + name + "={type='" + type + "', population='phone', " + fields + "}";
}

template <typename Value>
Value unwrap(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

inline World build_pair_world(const Overrides& overrides, std::uint64_t seed = 1) {
  return unwrap(build_world(unwrap(parse_scenario(kPairScenario, "pair.toml", {overrides})), seed));
}

inline World build_shipped_world(const std::string& name, const LoadOptions& options,
                                 std::uint64_t seed = 1) {
  return unwrap(build_world(
      unwrap(load_scenario(ROAMLINK_SCENARIO_DIRECTORY "/" + name + ".toml", options)), seed));
}

struct TestRun {
  /// Runs `kPairScenario`. `modify_world` may change the world first.
  explicit TestRun(const Overrides& overrides, std::uint64_t seed = 1,
                   const std::function<World(World)>& modify_world = std::identity())
      : world(modify_world(build_pair_world(overrides, seed))),
        record(run_simulation(world, {}).record),
        summary(analyze_run(world, record)) {}

  World world;
  RunRecord record;
  Summary summary;
};

/// `ignored_check` is only for a case that shows one of the README's known issues.
inline std::vector<std::string> list_violations(const World& world, const Summary& summary,
                                                std::optional<Check> ignored_check = std::nullopt) {
  std::vector<std::string> violations;
  for (const Violation& violation : summary.violations.get_examples()) {
    if (violation.check == ignored_check) continue;
    violations.push_back(format_violation_json(world, violation).dump());
  }
  return violations;
}

inline std::vector<double> list_values(const Summary& summary, const std::string& metric) {
  std::vector<double> values;
  for (const Sample& sample : summary.distributions.at(metric).get_samples())
    values.push_back(sample.value);
  return values;
}

}  // namespace roamlink::sim
