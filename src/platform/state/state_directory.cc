#include "platform/state/state_directory.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "platform/state/file_io.h"
#include "platform/state/tagged_file.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxFieldsSize =
    kMaxCertificateSize + sizeof(AuthorityKey) + sizeof(SymmetricKey) + sizeof(PrivateKey);
constexpr TaggedFormat kIdentityFormat{"identity", 1, kMaxFieldsSize + kMaxPoolMapSize};
constexpr TaggedFormat kPrivateKeyFormat{"private-key", 1, sizeof(PrivateKey)};

// The contents of the identity file.
struct Membership {
  Certificate certificate;
  AuthorityKey authority_key{};
  SymmetricKey shared_secret{};  // The beacon key of a device, or the pool secret of a server.
  PrivateKey private_key{};      // Zero if the device generated its own key.
  Bytes encoded_pool_map;
};

std::string_view get_role_name(CertificateRole role) {
  return role == CertificateRole::kDevice ? "device" : "server";
}

Result<Membership> load_membership(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kIdentityFileName;
  return read_tagged_file(path, kIdentityFormat)
      .and_then([&](const Bytes& body) -> Result<Membership> {
        ByteReader reader(body);
        Membership membership{decode_certificate(reader).value_or(Certificate{}),
                              reader.read_array<sizeof(AuthorityKey)>(),
                              reader.read_array<sizeof(SymmetricKey)>(),
                              reader.read_array<sizeof(PrivateKey)>()};
        const ByteView pool_map = reader.read_remaining();
        if (!reader.is_valid()) return make_corrupt_file_error(path, kIdentityFormat);
        membership.encoded_pool_map.assign(pool_map.begin(), pool_map.end());
        return membership;
      });
}

Result<KeyPair> load_key_pair(const std::filesystem::path& directory) {
  return read_key_file(directory / kPrivateKeyFileName, kPrivateKeyFormat)
      .map([](const PrivateKey& key) {
        return KeyPair{key, derive_public_key(key)};
      });
}

Result<Membership> load_membership_with_role(const std::filesystem::path& directory,
                                             CertificateRole role) {
  Result<Membership> membership = load_membership(directory);
  const std::string remedy =
      fmt::format("use FLEET_DIR/{}s/NAME, or a copy of it, which 'roamlink fleet {}' creates",
                  get_role_name(role), role == CertificateRole::kDevice ? "enroll" : "init");
  if (!membership && membership.error().code == ErrorCode::kNotFound) {
    return make_error(
        ErrorCode::kNotFound,
        fmt::format("'{}' is not a {} state directory (it has no '{}' file); {}",
                    directory.string(), get_role_name(role), kIdentityFileName, remedy));
  }
  if (membership && membership->certificate.role != role) {
    return make_error(ErrorCode::kNotFound,
                      fmt::format("'{}' is the state directory of {} '{}', not of a {}; {}",
                                  directory.string(), get_role_name(membership->certificate.role),
                                  membership->certificate.name, get_role_name(role), remedy));
  }
  return membership;
}

Result<PrivateKey> load_private_key(const std::filesystem::path& directory,
                                    const Membership& membership) {
  if (membership.private_key != PrivateKey{}) return membership.private_key;
  const Result<KeyPair> keys = load_key_pair(directory);
  if (!keys && keys.error().code != ErrorCode::kNotFound) return tl::unexpected(keys.error());
  if (keys && keys->public_key == membership.certificate.public_key) return keys->private_key;
  return make_error(
      ErrorCode::kNotFound,
      fmt::format("'{}' does not hold the private key of '{}'; copy its '{}' file to the "
                  "directory in which 'roamlink fleet keygen' created that key",
                  directory.string(), membership.certificate.name, kIdentityFileName));
}

// Returns the newer of the map in the identity file and the map in the pool map file, if any,
// with the revocations of both.
Result<std::shared_ptr<const PoolMap>> load_newest_pool_map(const std::filesystem::path& directory,
                                                            const Membership& membership) {
  auto initial_map = PoolMap::decode(membership.encoded_pool_map, membership.authority_key);
  if (!initial_map) return initial_map;
  auto stored_map = load_pool_map(directory, membership.authority_key);
  if (!stored_map)
    return stored_map.error().code == ErrorCode::kNotFound ? initial_map : stored_map;
  return (*stored_map)->has_newer_servers_than(**initial_map)
             ? PoolMap::merge_revocations(*stored_map, **initial_map)
             : PoolMap::merge_revocations(*initial_map, **stored_map);
}

// Returns the identity and the secret that it shares with the other members of its role.
Result<std::pair<MemberIdentity, SymmetricKey>> load_member(const std::filesystem::path& directory,
                                                            CertificateRole role) {
  const Result<Membership> membership = load_membership_with_role(directory, role);
  if (!membership) return tl::unexpected(membership.error());
  const Result<PrivateKey> private_key = load_private_key(directory, *membership);
  if (!private_key) return tl::unexpected(private_key.error());
  return load_newest_pool_map(directory, *membership).map([&](auto pool_map) {
    return std::pair(MemberIdentity{membership->certificate, *private_key,
                                    membership->authority_key, std::move(pool_map)},
                     membership->shared_secret);
  });
}

Result<void> create_member_directory(const std::filesystem::path& directory,
                                     const MemberIdentity& identity,
                                     const SymmetricKey& shared_secret) {
  if (mkdir(directory.c_str(), S_IRWXU) != 0) return make_file_error("create directory", directory);
  Bytes body(kMaxFieldsSize + identity.pool_map->get_encoded().size());
  ByteWriter writer(body);
  encode_certificate(identity.certificate, writer);
  writer.write_bytes(identity.authority_key);
  writer.write_bytes(shared_secret);
  writer.write_bytes(identity.private_key);
  writer.write_bytes(identity.pool_map->get_encoded());
  return write_new_file(directory / kIdentityFileName,
                        encode_tagged_file(kIdentityFormat, writer.get_written()));
}

}  // namespace

Result<DeviceIdentity> load_device_identity(const std::filesystem::path& directory) {
  return load_member(directory, CertificateRole::kDevice).map([](const auto& loaded) {
    const auto& [member, beacon_key] = loaded;
    return DeviceIdentity{member, compute_device_id(member.certificate.name), beacon_key};
  });
}

Result<ServerIdentity> load_server_identity(const std::filesystem::path& directory) {
  const auto loaded = load_member(directory, CertificateRole::kServer);
  if (!loaded) return tl::unexpected(loaded.error());
  const auto& [member, pool_secret] = *loaded;
  const ServerInfo* server = member.pool_map->find_server(member.certificate.name);
  if (server == nullptr || server->public_key != member.certificate.public_key) {
    return make_error(
        ErrorCode::kNotFound,
        fmt::format("server '{}' in '{}' is not a member of the pool at epoch {}; it "
                    "was removed or replaced",
                    member.certificate.name, directory.string(), member.pool_map->get_epoch()));
  }
  return ServerIdentity{member, server->id, pool_secret};
}

Result<std::shared_ptr<const PoolMap>> load_pool_map(const std::filesystem::path& directory,
                                                     const AuthorityKey& authority_key) {
  const std::filesystem::path path = directory / kPoolMapFileName;
  return read_file(path, kMaxPoolMapSize).and_then([&](const Bytes& encoded) {
    return PoolMap::decode(encoded, authority_key).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("cannot load '{}': {}", path.string(), error.message)};
    });
  });
}

Result<void> store_pool_map(const std::filesystem::path& directory, const PoolMap& pool_map) {
  return write_file_atomically(directory / kPoolMapFileName, pool_map.get_encoded(),
                               kPublicFileMode);
}

Result<KeyPair> load_or_create_key_pair(const std::filesystem::path& directory,
                                        RandomSource& random) {
  if (auto result = create_private_directories(directory); !result) {
    return tl::unexpected(result.error());
  }
  const Result<FileDescriptor> lock = lock_file(directory / "private-key.lock", LockMode::kWait);
  if (!lock) return tl::unexpected(lock.error());
  Result<KeyPair> existing_keys = load_key_pair(directory);
  if (existing_keys || existing_keys.error().code != ErrorCode::kNotFound) return existing_keys;
  const KeyPair keys = generate_key_pair(random);
  return write_file_atomically(directory / kPrivateKeyFileName,
                               encode_tagged_file(kPrivateKeyFormat, keys.private_key))
      .map([&] { return keys; });
}

Result<Certificate> load_certificate(const std::filesystem::path& directory) {
  return load_membership(directory).map(
      [](const Membership& loaded) { return loaded.certificate; });
}

Result<void> create_state_directory(const std::filesystem::path& directory,
                                    const DeviceIdentity& identity) {
  return create_member_directory(directory, identity, identity.beacon_key);
}

Result<void> create_state_directory(const std::filesystem::path& directory,
                                    const ServerIdentity& identity) {
  return create_member_directory(directory, identity, identity.pool_secret).and_then([&] {
    return write_new_file(directory / kPoolMapFileName, identity.pool_map->get_encoded(),
                          kPublicFileMode);
  });
}

}  // namespace roamlink
