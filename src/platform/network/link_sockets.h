#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "platform/io/udp_socket.h"
#include "platform/network/socket_binder.h"
#include "roamlink/endpoint_options.h"
#include "roamlink/link.h"

// Opening and closing these sockets takes the kernel's network configuration lock, which may be
// held for hundreds of milliseconds, so neither may happen on the media thread.

namespace roamlink {

/// The sockets of one link for one address family.
struct LinkSockets {
  std::shared_ptr<UdpSocket> unicast;
  /// Receives beacons. Null if the link has none.
  std::shared_ptr<UdpSocket> multicast;

  friend bool operator==(const LinkSockets&, const LinkSockets&) = default;
};

struct OpenLink {
  LinkConfig config;
  /// One entry for each of `config.addresses`; none if the link is relay-only.
  std::vector<LinkSockets> sockets;
  /// The interface to which the sockets are bound, or 0 for a link of the application.
  int interface_index = 0;
  std::vector<SocketAddress> gateways;
  /// False during a short loss of the carrier. Nothing is sent then: the kernel would fail to
  /// resolve the gateway's address, and wait for 1 s before it tries again.
  bool has_carrier = true;
  /// Null unless the application has added the link and ties its sockets to a network.
  std::shared_ptr<SocketBinder> binder;

  /// Returns the hook for every socket that is created for this link.
  [[nodiscard]] SocketHook get_socket_hook() const;
  /// Returns whether the link has routable IPv6 and no routable IPv4, so that it tries NAT64.
  [[nodiscard]] bool uses_nat64() const;
  /// Returns `config`, with a wildcard as its IPv4 address for NAT64.
  [[nodiscard]] LinkConfig get_core_config() const;
  [[nodiscard]] std::optional<SocketAddress> find_address(AddressFamily family) const;

  friend bool operator==(const OpenLink&, const OpenLink&) = default;
};

/// Opens a wildcard socket that is bound to the interface, so that it survives address changes.
/// `port` may be 0.
[[nodiscard]] Result<std::shared_ptr<UdpSocket>> open_interface_socket(int interface_index,
                                                                       AddressFamily family,
                                                                       std::uint16_t port);
/// Opens a socket that receives the beacons of `link` in the family of `address`, the address of
/// `unicast`. Several devices can share a host. Returns null if the kind of link has no beacons,
/// and after a warning.
[[nodiscard]] std::shared_ptr<UdpSocket> open_beacon_socket(const OpenLink& link,
                                                            const SocketAddress& address,
                                                            UdpSocket& unicast,
                                                            const LogFunction& log);

/// Validates the arguments of Endpoint::add_link, and opens or duplicates the sockets. A socket of
/// `replaced_link` that is bound to one of the addresses is shared.
[[nodiscard]] Result<OpenLink> open_application_link(
    const LinkConfig& config, std::span<const int> descriptors, const LogFunction& log,
    const std::optional<OpenLink>& replaced_link = {},
    std::shared_ptr<SocketBinder> binder = nullptr);

}  // namespace roamlink
