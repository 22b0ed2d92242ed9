#pragma once

#include <optional>

#include "gateway/tunnel_table.h"

namespace roamlink {

/// Of a link through a neighbor, with the local hop.
inline constexpr Duration kMaxVoiceLinkRtt = kMaxVoiceUplinkRtt + kMinUplinkRttGain;

/// One virtual link to the pool: asks a neighbor for forwarding, and carries the link's datagrams
/// through the tunnel to it. The link exists from the neighbor's consent until `close`.
class GatewayLink {
 public:
  /// `tunnel` is opening. `offer` is the neighbor's uplink to ask for.
  GatewayLink(const GatewayContext& context, TunnelTable& tunnels, LinkId id, const Tunnel& tunnel,
              const UplinkOffer& offer);

  [[nodiscard]] TunnelId get_tunnel() const { return tunnel_; }
  [[nodiscard]] DeviceId get_neighbor() const { return neighbor_; }
  [[nodiscard]] const UplinkOffer& get_uplink() const { return uplink_; }
  /// Returns whether a server has answered through the neighbor.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  /// Returns whether it is confirmed, and the neighbor forwards file bytes on it.
  [[nodiscard]] bool carries_files() const { return is_confirmed_ && !uplink_.is_metered; }
  /// Returns the sustained RTT to the pool, or 0 until it is confirmed.
  [[nodiscard]] Duration get_rtt() const;
  [[nodiscard]] bool was_offered_as_slow() const { return was_offered_as_slow_; }
  /// Returns when it last sent a frame, feedback or a call's state.
  [[nodiscard]] TimePoint get_voice_time() const { return voice_time_; }
  /// Returns whether the neighbor has refused, or it or the servers have stopped answering.
  [[nodiscard]] bool has_failed() const;

  /// Applies a change of the link's reachability.
  void update_confirmation();
  /// Repeats the request if `purpose` is new.
  void set_purpose(tunnel::UplinkPurpose purpose, TimePoint now);
  /// Asks for forwarding, and repeats that until the neighbor answers.
  void send_request(TimePoint now);
  void handle_status(const Tunnel& tunnel, const tunnel::UplinkStatus& status, TimePoint now);
  /// Repeats the request if the tunnel is silent. The neighbor has sent a beacon, as after a
  /// restart.
  void verify_gateway(TimePoint now);
  /// Removes the link, and frees its slot at the neighbor.
  void close(TimePoint now);

  /// Drops `datagram` unless `remote` is a server.
  void send_datagram(const SocketAddress& remote, TrafficClass traffic_class, ByteView datagram,
                     TimePoint now);
  /// Returns the route on which `carried` arrives.
  [[nodiscard]] std::optional<Route> find_route(const tunnel::ServerDatagram& carried) const;

  /// Returns when `send_request` is due.
  [[nodiscard]] TimePoint get_next_timeout() const { return request_time_; }

 private:
  void restart_requests(TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  LinkId id_;
  TunnelId tunnel_;
  DeviceId neighbor_;
  UplinkOffer uplink_;
  bool was_offered_as_slow_;
  tunnel::UplinkPurpose purpose_{};
  TimePoint voice_time_ = kDistantPast;
  TimePoint refresh_time_ = kDistantPast;  ///< When a link for files last repeated its request.
  unsigned request_count_ = 0;
  TimePoint request_time_ = kNever;
  std::uint8_t generation_ = 0;
  bool has_link_ = false;
  bool is_confirmed_ = false;
  bool is_refused_ = false;
};

}  // namespace roamlink
