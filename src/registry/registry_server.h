#pragma once

#include <memory>

#include "base/time_util.h"
#include "crypto/identity.h"
#include "registry/registry_status.h"
#include "registry/registry_storage.h"
#include "roamlink/environment.h"

namespace roamlink {

struct RegistryOptions {
  /// The minimum time between the starts of two commits. An idle server commits at once.
  Duration commit_interval = 12ms;
  /// Turn off only to reproduce a collapse under overload; see journal/registry-overload.md.
  bool is_shedding_enabled = true;
  /// These two lose acknowledged updates, and gain an fsync's latency and a faster start. Turn one
  /// on only to test that the simulator detects it; see journal/link-models.md.
  bool votes_before_fsync = false;
  bool skips_recovery = false;
};

/// The registry of one server. Performs no I/O and reads no clock. Not thread-safe.
///
/// The driver passes in any number of datagrams and then calls `advance`, which batches the
/// resulting replication messages and writes. Construction starts a recovery.
class RegistryServer {
 public:
  /// `client_sink` sends from ServerPort::kRegistry and `replication_sink` from
  /// ServerPort::kReplication. Replies use the route of their request; all other datagrams use
  /// `LinkId{0}`. References must outlive the server.
  RegistryServer(std::shared_ptr<const ServerIdentity> identity, RegistryStorage& storage,
                 DatagramSink& client_sink, DatagramSink& replication_sink, RandomSource& random,
                 const RegistryOptions& options, TimePoint now);
  ~RegistryServer();

  /// Processes a datagram that arrived at ServerPort::kRegistry and then waited for
  /// `queueing_delay`, which decides whether it is shed.
  void handle_client_datagram(const Route& route, MutableByteView datagram, Duration queueing_delay,
                              TimePoint now);
  /// Processes a datagram that arrived at ServerPort::kReplication.
  void handle_replication_datagram(const Route& route, MutableByteView datagram, TimePoint now);
  /// Counts client datagrams that the driver dropped because their queue was full.
  void record_dropped_requests(std::uint64_t count);
  /// Sets the wire versions of devices whose TCP connections are refused before any request.
  void set_refused_versions(std::vector<std::uint8_t> versions);
  /// Runs due timers, handles a completed commit, starts the next, and sends pending messages.
  void advance(TimePoint now);
  /// Returns when `advance` must be called next, including for the storage's completion time.
  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns how many client datagrams the driver should let wait, which is few under overload.
  [[nodiscard]] std::size_t get_queue_limit(TimePoint now) const;

  /// Adopts `pool_map` if it is a successor of the current map, and spreads it to the other
  /// servers.
  void adopt_pool_map(std::shared_ptr<const PoolMap> pool_map, TimePoint now);
  /// The pointer changes when a newer map is adopted.
  [[nodiscard]] const std::shared_ptr<const PoolMap>& get_pool_map() const;
  [[nodiscard]] RegistryStatus get_status() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
