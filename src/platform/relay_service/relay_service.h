#pragma once

#include <memory>
#include <vector>

#include "crypto/identity.h"
#include "platform/io/loop_thread.h"
#include "platform/relay_service/relay_worker.h"

namespace roamlink {

struct RelayServiceConfig {
  /// The local addresses and ports to bind, at most one per address family.
  std::vector<SocketAddress> bind_addresses;
};

/// Runs a relay on its own thread and sockets, until it is destroyed. Thread-safe.
class RelayService {
 public:
  /// Fails if a port is in use.
  [[nodiscard]] static Result<std::unique_ptr<RelayService>> start(
      const ServerIdentity& identity, const RelayServiceConfig& config);

  void set_pool_map(const std::shared_ptr<const PoolMap>& pool_map);
  [[nodiscard]] RelayStats get_stats() const;

 private:
  RelayService() = default;

  std::unique_ptr<RelayWorker> worker_;
  std::unique_ptr<LoopThread> thread_;
};

}  // namespace roamlink
