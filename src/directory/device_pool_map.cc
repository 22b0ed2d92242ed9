#include "directory/device_pool_map.h"

#include <algorithm>
#include <vector>

namespace roamlink {
namespace {

constexpr std::uint8_t kRevocationsFormatVersion = 2;
/// Only neighbors need this map: its revocations are stored under `kRevocationsCacheKey`.
constexpr std::string_view kOtherPoolMapCacheKey = "other-pool-map";

/// Returns nothing if `encoded` is damaged. The revocations of a fleet that the device belonged to
/// earlier give an empty list; version 1 cannot tell them from damage.
std::optional<std::vector<std::uint32_t>> decode_revocations(ByteView encoded,
                                                             const AuthorityKey& key) {
  if (encoded.size() <= sizeof(Digest)) return std::nullopt;
  const ByteView body = encoded.first(encoded.size() - sizeof(Digest));
  ByteReader reader(body);
  const auto version = reader.read<std::uint8_t>();
  const AuthorityKey stored_key = version == 1 ? key : reader.read_array<sizeof(AuthorityKey)>();
  std::vector<std::uint32_t> serials;
  while (reader.is_valid() && !reader.is_complete())
    serials.push_back(reader.read<std::uint32_t>());
  if (!reader.is_valid() || version > kRevocationsFormatVersion ||
      !std::ranges::is_sorted(serials) ||
      !std::ranges::equal(compute_hash({stored_key, body}), encoded.last(sizeof(Digest)))) {
    return std::nullopt;
  }
  if (stored_key != key) serials.clear();
  return serials;
}

void store_revocations(const PoolMap& map, const AuthorityKey& key, StateCache& cache) {
  const std::span serials = map.get_revoked_serials();
  Bytes encoded(1 + sizeof(key) + serials.size_bytes() + sizeof(Digest));
  ByteWriter writer(encoded);
  writer.write(kRevocationsFormatVersion);
  writer.write_bytes(key);
  for (const std::uint32_t serial : serials) writer.write(serial);
  writer.write_bytes(compute_hash({key, writer.get_written()}));
  cache.store_value(kRevocationsCacheKey, encoded);
  if (const PoolMap* other = map.get_other_map()) {
    cache.store_value(kOtherPoolMapCacheKey, other->get_encoded());
  }
}

std::shared_ptr<const PoolMap> merge_revocations(const std::shared_ptr<const PoolMap>& map,
                                                 std::span<const std::uint32_t> serials) {
  return std::ranges::includes(map->get_revoked_serials(), serials) ? map
                                                                    : map->add_revocations(serials);
}

}  // namespace

std::shared_ptr<const PoolMap> load_device_pool_map(const DeviceIdentity& identity,
                                                    StateCache& cache) {
  const AuthorityKey& key = identity.authority_key;
  const auto decode_map = [&](const std::optional<Bytes>& encoded) {
    return encoded ? PoolMap::decode(*encoded, key).value_or(nullptr) : nullptr;
  };
  const std::optional<Bytes> encoded_map = cache.load_value(kPoolMapCacheKey);
  const std::optional<Bytes> encoded_serials = cache.load_value(kRevocationsCacheKey);
  const std::shared_ptr<const PoolMap> newest_map = decode_map(encoded_map);
  const auto serials = encoded_serials ? decode_revocations(*encoded_serials, key) : std::nullopt;
  const bool has_stored_state = encoded_map || encoded_serials;
  const bool is_lost = has_stored_state && !newest_map && !serials;

  std::shared_ptr<const PoolMap> map = identity.pool_map;
  for (const auto& stored : {newest_map, decode_map(cache.load_value(kLegacyPoolMapCacheKey))}) {
    if (!stored) continue;
    const bool is_newer = stored->get_epoch() > map->get_epoch();
    if (is_newer && !is_lost) cache.store_value(kPoolMapCacheKey, stored->get_encoded());
    map = is_newer ? PoolMap::merge_revocations(stored, *map)
                   : PoolMap::merge_revocations(map, *stored);
  }
  if (const auto other = decode_map(cache.load_value(kOtherPoolMapCacheKey))) {
    map = PoolMap::merge_revocations(map, *other);
  }
  if (is_lost) return map->with_lost_revocations(true);
  if (serials) map = merge_revocations(map, *serials);
  if (has_stored_state || !map->get_revoked_serials().empty()) store_revocations(*map, key, cache);
  return map;
}

std::shared_ptr<const PoolMap> restore_device_pool_map(const PoolMap& current,
                                                       const DeviceIdentity& identity,
                                                       StateCache& cache) {
  store_revocations(current, identity.authority_key, cache);
  cache.store_value(kPoolMapCacheKey, current.get_encoded());
  return current.with_lost_revocations(false);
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
  std::shared_ptr<const PoolMap> map = is_adopted ? PoolMap::merge_revocations(offered, *current)
                                                  : PoolMap::merge_revocations(current, *offered);
  if (map == current) return map;
  // The damaged files stay, so that the next start knows of the loss too.
  if (current->has_lost_revocations()) return map->with_lost_revocations(true);
  store_revocations(*map, identity.authority_key, cache);
  if (is_adopted) cache.store_value(kPoolMapCacheKey, offered->get_encoded());
  return map;
}

}  // namespace roamlink
