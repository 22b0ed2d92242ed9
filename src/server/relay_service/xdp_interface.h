#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "server/relay_service/xdp_program.h"
#include "server/relay_service/xdp_socket.h"

namespace roamlink {

/// The sockets of all receive queues of an interface, and the program that feeds them.
struct XdpInterface {
  std::vector<std::unique_ptr<XdpSocket>> sockets;
  XdpProgram program;
};

/// Takes over the datagrams that arrive on the Ethernet interface `name` for `bind_addresses`. A
/// wildcard stands for the addresses that the interface has now.
[[nodiscard]] Result<XdpInterface> open_xdp_interface(
    const std::string& name, std::span<const SocketAddress> bind_addresses);

}  // namespace roamlink
