#pragma once

#include <optional>

#include "gateway/tunnel_table.h"

namespace roamlink {

/// Keeps the link `kGatewayLinkId` to the pool through a neighbor: while the device has no uplink,
/// and as a standby while it has sessions and only one.
class UplinkClient {
 public:
  UplinkClient(const GatewayContext& context, TunnelTable& tunnels)
      : context_(context), tunnels_(tunnels) {}

  /// Applies a change of the device's links, its sessions or its tunnels.
  void review_need(const Uplinks& uplinks, bool has_sessions, TimePoint now);
  /// Records that the device talks, listens or starts a call, so that it cannot wait for a gateway.
  void record_voice(TimePoint now);
  void handle_offers(const directory_event::CertificateFound& beacon, TimePoint now);
  void handle_established(const Tunnel& tunnel, TimePoint now);
  void handle_status(const Tunnel& tunnel, const tunnel::UplinkStatus& status, TimePoint now);

  /// Sends a datagram of the link. Drops it unless `remote` is a server.
  void send_datagram(const SocketAddress& remote, TrafficClass traffic_class, ByteView datagram,
                     TimePoint now);
  /// Returns the route on which `carried` arrives, if `tunnel` is that of the link.
  [[nodiscard]] std::optional<Route> find_route(const Tunnel& tunnel,
                                                const tunnel::ServerDatagram& carried) const;

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  enum class Need : std::uint8_t { kNone, kStandby, kUrgent };

  struct Candidate {
    Certificate certificate;
    Route route;
    UplinkOffer offer;
    unsigned cost = 0;
  };
  struct Gateway {
    TunnelId tunnel{};
    DeviceId device{};
    UplinkOffer requested;
    unsigned request_count = 0;
    TimePoint request_time = kNever;  ///< When the request is repeated.
    /// Present while the link exists.
    std::optional<tunnel::UplinkStatus> status;
  };

  [[nodiscard]] unsigned rate_offer(DeviceId device, const UplinkOffer& offer) const;
  [[nodiscard]] bool has_gateway_failed(const Gateway& gateway) const;
  /// Returns whether the device keeps a standby gateway, and uses one at once for voice.
  [[nodiscard]] bool is_eager() const;
  void plan_solicitations(TimePoint now);
  void send_solicitation(TimePoint now);
  void open_gateway(const Candidate& candidate, TimePoint now);
  void send_request(Gateway& gateway, TimePoint now);
  void close_gateway(TimePoint now);
  void replace_gateway(TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  Need need_ = Need::kNone;
  std::ptrdiff_t confirmed_uplink_count_ = 0;
  TimePoint failure_time_ = kDistantPast;  ///< Of the last uplink or gateway that was lost.
  TimePoint voice_time_ = kDistantPast;
  std::optional<UplinkOffer> own_uplink_;
  TimePoint release_time_ = kNever;

  TimePoint solicitation_time_ = kNever;
  std::uint8_t solicitation_count_ = 0;
  std::optional<Candidate> best_candidate_;
  TimePoint selection_time_ = kNever;

  std::optional<Gateway> gateway_;
  /// The gateways that failed last, oldest first.
  std::vector<DeviceId> failed_devices_;
  std::uint16_t link_port_ = 0;
};

}  // namespace roamlink
