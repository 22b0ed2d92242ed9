#include "directory/device_pool_map.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace roamlink {
namespace {

constexpr std::uint8_t kRevocationsFormatVersion = 3;
/// In the position of a map's version. Sized values follow: the map, the revocations and the other
/// maps.
constexpr std::uint8_t kMapBundleMarker = 0xff;
constexpr std::size_t kMaxLengthSize = 10;
/// The fingerprints of the identity's map and of the stored one. It names both, because either of
/// the two writes can fail alone.
constexpr std::string_view kInitialMapCacheKey = "initial-map-fingerprint";
/// Release 0.3.0 stored one other map under this key.
constexpr std::string_view kLegacyOtherMapCacheKey = "other-pool-map";

/// Returns nothing if `encoded` is damaged. The revocations of a fleet that the device belonged to
/// earlier give an empty set; version 1 cannot tell them from damage.
std::optional<RevocationSet> decode_revocations(ByteView encoded, const AuthorityKey& key) {
  if (encoded.size() <= sizeof(Digest)) return std::nullopt;
  const ByteView body = encoded.first(encoded.size() - sizeof(Digest));
  ByteReader reader(body);
  const auto version = reader.read<std::uint8_t>();
  const AuthorityKey stored_key = version == 1 ? key : reader.read_array<sizeof(AuthorityKey)>();
  RevocationSet revocations;
  if (version == kRevocationsFormatVersion) {
    revocations = decode_revocation_set(/*has_names=*/true, reader);
  } else {
    while (reader.get_remaining_size() > 0) {
      revocations.serials.push_back(reader.read<std::uint32_t>());
    }
  }
  if (!reader.is_complete() || version > kRevocationsFormatVersion || !revocations.is_valid() ||
      !std::ranges::equal(compute_hash({stored_key, body}), encoded.last(sizeof(Digest)))) {
    return std::nullopt;
  }
  return stored_key == key ? revocations : RevocationSet();
}

Bytes encode_revocations(const RevocationSet& revocations, const AuthorityKey& key) {
  Bytes encoded(1 + sizeof(key) + get_max_encoded_size(revocations) + sizeof(Digest));
  ByteWriter writer(encoded);
  writer.write(kRevocationsFormatVersion);
  writer.write_bytes(key);
  encode_revocation_set(revocations, /*has_names=*/true, writer);
  writer.write_bytes(compute_hash({key, writer.get_written()}));
  return encoded;
}

/// Returns null if any part of `encoded`, which is a map or a bundle, is damaged.
std::shared_ptr<const PoolMap> decode_stored_map(ByteView encoded, const AuthorityKey& key) {
  ByteReader reader(encoded);
  if (reader.read<std::uint8_t>() != kMapBundleMarker) {
    return PoolMap::decode(encoded, key).value_or(nullptr);
  }
  const auto read_map = [&] {
    return PoolMap::decode(reader.read_sized_bytes(kMaxPoolMapSize), key).value_or(nullptr);
  };
  std::shared_ptr<const PoolMap> map = read_map();
  const auto revocations = decode_revocations(reader.read_sized_bytes(encoded.size()), key);
  if (!map || !revocations) return nullptr;
  while (!reader.is_complete()) {
    const std::shared_ptr<const PoolMap> other = read_map();
    if (!other) return nullptr;
    map = map->add_other_map(*other);
  }
  return PoolMap::merge_revocations(map, *revocations);
}

Bytes encode_fingerprints(const PoolMap& initial, const PoolMap& stored) {
  Bytes encoded(2 * sizeof(std::uint64_t));
  ByteWriter writer(encoded);
  writer.write(initial.get_fingerprint());
  writer.write(stored.get_fingerprint());
  return encoded;
}

/// Returns whether the device follows `stored` rather than `initial`, the map of its identity.
bool outranks_initial_map(const PoolMap& stored, const PoolMap& initial, StateCache& cache) {
  if (stored.get_fingerprint() == initial.get_fingerprint()) return true;
  // The device has left this very map for the stored one.
  if (cache.load_value(kInitialMapCacheKey) == encode_fingerprints(initial, stored)) {
    return !initial.is_successor_of(stored);
  }
  return stored.has_newer_servers_than(initial);
}

void store_map(const PoolMap& map, const DeviceIdentity& identity, StateCache& cache) {
  const Bytes revocations = encode_revocations(map.get_revocations(), identity.authority_key);
  cache.store_value(kRevocationsCacheKey, revocations);
  cache.store_value(kInitialMapCacheKey, encode_fingerprints(*identity.pool_map, map));
  if (map.get_other_maps().empty() && map.get_revocations() == map.get_contents().revocations) {
    return cache.store_value(kPoolMapCacheKey, map.get_encoded());
  }
  std::vector<ByteView> parts{map.get_encoded(), revocations};
  for (const auto& other : std::views::values(map.get_other_maps())) {
    parts.push_back(other->get_encoded());
  }
  std::size_t max_size = sizeof(kMapBundleMarker);
  for (const ByteView part : parts) max_size += kMaxLengthSize + part.size();
  Bytes bundle(max_size);
  ByteWriter writer(bundle);
  writer.write(kMapBundleMarker);
  for (const ByteView part : parts) writer.write_sized_bytes(part);
  cache.store_value(kPoolMapCacheKey, writer.get_written());
}

/// Returns `map` with the revocations of `source`, whose servers the device does not follow.
std::shared_ptr<const PoolMap> merge_other_map(const std::shared_ptr<const PoolMap>& map,
                                               const PoolMap& source) {
  const std::shared_ptr<const PoolMap> merged = PoolMap::merge_revocations(map, source);
  // Neighbors ignore a map of a lower epoch unless its holder also announces an other map.
  const bool must_announce_conflict =
      merged->get_other_maps().empty() && source.get_epoch() > map->get_epoch() &&
      !source.get_contents().revocations.includes(map->get_contents().revocations);
  return must_announce_conflict ? merged->add_other_map(source) : merged;
}

}  // namespace

std::shared_ptr<const PoolMap> load_device_pool_map(const DeviceIdentity& identity,
                                                    StateCache& cache) {
  const AuthorityKey& key = identity.authority_key;
  const auto decode_map = [&](const std::optional<Bytes>& encoded) {
    return encoded ? decode_stored_map(*encoded, key) : nullptr;
  };
  const std::optional<Bytes> encoded_map = cache.load_value(kPoolMapCacheKey);
  const std::optional<Bytes> encoded_revocations = cache.load_value(kRevocationsCacheKey);
  const std::shared_ptr<const PoolMap> newest_map = decode_map(encoded_map);
  const auto revocations =
      encoded_revocations ? decode_revocations(*encoded_revocations, key) : std::nullopt;
  const bool has_stored_state = encoded_map || encoded_revocations;

  std::shared_ptr<const PoolMap> map = identity.pool_map;
  const auto legacy_map = decode_map(cache.load_value(kLegacyPoolMapCacheKey));
  for (const auto& stored : {newest_map, legacy_map}) {
    if (!stored) continue;
    const bool is_preferred = map == identity.pool_map && stored == newest_map
                                  ? outranks_initial_map(*stored, *map, cache)
                                  : stored->has_newer_servers_than(*map);
    map = is_preferred ? PoolMap::merge_revocations(stored, *map)
                       : PoolMap::merge_revocations(map, *stored);
  }
  if (const auto other = decode_map(cache.load_value(kLegacyOtherMapCacheKey))) {
    map = merge_other_map(map, *other);
  }
  if (has_stored_state && !newest_map && !revocations) return map->with_lost_revocations(true);
  if (revocations) map = PoolMap::merge_revocations(map, *revocations);
  if (has_stored_state || legacy_map || !map->get_revocations().is_empty())
    store_map(*map, identity, cache);
  return map;
}

std::shared_ptr<const PoolMap> restore_device_pool_map(const PoolMap& current,
                                                       const DeviceIdentity& identity,
                                                       StateCache& cache) {
  store_map(current, identity, cache);
  return current.with_lost_revocations(false);
}

std::shared_ptr<const PoolMap> merge_device_pool_map(const std::shared_ptr<const PoolMap>& current,
                                                     const std::shared_ptr<const PoolMap>& offered,
                                                     bool is_from_server,
                                                     const DeviceIdentity& identity,
                                                     StateCache& cache) {
  const bool is_adopted =
      is_from_server ? offered->get_fingerprint() != current->get_fingerprint() &&
                           !current->is_successor_of(*offered)
                     : offered->is_successor_of(*current) ||
                           offered->get_contents().generation > current->get_contents().generation;
  std::shared_ptr<const PoolMap> map = is_adopted ? PoolMap::merge_revocations(offered, *current)
                                                  : merge_other_map(current, *offered);
  if (map == current) return map;
  // The damaged files stay, so that the next start knows of the loss too.
  if (current->has_lost_revocations()) return map->with_lost_revocations(true);
  store_map(*map, identity, cache);
  return map;
}

}  // namespace roamlink
