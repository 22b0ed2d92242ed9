#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "crypto/pool_map.h"
#include "platform/io/udp_socket.h"
#include "roamlink/environment.h"

namespace roamlink {

/// The sockets of one port, one for each address family. The link of a route stands for the local
/// address, so that a reply from a wildcard socket comes from the address of its request.
class PortSockets final : public DatagramSink {
 public:
  using DatagramHandler =
      absl::FunctionRef<void(const Route&, MutableByteView payload, Duration queueing_delay)>;

  enum class Queue : std::uint8_t { kNormal, kUrgent };

  /// Datagrams whose first byte is `urgent_type` get a socket of their own, so that the others can
  /// neither delay nor displace them.
  [[nodiscard]] static Result<PortSockets> open(std::span<const SocketAddress> addresses,
                                                std::uint16_t port,
                                                std::optional<std::uint8_t> urgent_type = {});

  [[nodiscard]] std::vector<int> get_descriptors() const;
  /// Reads one batch from each socket of `queue`. Returns whether more datagrams may be queued.
  bool receive_datagrams(ReceiveBatch& batch, DatagramHandler handle_datagram,
                         Queue queue = Queue::kNormal);
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;
  void flush_datagrams();
  /// Makes the kernel drop what arrives at a socket while about `datagram_count` are queued there.
  void set_queue_limit(std::size_t datagram_count);
  /// Returns how many datagrams the kernel has dropped at a full queue since the last call.
  [[nodiscard]] std::uint32_t take_drop_count();

 private:
  struct Socket {
    UdpSocket socket;
    Queue queue{};
    SendBatch pending;
  };

  [[nodiscard]] LinkId find_or_add_link(const SocketAddress& local_address);

  std::vector<Socket> sockets_;
  std::uint32_t total_drop_count_ = 0;          ///< Wraps, as the counters of the kernel do.
  std::size_t queue_limit_ = 0;                 ///< 0 until it is set.
  std::vector<SocketAddress> local_addresses_;  ///< Of the links from 1. Link 0 has no address.
};

/// Opens a socket on any free port for each address family that the pool uses.
[[nodiscard]] Result<PortSockets> open_client_sockets(std::span<const ServerInfo> servers);

}  // namespace roamlink
