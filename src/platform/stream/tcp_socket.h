#pragma once

#include "base/time_util.h"
#include "platform/io/file_descriptor.h"
#include "platform/io/socket_hook.h"
#include "roamlink/address.h"

// Non-blocking TCP sockets with the options that real-time traffic needs.

namespace roamlink {

/// Segment sizes that fit an MTU of 1,280 and of 576. Linux does not probe the MTU by default, so
/// one segment that a path drops without an ICMP error stalls its connection.
inline constexpr int kDefaultSegmentSize = 1220;
inline constexpr int kMinSegmentSize = 516;

/// Starts to connect. The port of `source` is ignored, and its IP address may be a wildcard.
/// `interface_index` may be 0. `max_segment_size` applies to both directions.
[[nodiscard]] Result<FileDescriptor> connect_tcp_socket(const SocketAddress& remote,
                                                        const SocketAddress& source,
                                                        int interface_index,
                                                        int max_segment_size = kDefaultSegmentSize,
                                                        const SocketHook& hook = {});
/// Accepted sockets inherit the options.
[[nodiscard]] Result<FileDescriptor> listen_on_tcp_address(const SocketAddress& address);

/// Returns whether the kernel holds bytes that it has not yet transmitted once. The socket is
/// writable exactly when it holds none.
[[nodiscard]] bool has_unsent_bytes(int descriptor);

struct TcpStatus {
  bool has_unacknowledged_bytes = false;
  Duration silence{};  ///< The time since the peer's last segment.
  Duration smoothed_rtt{};
};

/// Returns zeros if the kernel reports nothing.
[[nodiscard]] TcpStatus read_tcp_status(int descriptor);
/// Keeps a connection that has had unacknowledged bytes for `stall_duration` open for 2 s more, and
/// makes the kernel retransmit within that time. A duration of 0 restores the timeout of 3 s.
void extend_stall_timeout(int descriptor, Duration stall_duration);
/// Makes closing the socket reset the connection, so that the kernel retransmits nothing.
void enable_abort_on_close(int descriptor);

}  // namespace roamlink
