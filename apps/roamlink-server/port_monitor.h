#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "crypto/pool_map.h"
#include "metrics.h"

namespace roamlink {

/// Detects a firewall that blocks a UDP port that devices use. Each server sends STUN requests to
/// the next two servers of the map. A port is blocked if it answers none for several intervals,
/// although replication reaches a server that probes it. Thread-safe.
class PortMonitor {
 public:
  /// `take_snapshot` is called on the monitor's thread.
  PortMonitor(ServerId own_id, std::function<ServerSnapshot()> take_snapshot);

  [[nodiscard]] bool is_registry_port_blocked() const { return registry_port_.is_blocked(); }
  [[nodiscard]] bool is_relay_port_blocked() const { return relay_port_.is_blocked(); }

 private:
  class PortState {
   public:
    void record_interval(std::uint64_t response_count, bool is_probed);
    [[nodiscard]] bool is_blocked() const;

   private:
    std::uint64_t response_count_ = 0;
    std::atomic<std::uint64_t> silent_interval_count_ = 0;
  };

  void run_loop(const std::stop_token& stop_token);
  void run_interval();

  ServerId own_id_;
  std::function<ServerSnapshot()> take_snapshot_;
  PortState registry_port_;
  PortState relay_port_;
  std::jthread thread_;
};

}  // namespace roamlink
