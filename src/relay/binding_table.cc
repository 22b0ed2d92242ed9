#include "relay/binding_table.h"

#include <algorithm>
#include <cassert>
#include <tuple>
#include <vector>

namespace roamlink {

Binding* BindingTable::find_binding(BindingId id) {
  const auto entry = bindings_.find(id);
  return entry == bindings_.end() ? nullptr : &entry->second;
}

BindingTable::InsertResult BindingTable::insert_binding(BindingId id, const Binding& binding) {
  assert(!bindings_.contains(id));
  absl::InlinedVector<BindingId, 2> replaced_ids;
  bool has_new_serial = false;
  for (const BindingId other_id : get_device_bindings(binding.device)) {
    const Binding& other = bindings_.at(other_id);
    if (other.serial == binding.serial && other.link != binding.link) continue;
    if (std::tie(other.serial, other.cookie_time) > std::tie(binding.serial, binding.cookie_time)) {
      return InsertResult::kSuperseded;
    }
    has_new_serial = other.serial != binding.serial;
    replaced_ids.push_back(other_id);
  }
  if (bindings_.size() - replaced_ids.size() >= kMaxBindingCount) return InsertResult::kFull;

  bindings_.emplace(id, binding);
  Device& device = devices_[binding.device];
  device.bindings.push_back(id);
  if (has_new_serial) device.certificate.clear();
  for (const BindingId replaced_id : replaced_ids) remove_binding(replaced_id);
  return InsertResult::kInserted;
}

std::span<const BindingId> BindingTable::get_device_bindings(DeviceId device) const {
  const auto entry = devices_.find(device);
  if (entry == devices_.end()) return {};
  return entry->second.bindings;
}

std::vector<BoundAddress> BindingTable::list_addresses() const {
  std::vector<BoundAddress> addresses;
  addresses.reserve(bindings_.size());
  for (const auto& [id, binding] : bindings_) addresses.push_back(binding.get_address(id));
  std::ranges::sort(addresses, {}, &BoundAddress::binding);
  return addresses;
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
}

void BindingTable::remove_revoked(const PoolMap& pool_map) {
  remove_bindings_if([&](const Binding& binding) { return pool_map.is_revoked(binding.serial); });
}

}  // namespace roamlink
