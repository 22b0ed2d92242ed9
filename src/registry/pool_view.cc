#include "registry/pool_view.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "registry/membership.h"

namespace roamlink {
namespace {

bool has_majority(const HomeServers& homes, const ServerSet& voters) {
  const auto vote_count = std::ranges::count_if(
      homes, [&](ServerId home) { return absl::c_linear_search(voters, home); });
  return 2 * vote_count > std::ssize(homes);
}

/// Removes the serials that the signed contents of `map` revoke.
void remove_signed_serials(std::vector<std::uint32_t>& serials, const PoolMap& map) {
  std::erase_if(serials, [&](std::uint32_t serial) {
    return std::ranges::binary_search(map.get_contents().revoked_serials, serial);
  });
}

}  // namespace

void insert_server(ServerSet& servers, ServerId server) {
  if (!absl::c_linear_search(servers, server)) servers.push_back(server);
}

bool Placement::has_replica(ServerId server) const {
  return absl::c_linear_search(old_homes, server) || absl::c_linear_search(new_homes, server);
}

ServerSet Placement::get_replicas() const {
  ServerSet replicas(old_homes.begin(), old_homes.end());
  for (const ServerId home : new_homes) insert_server(replicas, home);
  return replicas;
}

bool Placement::is_quorum(const ServerSet& voters) const {
  return has_majority(old_homes, voters) && (new_homes.empty() || has_majority(new_homes, voters));
}

PoolView::PoolView(std::shared_ptr<const ServerIdentity> identity)
    : identity_(std::move(identity)) {
  set_map(identity_->pool_map);
  if (const PoolMap* other = identity_->pool_map->get_other_map()) add_other_map(*other);
}

void PoolView::set_map(std::shared_ptr<const PoolMap> map) {
  if (map_ && !std::ranges::includes(map->get_revoked_serials(), map_->get_revoked_serials())) {
    map = map->add_revocations(map_->get_revoked_serials());
  }
  map_ = std::move(map);
  source_.set_map(map_);
  remove_redundant_maps(*map_);
  const ServerInfo* own_info = map_->find_server(get_own_id());
  is_member_ = own_info != nullptr && own_info->state != ServerState::kLost;
  is_membership_changing_ = roamlink::is_membership_changing(map_->get_contents());
  peers_.clear();
  for (const ServerInfo& server : map_->get_servers()) {
    if (is_member_ && server.id != get_own_id() && server.state != ServerState::kLost) {
      peers_.push_back(server.id);
    }
  }
  is_only_replica_ =
      is_member_ && std::ranges::none_of(peers_, [&](ServerId id) { return is_merge_source(id); });
}

bool PoolView::add_other_map(const PoolMap& map) {
  std::vector<std::uint32_t> new_serials = map.get_contents().revoked_serials;
  remove_signed_serials(new_serials, *map_);
  for (const PoolMap& other : std::views::values(other_maps_)) {
    remove_signed_serials(new_serials, other);
  }
  if (new_serials.empty()) return false;
  remove_redundant_maps(map);
  other_maps_.emplace(map.get_fingerprint(), map);
  map_ = map_->add_revocations(map.get_revoked_serials());
  return true;
}

const PoolMap* PoolView::find_other_map(std::uint64_t selector) const {
  const auto entry = other_maps_.upper_bound(selector);
  return entry == other_maps_.end() ? nullptr : &entry->second;
}

std::uint64_t PoolView::get_other_maps_fingerprint() const {
  std::uint64_t result = 0;
  for (const std::uint64_t fingerprint : std::views::keys(other_maps_)) result ^= fingerprint;
  return result;
}

PoolMapChunk PoolView::get_device_map_chunk(const PoolMapRange& range) const {
  const std::uint64_t own_fingerprint = map_->get_fingerprint();
  if (is_map_selector(range.base_fingerprint)) {
    const PoolMap* selected = find_other_map(range.base_fingerprint);
    if (own_fingerprint > range.base_fingerprint &&
        (selected == nullptr || own_fingerprint < selected->get_fingerprint())) {
      selected = map_.get();
    }
    return selected != nullptr ? get_pool_map_chunk(*selected, range) : PoolMapChunk{};
  }
  return !other_maps_.empty() && range.base_fingerprint == own_fingerprint
             ? get_pool_map_chunk(other_maps_.begin()->second, range)
             : source_.get_chunk(range, /*splits_delta=*/true);
}

void PoolView::remove_redundant_maps(const PoolMap& map) {
  std::erase_if(other_maps_, [&](const auto& other) {
    return std::ranges::includes(map.get_contents().revoked_serials,
                                 other.second.get_contents().revoked_serials);
  });
}

bool PoolView::is_peer(ServerId server) const { return std::ranges::binary_search(peers_, server); }

bool PoolView::is_merge_source(ServerId server) const {
  return is_peer(server) && map_->find_server(server)->state != ServerState::kPending;
}

bool PoolView::may_coordinate(const Placement& placement) const {
  return is_member_ && absl::c_linear_search(placement.old_homes, get_own_id());
}

Placement PoolView::compute_placement(DeviceId device) const {
  Placement placement{.old_homes = map_->get_home_servers(device)};
  if (is_membership_changing_) placement.new_homes = map_->get_next_home_servers(device);
  return placement;
}

}  // namespace roamlink
