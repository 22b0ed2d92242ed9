#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>

#include "crypto/pool_key.h"
#include "directory/directory_client.h"

namespace roamlink {

namespace registry_event {

/// `get_pool_keys()` is no longer null. Not raised for keys that the constructor found in the
/// cache.
struct PoolKeysAcquired {};

}  // namespace registry_event

/// A successful lookup raises CertificateFound before LookupCompleted.
using RegistryEvent =
    std::variant<registry_event::PoolKeysAcquired, directory_event::RecordAcknowledged,
                 directory_event::LookupCompleted, directory_event::CertificateFound,
                 directory_event::PoolMapChanged, directory_event::DeviceRevoked>;

/// A device's client of the registry: the pool key handshake, updates, lookups and new pool maps.
/// Performs no I/O and reads no clock.
///
/// It starts the handshake when it has a link, and claims a new generation at the first
/// `publish_record`. A client that only looks up leaves the device's record unchanged.
class RegistryClient {
 public:
  /// Loads the pool keys and the newest pool map from `cache`. References must outlive the client.
  RegistryClient(std::shared_ptr<const DeviceIdentity> identity, DatagramSink& sink,
                 RandomSource& random, StateCache& cache, const InjectedDefects& defects,
                 DropCounters& drop_counters, TimePoint now);
  ~RegistryClient();

  /// Adds the link or replaces its configuration. Pending requests use a new address at once.
  void add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link);
  /// See `DirectoryClient::set_link_queue_delay`.
  void set_link_queue_delay(LinkId link, Duration queue_delay);
  /// Passes on the fields of the link's LinkReachability. Unresponsive links are tried last.
  void set_link_health(LinkId link, std::optional<Duration> server_rtt, bool is_responsive,
                       TimePoint now);

  /// Returns null until a handshake has completed, in this start or in an earlier one.
  [[nodiscard]] const PoolKeys* get_pool_keys() const;
  /// The result is valid until the next call of a non-const method.
  [[nodiscard]] const PoolMap& get_pool_map() const;
  /// Downloads the pool map if `epoch`, which an authenticated server reported, is newer.
  void handle_pool_epoch(std::uint64_t epoch, TimePoint now);
  /// Makes any epoch after the first one count as new, because a server has lost its maps.
  void forget_reported_epochs();
  /// Takes the revocations of an authentic map from any source, such as a peer, and adopts the map
  /// if it succeeds the current one. Returns whether either changed.
  bool adopt_pool_map(ByteView encoded, TimePoint now);
  /// Returns whether the map with `fingerprint` may have new revocations. 0 stands for no map.
  [[nodiscard]] bool is_unknown_map(std::uint64_t fingerprint) const;

  /// Publishes the last record again, in case the pool has lost it.
  void repeat_update(TimePoint now);

  /// See the DirectoryClient methods with the same names.
  void publish_record(ByteView content, bool has_path, TimePoint now);
  void keep_existing_record();
  void set_start_time(std::chrono::system_clock::time_point time);
  void start_lookup(DeviceId peer, TimePoint now, bool is_background = false);
  [[nodiscard]] bool is_revoked() const;
  [[nodiscard]] std::string_view get_pool_error() const;

  /// Processes a datagram of DatagramProtocol::kRegistry.
  void handle_datagram(const Route& route, MutableByteView datagram, TimePoint now);
  /// Runs due timers. Takes constant time if none is due.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::optional<RegistryEvent> poll_event();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace roamlink
