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
}

void PoolView::set_map(std::shared_ptr<const PoolMap> map) {
  map_ = map_ ? PoolMap::merge_revocations(map, *map_) : std::move(map);
  source_.set_map(map_);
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
  const std::shared_ptr<const PoolMap> merged = PoolMap::merge_revocations(map_, map);
  return std::exchange(map_, merged) != merged;
}

std::uint64_t PoolView::get_other_maps_fingerprint() const {
  std::uint64_t result = 0;
  for (const std::uint64_t fingerprint : std::views::keys(map_->get_other_maps()))
    result ^= fingerprint;
  return result;
}

PoolMapChunk PoolView::get_device_map_chunk(const PoolMapRange& range) const {
  const std::uint64_t own_fingerprint = map_->get_fingerprint();
  if (is_map_selector(range.base_fingerprint)) {
    const PoolMap* selected = map_->find_other_map(range.base_fingerprint);
    if (own_fingerprint > range.base_fingerprint &&
        (selected == nullptr || own_fingerprint < selected->get_fingerprint())) {
      selected = map_.get();
    }
    return selected != nullptr ? get_pool_map_chunk(*selected, range) : PoolMapChunk{};
  }
  const PoolMap* other = map_->find_other_map(kFirstMapSelector);
  return other != nullptr && range.base_fingerprint == own_fingerprint
             ? get_pool_map_chunk(*other, range)
             : source_.get_chunk(range, /*splits_delta=*/true);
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
