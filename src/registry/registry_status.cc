#include "registry/registry_status.h"

#include <algorithm>
#include <span>

#include "wire/replication_messages.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxListedVersionCount = 8;
constexpr std::size_t kMaxErrorSize = 400;

auto list_integer_fields(auto& status) {
  auto& counters = status.counters;
  auto& drops = counters.dropped_datagrams;
  return std::array{&status.epoch,
                    &status.record_count,
                    &counters.handshake_count,
                    &counters.update_count,
                    &counters.lookup_count,
                    &counters.stale_lookup_count,
                    &counters.refused_count,
                    &counters.shed_count,
                    &counters.commit_count,
                    &drops.malformed_count,
                    &drops.unauthenticated_count,
                    &drops.replayed_count,
                    &drops.rate_limited_count,
                    &status.map_fingerprint,
                    &status.refused_map.epoch,
                    &status.refused_map.fingerprint,
                    &counters.unsupported_version_count,
                    &counters.stun_response_count};
}

void encode_servers(std::span<const ServerId> servers, ByteWriter& writer) {
  servers = servers.first(std::min(servers.size(), kMaxListedServerCount));
  writer.write(servers.size(), 1);
  for (const ServerId id : servers) writer.write(id);
}

std::vector<ServerId> decode_servers(ByteReader& reader) {
  std::vector<ServerId> servers(reader.read<std::uint8_t>());
  for (ServerId& id : servers) id = reader.read<ServerId>();
  return servers;
}

}  // namespace

Bytes encode_registry_status(const RegistryStatus& status) {
  Bytes encoded(kMaxEncodedStatusSize);
  ByteWriter writer(encoded);
  writer.write(status.is_handoff_complete);
  writer.write_sized_bytes(as_byte_view(status.storage_error.substr(0, kMaxErrorSize)));
  writer.write(status.is_partitioned);
  encode_servers(status.unmerged_servers, writer);
  encode_servers(status.unreachable_servers, writer);
  const std::size_t version_count = std::min(status.device_counts.size(), kMaxListedVersionCount);
  writer.write(version_count, 1);
  std::for_each_n(status.device_counts.begin(), version_count, [&](const auto& entry) {
    writer.write(entry.first);
    writer.write_varint(entry.second);
  });
  for (const std::uint64_t* field : list_integer_fields(status)) writer.write_varint(*field);
  writer.write(status.is_map_durable);
  encoded.resize(writer.get_size());
  return encoded;
}

std::optional<RegistryStatus> decode_registry_status(ByteView encoded) {
  ByteReader reader(encoded);
  RegistryStatus status;
  status.is_handoff_complete = reader.read<bool>();
  status.storage_error = as_string_view(reader.read_sized_bytes(kMaxErrorSize));
  status.is_partitioned = reader.read<bool>();
  status.unmerged_servers = decode_servers(reader);
  status.unreachable_servers = decode_servers(reader);
  for (auto count = reader.read<std::uint8_t>(); count > 0; --count) {
    const auto version = reader.read<std::uint8_t>();
    status.device_counts[version] = reader.read_varint();
  }
  for (std::uint64_t* field : list_integer_fields(status)) *field = reader.read_varint();
  status.is_map_durable = reader.read<bool>();
  if (!reader.is_valid()) return std::nullopt;
  return status;
}

}  // namespace roamlink
