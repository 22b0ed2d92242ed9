#include "sim/fuzz/fuzz_case.h"

#include "sim/analysis/analysis.h"
#include "sim/engine/simulation.h"
#include "sim/scenario/scenario_loader.h"
#include "sim/world/world_builder.h"

namespace roamlink::sim {

Result<FuzzResult> run_fuzz_case(std::uint64_t seed, const std::vector<std::string>& overrides,
                                 const FuzzVariant& variant) {
  return parse_scenario(generate_scenario(seed, variant), "fuzz.toml", {.overrides = overrides})
      .and_then([&](const Scenario& scenario) { return build_world(scenario, seed); })
      .map([](World world) {
        Summary summary = analyze_run(world, run_simulation(world, {}).record);
        return FuzzResult{std::move(world), std::move(summary)};
      });
}

}  // namespace roamlink::sim
