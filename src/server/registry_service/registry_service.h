#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "crypto/identity.h"
#include "registry/registry_server.h"

namespace roamlink {

struct RegistryServiceConfig {
  std::shared_ptr<const ServerIdentity> identity;
  /// Created if it does not exist. A corrupt database in it is renamed, and recovered from peers.
  std::filesystem::path data_directory;
  /// The local addresses to bind, at most one per address family. Their ports are ignored.
  std::vector<SocketAddress> bind_addresses;
  RegistryOptions options;
  /// The minimum time between two reads of drained sockets. A wakeup costs more than a request, so
  /// this trades latency under load for CPU. An idle server answers at once.
  Duration poll_interval = 6ms;
  /// Called on the registry thread with each map that is newer than the one in `identity`.
  std::function<void(std::shared_ptr<const PoolMap>)> handle_pool_map;
  /// Gets a copy of each stored map, which survives the loss of `data_directory`. May be empty.
  std::filesystem::path pool_map_path;
  /// Replaces the map of `identity` if it is not null. It need not have this server.
  std::shared_ptr<const PoolMap> initial_pool_map;
};

/// Runs a RegistryServer on its own thread, sockets and database, until it is destroyed.
class RegistryService {
 public:
  /// Fails if a port is in use or the database has an unknown version. After an I/O error, the
  /// service reports a storage error, and starts over once the database can be read.
  /// Precondition: the map of `config.identity` has the server.
  [[nodiscard]] static Result<std::unique_ptr<RegistryService>> start(RegistryServiceConfig config);
  virtual ~RegistryService() = default;

  /// Returns why the database was replaced at the start, or an empty string.
  [[nodiscard]] virtual std::string get_storage_damage() const = 0;
  /// Thread-safe. The result is at most 100 ms old.
  [[nodiscard]] virtual RegistryStatus get_status() const = 0;
  /// Thread-safe.
  [[nodiscard]] virtual std::shared_ptr<const PoolMap> get_pool_map() const = 0;
  /// Thread-safe. For 2 minutes, the status counts at least one device of `version`.
  virtual void record_refused_version(std::uint8_t version) = 0;
};

}  // namespace roamlink
