#pragma once

#include <deque>

#include "sim/engine/partition.h"
#include "sim/record/copy_detector.h"
#include "sim/record/traffic_recorder.h"
#include "sim/workload/fleet.h"
#include "sim/workload/phone_driver.h"

namespace roamlink::sim {

/// The phones from `first_phone` up to but not including `end_phone`, all of one region.
class PhonePartition final : public Partition {
 public:
  PhonePartition(const PartitionContext& context, const Fleet& fleet, Index first_phone,
                 Index end_phone);

  void release_endpoints() override;

 private:
  void handle_event(SimulationEvent event) override;
  void send_datagram(DatagramPointer datagram);

  Index first_phone_;
  Partition& network_;
  TrafficRecorder traffic_recorder_;
  CopyDetector copy_detector_;
  std::deque<PhoneDriver> drivers_;
  /// The time of the timer event that counts for each phone. Other timer events are obsolete.
  std::vector<RunTime> timer_times_;
};

}  // namespace roamlink::sim
