#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/identity.h"

namespace roamlink {

/// A server to add to a pool. See `ServerInfo` for the fields.
struct ServerSpec {
  std::string name;
  std::string zone;
  std::string host;
  std::vector<SocketAddress> addresses;  ///< At least one, all with the base port.
  std::uint16_t tls_port = 0;
};

/// Issues the certificates and pool maps of one fleet, in memory. Every key of the fleet except the
/// devices' is derived from one root secret. It does not track which names were issued.
class FleetAuthority {
 public:
  /// Creates a fleet whose servers have the ids 0, 1, ... in the order of `servers`.
  [[nodiscard]] static Result<FleetAuthority> create(std::span<const ServerSpec> servers,
                                                     RandomSource& random);
  /// Restores a fleet from `get_root_secret()`, `get_next_serial()` and its encoded pool map.
  [[nodiscard]] static Result<FleetAuthority> restore(const SymmetricKey& root_secret,
                                                      std::uint32_t next_serial,
                                                      ByteView encoded_pool_map);

  [[nodiscard]] const SymmetricKey& get_root_secret() const { return root_secret_; }
  [[nodiscard]] std::uint32_t get_next_serial() const { return next_serial_; }
  void set_next_serial(std::uint32_t serial) { next_serial_ = serial; }
  [[nodiscard]] const AuthorityKey& get_authority_key() const {
    return signing_key_.get_public_key();
  }
  [[nodiscard]] const std::shared_ptr<const PoolMap>& get_pool_map() const { return pool_map_; }

  /// Generates a key pair and certifies it. The certificate names the last
  /// `kMaxReplacedSerialCount` of `replaced_serials`, and the current map does not revoke it by
  /// name. Precondition: `validate_device_name(name)` succeeds.
  [[nodiscard]] DeviceIdentity issue_device(std::string_view name, RandomSource& random,
                                            DevicePermissions permissions = {},
                                            std::span<const std::uint32_t> replaced_serials = {});
  /// As above for a key made elsewhere. The `private_key` of the result is zero.
  [[nodiscard]] DeviceIdentity issue_device(std::string_view name, const PublicKey& public_key,
                                            DevicePermissions permissions = {},
                                            std::span<const std::uint32_t> replaced_serials = {});
  /// Returns the identity of a server with the current map. Precondition: the map has `id`.
  [[nodiscard]] ServerIdentity get_server_identity(ServerId id) const;

  /// Appends a server to `contents` under a new id, for `publish_pool_map`.
  void append_server(PoolMapContents& contents, const ServerSpec& spec, ServerState state) const;
  /// Signs `contents` under an epoch above its own and the current one, and makes it the current
  /// map. An error changes nothing.
  [[nodiscard]] Result<void> publish_pool_map(PoolMapContents contents);
  /// Publishes a map that also has `revocations`, which may be in any order.
  [[nodiscard]] Result<void> add_revocations(RevocationSet revocations);
  /// Publishes a map that also revokes `serials`.
  [[nodiscard]] Result<void> revoke_serials(std::span<const std::uint32_t> serials);

 private:
  FleetAuthority(const SymmetricKey& root_secret, std::uint32_t next_serial);
  [[nodiscard]] PrivateKey derive_server_key(ServerId id) const;

  SymmetricKey root_secret_;
  SigningKey signing_key_;
  std::uint32_t next_serial_;
  std::shared_ptr<const PoolMap> pool_map_;
};

}  // namespace roamlink
