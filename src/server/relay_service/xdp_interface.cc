#include "server/relay_service/xdp_interface.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>

#include "platform/network/netlink.h"

namespace roamlink {
namespace {

bool query_interface(const std::string& name, unsigned long command, ifreq& request) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(descriptor.get(), command, &request) == 0;
}

std::optional<MacAddress> read_mac_address(const std::string& name) {
  ifreq request{};
  if (!query_interface(name, SIOCGIFHWADDR, request) ||
      request.ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    return std::nullopt;
  }
  MacAddress mac{};
  std::memcpy(mac.data(), request.ifr_hwaddr.sa_data, mac.size());
  return mac;
}

std::uint32_t read_receive_queue_count(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(&channels);
  // A driver that does not report channels has one queue.
  query_interface(name, SIOCETHTOOL, request);
  return std::max(channels.rx_count + channels.combined_count, 1U);
}

std::vector<SocketAddress> list_destinations(const NetworkInterface& interface,
                                             std::span<const SocketAddress> bind_addresses) {
  std::vector<SocketAddress> destinations;
  for (const SocketAddress& bound : bind_addresses) {
    for (const InterfaceAddress& own : interface.addresses) {
      if (own.address.get_family() == bound.get_family() &&
          (is_wildcard_address(bound) || own.address.has_same_ip(bound))) {
        destinations.push_back(own.address.with_port(bound.get_port()));
      }
    }
  }
  return destinations;
}

Result<XdpInterface> open_sockets(const NetworkInterface& interface,
                                  std::span<const SocketAddress> bind_addresses) {
  const std::optional<MacAddress> mac = read_mac_address(interface.name);
  if (!mac) return make_error(ErrorCode::kInvalidArgument, "it is not an Ethernet interface");
  const std::vector<SocketAddress> destinations = list_destinations(interface, bind_addresses);
  if (destinations.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "it has no address that the relay listens on");
  }
  std::vector<std::unique_ptr<XdpSocket>> sockets(read_receive_queue_count(interface.name));
  std::vector<int> descriptors;
  for (std::uint32_t queue = 0; queue < sockets.size(); ++queue) {
    auto socket = XdpSocket::open({interface.name, *mac, interface.mtu}, queue);
    if (!socket) return tl::unexpected(socket.error());
    descriptors.push_back((*socket)->get_descriptor());
    sockets[queue] = *std::move(socket);
  }
  return XdpProgram::attach(interface.index, destinations, descriptors).map([&](auto&& program) {
    return XdpInterface{std::move(sockets), std::forward<decltype(program)>(program)};
  });
}

}  // namespace

Result<XdpInterface> open_xdp_interface(const std::string& name,
                                        std::span<const SocketAddress> bind_addresses) {
  return read_network_interfaces()
      .and_then([&](const std::vector<NetworkInterface>& interfaces) -> Result<XdpInterface> {
        const auto interface = std::ranges::find(interfaces, name, &NetworkInterface::name);
        if (interface == interfaces.end()) {
          return make_error(ErrorCode::kNotFound, "there is no such interface");
        }
        return open_sockets(*interface, bind_addresses);
      })
      .map_error([&](const Error& cause) {
        return Error{ErrorCode::kUnavailable,
                     fmt::format("cannot relay with XDP on {:?}: {}; --relay-xdp needs a driver "
                                 "with XDP support, and CAP_BPF, CAP_IPC_LOCK, CAP_NET_ADMIN and "
                                 "CAP_NET_RAW",
                                 name, cause.message)};
      });
}

}  // namespace roamlink
