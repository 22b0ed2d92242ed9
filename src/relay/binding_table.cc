#include "relay/binding_table.h"

#include <algorithm>
#include <cassert>
#include <utility>
#include <vector>

namespace roamlink {
namespace {

/// Returns whether `request` was sent after the last one that changed `binding`, given that one
/// process sent both.
bool has_newer_sequence(const BindRequest& request, const Binding& binding) {
  return static_cast<std::int32_t>(request.sequence - binding.sequence) > 0;
}

/// Returns the state of the hop after `proof`, given the `previous` one.
std::unique_ptr<HopLink> update_hop(std::unique_ptr<HopLink> previous,
                                    const BindingTable::Proof& proof, bool is_renewal) {
  std::unique_ptr<HopLink> hop = previous ? std::move(previous) : std::make_unique<HopLink>();
  hop->record_proof(*proof.cookie_time, !is_renewal, proof.now);
  hop->set_reported_rtt(proof.request.base_rtt, proof.now);
  hop->set_rank(static_cast<LinkRank>(proof.request.link_rank), proof.now);
  return hop;
}

}  // namespace

Binding* BindingTable::find_binding(BindingId id) {
  const auto entry = bindings_.find(id);
  return entry == bindings_.end() ? nullptr : &entry->second;
}

Binding* BindingTable::find_binding_or_sibling(BindingId id) {
  Binding* binding = find_binding(id);
  const std::uint64_t first_id = to_underlying(id) / kMaxLinkCount * kMaxLinkCount;
  for (std::size_t link = 0; binding == nullptr && link < kMaxLinkCount; ++link)
    binding = find_binding(BindingId{first_id + link});
  return binding;
}

BindingTable::BindingList BindingTable::list_bindings(DeviceId device) {
  BindingList list;
  for (const BindingId id : get_device_bindings(device)) list.push_back(&bindings_.at(id));
  return list;
}

BindingTable::RouteMatch BindingTable::match_routes(const Proof& proof) {
  const BindRequest& request = proof.request;
  if (request.route_proof == 0) return {};
  const std::span<const BindingId> ids = get_device_bindings(request.device);
  // An update that some table has already applied must not start another.
  for (const BindingId id : ids) {
    const std::shared_ptr<RouteTable>& table = bindings_.at(id).routes;
    const auto revision = table ? table->find_proven_revision(request) : std::nullopt;
    if (revision) return {table, *revision};
  }
  for (const BindingId id : ids) {
    const std::shared_ptr<RouteTable>& table = bindings_.at(id).routes;
    if (auto update = table ? table->open_update(request) : std::nullopt) {
      return {.table = table, .update = std::move(update)};
    }
  }
  const std::optional<RouteTableId> table_id = read_route_table_id(request.route_update);
  if (!table_id) return {};
  auto table = std::make_shared<RouteTable>(derive_route_table_key(proof.binding_key, *table_id),
                                            route_count_);
  std::optional<OpenedRouteUpdate> update = table->open_update(request);
  if (!update) return {};
  return {.table = std::move(table), .update = std::move(update)};
}

BindingTable::Outcome BindingTable::apply_request(const Proof& proof) {
  const BindRequest& request = proof.request;
  RouteMatch match = match_routes(proof);
  Binding* binding = find_binding(make_binding_id(request.device, request.link));
  // Two names in 2^44 have the same binding ids. The first to bind keeps them.
  if (binding != nullptr && binding->device != request.device) return Outcome::kFull;
  if (binding != nullptr && binding->serial == request.serial) {
    const bool is_same_process = binding->route_revision > 0 && match.table == binding->routes;
    if ((is_same_process || proof.cookie_time == binding->cookie_time) &&
        !has_newer_sequence(request, *binding)) {
      return Outcome::kReplayed;
    }
    if (is_same_process && !binding->has_address(proof.flow)) {
      binding->has_moved = true;
      binding->sequence = request.sequence;
    }
    if (proof.cookie_time < binding->cookie_time) return Outcome::kChallenged;
  }
  if (!proof.cookie_time || !replace_older_serial(request)) return Outcome::kChallenged;
  return bind_address(proof, std::move(match));
}

bool BindingTable::replace_older_serial(const BindRequest& request) {
  const std::span<const BindingId> ids = get_device_bindings(request.device);
  const std::uint32_t serial = ids.empty() ? request.serial : bindings_.at(ids.front()).serial;
  while (serial < request.serial && devices_.contains(request.device)) {
    remove_binding(get_device_bindings(request.device).front());
  }
  return serial <= request.serial;
}

BindingTable::Outcome BindingTable::bind_address(const Proof& proof, RouteMatch match) {
  const BindRequest& request = proof.request;
  const BindingId id = make_binding_id(request.device, request.link);
  if (bindings_.size() >= kMaxBindingCount && !bindings_.contains(id)) return Outcome::kFull;
  const std::optional<std::uint32_t> revision =
      match.update ? match.table->apply_update(*match.update) : match.revision;
  if (!revision) return Outcome::kFull;

  const auto [entry, is_new] = bindings_.try_emplace(id);
  Binding& binding = entry->second;
  if (is_new) devices_[request.device].bindings.push_back(id);
  const bool is_renewal = !is_new && binding.has_address(proof.flow);
  const bool is_same_process = match.table != nullptr && match.table == binding.routes;
  if (!is_new && !is_renewal && !is_same_process) {
    auto& [addresses, proof_time] = displaced_addresses_[id];
    if (addresses.size() == DisplacedAddresses::kMaxCount) addresses.erase(addresses.begin());
    addresses.push_back(binding.get_address());
    proof_time = binding.proof_time;
  }
  // A proof that newer updates have overtaken covers no route, but must not release the table.
  if (match.table == nullptr && request.route_proof != 0) match.table = binding.routes;
  binding = {.flow = proof.flow,
             .routes = std::move(match.table),
             .hop = update_hop(std::move(binding.hop), proof, is_renewal),
             .proof_time = proof.arrival_time,
             .cookie_time = *proof.cookie_time,
             .device = request.device,
             .serial = request.serial,
             .route_revision = *revision,
             .sequence = request.sequence,
             .link = request.link};
  return is_renewal ? Outcome::kRenewed : Outcome::kBound;
}

std::span<const BindingId> BindingTable::get_device_bindings(DeviceId device) const {
  const auto entry = devices_.find(device);
  if (entry == devices_.end()) return {};
  return entry->second.bindings;
}

std::vector<BoundAddress> BindingTable::list_addresses() const {
  std::vector<BoundAddress> addresses;
  addresses.reserve(bindings_.size());
  for (const auto& [id, binding] : bindings_) addresses.push_back(binding.get_address());
  std::ranges::sort(addresses, {}, [](const BoundAddress& address) {
    return std::pair(address.device, address.link);
  });
  return addresses;
}

std::vector<BoundAddress> BindingTable::take_displaced_addresses(const Binding& binding) {
  const auto node = displaced_addresses_.extract(make_binding_id(binding.device, binding.link));
  return node ? node.mapped().addresses : std::vector<BoundAddress>{};
}

ByteView BindingTable::find_certificate(DeviceId device) const {
  const auto entry = devices_.find(device);
  return entry == devices_.end() ? ByteView() : entry->second.certificate;
}

void BindingTable::store_certificate(DeviceId device, ByteView certificate) {
  assert(!get_device_bindings(device).empty());
  devices_.at(device).certificate.assign(certificate.begin(), certificate.end());
}

void BindingTable::remove_binding(BindingId id) {
  const auto device = devices_.find(bindings_.at(id).device);
  auto& ids = device->second.bindings;
  ids.erase(std::ranges::find(ids, id));
  if (ids.empty()) devices_.erase(device);
  bindings_.erase(id);
  displaced_addresses_.erase(id);
}

template <typename Predicate>
void BindingTable::remove_bindings_if(Predicate predicate) {
  std::vector<BindingId> ids;
  for (const auto& [id, binding] : bindings_) {
    if (predicate(binding)) ids.push_back(id);
  }
  for (const BindingId id : ids) remove_binding(id);
}

void BindingTable::remove_expired(TimePoint now) {
  remove_bindings_if([&](const Binding& binding) { return now - binding.proof_time > kLifetime; });
  absl::erase_if(displaced_addresses_,
                 [&](const auto& entry) { return now - entry.second.proof_time > kLifetime; });
}

void BindingTable::remove_revoked(const PoolMap& pool_map) {
  remove_bindings_if([&](const Binding& binding) { return pool_map.is_revoked(binding.serial); });
}

}  // namespace roamlink
