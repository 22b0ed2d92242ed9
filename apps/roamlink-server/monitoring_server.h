#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "metrics.h"
#include "roamlink/address.h"

namespace httplib {
class Server;
}  // namespace httplib

namespace roamlink {

/// Serves /metrics and /healthz over HTTP, on threads of its own, until it is destroyed.
class MonitoringServer {
 public:
  /// `take_snapshot` must be thread-safe. Fails if `address` cannot be bound.
  [[nodiscard]] static Result<std::unique_ptr<MonitoringServer>> start(
      const SocketAddress& address, const std::function<ServerSnapshot()>& take_snapshot);
  MonitoringServer(const MonitoringServer&) = delete;
  MonitoringServer& operator=(const MonitoringServer&) = delete;
  ~MonitoringServer();

 private:
  explicit MonitoringServer(std::unique_ptr<httplib::Server> server);

  std::unique_ptr<httplib::Server> server_;
  std::thread thread_;
};

}  // namespace roamlink
