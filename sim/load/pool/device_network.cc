#include "sim/load/pool/device_network.h"

#include <poll.h>

#include "crypto/sealed_datagram.h"
#include "wire/registry_messages.h"

namespace roamlink::load {
namespace {

/// Enough that a server rarely has consecutive replies to one address, which it could send more
/// cheaply than replies to real phones.
constexpr std::size_t kSocketCount = 32;
constexpr int kSocketBufferSize = 2 << 20;
/// Replies and notices reach a phone for as long as a common NAT keeps the mapping of its request.
constexpr Duration kSenderRetentionPeriod = 30s;

std::uint64_t read_request_id(ByteView request) {
  if (const auto unsealed = decode_unsealed_datagram(request)) return unsealed->request_id;
  return read_sealed_nonce(request, kRegistryRequestHeaderSize).value().counter;
}

}  // namespace

Result<std::vector<UdpSocket>> DeviceNetwork::open_sockets(AddressFamily family) {
  std::vector<UdpSocket> sockets;
  while (sockets.size() < kSocketCount) {
    Result<UdpSocket> socket = UdpSocket::open(
        {.address = make_wildcard_address(family, 0), .buffer_size = kSocketBufferSize});
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(*std::move(socket));
  }
  return sockets;
}

DeviceNetwork::DeviceNetwork(const sim::World& world, std::vector<UdpSocket> sockets,
                             std::uint64_t seed)
    : world_(world), sockets_(std::move(sockets)), sampler_(seed), links_(world, sampler_) {}

void DeviceNetwork::send_request(sim::Index phone, const Route& route, ByteView payload,
                                 sim::RunTime now) {
  ++request_count_;
  senders_[read_request_id(payload)] = {phone, route.link};
  cross_link({phone, route.link}, sim::Direction::kUplink, route.remote, payload, now);
}

void DeviceNetwork::cross_link(Sender sender, sim::Direction direction, const SocketAddress& server,
                               ByteView payload, sim::RunTime now) {
  tl::expected<sim::RunTime, sim::DropCause> arrival_time = now;
  if (!bypasses_links_) {
    const sim::LinkEpoch& epoch =
        world_.phones[sender.phone].links[to_underlying(sender.link)].get_epoch(now);
    if (!world_.get_profile(epoch).has_uplink) return;
    const bool is_uplink = direction == sim::Direction::kUplink;
    const Duration delay = is_uplink ? world_.get_uplink_delay(epoch) : epoch.core_delay;
    const sim::Datagram datagram{.destination = server,
                                 .origin = {.traffic_class = TrafficClass::kRegistration},
                                 .payload = {payload.begin(), payload.end()}};
    arrival_time =
        links_.transmit({sender.phone, sender.link, direction, epoch, delay}, datagram, now);
  }
  if (!arrival_time) return;
  transits_.emplace(*arrival_time,
                    Transit{sender, direction, server, Bytes(payload.begin(), payload.end())});
}

void DeviceNetwork::advance(sim::RunTime now, ReplyHandler handle_reply) {
  if (now >= period_end_) {
    previous_senders_ = std::exchange(senders_, {});
    period_end_ = now + kSenderRetentionPeriod;
  }
  receive_replies(now);
  while (!transits_.empty() && transits_.begin()->first <= now) {
    Transit transit = std::move(transits_.extract(transits_.begin()).mapped());
    if (transit.direction == sim::Direction::kUplink) {
      UdpSocket& socket = sockets_[mix_bits(transit.sender.phone) % sockets_.size()];
      socket.send_datagram(transit.server, transit.payload);
    } else {
      handle_reply(transit.sender.phone, {transit.sender.link, transit.server}, transit.payload);
    }
  }
}

void DeviceNetwork::receive_replies(sim::RunTime now) {
  std::array<pollfd, kSocketCount> entries{};
  std::ranges::transform(sockets_, entries.begin(), [](const UdpSocket& socket) {
    return pollfd{.fd = socket.get_descriptor(), .events = POLLIN};
  });
  poll(entries.data(), entries.size(), 0);
  for (std::size_t index = 0; index < kSocketCount; ++index) {
    for (bool has_more = entries[index].revents != 0; has_more; has_more = batch_.is_full()) {
      for (const ReceivedDatagram& reply : sockets_[index].receive_batch(batch_)) {
        if (const Sender* sender = find_sender(reply.payload)) {
          cross_link(*sender, sim::Direction::kDownlink, reply.remote, reply.payload, now);
        }
      }
    }
  }
}

const DeviceNetwork::Sender* DeviceNetwork::find_sender(ByteView reply) const {
  const auto unsealed = decode_unsealed_datagram(reply);
  const std::uint64_t request_id =
      unsealed ? unsealed->request_id : decode_reply_header(reply).value_or(0);
  for (const Senders* senders : {&senders_, &previous_senders_}) {
    if (const auto found = senders->find(request_id); found != senders->end())
      return &found->second;
  }
  return nullptr;
}

}  // namespace roamlink::load
