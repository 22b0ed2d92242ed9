#pragma once

#include <linux/filter.h>

#include <span>
#include <vector>

#include "platform/io/udp_socket.h"

namespace roamlink {

/// Opens `socket_count` sockets on one address and port. `program` is classic BPF that reads a
/// datagram's payload and returns the index of the socket that receives it. Fails if the port is in
/// use, also by another such group.
[[nodiscard]] Result<std::vector<UdpSocket>> open_socket_group(UdpSocketOptions options,
                                                               std::size_t socket_count,
                                                               std::span<sock_filter> program);

}  // namespace roamlink
