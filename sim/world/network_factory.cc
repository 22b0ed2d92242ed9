#include "sim/world/network_factory.h"

#include "sim/world/address_plan.h"

namespace roamlink::sim {
namespace {

constexpr Range<std::size_t> kEphemeralPorts{32'768, 60'999};
constexpr Range<std::size_t> kCellularHosts{2, (1 << 24) - 2};
constexpr std::uint32_t kFirstLanHost = 2;

}  // namespace

AccessNetwork NetworkFactory::create_network(Index region, Index profile_index, bool has_lan,
                                             Sampler& sampler) {
  const LinkProfile& profile = world_.scenario.link_profiles[profile_index];
  AccessNetwork network{
      .region = region,
      .profile = profile_index,
      .core_delay = sampler.draw(profile.delay),
      .nat_type = static_cast<NatType>(sampler.draw_weighted_index(profile.nat_shares)),
      .has_ipv4 = sampler.draw_bool(profile.ipv4_share)};
  network.has_ipv6 = sampler.draw_bool(profile.ipv6_share) || !network.has_ipv4;
  network.first_port = static_cast<std::uint16_t>(sampler.draw(kEphemeralPorts));
  if (has_lan) {
    network.lan = static_cast<Index>(world_.lans.size());
    world_.lans.push_back({.delay = sampler.draw(profile.lan_delay),
                           .is_isolated = sampler.draw_bool(profile.isolation_share)});
  }
  if (profile.has_uplink && network.has_ipv4 && network.nat_type != NatType::kNone) {
    network.ipv4_gateway =
        add_gateway(network, network.nat_type, sampler.draw_bool(profile.hairpin_share));
  }
  return network;
}

LinkEpoch NetworkFactory::attach_link(AccessNetwork& network, std::size_t subnet,
                                      Sampler& sampler) {
  const LinkProfile& profile = world_.scenario.link_profiles[network.profile];
  LinkEpoch epoch{.profile = network.profile,
                  .core_delay = network.core_delay,
                  .shared_link = find_shared_link(network.region, network.profile),
                  .lan = network.lan};
  const std::uint8_t slot = network.host_count++;
  const auto host = static_cast<std::uint32_t>(
      profile.kind == LinkKind::kCellular ? sampler.draw(kCellularHosts) : kFirstLanHost + slot);

  for (const AddressFamily family : kAddressFamilies) {
    const bool is_ipv4 = family == AddressFamily::kIpv4;
    if (!(is_ipv4 ? network.has_ipv4 : network.has_ipv6)) continue;
    const auto port = static_cast<std::uint16_t>(network.first_port + slot);
    LinkAddress& address = epoch.addresses[static_cast<std::size_t>(family)].emplace();
    if (!profile.has_uplink || (is_ipv4 && network.nat_type != NatType::kNone)) {
      address = {
          make_private_address(profile.kind, family, static_cast<std::uint8_t>(subnet), host, port),
          network.ipv4_gateway, slot};
      continue;
    }
    // A public address. A network that has a NAT filters IPv6 by address and port.
    const bool has_firewall = network.nat_type != NatType::kNone;
    address.gateway =
        add_gateway(network, has_firewall ? NatType::kPortRestricted : NatType::kNone, true);
    address.local = make_public_address({OwnerKind::kGateway, address.gateway}, family, port);
  }
  return epoch;
}

Index NetworkFactory::clone_gateway(Index original) {
  const Gateway gateway = world_.gateways[original];
  world_.gateways.push_back(gateway);
  return static_cast<Index>(world_.gateways.size() - 1);
}

Index NetworkFactory::add_gateway(const AccessNetwork& network, NatType nat_type,
                                  bool has_hairpinning) {
  world_.gateways.push_back(
      {.region = network.region,
       .nat_type = nat_type,
       .has_hairpinning = has_hairpinning,
       .mapping_timeout = world_.scenario.link_profiles[network.profile].nat_timeout});
  return static_cast<Index>(world_.gateways.size() - 1);
}

Index NetworkFactory::find_shared_link(Index region, Index profile_index) {
  const LinkProfile& profile = world_.scenario.link_profiles[profile_index];
  if (profile.shared_rate_mbit_s == 0 && profile.shared_kbit_s_per_phone == 0 &&
      profile.shared_voice_load == 0)
    return kNoIndex;
  const auto [entry, is_new] =
      shared_links_.try_emplace({region, profile_index}, world_.shared_links.size());
  if (is_new) {
    world_.shared_links.push_back({region, profile_index});
    world_.shared_links.back().scale_rate(Direction::kUplink, {}, profile.shared_uplink_ratio);
  }
  return entry->second;
}

}  // namespace roamlink::sim
