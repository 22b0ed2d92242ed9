#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <tuple>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Checks P1 from the cleartext headers of the datagrams that are addressed to one region.
///
/// A direct lease needs an answered challenge, so media may only follow an earlier packet of the
/// same connection that reached the peer at the same address. A relay may forward media only to an
/// address whose cookie the process with that connection has returned, with a route proof.
///
/// Media is stray if it reaches a phone other than the one that chose its connection id. Its limit
/// holds for each path, and for all paths of a connection to one address.
class LeaseChecker {
 public:
  LeaseChecker(const World& world, RunRecord& record, ObserverRecord& observer_record)
      : world_(world), record_(record), observer_record_(observer_record) {}

  /// Takes a datagram that a phone of the region sends.
  void observe_send(const Datagram& datagram, RunTime now);
  /// Takes a datagram that reaches a phone or a crew gateway, with the origin of its last hop.
  void observe_hop(const Datagram& datagram, RunTime now);
  /// Takes a datagram that reaches its last phone, with the origin of its first hop.
  void observe_arrival(const Datagram& datagram, RunTime now);
  /// Takes a datagram that was dropped at DropSide::kDestination.
  void observe_drop(const Datagram& datagram, RunTime now);

 private:
  struct LeaseEvidence {
    RunTime first_arrival_time = kEndOfTime;
    RunTime last_arrival_time{};
    RunTime first_stray_time = kEndOfTime;  ///< See `get_release_time`.
    Duration min_transit_time = Duration::max();
    Duration last_transit_time{};
    Index receiver = kNoIndex;
    Index sender_network = kNoIndex;
    bool has_carried_media = false;
  };

  /// The first stray media of one connection at one address, over any path.
  struct StrayStart {
    RunTime send_time = kEndOfTime;
    RunTime release_time = kEndOfTime;
  };
  /// The sender, the connection, the link that the media reaches, and since when it has the
  /// address.
  using StrayKey = std::tuple<Index, ConnectionId, Index, LinkId, RunTime>;

  struct IssuedCookie {
    std::uint64_t flow_key = 0;
    RunTime time{};
  };
  /// The first proof of an address by one phone, and when it can have reached the relay.
  struct Proof {
    Index phone = kNoIndex;
    RunTime send_time{};
    RunTime arrival_time{};
  };

  void check_proof(const Datagram& datagram, RunTime now);
  void add_evidence(const Datagram& datagram, RunTime now);
  /// Returns the evidence for the destination of `datagram`, or null.
  LeaseEvidence* check_lease(const Datagram& datagram, RunTime now);
  void check_stray_media(const Datagram& datagram, LeaseEvidence& evidence, RunTime now);
  void add_violation(Check check, const Datagram& datagram, RunTime now, std::string_view problem);

  const World& world_;
  RunRecord& record_;
  ObserverRecord& observer_record_;
  absl::flat_hash_map<std::uint64_t, LeaseEvidence> evidence_;
  std::map<StrayKey, StrayStart> stray_starts_;
  absl::flat_hash_map<std::uint64_t, IssuedCookie> cookies_;
  RunTime sweep_time_{};
  absl::flat_hash_map<std::uint64_t, std::vector<Proof>> proofs_;  ///< By relay and address.
  /// When each connection id was first seen, which dates the process that chose it.
  absl::flat_hash_map<ConnectionId, RunTime> connection_times_;
};

}  // namespace roamlink::sim
