#include "sim/scenario/scenario_reader.h"

namespace roamlink::sim {

void read_tuning(TableReader& reader, Tuning& tuning, InjectedDefects& defects) {
  constexpr std::array<std::string_view, 5> kRedundancyModeNames = {
      "adaptive", "single_path", "always_duplicate", "repeat_previous", "full_copies"};
  reader.read_choice("redundancy_mode", tuning.redundancy_mode, kRedundancyModeNames);
  reader.read("max_gap_frames", tuning.max_gap_frames);
  reader.read("pairs_frames", tuning.pairs_frames);
  reader.read("refuses_talkspurts", tuning.refuses_talkspurts);
  reader.read("uses_fan_out", tuning.uses_fan_out);
  reader.read("checks_all_pairs", defects.checks_all_pairs);
  reader.read("waits_for_registry", defects.waits_for_registry);
  reader.read("skips_leases", defects.skips_leases);
  reader.read("uses_naive_registry_client", defects.uses_naive_registry_client);
  constexpr std::array<std::string_view, 2> kCongestionControlNames = {"delay_target",
                                                                       "delivery_rate"};
  reader.read_choice("file_congestion_control", tuning.file_congestion_control,
                     kCongestionControlNames);
}

}  // namespace roamlink::sim
