#pragma once

#include <string>
#include <vector>

#include "crypto/pool_map.h"
#include "registry/registry_status.h"
#include "relay/relay_types.h"

namespace roamlink {

struct ServerSnapshot {
  RegistryStatus registry;
  std::vector<RelayStats> relay_threads;
  std::size_t stream_connection_count = 0;
  std::shared_ptr<const PoolMap> pool_map;
  bool is_registry_port_blocked = false;
  bool is_relay_port_blocked = false;
  bool is_removed = false;  ///< `pool_map` lacks this server, or declares it lost.
};

/// Returns "ok", or the most serious reason for which devices should not rely on this server.
[[nodiscard]] std::string_view get_health_name(const ServerSnapshot& snapshot);

/// Returns the Prometheus text format. docs/monitoring.md describes each metric.
[[nodiscard]] std::string format_metrics(const ServerSnapshot& snapshot);

}  // namespace roamlink
