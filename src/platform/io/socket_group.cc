#include "platform/io/socket_group.h"

#include "platform/io/native_address.h"

namespace roamlink {

Result<std::vector<UdpSocket>> open_socket_group(UdpSocketOptions options, std::size_t socket_count,
                                                 std::span<sock_filter> program) {
  // Sockets that share a port would not notice those of another instance.
  const Result<SocketAddress> address =
      UdpSocket::open({options.address}).map([](const UdpSocket& exclusive) {
        return exclusive.get_local_address();
      });
  if (!address) return tl::unexpected(address.error());
  options.address = *address;
  options.shares_port = socket_count > 1;
  std::vector<UdpSocket> sockets;
  while (sockets.size() < socket_count) {
    Result<UdpSocket> socket = UdpSocket::open(options);
    if (!socket) return tl::unexpected(socket.error());
    sockets.push_back(*std::move(socket));
  }
  const sock_fprog steering{static_cast<std::uint16_t>(program.size()), program.data()};
  if (options.shares_port && !set_socket_option(sockets.front().get_descriptor(), SOL_SOCKET,
                                                SO_ATTACH_REUSEPORT_CBPF, steering)) {
    return make_system_error("cannot attach a steering program to a UDP port");
  }
  return sockets;
}

}  // namespace roamlink
