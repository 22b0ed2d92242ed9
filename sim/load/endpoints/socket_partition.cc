#include "sim/load/endpoints/socket_partition.h"

#include "platform/io/clock.h"
#include "sim/world/address_plan.h"
#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink::load {
namespace {

constexpr std::size_t kReceiveMessageCount = 16;
/// Holds a dispatcher's traffic while its thread is busy.
constexpr int kSocketBufferSize = 2 << 20;

}  // namespace

SocketPartition::SocketPartition(const sim::PartitionContext& context, PoolMirror& mirror,
                                 EventLoop& loop, const TimePoint& start_time)
    : Partition(context, Duration::zero()),
      mirror_(mirror),
      loop_(loop),
      start_time_(start_time),
      batch_(kReceiveMessageCount) {}

void SocketPartition::handle_event(sim::SimulationEvent event) {
  const sim::Datagram& datagram = *event.datagram;
  const SocketAddress service = mirror_.get_real_address(event.index, datagram.destination);
  if (!mirror_.find_service(service)) return;
  Channel* const channel = find_or_open_channel(datagram, service.get_family());
  if (channel == nullptr) return;
  channel->public_addresses[service] = datagram.source;
  if (datagram.origin.path_kind == sim::PathKind::kRelayed) {
    mirror_.store_origin(datagram, event.time);
  }
  if (channel->socket.send_datagram(service, datagram.payload) != 0) {
    record_drop(datagram, sim::DropCause::kServerOverloaded, event.time);
  }
}

SocketPartition::Channel* SocketPartition::find_or_open_channel(const sim::Datagram& datagram,
                                                                AddressFamily family) {
  const ChannelKey key(datagram.origin.phone, datagram.origin.path_end.link,
                       datagram.source.with_port(0));
  if (const auto entry = channels_.find(key); entry != channels_.end()) return &entry->second;
  if (!result_) return nullptr;
  Result<UdpSocket> socket = UdpSocket::open(
      {.address = make_wildcard_address(family, 0), .buffer_size = kSocketBufferSize});
  if (!socket) {
    result_ = make_error(socket.error().code,
                         socket.error().message + "; lower --scale or use more shards");
    return nullptr;
  }
  Channel& channel =
      channels_.emplace(key, Channel{*std::move(socket), datagram.origin.phone}).first->second;
  channel.watcher = std::make_unique<DescriptorWatcher>(
      loop_, channel.socket.get_descriptor(), [this, &channel] { read_channel(channel); });
  return &channel;
}

void SocketPartition::read_channel(const Channel& channel) {
  for (const ReceivedDatagram& received : channel.socket.receive_batch(batch_)) {
    const auto service = mirror_.find_service(received.remote);
    const auto destination = channel.public_addresses.find(received.remote);
    if (!service || destination == channel.public_addresses.end() || received.payload.empty()) {
      continue;
    }
    const sim::RunTime now = read_clock() - start_time_;
    const bool is_registry = classify_datagram(received.payload[0]) == DatagramProtocol::kRegistry;
    auto datagram = std::make_unique<sim::Datagram>();
    datagram->destination = destination->second;
    datagram->source = sim::make_public_address({sim::OwnerKind::kServer, service->first},
                                                destination->second.get_family(), service->second);
    datagram->payload.assign(received.payload.begin(), received.payload.end());
    datagram->origin =
        mirror_.find_origin(received.payload)
            .value_or(sim::DatagramOrigin{
                .send_time = now,
                .traffic_class = is_registry ? TrafficClass::kRegistration : TrafficClass::kCheck});
    datagram->origin.server = service->first;
    datagram->origin.is_for_gateway = decode_gateway_envelope(received.payload).has_value();
    mirror_.correct_observed_address(*datagram, channel.phone);
    if (const auto owner = sim::find_address_owner(get_world(), destination->second)) {
      send_through_core(std::move(datagram), *owner, now + get_world().scenario.pool.core_delay);
    }
  }
}

}  // namespace roamlink::load
