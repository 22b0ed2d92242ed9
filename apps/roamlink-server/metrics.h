#pragma once

#include <string>
#include <vector>

#include "registry/registry_status.h"
#include "relay/relay_types.h"

namespace roamlink {

struct ServerSnapshot {
  RegistryStatus registry;
  std::vector<RelayStats> relay_threads;
  std::size_t stream_connection_count = 0;
};

/// Returns the Prometheus text format. docs/monitoring.md describes each metric.
[[nodiscard]] std::string format_metrics(const ServerSnapshot& snapshot);

}  // namespace roamlink
