#include "sim/load/endpoints/pool_mirror.h"

#include <fmt/format.h>

#include "crypto/hop_authentication.h"
#include "crypto/pool_key.h"
#include "crypto/random_sources.h"
#include "crypto/relay_authentication.h"
#include "sim/load/endpoints/datagram_label.h"
#include "sim/network/gateway_tracker.h"
#include "sim/world/address_plan.h"

namespace roamlink::load {
namespace {

/// Above the serials of enrolled devices.
constexpr std::uint32_t kFirstPhoneSerial = 0x4000'0000;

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

Result<FleetAuthority> create_planned_authority(const sim::World& world,
                                                const FleetAuthority& real) {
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
    return FleetAuthority::restore(real.get_root_secret(), kFirstPhoneSerial,
                                   planned.get_pool_map()->get_encoded());
  });
}

}  // namespace

Result<PoolMirror> PoolMirror::create(const sim::World& world, const FleetAuthority& authority,
                                      std::span<const sim::Index> phones) {
  Result<FleetAuthority> planned = create_planned_authority(world, authority);
  if (!planned) return tl::unexpected(planned.error());
  PoolMirror mirror;
  SystemRandom random;
  mirror.fleet_.devices.resize(world.phones.size());
  for (const sim::Index phone : phones) {
    planned->set_next_serial(kFirstPhoneSerial + phone);
    mirror.fleet_.devices[phone] = std::make_shared<const DeviceIdentity>(
        planned->issue_device(world.phones[phone].name, random,
                              {.allows_emergency = world.phones[phone].allows_emergency}));
  }
  mirror.pool_secret_ = authority.get_server_identity(ServerId{0}).pool_secret;
  for (const ServerInfo& server : authority.get_pool_map()->get_servers()) {
    for (const ServerPort port : {ServerPort::kRegistry, ServerPort::kRelay}) {
      mirror.services_[server.get_address(port)] = {mirror.base_addresses_.size(),
                                                    sim::kServerBasePort + to_underlying(port)};
    }
    mirror.base_addresses_.push_back(server.get_address(ServerPort::kRegistry));
  }
  return mirror;
}

SocketAddress PoolMirror::get_real_address(sim::Index server, const SocketAddress& planned) const {
  const SocketAddress& base = base_addresses_[server];
  return base.with_port(base.get_port() + planned.get_port() - sim::kServerBasePort);
}

std::optional<PoolMirror::Service> PoolMirror::find_service(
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

void PoolMirror::label_request(const sim::World& world, sim::Datagram& datagram,
                               sim::RunTime due_time) const {
  auto& payload = datagram.payload;
  const sim::PacketLayers layers = sim::remove_headers(payload);
  DatagramBuffer buffer;
  const ByteView labeled = datagram.origin.hop_role == sim::HopRole::kFlowPacket
                               ? label_flow_packet(world, layers, datagram.origin, due_time, buffer)
                               : label_relay_message(layers, datagram.origin, due_time, buffer);
  if (labeled.empty()) return;
  payload.resize(payload.size() - layers.relay_datagram.size());  // A gateway's envelope stays.
  payload.insert(payload.end(), labeled.begin(), labeled.end());
}

ByteView PoolMirror::label_relay_message(const sim::PacketLayers& layers,
                                         const sim::DatagramOrigin& origin, sim::RunTime due_time,
                                         DatagramBuffer& buffer) const {
  if (std::optional<ForwardRequest> request = layers.forward_request) {
    const SymmetricKey key = derive_forwarding_key(pool_secret_, request->sender_serial);
    if (!verify_relay_tag(layers.relay_datagram, key)) return {};
    const Bytes packet = insert_relay_label(request->packet, origin, due_time);
    request->packet = packet;
    return seal_relay_message(*request, key, buffer);
  }
  std::optional<RelayMessage> message = decode_relay_message(layers.relay_datagram);
  auto* const fan_out = message ? std::get_if<FanOutRequest>(&*message) : nullptr;
  if (fan_out == nullptr) return {};
  // The label joins the body, which every listener gets.
  sim::Datagram body{.origin = origin, .payload = {fan_out->body.begin(), fan_out->body.end()}};
  append_label(body, {HopKind::kRelay, due_time});
  fan_out->body = body.payload;
  return seal_relay_message(*fan_out, derive_forwarding_key(pool_secret_, fan_out->sender_serial),
                            buffer);
}

ByteView PoolMirror::label_flow_packet(const sim::World& world, const sim::PacketLayers& layers,
                                       const sim::DatagramOrigin& origin, sim::RunTime due_time,
                                       DatagramBuffer& buffer) const {
  sim::DatagramOrigin speaker = origin;
  sim::restore_first_hop(speaker);
  const SymmetricKey key = derive_forwarding_key(pool_secret_, kFirstPhoneSerial + speaker.phone);
  const TimePoint send_time = world.phones[speaker.phone].clock.read(speaker.send_time);
  if (const auto* const short_packet = layers.find_hop_request<ShortFlowPacket>()) {
    ByteWriter writer(buffer);
    restore_frame_packet(*short_packet, origin.connection_id.value(), writer);
    return seal_short_flow_packet(origin.listener, short_packet->flow, short_packet->fields,
                                  insert_relay_label(writer.get_written(), origin, due_time), key,
                                  buffer, expand_hop_time(short_packet->fields.time, send_time));
  }
  LongFlowPacket long_packet = *layers.find_hop_request<LongFlowPacket>();
  const Bytes packet = insert_relay_label(long_packet.packet, origin, due_time);
  long_packet.packet = packet;
  return seal_long_flow_packet(long_packet, key, buffer,
                               expand_hop_time(long_packet.fields.time, send_time));
}

}  // namespace roamlink::load
