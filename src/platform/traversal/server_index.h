#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "crypto/pool_map.h"
#include "wire/stream_frame.h"

namespace roamlink {

/// An immutable copy of a pool map's servers, with lookup by the address of a service.
class ServerIndex {
 public:
  struct Service {
    std::size_t server_index = 0;  ///< In `get_servers()`.
    StreamChannel channel{};
  };

  ServerIndex(const PoolMap& pool_map, DeviceId device);

  /// Returns null unless `address` is that of a registry or a relay.
  [[nodiscard]] const Service* find_service(const SocketAddress& address) const;
  [[nodiscard]] const std::vector<ServerInfo>& get_servers() const { return servers_; }
  [[nodiscard]] bool is_home_server(ServerId server) const;

 private:
  std::vector<ServerInfo> servers_;
  HomeServers home_servers_;
  absl::flat_hash_map<SocketAddress, Service> services_;
};

[[nodiscard]] inline std::uint16_t get_channel_port(const ServerInfo& server,
                                                    StreamChannel channel) {
  return server.get_port(channel == StreamChannel::kRelay ? ServerPort::kRelay
                                                          : ServerPort::kRegistry);
}

/// Returns whether the operator gave the server a host name instead of an IP address.
[[nodiscard]] bool has_host_name(const ServerInfo& server);

}  // namespace roamlink
