#pragma once

#include <map>

#include "gateway/tunnel_table.h"

namespace roamlink {

/// Reaches peers on a mesh through a neighbor that hears them, over the link `kCrewLinkId`, which
/// exists while there is such a peer.
class MemberClient {
 public:
  MemberClient(const GatewayContext& context, TunnelTable& tunnels)
      : context_(context), tunnels_(tunnels) {}

  /// Queries the local links for `peer` and solicits a gateway to it, with backoff, for as long as
  /// the host needs a path to it.
  /// `was_neighbor` says that voice has just lost its path over the mesh, and cannot wait.
  void seek_member(DeviceId peer, bool was_neighbor, TimePoint now);
  void handle_found(const Tunnel& tunnel, const tunnel::MemberFound& found, TimePoint now);
  /// Forgets the routes whose tunnel has ended.
  void remove_dead_routes(TimePoint now);

  /// Sends a datagram of the link. Drops it unless `remote` is a member that has a route.
  void send_datagram(const SocketAddress& remote, TrafficClass traffic_class, ByteView datagram,
                     TimePoint now);
  /// Returns the route on which `carried` arrives, and makes answers return through `tunnel`.
  [[nodiscard]] std::optional<Route> accept_datagram(const Tunnel& tunnel,
                                                     const tunnel::MemberDatagram& carried,
                                                     TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  struct Search {
    TimePoint solicitation_time;
    Duration interval{};
    /// The first answer to each solicitation sets the route.
    bool awaits_answer = false;
  };
  struct MemberRoute {
    TunnelId tunnel{};
    TimePoint receive_time;
  };

  /// Returns false if there are too many routes.
  bool set_route(DeviceId member, const Tunnel& tunnel, TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  std::map<DeviceId, Search> searches_;
  std::map<DeviceId, MemberRoute> routes_;
  TimePoint next_timeout_ = kNever;
};

}  // namespace roamlink
