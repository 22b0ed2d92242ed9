#pragma once

#include <cstdint>

namespace roamlink {

enum class RedundancyMode : std::uint8_t {
  kAdaptive,
  kSinglePath,
  kAlwaysDuplicate,
  kRepeatPrevious,
};

/// Switches for experiments. The defaults are the best measured choice.
struct Tuning {
  RedundancyMode redundancy_mode = RedundancyMode::kAdaptive;
};

}  // namespace roamlink
