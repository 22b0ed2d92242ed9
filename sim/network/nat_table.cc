#include "sim/network/nat_table.h"

#include "sim/world/address_plan.h"

namespace roamlink::sim {
namespace {

constexpr Duration kCleanupInterval = 60s;
constexpr Range<std::size_t> kSymmetricPorts{1024, 65'535};

/// Keeps the part of `remote` that the filter of a gateway compares.
SocketAddress get_filter_address(NatType nat_type, const SocketAddress& remote) {
  if (nat_type == NatType::kFullCone) return {};
  return nat_type == NatType::kAddressRestricted ? remote.with_port(0) : remote;
}

}  // namespace

SocketAddress NatTable::translate_outbound(const LinkAddress& source, const SocketAddress& remote,
                                           RunTime now, Sampler& sampler) {
  const Gateway& gateway = world_.gateways[source.gateway];
  if (gateway.nat_type == NatType::kNone) return source.local;
  if (now >= next_cleanup_time_) remove_expired_entries(now);

  const RunTime expiry_time = now + gateway.mapping_timeout;
  std::uint16_t port = source.local.get_port();
  if (gateway.nat_type == NatType::kSymmetric) {
    Entry& mapping = symmetric_ports_by_slot_[{source.gateway, source.slot, remote}];
    for (bool needs_port = mapping.expiry_time <= now; needs_port;) {
      mapping.value = static_cast<std::uint16_t>(sampler.draw(kSymmetricPorts));
      needs_port = translate_inbound(source.gateway, mapping.value, remote, now).has_value();
    }
    mapping.expiry_time = expiry_time;
    port = mapping.value;
  }
  slots_by_public_port_[{source.gateway, port, get_filter_address(gateway.nat_type, remote)}] = {
      expiry_time, source.slot};
  return make_public_address({OwnerKind::kGateway, source.gateway}, remote.get_family(), port);
}

std::optional<std::uint8_t> NatTable::translate_inbound(Index gateway, std::uint16_t public_port,
                                                        const SocketAddress& remote,
                                                        RunTime now) const {
  const NatType nat_type = world_.gateways[gateway].nat_type;
  if (nat_type == NatType::kNone) return 0;
  const auto entry =
      slots_by_public_port_.find({gateway, public_port, get_filter_address(nat_type, remote)});
  if (entry == slots_by_public_port_.end() || entry->second.expiry_time <= now) return std::nullopt;
  return static_cast<std::uint8_t>(entry->second.value);
}

void NatTable::remove_expired_entries(RunTime now) {
  const auto is_expired = [now](const auto& entry) { return entry.second.expiry_time <= now; };
  absl::erase_if(slots_by_public_port_, is_expired);
  absl::erase_if(symmetric_ports_by_slot_, is_expired);
  next_cleanup_time_ = now + kCleanupInterval;
}

}  // namespace roamlink::sim
