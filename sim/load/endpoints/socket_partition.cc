#include "sim/load/endpoints/socket_partition.h"

#include "platform/io/clock.h"
#include "sim/load/endpoints/datagram_label.h"
#include "sim/world/sampler.h"
#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink::load {
namespace {

/// Holds a dispatcher's traffic while its thread is busy.
constexpr int kSocketBufferSize = 2 << 20;
/// The datagrams that one tick takes from a socket: 128,000 per second.
constexpr std::size_t kReceiveMessageCount = 64;
/// One datagram in this many gives a sample of the real network's delay.
constexpr std::uint64_t kSampleInterval = 64;

/// Half of what a server's StunResponder answers.
constexpr std::size_t kMaxControlStreamsPerServer = 10;
constexpr std::uint32_t kDirectControlStreamsPerThread = 2;

/// Skips the ports that are in use.
Result<UdpSocket> open_next_port(SocketContext& context) {
  while (context.next_port <= UINT16_MAX) {
    const auto port = static_cast<std::uint16_t>(context.next_port);
    Result<UdpSocket> opened = UdpSocket::open(
        {.address = context.host.with_port(port), .buffer_size = kSocketBufferSize});
    if (port != 0) ++context.next_port;
    if (opened || port == 0 || opened.error().code != ErrorCode::kAlreadyExists) return opened;
  }
  return make_error(ErrorCode::kLimitExceeded, "too few ports are free from --first-port on");
}

}  // namespace

SocketPartition::SocketPartition(const sim::PartitionContext& context,
                                 SocketContext& socket_context, GeneratorRecord& record)
    : Partition(context, Duration::zero()),
      socket_context_(socket_context),
      record_(record),
      server_round_trip_(2 * context.world.scenario.pool.core_delay),
      batch_(kReceiveMessageCount),
      control_streams_(context.world.scenario, record.control) {}

Result<void> SocketPartition::open_sockets(sim::Index phone) {
  const std::vector<sim::Link>& links = get_world().phones[phone].links;
  for (std::size_t link = 0; link < links.size(); ++link) {
    for (const sim::LinkEpoch& epoch : links[link].epochs) {
      if (epoch.lan != sim::kNoIndex) {
        if (auto opened = open_socket(socket_context_.lan_sockets[{phone, link}]); !opened) {
          return opened;
        }
      }
      for (const std::optional<sim::LinkAddress>& address : epoch.addresses) {
        if (!address || address->gateway == sim::kNoIndex) continue;
        SocketHandle& handle = socket_context_.public_sockets[{address->gateway, address->slot}];
        if (auto opened = open_socket(handle); !opened) return opened;
        socket_context_.gateway_sockets[address->gateway] = handle.address;
      }
    }
  }
  return {};
}

Result<void> SocketPartition::open_socket(SocketHandle& handle) {
  if (handle.partition != nullptr) return {};
  Result<UdpSocket> opened = open_next_port(socket_context_);
  if (!opened) {
    return make_error(opened.error().code,
                      opened.error().message + "; lower --scale or use more shards");
  }
  handle = {this, static_cast<sim::Index>(sockets_.size()), opened->get_local_address()};
  Socket& socket = sockets_.emplace_back(Socket{*std::move(opened)});
  socket.watcher =
      std::make_unique<DescriptorWatcher>(loop_, socket.socket.get_descriptor(), [this, &socket] {
        for (const ReceivedDatagram& received : socket.socket.receive_batch(batch_)) {
          receive_datagram(socket, received);
        }
      });
  ++record_.socket_count;
  return {};
}

void SocketPartition::start_control_streams(std::uint32_t thread_index) {
  if (sockets_.empty()) return;
  std::vector<SocketAddress> targets = socket_context_.gateway_sockets;
  std::erase_if(targets, [](const SocketAddress& address) { return address.get_port() == 0; });
  for (std::uint32_t count = 0; count < kDirectControlStreamsPerThread && !targets.empty();
       ++count) {
    const std::uint32_t index = thread_index * kDirectControlStreamsPerThread + count;
    control_streams_.add_stream(ControlKind::kDirect, index,
                                targets[mix_bits(index) % targets.size()]);
  }
  const sim::World& world = get_world();
  std::vector<sim::Index> servers;
  for (sim::Index server = 0; server < world.servers.size(); ++server) {
    if (world.servers[server].outages.empty()) servers.push_back(server);
  }
  if (thread_index >= servers.size() * kMaxControlStreamsPerServer) return;
  const sim::Index server = servers[thread_index % servers.size()];
  const SocketAddress planned =
      sim::make_public_address({sim::OwnerKind::kServer, server}, AddressFamily::kIpv4,
                               sim::kServerBasePort + to_underlying(ServerPort::kRelay));
  control_streams_.add_stream(ControlKind::kServer, thread_index,
                              socket_context_.mirror.get_real_address(server, planned));
}

void SocketPartition::send_control_frames(sim::RunTime now) {
  control_streams_.send_frames(now, [this](const SocketAddress& remote, ByteView payload) {
    send_datagram(sockets_.front(), remote, payload);
  });
}

void SocketPartition::handle_event(sim::SimulationEvent event) {
  if (event.kind == sim::EventKind::kCoreArrival) {
    send_to_server(sockets_[event.index], *event.datagram, event.time);
    return;
  }
  ++record_.sent_direct_count;
  send_datagram(sockets_[event.index], event.datagram->destination, event.datagram->payload);
}

void SocketPartition::send_to_server(Socket& socket, sim::Datagram& datagram, sim::RunTime now) {
  const PoolMirror& mirror = socket_context_.mirror;
  const SocketAddress service =
      mirror.get_real_address(datagram.origin.server, datagram.destination);
  if (!mirror.find_service(service)) return;
  socket.phone = datagram.origin.phone;
  socket.public_addresses[service] = datagram.source;
  mirror.label_request(get_world(), datagram, now + server_round_trip_);
  send_datagram(socket, service, datagram.payload);
}

void SocketPartition::send_datagram(Socket& socket, const SocketAddress& remote, ByteView payload) {
  if (socket.socket.send_datagram(remote, payload) != 0) ++record_.send_failure_count;
}

void SocketPartition::receive_datagram(const Socket& socket, const ReceivedDatagram& received) {
  if (received.payload.empty()) return;
  const sim::RunTime now = read_clock() - socket_context_.start_time;
  if (control_streams_.receive_frame(received.payload, now)) return;
  auto datagram = std::make_unique<sim::Datagram>();
  datagram->payload.assign(received.payload.begin(), received.payload.end());
  const std::optional<PoolMirror::Service> service =
      socket_context_.mirror.find_service(received.remote);
  if (!service) return receive_from_phone(std::move(datagram), now);

  const auto destination = socket.public_addresses.find(received.remote);
  if (destination == socket.public_addresses.end()) return;
  datagram->destination = destination->second;
  datagram->source = sim::make_public_address({sim::OwnerKind::kServer, service->first},
                                              destination->second.get_family(), service->second);
  datagram->origin.server = service->first;
  socket_context_.mirror.correct_observed_address(*datagram, socket.phone);
  receive_from_server(std::move(datagram), now);
}

void SocketPartition::receive_from_phone(sim::DatagramPointer datagram, sim::RunTime now) {
  const std::optional<Hop> hop = remove_label(get_world(), *datagram);
  if (!hop) return;
  const sim::RunTime time = std::max(hop->due_time, now);
  if (is_sampled(++record_.received_direct_count, now)) {
    record_.direct_lags.push_back(time - hop->due_time);
  }
  const sim::Index phone = datagram->target_phone;
  if (hop->kind != HopKind::kLan) {
    pass_to_gateway(std::move(datagram), time);
  } else if (Partition* const target = get_context().by_phone[phone]) {
    post_event(*target, sim::EventKind::kDelivery, phone, time, std::move(datagram));
  }
}

void SocketPartition::receive_from_server(sim::DatagramPointer datagram, sim::RunTime now) {
  const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram->payload);
  const DatagramProtocol protocol =
      classify_datagram(envelope ? envelope->datagram.front() : datagram->payload.front());
  sim::DatagramOrigin& origin = datagram->origin;
  sim::RunTime due_time = now + server_round_trip_;
  const bool has_trailer = protocol == DatagramProtocol::kConnection;
  if (protocol == DatagramProtocol::kRegistry || protocol == DatagramProtocol::kRelay) {
    origin.send_time = now;
    origin.traffic_class =
        protocol == DatagramProtocol::kRelay ? TrafficClass::kCheck : TrafficClass::kRegistration;
    if (is_hop_message(sim::find_peer_packet(datagram->payload)))
      origin.traffic_class = TrafficClass::kFeedback;
  } else if (const std::optional<Hop> hop =
                 remove_relay_label(get_world(), *datagram, has_trailer ? kHopTrailerSize : 0)) {
    due_time = hop->due_time;
    if (has_trailer) origin.relay_delivery = {.send_time = std::max(due_time, now)};
    record_relayed_packet(*datagram, now - (due_time - server_round_trip_), now);
  } else {
    return;
  }
  origin.is_for_gateway = envelope.has_value();
  pass_to_gateway(std::move(datagram), std::max(due_time, now));
}

void SocketPartition::record_relayed_packet(const sim::Datagram& datagram, Duration transit_time,
                                            sim::RunTime now) {
  const TrafficClass traffic_class = datagram.origin.traffic_class;
  if (traffic_class == TrafficClass::kVoice && is_sampled(++relayed_voice_count_, now)) {
    record_.relay_transit_times.push_back(transit_time);
  }
  const sim::MeasurementSettings& measurement = get_world().scenario.measurement;
  if (now < measurement.fault_time || now >= measurement.fault_time + measurement.window) return;
  ++record_.relayed_packet_counts[to_underlying(traffic_class)];
  record_.relayed_byte_counts[to_underlying(traffic_class)] += datagram.get_ip_size();
}

void SocketPartition::pass_to_gateway(sim::DatagramPointer datagram, sim::RunTime time) {
  const sim::World& world = get_world();
  const std::optional<sim::AddressOwner> owner =
      sim::find_address_owner(world, datagram->destination);
  if (owner && owner->kind == sim::OwnerKind::kGateway &&
      get_context().by_region[world.gateways[owner->index].region] != nullptr) {
    send_through_core(std::move(datagram), *owner, time, /*zone=*/0);
  }
}

bool SocketPartition::is_sampled(std::uint64_t count, sim::RunTime now) const {
  return count % kSampleInterval == 0 && now >= get_world().scenario.measurement.steady_start;
}

}  // namespace roamlink::load
