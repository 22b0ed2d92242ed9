#pragma once

#include "sim/engine/partition.h"
#include "sim/network/gateway_tracker.h"
#include "sim/record/lease_checker.h"

namespace roamlink::sim {

/// The links, LANs and gateways of one region. It lags its phones by one lookahead, so that it has
/// everything that they sent.
class NetworkPartition : public Partition, private NetworkListener {
 public:
  NetworkPartition(const PartitionContext& context, Index region);

  void finish() override;

 protected:
  void schedule_core_arrival(DatagramPointer datagram, AddressOwner owner, RunTime time) override;
  void schedule_delivery(DatagramPointer datagram, RunTime time) override;
  /// Shows the checkers a datagram that reaches a phone, and makes its origin the first sender.
  void observe_delivery(Datagram& datagram, RunTime time);

 private:
  void handle_event(SimulationEvent event) override;
  void schedule_timer(Index timer, RunTime time) override;
  void handle_drop(const Datagram& datagram, DropCause cause, DropSide side, RunTime now) override;

  Index zone_;
  RegionNetwork network_;
  GatewayTracker gateways_;
  LeaseChecker lease_checker_;
};

}  // namespace roamlink::sim
