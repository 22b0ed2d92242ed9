#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Counts what a group of phones sends, by class, connection and time.
class TrafficRecorder {
 public:
  TrafficRecorder(const World& world, RunRecord& record, ObserverRecord& observer_record);

  void observe_send(const Datagram& datagram);

 private:
  RunRecord& record_;
  ObserverRecord& observer_record_;
  Interval sampled_interval_;
  /// The newest element of `PhoneRecord::traffic` for each phone and connection.
  absl::flat_hash_map<std::pair<Index, std::optional<ConnectionId>>, std::uint32_t> sample_indexes_;
};

}  // namespace roamlink::sim
