#pragma once

#include <deque>

#include "sim/engine/partition.h"
#include "sim/workload/fleet.h"
#include "sim/workload/phone_driver.h"

namespace roamlink::sim {

/// The phones of one region and their networks.
class RegionPartition final : public Partition, private NetworkListener {
 public:
  RegionPartition(const World& world, Index region, const Fleet& fleet,
                  const PartitionList& partitions, RunRecord& record,
                  const TraceOptions& trace_options);

  void finish() override;
  void release_endpoints() override;

 private:
  void handle_event(SimulationEvent event) override;
  void schedule_core_arrival(DatagramPointer datagram, AddressOwner owner, RunTime time) override;
  void schedule_delivery(DatagramPointer datagram, RunTime time) override;
  void handle_drop(const Datagram& datagram, DropCause cause, DropSide side, RunTime now) override;

  void send_from_phone(DatagramPointer datagram);
  void deliver_datagram(PhoneDriver& driver, Datagram& datagram, RunTime now);

  RegionRecord& record_;
  RegionNetwork network_;
  Index first_phone_ = kNoIndex;  ///< A region's phones are consecutive.
  std::deque<PhoneDriver> drivers_;
  /// The time of the timer event that counts for each phone. Other timer events are obsolete.
  std::vector<RunTime> timer_times_;
};

}  // namespace roamlink::sim
