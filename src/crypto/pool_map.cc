#include "crypto/pool_map.h"

#include <algorithm>
#include <ranges>

#include "crypto/placement_history.h"
#include "crypto/pool_map_codec.h"
#include "crypto/random_sources.h"

namespace roamlink {
namespace {

Digest compute_signed_digest(ByteView encoded_contents) {
  return compute_hash({as_byte_view("roamlink pool map"), encoded_contents});
}

/// Returns the position of `state` in the order in which a server passes through the states.
std::ptrdiff_t get_state_index(ServerState state) {
  using enum ServerState;
  static constexpr std::array kOrder{kPending, kJoining, kActive, kLeaving, kLost};
  return std::ranges::find(kOrder, state) - kOrder.begin();
}

}  // namespace

std::optional<SocketAddress> ServerInfo::find_address(AddressFamily family, ServerPort port) const {
  const auto address = std::ranges::find(addresses, family, &SocketAddress::get_family);
  if (address == addresses.end()) return std::nullopt;
  return address->with_port(get_port(port));
}

Result<std::shared_ptr<const PoolMap>> PoolMap::sign(const PoolMapContents& contents,
                                                     const SigningKey& key) {
  if (auto result = validate_pool_map_contents(contents); !result) {
    return tl::unexpected(result.error());
  }
  Bytes encoded = encode_pool_map_contents(contents);
  const Signature signature = key.sign_message(compute_signed_digest(encoded));
  encoded.insert(encoded.end(), signature.begin(), signature.end());
  return std::shared_ptr<const PoolMap>(new PoolMap(contents, std::move(encoded)));
}

Result<std::shared_ptr<const PoolMap>> PoolMap::decode(ByteView encoded, const AuthorityKey& key) {
  ByteReader reader(encoded);
  const ByteView encoded_contents = reader.read_bytes(encoded.size() - sizeof(Signature));
  const Signature signature = reader.read_array<sizeof(Signature)>();
  if (!reader.is_valid() || encoded.size() > kMaxPoolMapSize ||
      !verify_signature(key, compute_signed_digest(encoded_contents), signature)) {
    return make_error(ErrorCode::kCorruptData,
                      "the pool map is corrupt or is signed by another fleet's authority");
  }
  return decode_pool_map_contents(encoded_contents).map([&](PoolMapContents&& contents) {
    return std::shared_ptr<const PoolMap>(
        new PoolMap(std::move(contents), Bytes(encoded.begin(), encoded.end())));
  });
}

PoolMap::PoolMap(PoolMapContents contents, Bytes encoded)
    : contents_(std::move(contents)), encoded_(std::move(encoded)) {
  const std::vector<ServerInfo>& servers = contents_.servers;
  for (auto server = servers.begin(); server != servers.end(); ++server) {
    const auto first_in_zone =
        server->zone.empty() ? server : std::ranges::find(servers, server->zone, &ServerInfo::zone);
    if (server->state != ServerState::kPending)
      placements_.push_back(
          {.seed = mix_bits(to_underlying(server->id) + 1U),
           .id = server->id,
           .zone_index = static_cast<std::uint16_t>(first_in_zone - servers.begin()),
           .state = server->state == ServerState::kLost ? ServerState::kLeaving : server->state});
    for (const SocketAddress& address : server->addresses) {
      relays_.emplace(address.with_port(server->get_port(ServerPort::kRelay)), server->id);
    }
  }
}

std::uint64_t PoolMap::get_fingerprint() const {
  return ByteReader(get_encoded().last(sizeof(Signature))).read<std::uint64_t>() | 1;
}

bool PoolMap::is_successor_of(const PoolMap& earlier) const {
  return get_epoch() > earlier.get_epoch() && continues_servers_of(earlier) &&
         contents_.revocations.includes(earlier.contents_.revocations);
}

bool PoolMap::continues_servers_of(const PoolMap& earlier) const {
  const Ancestry ancestry = find_ancestry(contents_, earlier.contents_);
  const auto is_consistent = [&](const ServerInfo& server) {
    if (server.id >= earlier.contents_.next_server_id) return true;
    const ServerInfo* known = earlier.find_server(server.id);
    if (known == nullptr || known->name != server.name) return false;
    // Only the history can tell a cancelled removal from a map that predates the removal.
    const bool is_cancelled_removal = known->state == ServerState::kLeaving &&
                                      server.state == ServerState::kActive &&
                                      ancestry != Ancestry::kNotRecorded;
    return is_cancelled_removal || get_state_index(server.state) >= get_state_index(known->state);
  };
  return ancestry != Ancestry::kDiverged &&
         contents_.next_server_id >= earlier.contents_.next_server_id &&
         std::ranges::all_of(contents_.servers, is_consistent);
}

bool PoolMap::has_newer_servers_than(const PoolMap& other) const {
  return std::tuple(contents_.generation, continues_servers_of(other), get_epoch()) >
         std::tuple(other.contents_.generation, other.continues_servers_of(*this),
                    other.get_epoch());
}

const ServerInfo* PoolMap::find_server(ServerId id) const {
  const auto server = std::ranges::lower_bound(contents_.servers, id, {}, &ServerInfo::id);
  return server != contents_.servers.end() && server->id == id ? &*server : nullptr;
}

const ServerInfo* PoolMap::find_server(std::string_view name) const {
  const auto server = std::ranges::find(contents_.servers, name, &ServerInfo::name);
  return server != contents_.servers.end() ? &*server : nullptr;
}

std::optional<ServerId> PoolMap::find_relay(const SocketAddress& address) const {
  const auto relay = relays_.find(address);
  return relay == relays_.end() ? std::nullopt : std::optional(relay->second);
}

std::shared_ptr<const PoolMap> PoolMap::merge_revocations(const std::shared_ptr<const PoolMap>& map,
                                                          const RevocationSet& revocations) {
  if (map->get_revocations().includes(revocations)) return map;
  auto merged = std::make_shared<PoolMap>(*map);
  merged->merged_revocations_.emplace(map->get_revocations()).merge(revocations);
  return merged;
}

std::shared_ptr<const PoolMap> PoolMap::merge_revocations(const std::shared_ptr<const PoolMap>& map,
                                                          const PoolMap& source) {
  std::shared_ptr<const PoolMap> merged = merge_revocations(map, source.get_revocations());
  const auto keep_if_needed = [&](const PoolMap& other) {
    if (!merged->has_signed_revocations(other.contents_.revocations)) {
      merged = merged->add_other_map(other);
    }
  };
  keep_if_needed(source);
  for (const auto& other : std::views::values(source.other_maps_)) keep_if_needed(*other);
  return merged;
}

std::shared_ptr<const PoolMap> PoolMap::add_other_map(const PoolMap& other) const {
  const RevocationSet& revocations = other.contents_.revocations;
  auto map = std::make_shared<PoolMap>(*this);
  map->merged_revocations_.emplace(get_revocations()).merge(revocations);
  std::erase_if(map->other_maps_, [&](const auto& entry) {
    return revocations.includes(entry.second->contents_.revocations);
  });
  map->other_maps_[other.get_fingerprint()] =
      std::make_shared<PoolMap>(PoolMap(other.contents_, other.encoded_));
  return map;
}

const PoolMap* PoolMap::find_other_map(std::uint64_t selector) const {
  const auto entry = other_maps_.upper_bound(selector);
  return entry == other_maps_.end() ? nullptr : entry->second.get();
}

bool PoolMap::has_signed_revocations(const RevocationSet& revocations) const {
  RevocationSet signed_revocations = contents_.revocations;
  for (const auto& other : std::views::values(other_maps_)) {
    signed_revocations.merge(other->contents_.revocations);
  }
  return signed_revocations.includes(revocations);
}

std::shared_ptr<const PoolMap> PoolMap::with_lost_revocations(bool is_lost) const {
  auto map = std::make_shared<PoolMap>(*this);
  map->has_lost_revocations_ = is_lost;
  return map;
}

HomeServers PoolMap::get_home_servers(DeviceId device) const {
  return select_servers(device, ServerState::kJoining);
}

HomeServers PoolMap::get_next_home_servers(DeviceId device) const {
  return select_servers(device, ServerState::kLeaving);
}

bool PoolMap::shares_zone(ServerId left, ServerId right) const {
  const auto find_zone_index = [this](ServerId id) -> std::optional<std::uint16_t> {
    const auto placement = std::ranges::lower_bound(placements_, id, {}, &Placement::id);
    if (placement == placements_.end() || placement->id != id) return std::nullopt;
    return placement->zone_index;
  };
  const std::optional<std::uint16_t> zone_index = find_zone_index(left);
  return zone_index && zone_index == find_zone_index(right);
}

HomeServers PoolMap::select_servers(DeviceId device, ServerState excluded_state) const {
  // A rank has three fields, from the highest bit: the server is eligible, no server of its zone
  // is selected, and the hash. Each round takes the highest rank.
  constexpr std::uint64_t kEligibleBit = std::uint64_t{1} << 63;
  constexpr std::uint64_t kUnusedZoneBit = std::uint64_t{1} << 62;
  std::array<std::uint64_t, kMaxServerCount> storage;  // NOLINT(*-member-init): filled as needed.
  const std::span ranks(storage.data(), placements_.size());
  std::ranges::transform(placements_, ranks.begin(), [&](const Placement& placement) {
    const std::uint64_t hash = mix_bits(to_underlying(device) ^ placement.seed);
    return placement.state == excluded_state ? 0 : hash | kEligibleBit | kUnusedZoneBit;
  });

  HomeServers selected;
  while (selected.size() < kHomeServerCount) {
    const auto best = std::ranges::max_element(ranks);
    if (*best == 0) break;
    *best = 0;
    const Placement& placement = placements_[best - ranks.begin()];
    selected.push_back(placement.id);
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      ranks[index] &=
          placements_[index].zone_index == placement.zone_index ? ~kUnusedZoneBit : ~0UL;
    }
  }
  return selected;
}

}  // namespace roamlink
