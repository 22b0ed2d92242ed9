#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/certificate.h"
#include "crypto/revocation_set.h"
#include "roamlink/address.h"

namespace roamlink {

inline constexpr std::size_t kHomeServerCount = 3;
inline constexpr std::size_t kMaxServerCount = 1024;
inline constexpr std::size_t kMaxServerAddressCount = 8;
/// Also the limit for revoked names.
inline constexpr std::size_t kMaxRevokedSerialCount = 100'000;
inline constexpr std::size_t kMaxPoolMapExtensionSize = 32'768;
/// An upper bound for an encoded pool map that is within the limits above.
inline constexpr std::size_t kMaxPoolMapSize = 5 << 19;

/// The offset of each service from a server's base port.
enum class ServerPort : std::uint8_t { kRegistry, kRelay, kReplication, kMetrics };
inline constexpr std::uint16_t kServerPortCount = 4;

/// A map with a joining, leaving or lost server describes a membership change in progress. A lost
/// server is placed like a leaving one, but the operator has declared that it will not return. A
/// pending server becomes joining once it runs; until then no quorum and no recovery waits for it.
enum class ServerState : std::uint8_t { kActive, kJoining, kLeaving, kLost, kPending };

struct ServerInfo {
  ServerId id{};
  std::string name;
  std::string zone;  ///< If empty, the server is a zone of its own.
  std::string host;  ///< The host name or IP literal as the operator gave it.
  std::uint16_t base_port = 0;
  /// The addresses of `host` when it was added, each with `base_port`. Never empty.
  std::vector<SocketAddress> addresses;
  PublicKey public_key{};
  ServerState state = ServerState::kActive;
  std::uint16_t tls_port = 0;  ///< The TCP port for networks that block UDP, or 0 for none.

  [[nodiscard]] std::uint16_t get_port(ServerPort port) const {
    return static_cast<std::uint16_t>(base_port + to_underlying(port));
  }
  /// Returns the first address of `family`, with the port of the service.
  [[nodiscard]] std::optional<SocketAddress> find_address(AddressFamily family,
                                                          ServerPort port) const;
  /// Returns the first address of any family, with the port of the service.
  [[nodiscard]] SocketAddress get_address(ServerPort port) const {
    return addresses.front().with_port(get_port(port));
  }

  friend bool operator==(const ServerInfo&, const ServerInfo&) = default;
};

struct PoolMapContents {
  std::uint64_t epoch = 1;  ///< Increases with every change, including a revocation.
  ServerId next_server_id{};
  std::vector<ServerInfo> servers;  ///< In ascending order of id.
  RevocationSet revocations;
  /// The first epoch after the last loss of all servers, or 0. The servers of a higher generation
  /// replace those of a lower one, although neither list continues the other.
  std::uint64_t generation = 0;
  /// The placement history, and the fields that a later release appended. They are kept when the
  /// map is signed again.
  Bytes extension_fields;

  friend bool operator==(const PoolMapContents&, const PoolMapContents&) = default;
};

/// The home servers of a device in order of preference; fewer than 3 only in a smaller pool.
using HomeServers = absl::InlinedVector<ServerId, kHomeServerCount>;

/// The servers and revocations of a fleet, signed by its authority. Immutable, so thread-safe.
/// Copies of a fleet directory can sign maps of which none succeeds the others. A holder follows
/// the servers of one, honors the revocations of all, and keeps the *other maps* to pass them on.
class PoolMap {
 public:
  using OtherMaps = std::map<std::uint64_t, std::shared_ptr<const PoolMap>>;  ///< By fingerprint.

  /// Validates and signs `contents`.
  [[nodiscard]] static Result<std::shared_ptr<const PoolMap>> sign(const PoolMapContents& contents,
                                                                   const SigningKey& key);
  /// Verifies the signature and validates the contents.
  [[nodiscard]] static Result<std::shared_ptr<const PoolMap>> decode(ByteView encoded,
                                                                     const AuthorityKey& key);

  [[nodiscard]] ByteView get_encoded() const { return encoded_; }
  [[nodiscard]] const PoolMapContents& get_contents() const { return contents_; }
  [[nodiscard]] std::uint64_t get_epoch() const { return contents_.epoch; }
  [[nodiscard]] const std::vector<ServerInfo>& get_servers() const { return contents_.servers; }
  /// Distinguishes the maps that two copies of a fleet directory signed for one epoch. Never 0.
  [[nodiscard]] std::uint64_t get_fingerprint() const;
  /// Returns whether this map has a higher epoch than `earlier` and undoes none of its revocations
  /// and changes of servers.
  [[nodiscard]] bool is_successor_of(const PoolMap& earlier) const;
  /// Returns whether the servers of this map equal those of `earlier`, or result from them by
  /// membership changes.
  [[nodiscard]] bool continues_servers_of(const PoolMap& earlier) const;
  /// Returns whether the servers of this map are more recent than those of `other`: by generation,
  /// then by membership changes, then by epoch. Revocations that an outdated copy of the fleet
  /// directory lacks make its epochs lower, so those alone do not tell.
  [[nodiscard]] bool has_newer_servers_than(const PoolMap& other) const;
  /// Returns null if the map has no such server.
  [[nodiscard]] const ServerInfo* find_server(ServerId id) const;
  [[nodiscard]] const ServerInfo* find_server(std::string_view name) const;
  /// Returns the server whose relay port is at `address`. Takes constant time.
  [[nodiscard]] std::optional<ServerId> find_relay(const SocketAddress& address) const;

  /// Returns `map` with `revocations`, or `map` itself if it has them all. The contents and the
  /// encoding stay those of `map`.
  [[nodiscard]] static std::shared_ptr<const PoolMap> merge_revocations(
      const std::shared_ptr<const PoolMap>& map, const RevocationSet& revocations);
  /// As above for the revocations of `source`. Each signed map of `source` becomes an other map,
  /// unless the signed maps of the result have its revocations.
  [[nodiscard]] static std::shared_ptr<const PoolMap> merge_revocations(
      const std::shared_ptr<const PoolMap>& map, const PoolMap& source);
  /// Returns a copy with the signed part of `other` as an other map, and without the other maps
  /// whose revocations `other` has.
  [[nodiscard]] std::shared_ptr<const PoolMap> add_other_map(const PoolMap& other) const;
  [[nodiscard]] const OtherMaps& get_other_maps() const { return other_maps_; }
  /// Returns the other map with the lowest fingerprint above `selector`, or null.
  [[nodiscard]] const PoolMap* find_other_map(std::uint64_t selector) const;
  /// Returns whether `fingerprint` is that of this map or of an other map.
  [[nodiscard]] bool has_fingerprint(std::uint64_t fingerprint) const {
    return fingerprint == get_fingerprint() || other_maps_.contains(fingerprint);
  }
  /// Returns the revocations of the contents, and all that were merged.
  [[nodiscard]] const RevocationSet& get_revocations() const {
    return merged_revocations_ ? *merged_revocations_ : contents_.revocations;
  }
  /// Returns a copy with `has_lost_revocations` set to `is_lost`.
  [[nodiscard]] std::shared_ptr<const PoolMap> with_lost_revocations(bool is_lost) const;
  /// Returns whether the holder had revocations that it cannot read. It then trusts no certificate.
  [[nodiscard]] bool has_lost_revocations() const { return has_lost_revocations_; }
  /// Misses a certificate that only its name revokes, so prefer the overload below.
  [[nodiscard]] bool is_revoked(std::uint32_t serial) const {
    return get_revocations().has_serial(serial);
  }
  [[nodiscard]] bool is_revoked(const Certificate& certificate) const {
    return is_revoked(certificate.serial) || get_revocations().has_name_of(certificate);
  }

  /// Selects among the servers that are neither pending nor joining, by rendezvous hashing, in
  /// distinct zones as far as the pool has them. Takes time linear in the server count and does not
  /// allocate.
  [[nodiscard]] HomeServers get_home_servers(DeviceId device) const;
  /// Selects among the active and joining servers: the result after the membership change.
  [[nodiscard]] HomeServers get_next_home_servers(DeviceId device) const;
  /// Returns false if either server is unknown or pending.
  [[nodiscard]] bool shares_zone(ServerId left, ServerId right) const;

 private:
  /// The fields of a server that placement reads.
  struct Placement {
    std::uint64_t seed;
    ServerId id;
    std::uint16_t zone_index;
    ServerState state;
  };

  PoolMap(PoolMapContents contents, Bytes encoded);
  [[nodiscard]] HomeServers select_servers(DeviceId device, ServerState excluded_state) const;
  /// Returns whether the contents of this map and its other maps together have `revocations`.
  [[nodiscard]] bool has_signed_revocations(const RevocationSet& revocations) const;

  PoolMapContents contents_;
  Bytes encoded_;
  std::optional<RevocationSet> merged_revocations_;
  OtherMaps other_maps_;
  bool has_lost_revocations_ = false;
  std::vector<Placement> placements_;
  absl::flat_hash_map<SocketAddress, ServerId> relays_;
};

}  // namespace roamlink
