#pragma once

#include <cstdint>
#include <string>

namespace roamlink::sim {

/// From this seed on, a scenario also has phones on one of the networks of network_variants.h.
inline constexpr std::uint64_t kFirstSeedWithGuests = 1'000'000;
/// From this seed on, three scenarios in ten have such phones, and all draw from field_conditions.h
/// and registry_schedules.h.
inline constexpr std::uint64_t kFirstSeedWithFieldConditions = 3'000'000;
/// From this seed on, a scenario has neither, and its 3 to 6 phones are in one group call.
inline constexpr std::uint64_t kFirstSeedWithChannel = 4'000'000;

/// Variants of a seed's scenario. Each keeps the seed's topology, workload and faults.
struct FuzzVariant {
  /// No phone is told of a clock step, and a scenario without a step gets one.
  bool has_hidden_clock_steps = false;
  /// Every phone has a time reference, and the servers are synchronized.
  bool has_time_references = false;
};

/// Returns the text of a small scenario with a random topology, workload and schedule of faults.
/// The faults stay within what the promises cover, and they stop before liveness is checked.
[[nodiscard]] std::string generate_scenario(std::uint64_t seed, const FuzzVariant& variant = {});

}  // namespace roamlink::sim
