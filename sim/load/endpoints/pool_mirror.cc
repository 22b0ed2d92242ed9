#include "sim/load/endpoints/pool_mirror.h"

#include <fmt/format.h>

#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "crypto/relay_authentication.h"
#include "sim/world/address_plan.h"

namespace roamlink::load {
namespace {

/// Longer than a relay holds a packet.
constexpr Duration kOriginRetentionPeriod = 3s;

/// Makes FleetAuthority::create derive the keys of an existing fleet.
class RootSecretSource final : public RandomSource {
 public:
  explicit RootSecretSource(const SymmetricKey& secret) : secret_(secret) {}
  void fill_bytes(MutableByteView output) override {
    std::copy_n(secret_.begin(), std::min(secret_.size(), output.size()), output.begin());
  }

 private:
  SymmetricKey secret_;
};

Result<FleetAuthority> create_planned_authority(const sim::World& world, const FleetAuthority& real,
                                                std::uint32_t first_serial) {
  std::vector<ServerSpec> specs = sim::list_server_specs(world);
  const std::vector<ServerInfo>& servers = real.get_pool_map()->get_servers();
  if (servers.size() != specs.size() || real.get_pool_map()->get_epoch() != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("calls need a pool of {} servers that is unchanged since 'fleet "
                                  "init', but this one has {} servers and epoch {}; see --set "
                                  "pool.server_count",
                                  specs.size(), servers.size(), real.get_pool_map()->get_epoch()));
  }
  for (std::size_t index = 0; index < specs.size(); ++index) {
    specs[index].name = servers[index].name;
    specs[index].zone = servers[index].zone;
  }
  RootSecretSource secret(real.get_root_secret());
  return FleetAuthority::create(specs, secret).and_then([&](const FleetAuthority& planned) {
    return FleetAuthority::restore(real.get_root_secret(), first_serial,
                                   planned.get_pool_map()->get_encoded());
  });
}

}  // namespace

Result<std::unique_ptr<PoolMirror>> PoolMirror::create(const sim::World& world,
                                                       const FleetAuthority& authority,
                                                       std::uint32_t first_serial) {
  Result<FleetAuthority> planned = create_planned_authority(world, authority, first_serial);
  if (!planned) return tl::unexpected(planned.error());
  auto mirror = std::make_unique<PoolMirror>();
  SystemRandom random;
  for (const sim::Phone& phone : world.phones) {
    mirror->fleet_.devices.push_back(
        std::make_shared<const DeviceIdentity>(planned->issue_device(phone.name, random)));
  }
  mirror->pool_secret_ = authority.get_server_identity(ServerId{0}).pool_secret;
  for (const ServerInfo& server : authority.get_pool_map()->get_servers()) {
    for (const ServerPort port : {ServerPort::kRegistry, ServerPort::kRelay}) {
      mirror->services_[server.get_address(port)] = {mirror->base_addresses_.size(),
                                                     sim::kServerBasePort + to_underlying(port)};
    }
    mirror->base_addresses_.push_back(server.get_address(ServerPort::kRegistry));
  }
  return mirror;
}

SocketAddress PoolMirror::get_real_address(sim::Index server, const SocketAddress& planned) const {
  const SocketAddress& base = base_addresses_[server];
  return base.with_port(base.get_port() + planned.get_port() - sim::kServerBasePort);
}

std::optional<std::pair<sim::Index, std::uint16_t>> PoolMirror::find_service(
    const SocketAddress& real_address) const {
  const auto entry = services_.find(real_address);
  return entry == services_.end() ? std::nullopt : std::optional(entry->second);
}

void PoolMirror::correct_observed_address(sim::Datagram& datagram, sim::Index phone) const {
  std::optional<RelayMessage> message = decode_relay_message(datagram.payload);
  auto* const response = message ? std::get_if<BindResponse>(&*message) : nullptr;
  if (response == nullptr) return;
  const DeviceIdentity& device = *fleet_.devices[phone];
  const SymmetricKey key =
      derive_binding_key(pool_secret_, device.certificate.serial, device.device_id);
  if (!verify_relay_tag(datagram.payload, key)) return;
  response->observed_address = datagram.destination;
  DatagramBuffer buffer;
  const ByteView sealed = seal_relay_message(*response, key, buffer);
  datagram.payload.assign(sealed.begin(), sealed.end());
}

void PoolMirror::store_origin(const sim::Datagram& request, sim::RunTime now) {
  const std::uint64_t key = sim::get_packet_key(sim::find_peer_packet(request.payload));
  OriginStripe& stripe = origins_[key % kStripeCount];
  const std::scoped_lock lock(stripe.mutex);
  if (now >= stripe.period_end) {
    std::swap(stripe.generations[0], stripe.generations[1]);
    stripe.generations[0].clear();
    stripe.period_end = now + kOriginRetentionPeriod;
  }
  stripe.generations[0][key] = request.origin;
}

std::optional<sim::DatagramOrigin> PoolMirror::find_origin(ByteView forwarded_packet) {
  const std::uint64_t key = sim::get_packet_key(forwarded_packet);
  OriginStripe& stripe = origins_[key % kStripeCount];
  const std::scoped_lock lock(stripe.mutex);
  for (const auto& generation : stripe.generations) {
    if (const auto entry = generation.find(key); entry != generation.end()) return entry->second;
  }
  return std::nullopt;
}

}  // namespace roamlink::load
