#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "call/event_queue.h"
#include "directory/directory_client.h"
#include "wire/candidate_set.h"

namespace roamlink {

/// What a device knows about peers outside any connection: certificates, addresses from the
/// application, and lookups in progress.
class PeerDirectory {
 public:
  PeerDirectory(const DeviceIdentity& identity, DirectoryClient& directory, StateCache& cache,
                EventQueue& events)
      : identity_(identity), directory_(directory), cache_(cache), events_(events) {}

  /// Returns the cached certificate of `peer`, if it is still trusted.
  [[nodiscard]] std::optional<Certificate> load_certificate(DeviceId peer);
  /// Returns whether the last certificate of `peer` that the pool or the cache had is revoked.
  [[nodiscard]] bool is_revoked(DeviceId peer) const;
  /// Returns whether the certificate of `peer` with `serial` is revoked, by that serial or by name.
  /// The name counts only if this object has returned or stored that certificate.
  [[nodiscard]] bool is_revoked(DeviceId peer, std::uint32_t serial) const;
  /// Records that a revocation has ended a connection or a handshake with `peer`.
  void record_revocation(DeviceId peer) { revoked_peers_.insert(peer); }
  /// Returns whether that or a lookup has shown a revocation, and no replacement since. Unlike a
  /// cached certificate, this is no older than the process.
  [[nodiscard]] bool has_seen_revocation(DeviceId peer) const {
    return revoked_peers_.contains(peer);
  }
  void store_certificate(DeviceId peer, const Certificate& certificate);

  [[nodiscard]] Result<void> add_address(DeviceId peer, const SocketAddress& address);
  [[nodiscard]] std::span<const SocketAddress> get_addresses(DeviceId peer) const;

  /// What a neighbor's beacon has said.
  struct Neighbor {
    DeviceId peer{};
    Certificate certificate;
    Route route;
    TimePoint receive_time;
  };

  void record_neighbor(Neighbor neighbor);
  /// Returns null unless `peer` has sent a beacon recently, and is not revoked.
  [[nodiscard]] const Neighbor* find_neighbor(DeviceId peer, TimePoint now) const;

  /// Starts a lookup whose result goes to the application.
  [[nodiscard]] Result<LookupId> start_reported_lookup(std::string_view peer, TimePoint now);
  /// Starts a lookup for the connection to `peer`, unless one is in progress.
  void start_lookup(DeviceId peer, bool is_background, TimePoint now);
  /// Reports `completed` to the application if that started the lookup.
  void handle_lookup(const directory_event::LookupCompleted& completed);
  [[nodiscard]] StateCache& get_cache() const { return cache_; }

 private:
  struct PendingLookup {
    std::optional<LookupId> id;
    std::string peer_name;
  };

  [[nodiscard]] Result<PeerRecord> describe_record(const DirectoryRecord& record) const;

  const DeviceIdentity& identity_;
  DirectoryClient& directory_;
  StateCache& cache_;
  EventQueue& events_;
  absl::flat_hash_map<DeviceId, std::vector<SocketAddress>> addresses_;
  absl::flat_hash_map<DeviceId, std::vector<PendingLookup>> lookups_;  ///< Oldest first.
  absl::flat_hash_set<DeviceId> revoked_peers_;  ///< See `has_seen_revocation`.
  /// Each `Certificate::last_revocation_time_ms`, by serial. The cache may drop certificates.
  absl::flat_hash_map<std::uint32_t, std::uint64_t> revocation_times_ms_;
  std::vector<Neighbor> neighbors_;  ///< Oldest first.
  std::size_t reported_lookup_count_ = 0;
  std::uint64_t last_lookup_id_ = 0;
};

/// Lists the candidates of `link`. A relay candidate has the address of its server in `pool_map`.
[[nodiscard]] std::vector<CandidateStatus> list_candidates(const LinkCandidates& link,
                                                           const PoolMap& pool_map);

}  // namespace roamlink
