#include "server/registry_service/port_sockets.h"

#include <linux/sock_diag.h>

#include <algorithm>

#include "base/ids.h"
#include "base/request_wait.h"
#include "platform/io/clock.h"
#include "platform/io/socket_group.h"

namespace roamlink {
namespace {

/// Absorbs the replies to a merge from many peers at once.
constexpr int kSocketBufferSize = 16 << 20;
/// The kernel charges about twice this for a small datagram, and doubles the size that it is given.
constexpr std::size_t kBufferSizePerDatagram = 640;

}  // namespace

Result<PortSockets> PortSockets::open(std::span<const SocketAddress> addresses, std::uint16_t port,
                                      std::optional<std::uint8_t> urgent_type) {
  std::array<sock_filter, 4> program = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, urgent_type.value_or(0), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, to_underlying(Queue::kNormal)),
      BPF_STMT(BPF_RET | BPF_K, to_underlying(Queue::kUrgent)),
  }};
  PortSockets sockets;
  for (const SocketAddress& address : addresses) {
    auto group = open_socket_group({.address = address.with_port(port),
                                    .reports_local_address = is_wildcard_address(address),
                                    .buffer_size = kSocketBufferSize},
                                   urgent_type ? 2 : 1, program);
    if (!group) return tl::unexpected(group.error());
    for (std::size_t index = 0; index < group->size(); ++index) {
      (*group)[index].enable_arrival_times();
      sockets.sockets_.push_back({std::move((*group)[index]), static_cast<Queue>(index)});
    }
  }
  return sockets;
}

Result<PortSockets> open_client_sockets(std::span<const ServerInfo> servers) {
  std::vector<SocketAddress> addresses;
  for (const ServerInfo& server : servers) {
    for (const SocketAddress& address : server.addresses) {
      const SocketAddress wildcard = make_wildcard_address(address.get_family(), 0);
      if (std::ranges::count(addresses, wildcard) == 0) addresses.push_back(wildcard);
    }
  }
  // The machine may lack one of two families.
  if (addresses.size() > 1) {
    const auto unusable = std::ranges::find_if(
        addresses, [](const SocketAddress& address) { return !UdpSocket::open({address}); });
    if (unusable != addresses.end()) addresses.erase(unusable);
  }
  return PortSockets::open(addresses, 0);
}

std::vector<int> PortSockets::get_descriptors() const {
  std::vector<int> descriptors;
  descriptors.reserve(sockets_.size());
  for (const Socket& each : sockets_) descriptors.push_back(each.socket.get_descriptor());
  return descriptors;
}

bool PortSockets::receive_datagrams(ReceiveBatch& batch, DatagramHandler handle_datagram,
                                    Queue queue) {
  bool has_more = false;
  for (const Socket& each : sockets_) {
    if (each.queue != queue) continue;
    const std::span<const ReceivedDatagram> datagrams = each.socket.receive_batch(batch);
    has_more |= batch.is_full();
    const TimePoint now = read_clock();
    const bool is_wildcard = is_wildcard_address(each.socket.get_local_address());
    for (const ReceivedDatagram& datagram : datagrams) {
      const LinkId link = is_wildcard ? find_or_add_link(datagram.local) : LinkId{0};
      const Duration wait_time = now - std::min(datagram.arrival_time, now);
      // A socket that one read drains has no standing queue, unless the process was paused.
      const bool has_queue = batch.is_full() || wait_time > kMaxRequestWait;
      handle_datagram({link, datagram.remote}, datagram.payload,
                      has_queue ? wait_time : Duration{});
    }
  }
  return has_more;
}

void PortSockets::send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                                ByteView payload) {
  DatagramHeader header{.remote = route.remote};
  if (route.link != LinkId{0}) header.source = local_addresses_[to_underlying(route.link) - 1];
  for (Socket& each : sockets_) {
    if (each.queue == Queue::kNormal &&
        each.socket.get_local_address().get_family() == route.remote.get_family()) {
      each.pending.add_datagram(header, payload);
    }
  }
}

void PortSockets::flush_datagrams() {
  for (Socket& each : sockets_) each.socket.send_batch(each.pending);
}

void PortSockets::set_queue_limit(std::size_t datagram_count) {
  if (std::exchange(queue_limit_, datagram_count) == datagram_count) return;
  for (Socket& each : sockets_) {
    each.socket.set_receive_buffer_size(static_cast<int>(datagram_count * kBufferSizePerDatagram));
  }
}

std::uint32_t PortSockets::take_drop_count() {
  std::uint32_t count = 0;
  for (const Socket& each : sockets_) {
    std::array<std::uint32_t, SK_MEMINFO_VARS> counters{};
    socklen_t size = sizeof(counters);
    getsockopt(each.socket.get_descriptor(), SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
    count += counters[SK_MEMINFO_DROPS];
  }
  return count - std::exchange(total_drop_count_, count);
}

LinkId PortSockets::find_or_add_link(const SocketAddress& local_address) {
  const std::size_t index =
      std::ranges::find(local_addresses_, local_address) - local_addresses_.begin();
  if (index == UINT8_MAX) return LinkId{0};
  if (index == local_addresses_.size()) local_addresses_.push_back(local_address);
  return static_cast<LinkId>(index + 1);
}

}  // namespace roamlink
