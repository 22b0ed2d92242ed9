#include "crypto/fleet_authority.h"

#include <algorithm>
#include <cassert>
#include <limits>

#include "base/random.h"
#include "crypto/pool_map_codec.h"

namespace roamlink {
namespace {

// Server `id` has the serial `id` + 1, so its certificate can be issued again at any time.
constexpr std::uint32_t kFirstDeviceSerial = std::numeric_limits<std::uint16_t>::max() + 2;

}  // namespace

FleetAuthority::FleetAuthority(const SymmetricKey& root_secret, std::uint32_t next_serial)
    : root_secret_(root_secret),
      signing_key_(derive_key(root_secret, "roamlink authority key")),
      next_serial_(next_serial) {}

Result<FleetAuthority> FleetAuthority::create(std::span<const ServerSpec> servers,
                                              RandomSource& random) {
  FleetAuthority authority(generate_random<SymmetricKey>(random), kFirstDeviceSerial);
  PoolMapContents contents;
  for (const ServerSpec& spec : servers) {
    authority.append_server(contents, spec, ServerState::kActive);
  }
  Result<void> result = authority.publish_pool_map(contents);
  for (const ServerInfo& server : contents.servers) {
    if (result) result = validate_address_families(server, contents.servers);
  }
  return result.map([&] { return authority; });
}

Result<FleetAuthority> FleetAuthority::restore(const SymmetricKey& root_secret,
                                               std::uint32_t next_serial,
                                               ByteView encoded_pool_map) {
  FleetAuthority authority(root_secret, std::max(next_serial, kFirstDeviceSerial));
  return PoolMap::decode(encoded_pool_map, authority.get_authority_key()).map([&](auto pool_map) {
    authority.pool_map_ = std::move(pool_map);
    return authority;
  });
}

DeviceIdentity FleetAuthority::issue_device(std::string_view name, RandomSource& random,
                                            DevicePermissions permissions,
                                            std::span<const std::uint32_t> replaced_serials) {
  const KeyPair keys = generate_key_pair(random);
  DeviceIdentity identity = issue_device(name, keys.public_key, permissions, replaced_serials);
  identity.private_key = keys.private_key;
  return identity;
}

DeviceIdentity FleetAuthority::issue_device(std::string_view name, const PublicKey& public_key,
                                            DevicePermissions permissions,
                                            std::span<const std::uint32_t> replaced_serials) {
  assert(validate_device_name(name));
  Certificate certificate{CertificateRole::kDevice, std::string(name), next_serial_++, public_key};
  certificate.allows_emergency = permissions.allows_emergency;
  const auto serials =
      replaced_serials.last(std::min(replaced_serials.size(), kMaxReplacedSerialCount));
  certificate.replaced_serials.assign(serials.begin(), serials.end());
  certificate.last_revocation_time_ms =
      pool_map_->get_revocations().get_revocation_time_ms(compute_device_id(name));
  certificate.signature = sign_certificate(certificate, signing_key_);
  return {{std::move(certificate), PrivateKey{}, get_authority_key(), pool_map_},
          compute_device_id(name),
          derive_key(root_secret_, "roamlink beacon key")};
}

ServerIdentity FleetAuthority::get_server_identity(ServerId id) const {
  assert(pool_map_->find_server(id) != nullptr);
  const ServerInfo& server = *pool_map_->find_server(id);
  Certificate certificate{CertificateRole::kServer, server.name, to_underlying(id) + 1U,
                          server.public_key};
  certificate.signature = sign_certificate(certificate, signing_key_);
  return {{std::move(certificate), derive_server_key(id), get_authority_key(), pool_map_},
          id,
          derive_key(root_secret_, "roamlink pool secret")};
}

void FleetAuthority::append_server(PoolMapContents& contents, const ServerSpec& spec,
                                   ServerState state) const {
  const ServerId id = contents.next_server_id;
  contents.next_server_id = static_cast<ServerId>(to_underlying(id) + 1);
  contents.servers.push_back(
      {.id = id,
       .name = spec.name,
       .zone = spec.zone,
       .host = spec.host,
       .base_port = spec.addresses.empty() ? std::uint16_t{0} : spec.addresses.front().get_port(),
       .addresses = spec.addresses,
       .public_key = derive_public_key(derive_server_key(id)),
       .state = state,
       .tls_port = spec.tls_port});
}

Result<void> FleetAuthority::publish_pool_map(PoolMapContents contents) {
  contents.epoch = pool_map_ ? std::max(pool_map_->get_epoch(), contents.epoch) + 1 : 1;
  return PoolMap::sign(contents, signing_key_).map([&](auto pool_map) {
    pool_map_ = std::move(pool_map);
  });
}

Result<void> FleetAuthority::add_revocations(RevocationSet revocations) {
  std::ranges::sort(revocations.serials);
  std::ranges::sort(revocations.names);
  PoolMapContents contents = pool_map_->get_contents();
  contents.revocations.merge(revocations);
  return publish_pool_map(std::move(contents));
}

Result<void> FleetAuthority::revoke_serials(std::span<const std::uint32_t> serials) {
  return add_revocations({.serials = {serials.begin(), serials.end()}});
}

PrivateKey FleetAuthority::derive_server_key(ServerId id) const {
  std::array<std::uint8_t, sizeof(ServerId)> context{};
  ByteWriter(context).write(id);
  return derive_key(root_secret_, "roamlink server key", context);
}

}  // namespace roamlink
