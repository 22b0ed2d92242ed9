#pragma once

#include <array>
#include <optional>
#include <vector>

#include "gateway/gateway_link.h"

namespace roamlink {

/// Finds neighbors as gateways, so that the device has one route to the pool, and two while it has
/// sessions. Its own uplinks count as routes.
class UplinkClient {
 public:
  UplinkClient(const GatewayContext& context, TunnelTable& tunnels)
      : context_(context), tunnels_(tunnels) {}

  /// Applies a change of the device's links, its sessions, its tunnels or a GatewayLink's state.
  void review_need(const Uplinks& uplinks, bool has_sessions, TimePoint now);
  void handle_offers(const directory_event::CertificateFound& beacon, TimePoint now);

  /// Returns null if `id` is not in use. Precondition: `is_gateway_link(id)`.
  [[nodiscard]] GatewayLink* find_link(LinkId id);
  /// Returns the link that runs through `tunnel`, or null.
  [[nodiscard]] GatewayLink* find_link(TunnelId tunnel);

  /// Returns whether `review_need` is due.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  enum class Need : std::uint8_t { kNone, kStandby, kUrgent, kUrgentWithSessions };

  struct Candidate {
    Certificate certificate;
    Route route;
    UplinkOffer offer;
    unsigned cost = 0;
  };

  [[nodiscard]] std::ptrdiff_t count_required_links(const Uplinks& uplinks,
                                                    bool has_sessions) const;
  [[nodiscard]] unsigned rate_offer(DeviceId neighbor, const UplinkOffer& offer) const;
  /// Returns whether a link is needed and none is being set up.
  [[nodiscard]] bool is_seeking() const;
  void close_failed_links(TimePoint now);
  void plan_solicitations(TimePoint now);
  void send_solicitation(TimePoint now);
  void open_link(const Candidate& candidate, TimePoint now);
  void release_link(TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  std::array<std::optional<GatewayLink>, kGatewayLinkCount> links_;
  Need need_ = Need::kNone;
  /// The uplinks, own or a gateway's, on which a server has answered.
  UplinkOffers routes_;
  TimePoint loss_time_ = kDistantPast;  ///< When `routes_` last became shorter.
  TimePoint release_time_ = kNever;

  TimePoint solicitation_time_ = kNever;
  std::uint8_t solicitation_count_ = 0;
  std::optional<Candidate> best_candidate_;
  TimePoint selection_time_ = kNever;
  /// The gateways that failed last, oldest first.
  std::vector<DeviceId> failed_neighbors_;
};

}  // namespace roamlink
