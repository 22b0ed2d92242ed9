#include "platform/network/link_sockets.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>

#include "platform/network/network_interface.h"
#include "wire/beacon.h"

namespace roamlink {
namespace {

// Absorbs a pause of 20 ms in a transfer of 1.6 Gbit/s.
constexpr int kSocketBufferSize = 4 << 20;
constexpr std::size_t kMaxLinkNameSize = 64;

std::shared_ptr<UdpSocket> share_socket(UdpSocket socket) {
  return std::make_shared<UdpSocket>(std::move(socket));
}

Result<UdpSocket> duplicate_socket(int descriptor) {
  FileDescriptor duplicate(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (!duplicate.is_valid()) return make_system_error("cannot duplicate the socket descriptor");
  return UdpSocket::adopt(std::move(duplicate));
}

SocketAddress select_advertised_address(const SocketAddress& bound_address,
                                        const LinkConfig& config) {
  const auto address =
      std::ranges::find(config.addresses, bound_address.get_family(), &SocketAddress::get_family);
  return is_wildcard_address(bound_address) && address != config.addresses.end()
             ? address->with_port(bound_address.get_port())
             : bound_address;
}

Result<std::shared_ptr<UdpSocket>> open_group_socket(AddressFamily family,
                                                     const MulticastInterface& interface,
                                                     SocketHook hook = {}) {
  const SocketAddress group = get_beacon_group(family);
  return UdpSocket::open({.address = group,
                          .scope_id = interface.index,
                          .shares_port = true,
                          .hook = std::move(hook)})
      .and_then([&](UdpSocket socket) {
        return socket.join_multicast_group(group, interface).map([&] {
          return share_socket(std::move(socket));
        });
      });
}

/// Returns 0 if the link is not named after an interface. Needs neither netlink nor a privilege.
int find_interface_index(const LinkConfig& config) {
  return static_cast<int>(if_nametoindex(config.name.c_str()));
}

/// Makes `unicast` send beacons on its own interface, and opens the socket that receives them.
Result<std::shared_ptr<UdpSocket>> enable_beacons(UdpSocket& unicast, const SocketAddress& address,
                                                  const OpenLink& link) {
  const AddressFamily family = address.get_family();
  const bool has_ipv4_address = family == AddressFamily::kIpv4 && !is_wildcard_address(address);
  const MulticastInterface interface {
    has_ipv4_address ? 0 : find_interface_index(link.config), address
  };
  if (!has_ipv4_address && interface.index == 0) {
    return make_error(ErrorCode::kNotFound, "no interface has the link's name");
  }
  return unicast.set_multicast_interface(interface).and_then(
      [&] { return open_group_socket(family, interface, link.get_socket_hook()); });
}

Result<std::shared_ptr<UdpSocket>> open_unicast_socket(
    const SocketAddress& address, const OpenLink& link,
    const std::optional<OpenLink>& replaced_link) {
  if (replaced_link) {
    for (const LinkSockets& sockets : replaced_link->sockets) {
      if (sockets.unicast->get_local_address() == address) return sockets.unicast;
    }
  }
  return UdpSocket::open({.address = address,
                          .scope_id = find_interface_index(link.config),
                          .buffer_size = kSocketBufferSize,
                          .hook = link.get_socket_hook()})
      .map(share_socket);
}

Result<OpenLink> open_supplied_sockets(const LinkConfig& config, std::span<const int> descriptors,
                                       const std::optional<OpenLink>& replaced_link,
                                       std::shared_ptr<SocketBinder> binder) {
  if (config.name.empty() || config.name.size() > kMaxLinkNameSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("the name must have 1 to {} bytes", kMaxLinkNameSize));
  }
  if (config.is_relay_only) {
    return make_error(ErrorCode::kInvalidArgument, "is_relay_only is reserved for TCP fallback");
  }
  const std::size_t socket_count =
      descriptors.empty() ? config.addresses.size() : descriptors.size();
  if (socket_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "it has neither an address nor a socket");
  }
  OpenLink link{.config = config, .binder = std::move(binder)};
  link.config.addresses.clear();
  for (std::size_t index = 0; index < socket_count; ++index) {
    const auto socket = descriptors.empty()
                            ? open_unicast_socket(config.addresses[index], link, replaced_link)
                            : duplicate_socket(descriptors[index]).map(share_socket);
    if (!socket) return tl::unexpected(socket.error());
    const SocketAddress address = select_advertised_address((*socket)->get_local_address(), config);
    if (has_family(link.config.addresses, address.get_family())) {
      return make_error(ErrorCode::kInvalidArgument, "it has two sockets of one address family");
    }
    link.config.addresses.push_back(address);
    link.sockets.push_back({.unicast = *socket});
  }
  return link;
}

}  // namespace

SocketHook OpenLink::get_socket_hook() const {
  if (!binder) return {};
  return std::bind_front(&SocketBinder::bind_socket, binder, config.name);
}

bool OpenLink::uses_nat64() const {
  const std::optional<SocketAddress> ipv4 = find_address(AddressFamily::kIpv4);
  const std::optional<SocketAddress> ipv6 = find_address(AddressFamily::kIpv6);
  if (!ipv6 || (ipv4 && !is_link_local(*ipv4)) || config.is_relay_only) return false;
  return ipv6->get_scope() == AddressScope::kGlobal ||
         (ipv6->get_scope() == AddressScope::kPrivate && !gateways.empty());
}

LinkConfig OpenLink::get_core_config() const {
  LinkConfig result = config;
  if (const auto ipv6 = find_address(AddressFamily::kIpv6); ipv6 && uses_nat64()) {
    result.addresses = {*ipv6, make_wildcard_address(AddressFamily::kIpv4, ipv6->get_port())};
  }
  return result;
}

std::optional<SocketAddress> OpenLink::find_address(AddressFamily family) const {
  const auto address = std::ranges::find(config.addresses, family, &SocketAddress::get_family);
  return address == config.addresses.end() ? std::nullopt : std::optional(*address);
}

Result<std::shared_ptr<UdpSocket>> open_interface_socket(int interface_index, AddressFamily family,
                                                         std::uint16_t port) {
  return UdpSocket::open({.address = make_wildcard_address(family, port),
                          .interface_index = interface_index,
                          .buffer_size = kSocketBufferSize})
      .map(share_socket);
}

std::shared_ptr<UdpSocket> open_beacon_socket(const OpenLink& link, const SocketAddress& address,
                                              UdpSocket& unicast, const LogFunction& log) {
  if (!has_beacons(link.config.kind)) return nullptr;
  const auto socket = link.interface_index != 0
                          ? open_group_socket(address.get_family(), {link.interface_index})
                          : enable_beacons(unicast, address, link);
  if (!socket) {
    log(LogLevel::kWarning,
        fmt::format("link {:?} receives no {} beacons: {}", link.config.name,
                    address.get_family() == AddressFamily::kIpv4 ? "IPv4" : "IPv6",
                    socket.error().message));
  }
  return socket.value_or(nullptr);
}

Result<OpenLink> open_application_link(const LinkConfig& config, std::span<const int> descriptors,
                                       const LogFunction& log,
                                       const std::optional<OpenLink>& replaced_link,
                                       std::shared_ptr<SocketBinder> binder) {
  Result<OpenLink> link =
      open_supplied_sockets(config, descriptors, replaced_link, std::move(binder));
  if (!link) {
    return make_error(link.error().code,
                      fmt::format("cannot add link {:?}: {}", config.name, link.error().message));
  }
  for (std::size_t index = 0; index < link->sockets.size(); ++index) {
    LinkSockets& sockets = link->sockets[index];
    sockets.multicast =
        open_beacon_socket(*link, link->config.addresses[index], *sockets.unicast, log);
  }
  return link;
}

}  // namespace roamlink
