#pragma once

#include "platform/io/file_descriptor.h"
#include "roamlink/address.h"

// Non-blocking TCP sockets with the options that real-time traffic needs.

namespace roamlink {

/// Starts to connect. The port of `source` is ignored, and its IP address may be a wildcard.
/// `interface_index` may be 0.
[[nodiscard]] Result<FileDescriptor> connect_tcp_socket(const SocketAddress& remote,
                                                        const SocketAddress& source,
                                                        int interface_index);
/// Accepted sockets inherit the options.
[[nodiscard]] Result<FileDescriptor> listen_on_tcp_address(const SocketAddress& address);

/// Returns whether the kernel holds bytes that it has not yet transmitted once. The socket is
/// writable exactly when it holds none.
[[nodiscard]] bool has_unsent_bytes(int descriptor);

}  // namespace roamlink
