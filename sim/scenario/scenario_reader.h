#pragma once

#include <algorithm>
#include <cmath>

#include "sim/scenario/table_reader.h"

// Converts TOML tables to the fields of a Scenario. Every function throws ScenarioError.

namespace roamlink::sim {

inline constexpr Bounds kRateFactorBounds{kMinRateFactor, kMaxRateFactor};

[[nodiscard]] Scenario read_scenario(const toml::table& document, double scale);
/// Precondition: `scenario` has its pool, link profiles and populations.
[[nodiscard]] Fault read_fault(TableReader& reader, const Scenario& scenario, double scale);
/// Reads the rates, queues and traces.
void read_link_service(TableReader& reader, LinkProfile& profile);
void read_tuning(TableReader& reader, Tuning& tuning, InjectedDefects& defects);
void read_delay_trace(TableReader& reader, std::shared_ptr<const DelayTrace>& trace);

/// Scales `count`, but never from a positive value to 0.
[[nodiscard]] inline std::size_t scale_count(std::size_t count, double scale) {
  const auto scaled = static_cast<std::size_t>(std::llround(static_cast<double>(count) * scale));
  return std::max(scaled, std::min<std::size_t>(count, 1));
}

template <typename Item>
[[nodiscard]] std::vector<std::string_view> list_names(const std::vector<Item>& items) {
  std::vector<std::string_view> names;
  names.reserve(items.size());
  for (const Item& item : items) names.emplace_back(item.name);
  return names;
}

}  // namespace roamlink::sim
