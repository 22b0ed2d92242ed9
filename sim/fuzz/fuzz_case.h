#pragma once

#include "sim/analysis/summary.h"
#include "sim/fuzz/scenario_generator.h"

namespace roamlink::sim {

struct FuzzResult {
  World world;
  Summary summary;
};

/// Runs `generate_scenario(seed, variant)` with the same seed, on the calling thread. Fails only if
/// one of `overrides` is invalid.
[[nodiscard]] Result<FuzzResult> run_fuzz_case(std::uint64_t seed,
                                               const std::vector<std::string>& overrides = {},
                                               const FuzzVariant& variant = {});

}  // namespace roamlink::sim
