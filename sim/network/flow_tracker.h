#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "sim/network/datagram.h"

namespace roamlink::sim {

/// Finds the connection of one phone's short flow packets and probes, whose headers name none, from
/// its long flow packets and the flow reports that it receives.
class FlowTracker {
 public:
  explicit FlowTracker(const World& world) : world_(world) {}

  /// Completes the origin. Call it for each result of `make_phone_datagram`, in order.
  void observe_send(Datagram& datagram);
  /// Call it before the phone reads `datagram`.
  void observe_arrival(const Datagram& datagram);

 private:
  struct Hop {
    Index server = kNoIndex;
    DeviceId listener{};
    std::uint8_t shard = 0;
    ConnectionId connection{};
  };

  const World& world_;
  bool uses_flows_ = false;
  absl::flat_hash_map<HopId, Hop> hops_;
  /// By server, shard byte and flow id.
  absl::flat_hash_map<std::tuple<Index, std::uint8_t, FlowId>, Hop> flows_;
  /// For probes: the connection of the last long flow packet to each listener.
  absl::flat_hash_map<DeviceId, ConnectionId> connections_;
};

}  // namespace roamlink::sim
