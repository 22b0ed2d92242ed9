#pragma once

#include <absl/container/flat_hash_map.h>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Checks P1 from the cleartext headers of the datagrams that are addressed to one region.
///
/// A lease needs an answered challenge, so media may only follow an earlier packet of the same
/// connection that reached the peer over the same address or binding.
class LeaseChecker {
 public:
  LeaseChecker(const World& world, RunRecord& record, ObserverRecord& observer_record)
      : world_(world), record_(record), observer_record_(observer_record) {}

  void observe_arrival(const Datagram& datagram, RunTime now);
  /// Takes a datagram that was dropped at DropSide::kDestination.
  void observe_drop(const Datagram& datagram, RunTime now);

 private:
  struct LeaseEvidence {
    RunTime first_arrival_time = kEndOfTime;
    RunTime last_arrival_time{};
    RunTime first_stray_send_time = kEndOfTime;
    Duration min_transit_time = Duration::max();
    Duration last_transit_time{};
    Index receiver = kNoIndex;
    Index sender_network = kNoIndex;
    bool has_carried_media = false;
  };

  void add_evidence(const Datagram& datagram, RunTime now);
  /// Returns the evidence for the destination of `datagram`, or null.
  LeaseEvidence* check_lease(const Datagram& datagram, RunTime now);
  void check_stray_media(const Datagram& datagram, LeaseEvidence& evidence, RunTime now);
  void add_violation(Check check, const Datagram& datagram, RunTime now, std::string_view problem);

  const World& world_;
  RunRecord& record_;
  ObserverRecord& observer_record_;
  absl::flat_hash_map<std::uint64_t, LeaseEvidence> evidence_;
};

}  // namespace roamlink::sim
