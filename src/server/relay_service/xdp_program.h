#pragma once

#include <span>

#include "platform/io/file_descriptor.h"
#include "roamlink/address.h"

namespace roamlink {

/// An XDP program that redirects UDP datagrams to the AF_XDP socket of their receive queue. The
/// kernel detaches it when this object is destroyed or the process ends.
class XdpProgram {
 public:
  /// Redirects what `decode_ethernet_frame` accepts and what is for one of `destinations`, and
  /// passes the rest to the kernel. `socket_descriptors` has one socket per queue. Fails unless the
  /// interface's driver supports XDP.
  [[nodiscard]] static Result<XdpProgram> attach(int interface_index,
                                                 std::span<const SocketAddress> destinations,
                                                 std::span<const int> socket_descriptors);

 private:
  XdpProgram(FileDescriptor socket_map, FileDescriptor link)
      : socket_map_(std::move(socket_map)), link_(std::move(link)) {}

  FileDescriptor socket_map_;
  FileDescriptor link_;
};

}  // namespace roamlink
