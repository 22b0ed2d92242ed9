#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sim/network/region_network.h"
#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Counts the datagrams of one region, and checks P1 from their cleartext headers.
///
/// A lease needs an answered challenge, so media may only follow an earlier packet of the same
/// connection that reached the peer over the same address or binding.
class WireObserver {
 public:
  WireObserver(const World& world, Index region, RunRecord& record);

  void observe_send(const Datagram& datagram);
  void observe_arrival(const Datagram& datagram, RunTime now);
  void observe_drop(const Datagram& datagram, DropCause cause, DropSide side, RunTime now);

 private:
  struct LeaseEvidence {
    RunTime first_arrival_time{};
    RunTime last_arrival_time{};
    RunTime first_stray_send_time = kEndOfTime;
    Index receiver = kNoIndex;
    Index sender_network = kNoIndex;
    bool has_carried_media = false;
  };

  void check_lease(const Datagram& datagram, const LeaseEvidence* evidence, RunTime now);
  void check_stray_media(const Datagram& datagram, LeaseEvidence& evidence, RunTime now);
  void add_violation(Check check, const Datagram& datagram, RunTime now, std::string_view problem);

  const World& world_;
  RunRecord& record_;
  RegionRecord& region_record_;
  Interval sampled_interval_;
  absl::flat_hash_set<std::pair<Index, Index>> session_pairs_;  ///< (local phone, its peer).
  absl::flat_hash_map<std::uint64_t, LeaseEvidence> evidence_;
  /// The newest element of `PhoneRecord::traffic` for each phone and connection.
  absl::flat_hash_map<std::pair<Index, std::optional<ConnectionId>>, std::uint32_t> sample_indexes_;
};

}  // namespace roamlink::sim
