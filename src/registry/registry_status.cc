#include "registry/registry_status.h"

#include <span>

#include "wire/replication_messages.h"

namespace roamlink {
namespace {

constexpr std::size_t kMaxListedServerCount = 256;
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
                    &drops.rate_limited_count};
}

}  // namespace

Bytes encode_registry_status(const RegistryStatus& status) {
  Bytes encoded(kMaxEncodedStatusSize);
  ByteWriter writer(encoded);
  writer.write(status.is_handoff_complete);
  writer.write_sized_bytes(as_byte_view(status.storage_error.substr(0, kMaxErrorSize)));
  const std::size_t server_count = std::min(status.unmerged_servers.size(), kMaxListedServerCount);
  writer.write_varint(server_count);
  for (const ServerId id : std::span(status.unmerged_servers).first(server_count)) writer.write(id);
  for (const std::uint64_t* field : list_integer_fields(status)) writer.write_varint(*field);
  encoded.resize(writer.get_size());
  return encoded;
}

std::optional<RegistryStatus> decode_registry_status(ByteView encoded) {
  ByteReader reader(encoded);
  RegistryStatus status;
  status.is_handoff_complete = reader.read<bool>();
  status.storage_error = as_string_view(reader.read_sized_bytes(kMaxErrorSize));
  const std::uint64_t server_count = reader.read_varint();
  if (server_count > kMaxListedServerCount) return std::nullopt;
  status.unmerged_servers.resize(server_count);
  for (ServerId& id : status.unmerged_servers) id = reader.read<ServerId>();
  for (std::uint64_t* field : list_integer_fields(status)) *field = reader.read_varint();
  if (!reader.is_valid()) return std::nullopt;
  return status;
}

}  // namespace roamlink
