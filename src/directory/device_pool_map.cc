#include "directory/device_pool_map.h"

#include <algorithm>
#include <vector>

namespace roamlink {
namespace {

constexpr std::uint8_t kRevocationsFormatVersion = 1;

/// The checksum also rejects the revocations of a fleet that the device belonged to earlier.
Bytes encode_revocations(std::span<const std::uint32_t> serials, const AuthorityKey& key) {
  Bytes encoded(1 + serials.size_bytes() + sizeof(Digest));
  ByteWriter writer(encoded);
  writer.write(kRevocationsFormatVersion);
  for (const std::uint32_t serial : serials) writer.write(serial);
  writer.write_bytes(compute_hash({key, writer.get_written()}));
  return encoded;
}

std::vector<std::uint32_t> load_revocations(const AuthorityKey& key, StateCache& cache) {
  const Bytes encoded = cache.load_value(kRevocationsCacheKey).value_or(Bytes());
  ByteReader reader(encoded);
  reader.read<std::uint8_t>();
  std::vector<std::uint32_t> serials;
  while (reader.get_remaining_size() > sizeof(Digest)) {
    serials.push_back(reader.read<std::uint32_t>());
  }
  if (serials.empty() || !std::ranges::is_sorted(serials) ||
      encode_revocations(serials, key) != encoded) {
    return {};
  }
  return serials;
}

void store_revocations(const PoolMap& map, const AuthorityKey& key, StateCache& cache) {
  if (map.get_revoked_serials().empty()) return;
  cache.store_value(kRevocationsCacheKey, encode_revocations(map.get_revoked_serials(), key));
}

std::shared_ptr<const PoolMap> merge_revocations(const std::shared_ptr<const PoolMap>& map,
                                                 std::span<const std::uint32_t> serials) {
  return std::ranges::includes(map->get_revoked_serials(), serials) ? map
                                                                    : map->add_revocations(serials);
}

}  // namespace

std::shared_ptr<const PoolMap> load_device_pool_map(const DeviceIdentity& identity,
                                                    StateCache& cache) {
  std::shared_ptr<const PoolMap> map = identity.pool_map;
  for (const std::string_view key : {kPoolMapCacheKey, kLegacyPoolMapCacheKey}) {
    const std::optional<Bytes> encoded = cache.load_value(key);
    if (!encoded) continue;
    const auto stored = PoolMap::decode(*encoded, identity.authority_key);
    if (!stored) continue;
    const bool is_newer = (*stored)->get_epoch() > map->get_epoch();
    if (is_newer && key != kPoolMapCacheKey) cache.store_value(kPoolMapCacheKey, *encoded);
    map = is_newer ? merge_revocations(*stored, map->get_revoked_serials())
                   : merge_revocations(map, (*stored)->get_revoked_serials());
  }
  map = merge_revocations(map, load_revocations(identity.authority_key, cache));
  store_revocations(*map, identity.authority_key, cache);
  return map;
}

std::shared_ptr<const PoolMap> merge_device_pool_map(const std::shared_ptr<const PoolMap>& current,
                                                     const std::shared_ptr<const PoolMap>& offered,
                                                     bool is_from_server,
                                                     const DeviceIdentity& identity,
                                                     StateCache& cache) {
  const bool is_adopted = is_from_server
                              ? offered->get_fingerprint() != current->get_fingerprint() &&
                                    !current->is_successor_of(*offered)
                              : offered->is_successor_of(*current);
  std::shared_ptr<const PoolMap> map =
      is_adopted ? merge_revocations(offered, current->get_revoked_serials())
                 : merge_revocations(current, offered->get_revoked_serials());
  if (map != current) store_revocations(*map, identity.authority_key, cache);
  if (is_adopted) cache.store_value(kPoolMapCacheKey, offered->get_encoded());
  return map;
}

}  // namespace roamlink
