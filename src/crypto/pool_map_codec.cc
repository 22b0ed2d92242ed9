#include "crypto/pool_map_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <numeric>
#include <set>

namespace roamlink {
namespace {

/// Has neither revoked names nor a generation.
constexpr std::uint8_t kFirstPoolMapVersion = 1;
constexpr std::uint8_t kPoolMapVersion = 2;
/// In the position of a map's version.
constexpr std::uint8_t kDeltaMarker = 0;
constexpr std::size_t kMaxHostSize = 253;  // RFC 1035.
constexpr std::size_t kMaxHeaderSize = 32;
constexpr std::size_t kMaxEncodedServerSize = 600;
constexpr std::size_t kMaxEncodedRevocationSize =
    sizeof(std::uint32_t) + kEncodedNameRevocationSize;
static_assert(kMaxHeaderSize + kMaxServerCount * kMaxEncodedServerSize +
                  kMaxRevokedSerialCount * kMaxEncodedRevocationSize + kMaxPoolMapExtensionSize +
                  sizeof(Signature) <=
              kMaxPoolMapSize);

template <typename... Arguments>
tl::unexpected<Error> make_invalid_error(fmt::format_string<Arguments...> format,
                                         Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument,
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

Result<void> validate_server(const ServerInfo& server) {
  if (auto result = validate_name(server.name, "server"); !result) return result;
  if (!server.zone.empty()) {
    if (auto result = validate_name(server.zone, "zone"); !result) return result;
  }
  constexpr unsigned kMaxBasePort = UINT16_MAX - (kServerPortCount - 1);
  if (server.addresses.empty() || server.addresses.size() > kMaxServerAddressCount ||
      server.host.size() > kMaxHostSize || server.state > ServerState::kPending) {
    return make_invalid_error(
        "server '{}' needs 1 to {} addresses, a host of at most {} bytes and a known state",
        server.name, kMaxServerAddressCount, kMaxHostSize);
  }
  const auto has_base_port = [&](const SocketAddress& address) {
    return address.get_port() == server.base_port;
  };
  if (server.base_port == 0 || server.base_port > kMaxBasePort ||
      !std::ranges::all_of(server.addresses, has_base_port)) {
    return make_invalid_error(
        "server '{}' has port {}: it uses {} consecutive ports, so PORT must be from 1 to {}",
        server.name, server.base_port, kServerPortCount, kMaxBasePort);
  }
  return {};
}

std::vector<std::uint16_t> list_ports(const ServerInfo& server) {
  std::vector<std::uint16_t> ports(kServerPortCount);
  std::iota(ports.begin(), ports.end(), server.base_port);
  if (server.tls_port != 0) ports.push_back(server.tls_port);
  return ports;
}

Result<void> validate_servers(const std::vector<ServerInfo>& servers) {
  std::set<std::string_view> names;
  std::map<SocketAddress, std::string_view> port_owners;
  for (const ServerInfo& server : servers) {
    if (auto result = validate_server(server); !result) return result;
    if (!names.insert(server.name).second) {
      return make_invalid_error("server name '{}' is used twice", server.name);
    }
    for (const SocketAddress& address : server.addresses) {
      for (const std::uint16_t port : list_ports(server)) {
        const SocketAddress service = address.with_port(port);
        if (const auto [owner, is_new] = port_owners.emplace(service, server.name); !is_new) {
          return make_invalid_error(
              "servers '{}' and '{}' both use {}: each uses {} consecutive ports from its PORT, "
              "and its tls_port",
              owner->second, server.name, service.to_string(), kServerPortCount);
        }
      }
    }
  }
  return {};
}

void encode_server(const ServerInfo& server, ByteWriter& writer) {
  writer.write(server.id);
  writer.write(server.state);
  writer.write_sized_bytes(as_byte_view(server.name));
  writer.write_sized_bytes(as_byte_view(server.zone));
  writer.write_sized_bytes(as_byte_view(server.host));
  writer.write_bytes(server.public_key);
  writer.write(server.base_port);
  writer.write(server.tls_port);
  writer.write(server.addresses.size(), 1);
  for (const SocketAddress& address : server.addresses) writer.write_address(address);
}

ServerInfo decode_server(ByteReader& reader) {
  ServerInfo server;
  server.id = reader.read<ServerId>();
  server.state = reader.read<ServerState>();
  server.name = as_string_view(reader.read_sized_bytes(kMaxNameSize));
  server.zone = as_string_view(reader.read_sized_bytes(kMaxNameSize));
  server.host = as_string_view(reader.read_sized_bytes(kMaxHostSize));
  server.public_key = reader.read_array<sizeof(PublicKey)>();
  server.base_port = reader.read<std::uint16_t>();
  server.tls_port = reader.read<std::uint16_t>();
  server.addresses.resize(reader.read<std::uint8_t>());
  for (SocketAddress& address : server.addresses) address = reader.read_address();
  return server;
}

bool is_known_version(std::uint8_t version) {
  return version == kFirstPoolMapVersion || version == kPoolMapVersion;
}

/// Reads what follows the version.
PoolMapContents decode_fields(std::uint8_t version, ByteReader& reader) {
  PoolMapContents contents;
  contents.epoch = reader.read<std::uint64_t>();
  contents.next_server_id = reader.read<ServerId>();
  for (auto count = reader.read<std::uint16_t>(); count > 0 && reader.is_valid(); --count) {
    contents.servers.push_back(decode_server(reader));
  }
  contents.revocations = decode_revocation_set(version == kPoolMapVersion, reader);
  if (version == kPoolMapVersion) contents.generation = reader.read<std::uint64_t>();
  // No defect in the extension fields may cost this release the revocations.
  const ByteView extension_fields = reader.read_remaining();
  contents.extension_fields.assign(extension_fields.begin(), extension_fields.end());
  return contents;
}

/// The result is in ascending order, and may have two entries for one name.
RevocationSet compute_symmetric_difference(const RevocationSet& first,
                                           const RevocationSet& second) {
  RevocationSet difference;
  std::ranges::set_symmetric_difference(first.serials, second.serials,
                                        std::back_inserter(difference.serials));
  std::ranges::set_symmetric_difference(first.names, second.names,
                                        std::back_inserter(difference.names));
  return difference;
}

}  // namespace

Result<void> validate_pool_map_contents(const PoolMapContents& contents) {
  const std::vector<ServerInfo>& servers = contents.servers;
  if (servers.empty() || servers.size() > kMaxServerCount) {
    return make_invalid_error("a pool has 1 to {} servers, not {}", kMaxServerCount,
                              servers.size());
  }
  const std::size_t revocation_count =
      std::max(contents.revocations.serials.size(), contents.revocations.names.size());
  if (revocation_count > kMaxRevokedSerialCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      fmt::format("a pool map holds at most {} revocations, not {}",
                                  kMaxRevokedSerialCount, revocation_count));
  }
  if (std::ranges::adjacent_find(servers, std::greater_equal(), &ServerInfo::id) != servers.end() ||
      servers.back().id >= contents.next_server_id || !contents.revocations.is_valid()) {
    return make_invalid_error(
        "server ids and revocations must be strictly ascending, and revocation times must have 1 "
        "to 48 bits");
  }
  if (contents.extension_fields.size() > kMaxPoolMapExtensionSize) {
    return make_invalid_error("the extension fields exceed {} bytes", kMaxPoolMapExtensionSize);
  }
  const auto count_servers = [&](ServerState state) {
    return std::ranges::count(servers, state, &ServerInfo::state);
  };
  if (count_servers(ServerState::kJoining) + count_servers(ServerState::kPending) ==
          std::ssize(servers) ||
      count_servers(ServerState::kActive) + count_servers(ServerState::kJoining) == 0) {
    return make_invalid_error("a pool needs a server before and after a membership change");
  }
  return validate_servers(servers);
}

Result<void> validate_address_families(const ServerInfo& server,
                                       std::span<const ServerInfo> others) {
  for (const ServerInfo& other : others) {
    const auto is_shared = [&](const SocketAddress& address) {
      return other.find_address(address.get_family(), ServerPort::kReplication).has_value();
    };
    if (other.state == ServerState::kLost || std::ranges::any_of(server.addresses, is_shared)) {
      continue;
    }
    return make_invalid_error(
        "servers '{}' and '{}' have no address family in common, so they cannot replicate; give "
        "all servers IPv4 addresses, or all IPv6 addresses; a host name can have both",
        other.name, server.name);
  }
  return {};
}

Bytes encode_pool_map_contents(const PoolMapContents& contents) {
  Bytes encoded(kMaxHeaderSize + contents.servers.size() * kMaxEncodedServerSize +
                get_max_encoded_size(contents.revocations) + contents.extension_fields.size());
  ByteWriter writer(encoded);
  // A map that is restored from a delta must have the encoding that was signed.
  const bool is_first_version = contents.revocations.names.empty() && contents.generation == 0;
  writer.write(is_first_version ? kFirstPoolMapVersion : kPoolMapVersion);
  writer.write(contents.epoch);
  writer.write(contents.next_server_id);
  writer.write(contents.servers.size(), 2);
  for (const ServerInfo& server : contents.servers) encode_server(server, writer);
  encode_revocation_set(contents.revocations, !is_first_version, writer);
  if (!is_first_version) writer.write(contents.generation);
  writer.write_bytes(contents.extension_fields);
  encoded.resize(writer.get_size());
  return encoded;
}

Result<PoolMapContents> decode_pool_map_contents(ByteView encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read<std::uint8_t>();
  if (!is_known_version(version)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      fmt::format("the pool map has format version {}, but this release reads "
                                  "versions up to {}; upgrade Roamlink",
                                  version, kPoolMapVersion));
  }
  PoolMapContents contents = decode_fields(version, reader);
  if (!reader.is_valid()) return make_error(ErrorCode::kCorruptData, "malformed pool map");
  if (const auto result = validate_pool_map_contents(contents); !result) {
    return make_error(ErrorCode::kCorruptData, "invalid pool map: " + result.error().message);
  }
  return contents;
}

Bytes encode_pool_map_delta(const PoolMapContents& base, const PoolMapContents& contents) {
  PoolMapContents changes{
      .epoch = contents.epoch,
      .next_server_id = contents.next_server_id,
      .revocations = compute_symmetric_difference(base.revocations, contents.revocations),
      .generation = contents.generation};
  std::ranges::copy_if(
      contents.servers, std::back_inserter(changes.servers),
      [&](const ServerInfo& server) { return std::ranges::count(base.servers, server) == 0; });
  const bool has_same_extensions = contents.extension_fields == base.extension_fields;
  if (!has_same_extensions) changes.extension_fields = contents.extension_fields;
  std::vector<ServerInfo> removed_servers;
  std::ranges::set_difference(base.servers, contents.servers, std::back_inserter(removed_servers),
                              {}, &ServerInfo::id, &ServerInfo::id);

  const Bytes encoded_changes = encode_pool_map_contents(changes);
  Bytes delta(4 + removed_servers.size() * sizeof(ServerId) + encoded_changes.size());
  ByteWriter writer(delta);
  writer.write(kDeltaMarker);
  writer.write(has_same_extensions);
  writer.write(removed_servers.size(), 2);
  for (const ServerInfo& server : removed_servers) writer.write(server.id);
  writer.write_bytes(encoded_changes);
  return delta;
}

std::optional<PoolMapContents> apply_pool_map_delta(const PoolMapContents& base, ByteView delta) {
  ByteReader reader(delta);
  if (reader.read<std::uint8_t>() != kDeltaMarker) return std::nullopt;
  const bool has_same_extensions = reader.read<bool>();
  std::map<ServerId, ServerInfo> servers;
  for (const ServerInfo& server : base.servers) servers.emplace(server.id, server);
  for (auto count = reader.read<std::uint16_t>(); count > 0 && reader.is_valid(); --count) {
    servers.erase(reader.read<ServerId>());
  }
  const auto version = reader.read<std::uint8_t>();
  if (!is_known_version(version)) return std::nullopt;
  PoolMapContents changes = decode_fields(version, reader);
  if (!reader.is_valid() || !std::ranges::is_sorted(changes.revocations.serials) ||
      !std::ranges::is_sorted(changes.revocations.names))
    return std::nullopt;

  PoolMapContents contents{
      .epoch = changes.epoch,
      .next_server_id = changes.next_server_id,
      .revocations = compute_symmetric_difference(base.revocations, changes.revocations),
      .generation = changes.generation,
      .extension_fields = has_same_extensions ? base.extension_fields : changes.extension_fields};
  for (const ServerInfo& server : changes.servers) servers[server.id] = server;
  for (auto& [id, server] : servers) contents.servers.push_back(std::move(server));
  if (!validate_pool_map_contents(contents)) return std::nullopt;
  return contents;
}

}  // namespace roamlink
