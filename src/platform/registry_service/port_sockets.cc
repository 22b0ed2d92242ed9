#include "platform/registry_service/port_sockets.h"

#include <linux/filter.h>
#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/ids.h"

namespace roamlink {
namespace {

/// Holds over 100 ms of requests at the highest rate that the thread serves, so that the
/// LoadShedder, and not the kernel, chooses which ones to drop.
constexpr int kSocketBufferSize = 16 << 20;

/// Returns how long ago the kernel received the datagram that was last read from `socket`. The
/// first call turns the timestamps on.
Duration measure_queueing_delay(const UdpSocket& socket) {
  timespec stamp{};
  if (ioctl(socket.get_descriptor(), SIOCGSTAMPNS, &stamp) != 0) return {};
  const Duration arrival =
      std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec);
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch() - arrival, {});
}

}  // namespace

Result<PortSockets> PortSockets::open(std::span<const SocketAddress> addresses,
                                      std::uint16_t port) {
  PortSockets sockets;
  for (const SocketAddress& address : addresses) {
    Result<UdpSocket> socket =
        UdpSocket::open({.address = address.with_port(port),
                         .reports_local_address = is_wildcard_address(address),
                         .buffer_size = kSocketBufferSize});
    if (!socket) return tl::unexpected(socket.error());
    measure_queueing_delay(*socket);
    sockets.sockets_.push_back({*std::move(socket)});
  }
  return sockets;
}

std::vector<int> PortSockets::get_descriptors() const {
  std::vector<int> descriptors;
  descriptors.reserve(sockets_.size());
  for (const Socket& each : sockets_) descriptors.push_back(each.socket.get_descriptor());
  return descriptors;
}

bool PortSockets::receive_datagrams(ReceiveBatch& batch, DatagramHandler handle_datagram) {
  bool has_more = false;
  for (const Socket& each : sockets_) {
    const std::span<const ReceivedDatagram> datagrams = each.socket.receive_batch(batch);
    has_more |= batch.is_full();
    // A socket that one read drains has no standing queue.
    const Duration delay = batch.is_full() ? measure_queueing_delay(each.socket) : Duration();
    const bool is_wildcard = is_wildcard_address(each.socket.get_local_address());
    for (const ReceivedDatagram& datagram : datagrams) {
      const LinkId link = is_wildcard ? find_or_add_link(datagram.local) : LinkId{0};
      handle_datagram({link, datagram.remote}, datagram.payload, delay);
    }
  }
  return has_more;
}

void PortSockets::send_datagram(const Route& route, TrafficClass /*traffic_class*/,
                                ByteView payload) {
  DatagramHeader header{.remote = route.remote};
  if (route.link != LinkId{0}) header.source = local_addresses_[to_underlying(route.link) - 1];
  for (Socket& each : sockets_) {
    if (each.socket.get_local_address().get_family() == route.remote.get_family()) {
      each.pending.add_datagram(header, payload);
    }
  }
}

void PortSockets::flush_datagrams() {
  for (Socket& each : sockets_) each.socket.send_batch(each.pending);
}

void PortSockets::set_admitted_share(double share, std::uint8_t exempt_type) {
  if (std::exchange(admitted_share_, share) == share) return;
  const auto random_offset = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM);
  const auto threshold = static_cast<std::uint32_t>(share * UINT32_MAX);
  std::array<sock_filter, 6> instructions = {{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(udphdr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, exempt_type, 2, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, random_offset),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, threshold, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  for (const Socket& each : sockets_) {
    set_socket_option(each.socket.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, program);
  }
}

LinkId PortSockets::find_or_add_link(const SocketAddress& local_address) {
  const std::size_t index =
      std::ranges::find(local_addresses_, local_address) - local_addresses_.begin();
  if (index == UINT8_MAX) return LinkId{0};
  if (index == local_addresses_.size()) local_addresses_.push_back(local_address);
  return static_cast<LinkId>(index + 1);
}

}  // namespace roamlink
