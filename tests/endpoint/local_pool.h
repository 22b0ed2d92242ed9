#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "crypto/fleet_authority.h"
#include "registry/memory_registry_storage.h"
#include "registry/registry_server.h"
#include "relay/relay_server.h"
#include "support/recording_sink.h"

namespace roamlink::test {

/// The servers of a fleet in memory, with no delay between them.
class LocalPool {
 public:
  using SendFunction = std::function<void(const SocketAddress& source,
                                          const SocketAddress& destination, const Bytes& payload)>;

  /// `send` takes the datagrams for phones.
  LocalPool(const FleetAuthority& fleet, RandomSource& random, SendFunction send, TimePoint now);

  /// Returns false if no server has the address `destination`.
  bool handle_datagram(const SocketAddress& source, const SocketAddress& destination, Bytes payload,
                       TimePoint now);
  void set_pool_map(const std::shared_ptr<const PoolMap>& pool_map, TimePoint now);
  [[nodiscard]] RelayServer& get_relay(std::size_t index) {
    return servers_.at(index).relay.value();
  }
  /// Returns the next timeout.
  TimePoint advance(TimePoint now);

 private:
  struct Server {
    ServerInfo info;
    RecordingSink client_sink;
    RecordingSink replication_sink;
    MemoryRegistryStorage disk;
    std::optional<RegistryServer> registry;
    std::optional<RelayServer> relay;
  };

  SendFunction send_;
  std::deque<Server> servers_;
};

}  // namespace roamlink::test
