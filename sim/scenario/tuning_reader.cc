#include "sim/scenario/scenario_reader.h"

namespace roamlink::sim {

void read_tuning(TableReader& reader, Tuning& tuning) {
  constexpr std::array<std::string_view, 4> kRedundancyModeNames = {
      "adaptive", "single_path", "always_duplicate", "repeat_previous"};
  reader.read_choice("redundancy_mode", tuning.redundancy_mode, kRedundancyModeNames);
}

}  // namespace roamlink::sim
