#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "gateway/gateway_link.h"

namespace roamlink {

/// What a device needs its routes for.
struct RouteDemand {
  bool has_sessions = false;
  bool has_transfers = false;
  bool has_calls = false;
  bool has_late_calls = false;  ///< No path of some call meets its deadline.
  bool has_timely_calls = false;

  friend bool operator==(const RouteDemand&, const RouteDemand&) = default;
};

/// Finds neighbors as gateways, so that the device has two routes to the pool, of which one carries
/// its transfers. Its own uplinks count as routes, and one of those suffices without sessions.
class UplinkClient {
 public:
  UplinkClient(const GatewayContext& context, TunnelTable& tunnels)
      : context_(context), tunnels_(tunnels) {}

  /// Applies a change of the device's links, its sessions, its tunnels or a GatewayLink's state.
  void review_need(const Uplinks& uplinks, const RouteDemand& demand, TimePoint now);
  void handle_offers(const directory_event::CertificateFound& beacon, TimePoint now);

  /// Returns null if `id` is not in use. Precondition: `is_gateway_link(id)`.
  [[nodiscard]] GatewayLink* find_link(LinkId id);
  /// Returns the link that runs through `tunnel`, or null.
  [[nodiscard]] GatewayLink* find_link(TunnelId tunnel);

  /// Returns whether `review_need` is due.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  enum class Need : std::uint8_t {
    kNone,
    kSpare,        ///< The second link of an idle device.
    kReplacement,  ///< All links exist, but one is too slow for calls or none carries the
                   ///< transfers.
    kStandby,      ///< The second route of a device with sessions.
    kUrgent,
    kUrgentWithSessions,
  };

  struct Candidate {
    Certificate certificate;
    Route route;
    UplinkOffer offer;
    unsigned cost = 0;
  };

  [[nodiscard]] std::ptrdiff_t count_required_links(const Uplinks& uplinks) const;
  [[nodiscard]] Need compute_need(const Uplinks& uplinks) const;
  /// Returns whether transfers wait for a gateway with an unmetered uplink.
  [[nodiscard]] bool lacks_file_route() const;
  /// Returns whether transfers depend on `link`.
  [[nodiscard]] bool is_file_route(const std::optional<GatewayLink>& link) const;
  /// These return whether a route is too slow for the calls.
  [[nodiscard]] bool is_slow(const std::optional<GatewayLink>& link) const;
  [[nodiscard]] bool is_slow(const Uplink& uplink) const;
  [[nodiscard]] bool is_slow_without_queue(LinkId id) const;
  /// Returns the index in `links_` that the next link takes.
  [[nodiscard]] std::size_t select_slot() const;
  /// Returns the index in `links_` of the link to release first.
  [[nodiscard]] std::size_t select_worst_link() const;
  [[nodiscard]] bool has_surplus_link(const Uplinks& uplinks) const;
  /// Returns whether to measure `offer` of `neighbor`, because a link misses the default deadline
  /// and an offer does not show how slow its uplink is. A trial replaces such a link only while
  /// every call is late, or if `neighbor` was faster.
  [[nodiscard]] bool needs_trial(DeviceId neighbor, const UplinkOffer& offer) const;
  /// Returns whether `offer` serves calls or transfers that the existing links do not.
  [[nodiscard]] bool is_improvement(const UplinkOffer& offer) const;
  /// Returns whether the local link `id` is an uplink, or carries the tunnel to a gateway.
  [[nodiscard]] bool carries_route(LinkId id) const;
  [[nodiscard]] unsigned rate_offer(DeviceId neighbor, const UplinkOffer& offer) const;
  /// Returns whether a link is needed and none is being set up.
  [[nodiscard]] bool is_seeking() const;
  void close_failed_links(TimePoint now);
  void assign_purposes(TimePoint now);
  void plan_solicitations(TimePoint now);
  void send_solicitation(TimePoint now);
  void open_link(const Candidate& candidate, TimePoint now);
  void release_link(TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  std::array<std::optional<GatewayLink>, kGatewayLinkCount> links_;
  /// `has_transfers` is false while the device has an uplink of its own.
  RouteDemand demand_;
  /// The link that is asked to carry files, and that is not the spare of an idle device.
  std::size_t primary_index_ = 0;
  Need need_ = Need::kNone;
  bool lacks_voice_route_ = false;
  /// A call was late, and none has been timely since. It outlasts the talkspurt that showed it.
  bool has_only_late_calls_ = false;  ///< Calls rely on a link that is too slow for them.
  /// The uplinks, own or a gateway's, on which a server has answered.
  UplinkOffers routes_;
  UplinkOffers fast_routes_;            ///< Those that are not too slow for the calls.
  TimePoint loss_time_ = kDistantPast;  ///< When `routes_` last became shorter.
  TimePoint release_time_ = kNever;
  /// When a link was last closed for a neighbor that has not ended the need since.
  TimePoint replacement_time_ = kDistantPast;

  TimePoint solicitation_time_ = kNever;
  std::uint8_t solicitation_count_ = 0;
  std::optional<Candidate> best_candidate_;
  TimePoint selection_time_ = kNever;
  /// The gateways that failed last, oldest first.
  std::vector<DeviceId> failed_neighbors_;
  /// The neighbors that have been gateways since calls began to rely on a slow link, each with its
  /// last RTT or 0.
  absl::flat_hash_map<DeviceId, Duration> tried_neighbors_;
};

}  // namespace roamlink
