#pragma once

#include "sim/engine/network_partition.h"
#include "sim/load/endpoints/datagram_label.h"
#include "sim/load/endpoints/socket_partition.h"

namespace roamlink::load {

/// The network of one region, with a real UDP hop on the path of every datagram.
///
/// A datagram for a phone leaves the sender's socket as soon as the model knows when its hop ends,
/// and the receiver holds it until then. The real transit time thus adds delay only where it
/// exceeds the modelled one.
class SocketNetwork final : public sim::NetworkPartition {
 public:
  SocketNetwork(const sim::PartitionContext& context, sim::Index region,
                const SocketContext& socket_context)
      : NetworkPartition(context, region), socket_context_(socket_context) {}

 private:
  void schedule_core_arrival(sim::DatagramPointer datagram, sim::AddressOwner owner,
                             sim::RunTime time) override;
  void schedule_delivery(sim::DatagramPointer datagram, sim::RunTime time) override;
  void send_to_socket(const SocketHandle& source, const SocketAddress& target,
                      sim::DatagramPointer datagram, const Hop& hop);

  const SocketContext& socket_context_;
};

}  // namespace roamlink::load
