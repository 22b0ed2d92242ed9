#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "platform/io/udp_socket.h"
#include "roamlink/environment.h"

namespace roamlink {

/// The sockets of one port, one for each address family. The link of a route stands for the local
/// address, so that a reply from a wildcard socket comes from the address of its request.
class PortSockets final : public DatagramSink {
 public:
  using DatagramHandler =
      absl::FunctionRef<void(const Route&, MutableByteView payload, Duration queueing_delay)>;

  [[nodiscard]] static Result<PortSockets> open(std::span<const SocketAddress> addresses,
                                                std::uint16_t port);

  [[nodiscard]] std::vector<int> get_descriptors() const;
  /// Reads one batch from each socket. Returns whether more datagrams may be queued.
  bool receive_datagrams(ReceiveBatch& batch, DatagramHandler handle_datagram);
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  void flush_datagrams();
  /// Makes the kernel drop all but a random `share` of the datagrams, except those whose first byte
  /// is `exempt_type`.
  void set_admitted_share(double share, std::uint8_t exempt_type);

 private:
  struct Socket {
    UdpSocket socket;
    SendBatch pending;
  };

  [[nodiscard]] LinkId find_or_add_link(const SocketAddress& local_address);

  std::vector<Socket> sockets_;
  double admitted_share_ = 1;
  std::vector<SocketAddress> local_addresses_;  ///< Of the links from 1. Link 0 has no address.
};

}  // namespace roamlink
