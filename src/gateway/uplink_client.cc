#include "gateway/uplink_client.h"

#include <algorithm>
#include <cassert>
#include <ranges>
#include <tuple>

#include "base/random.h"

namespace roamlink {
namespace {

// A standby waits for the setup of the first session.
constexpr Duration kMinStandbyDelay = 300ms;
constexpr Duration kStandbyJitter = 600ms;
// When a tower fails, the uplinks that remain are full for seconds with the recovery of every phone
// nearby, and all of those phones need a new standby. See journal/crew-gateway.md.
constexpr Duration kStandbyDelayAfterLoss = 8s;
constexpr Duration kStandbyJitterAfterLoss = 7s;
// A surplus route must last this long, so that a flapping uplink does not cause handshakes.
constexpr Duration kReleaseDelay = 10s;
// Solicitation intervals double. A neighbor that gains an uplink later announces it.
constexpr Duration kFirstUrgentInterval = 100ms;
constexpr Duration kFirstStandbyInterval = 4s;
constexpr Duration kMaxSolicitationInterval = 60s;
// A neighbor does not announce the end of a silent outage of the local link. Sessions without a
// route must find it in the time that the hold leaves for recovery.
constexpr Duration kMaxSessionSolicitationInterval = 2s;
// Nor does it announce that it has come into range.
constexpr Duration kMaxReplacementSolicitationInterval = 8s;
// A neighbor whose better offer does not work costs the device its standby this rarely.
constexpr Duration kMinReplacementInterval = 30s;
constexpr std::uint8_t kMaxSolicitationCount = 10;
// The offers of one local link arrive within this time of each other.
constexpr Duration kSelectionDelay = 25ms;
constexpr std::size_t kMaxFailedNeighborCount = 4;
// A link with a longer RTT misses the default deadline to every peer.
constexpr Duration kMaxUsableLinkRtt = 190ms;

// Costs of an offer. The random part spreads clients over equal gateways.
constexpr unsigned kFailedCost = 1U << 16;
constexpr unsigned kSlowCost = 1U << 15;
constexpr unsigned kNoFilesCost = 1U << 14;
constexpr unsigned kSameNetworkCost = 1U << 13;
constexpr unsigned kSameCarrierCost = 1U << 12;
// A slow standby may still meet the deadline, unlike one that fails with the first route.
constexpr unsigned kSlowStandbyCost = 1U << 11;
// Another public address of the same kind may or may not be on another tower.
constexpr unsigned kSameKindCost = 1U << 10;
// A slow standby that leaves a slot for a fast one.
constexpr unsigned kSlowFirstStandbyCost = 1U << 9;
constexpr unsigned kMeteredCost = 1U << 8;

bool is_open(const std::optional<GatewayLink>& link) { return link.has_value(); }
bool is_confirmed(const std::optional<GatewayLink>& link) { return link && link->is_confirmed(); }
bool is_unusable(const std::optional<GatewayLink>& link) {
  return link && link->get_rtt() > kMaxUsableLinkRtt;
}
bool carries_files(const std::optional<GatewayLink>& link) { return link && link->carries_files(); }

bool shares_network(const UplinkOffers& routes, const UplinkOffer& offer) {
  return std::ranges::count(routes, offer.network_hash, &UplinkOffer::network_hash) > 0;
}

LinkId get_link_id(std::size_t index) {
  return static_cast<LinkId>(to_underlying(kFirstGatewayLinkId) + index);
}

}  // namespace

GatewayLink* UplinkClient::find_link(LinkId id) {
  assert(is_gateway_link(id));
  std::optional<GatewayLink>& link =
      links_.at(to_underlying(id) - to_underlying(kFirstGatewayLinkId));
  return link ? &*link : nullptr;
}

GatewayLink* UplinkClient::find_link(TunnelId tunnel) {
  for (std::optional<GatewayLink>& link : links_) {
    if (link && link->get_tunnel() == tunnel) return &*link;
  }
  return nullptr;
}

std::ptrdiff_t UplinkClient::count_required_links(const Uplinks& uplinks) const {
  const bool has_local_link = std::ranges::any_of(context_.links.get_links(), [](const auto* link) {
    return has_beacons(link->config.kind) && !link->config.is_relay_only &&
           !is_virtual_link(link->get_id());
  });
  if (!context_.settings.uses_neighbors || !has_local_link) return 0;
  Uplinks usable_uplinks;
  std::ranges::copy_if(uplinks, std::back_inserter(usable_uplinks),
                       [this](const Uplink& uplink) { return !is_slow_without_queue(uplink.id); });
  // Dependent uplinks may all run over one link, which may be among the others.
  const std::ptrdiff_t own_count =
      std::max<std::ptrdiff_t>(std::ranges::count(usable_uplinks, false, &Uplink::is_dependent),
                               usable_uplinks.empty() ? 0 : 1);
  // An idle device notices only at its next burst that a gateway has vanished, so it has a spare.
  return std::max<std::ptrdiff_t>((demand_.has_sessions || uplinks.empty() ? 2 : 1) - own_count, 0);
}

bool UplinkClient::lacks_file_route() const {
  return demand_.has_transfers && std::ranges::none_of(links_, carries_files);
}

bool UplinkClient::is_file_route(const std::optional<GatewayLink>& link) const {
  return demand_.has_transfers && &link == &links_.at(primary_index_) && carries_files(link);
}

bool UplinkClient::is_slow(const std::optional<GatewayLink>& link) const {
  if (!link) return false;
  // The local hop alone can put a fast uplink above the lower limit, and its replacement too.
  // Between the limits, a link is closed for another only if a call is late.
  const bool has_lower_limit =
      has_only_late_calls_ || (link->was_offered_as_slow() &&
                               (demand_.has_late_calls || !std::ranges::all_of(links_, is_open)));
  return link->get_rtt() > (has_lower_limit ? kMaxVoiceUplinkRtt : kMaxVoiceLinkRtt);
}

bool UplinkClient::is_slow(const Uplink& uplink) const {
  return is_slow_without_queue(uplink.id) ||
         (demand_.has_late_calls && uplink.server_rtt > kMaxVoiceUplinkRtt);
}

bool UplinkClient::is_slow_without_queue(LinkId id) const {
  return demand_.has_calls &&
         context_.directory.get_reachability(id).min_server_rtt > kMaxVoiceLinkRtt;
}

std::size_t UplinkClient::select_slot() const {
  // A free slot, or else that of the slowest link, or of the one which calls have used less
  // recently.
  const auto* const slot = std::ranges::min_element(links_, {}, [this](const auto& link) {
    return std::tuple(is_open(link), is_file_route(link), !is_unusable(link), !is_slow(link),
                      link ? link->get_voice_time() : kDistantPast);
  });
  return static_cast<std::size_t>(slot - links_.begin());
}

bool UplinkClient::needs_trial(DeviceId neighbor, const UplinkOffer& offer) const {
  if (!lacks_voice_route_ || shares_network(fast_routes_, offer)) return false;
  const auto tried = tried_neighbors_.find(neighbor);
  const std::optional<GatewayLink>& link = links_.at(select_slot());
  if (!link) return tried == tried_neighbors_.end() && std::ranges::any_of(links_, is_unusable);
  if (!is_unusable(link) || is_file_route(link)) return false;
  if (tried == tried_neighbors_.end()) return demand_.has_late_calls && !demand_.has_timely_calls;
  // A call with a longer deadline may need the gateway that an earlier trial replaced.
  return tried->second > Duration{} && tried->second + kMinUplinkRttGain < link->get_rtt();
}

bool UplinkClient::is_improvement(const UplinkOffer& offer) const {
  return (lacks_file_route() && !offer.is_metered) ||
         (lacks_voice_route_ && !offer.is_slow && !shares_network(fast_routes_, offer));
}

UplinkClient::Need UplinkClient::compute_need(const Uplinks& uplinks) const {
  const std::ptrdiff_t required_count = count_required_links(uplinks);
  if (std::ranges::count_if(links_, is_confirmed) >= required_count) {
    return required_count > 0 && (lacks_file_route() || lacks_voice_route_) ? Need::kReplacement
                                                                            : Need::kNone;
  }
  // Unlike a slow route, a queue may be that of a whole crew's recovery, which must not be rushed.
  const auto is_route = [this](std::size_t index) {
    return is_confirmed(links_.at(index)) && !is_slow_without_queue(get_link_id(index));
  };
  if (std::ranges::all_of(
          uplinks, [this](LinkId id) { return is_slow_without_queue(id); }, &Uplink::id) &&
      std::ranges::none_of(std::views::iota(std::size_t{0}, links_.size()), is_route)) {
    return demand_.has_sessions && routes_.empty() ? Need::kUrgentWithSessions : Need::kUrgent;
  }
  return demand_.has_sessions ? Need::kStandby : Need::kSpare;
}

void UplinkClient::assign_purposes(TimePoint now) {
  const auto get_rank = [](const std::optional<GatewayLink>& link) {
    return std::tuple(carries_files(link), is_confirmed(link), is_open(link));
  };
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (get_rank(links_.at(index)) > get_rank(links_.at(primary_index_))) primary_index_ = index;
  }
  for (std::size_t index = 0; index < links_.size(); ++index) {
    std::optional<GatewayLink>& link = links_.at(index);
    if (!link) continue;
    using enum tunnel::UplinkPurpose;
    if (index == primary_index_) {
      link->set_purpose(demand_.has_transfers ? kFiles : kGeneral, now);
    } else {
      link->set_purpose(demand_.has_sessions ? kGeneral : kSpare, now);
    }
  }
}

void UplinkClient::close_failed_links(TimePoint now) {
  for (std::optional<GatewayLink>& link : links_) {
    if (!link || !link->has_failed()) continue;
    if (failed_neighbors_.size() == kMaxFailedNeighborCount) {
      failed_neighbors_.erase(failed_neighbors_.begin());
    }
    failed_neighbors_.push_back(link->get_neighbor());
    link->close(now);
    link.reset();
  }
}

void UplinkClient::review_need(const Uplinks& uplinks, const RouteDemand& demand, TimePoint now) {
  const bool lacked_file_route = lacks_file_route();
  demand_ = demand;
  demand_.has_transfers &= uplinks.empty();
  has_only_late_calls_ = demand.has_calls && !demand.has_timely_calls &&
                         (has_only_late_calls_ || demand.has_late_calls);
  close_failed_links(now);
  UplinkOffers routes;
  fast_routes_.clear();
  for (const Uplink& uplink : uplinks) {
    if (uplink.is_confirmed) routes.push_back(uplink.offer);
    if (!is_slow(uplink)) fast_routes_.push_back(uplink.offer);
  }
  for (std::optional<GatewayLink>& link : links_) {
    if (!link) continue;
    link->update_confirmation();
    if (!link->is_confirmed()) continue;
    routes.push_back(link->get_uplink());
    if (!is_slow(link)) fast_routes_.push_back(link->get_uplink());
  }
  if (routes.size() < routes_.size()) loss_time_ = now;
  routes_ = std::move(routes);
  assign_purposes(now);
  const auto is_useful = [this](const std::optional<GatewayLink>& link) {
    return is_confirmed(link) && (!is_slow(link) || is_file_route(link));
  };
  lacks_voice_route_ =
      demand_.has_calls &&
      std::ranges::any_of(links_, [this](const auto& link) { return is_slow(link); }) &&
      std::ranges::count_if(links_, is_useful) < count_required_links(uplinks);
  if (!demand_.has_calls || need_ == Need::kNone) tried_neighbors_.clear();
  for (const std::optional<GatewayLink>& link : links_) {
    if (link && lacks_voice_route_) tried_neighbors_[link->get_neighbor()] = link->get_rtt();
  }

  // A link that never worked leaves the need and its backoff as they are, so that a broken neighbor
  // causes no loop.
  const Need need = compute_need(uplinks);
  if (std::exchange(need_, need) != need) plan_solicitations(now);
  if (need == Need::kNone) replacement_time_ = kDistantPast;
  if (lacks_file_route() && !lacked_file_route) {
    solicitation_time_ = std::min(solicitation_time_, now + kMaxReplacementSolicitationInterval);
  }
  release_time_ = has_surplus_link(uplinks) ? std::min(release_time_, now + kReleaseDelay) : kNever;
}

bool UplinkClient::is_seeking() const {
  return need_ != Need::kNone &&
         std::ranges::count_if(links_, is_open) == std::ranges::count_if(links_, is_confirmed);
}

void UplinkClient::plan_solicitations(TimePoint now) {
  solicitation_count_ = 0;
  solicitation_time_ = now;
  if (need_ == Need::kNone || need_ >= Need::kUrgent) return;
  solicitation_time_ += kMinStandbyDelay + generate_jitter(context_.random, kStandbyJitter);
  const Duration delay =
      kStandbyDelayAfterLoss + generate_jitter(context_.random, kStandbyJitterAfterLoss);
  solicitation_time_ = std::max(solicitation_time_, loss_time_ + delay);
}

void UplinkClient::send_solicitation(TimePoint now) {
  context_.directory.solicit_uplinks(solicitation_count_, now);
  const Duration first_interval =
      need_ >= Need::kUrgent ? kFirstUrgentInterval : kFirstStandbyInterval;
  Duration max_interval =
      lacks_file_route() || lacks_voice_route_ || (demand_.has_calls && need_ == Need::kUrgent)
          ? kMaxReplacementSolicitationInterval
          : kMaxSolicitationInterval;
  if (need_ == Need::kUrgentWithSessions) max_interval = kMaxSessionSolicitationInterval;
  solicitation_time_ = now + std::min(first_interval * (1 << solicitation_count_), max_interval);
  // An idle device that has a route lets its radio sleep, and waits for announcements.
  if (need_ == Need::kSpare) solicitation_time_ = kNever;
  if (solicitation_count_ < kMaxSolicitationCount) ++solicitation_count_;
}

bool UplinkClient::carries_route(LinkId id) const {
  const auto uses_carrier = [&](const std::optional<GatewayLink>& link) {
    const Tunnel* tunnel = link ? tunnels_.find_tunnel(link->get_tunnel()) : nullptr;
    return tunnel != nullptr && tunnel->route.link == id;
  };
  const LinkReachability& reachability = context_.directory.get_reachability(id);
  return (reachability.server_rtt && reachability.is_responsive) ||
         std::ranges::any_of(links_, uses_carrier);
}

unsigned UplinkClient::rate_offer(DeviceId neighbor, const UplinkOffer& offer) const {
  unsigned cost = generate_random<std::uint8_t>(context_.random);
  if (std::ranges::count(failed_neighbors_, neighbor) > 0) cost += kFailedCost;
  if (shares_network(routes_, offer)) cost += kSameNetworkCost;
  if (std::ranges::count(routes_, offer.kind, &UplinkOffer::kind) > 0) cost += kSameKindCost;
  if (offer.is_slow && demand_.has_calls && fast_routes_.empty()) cost += kSlowCost;
  if (offer.is_slow)
    cost += std::ranges::any_of(links_, is_open) ? kSlowStandbyCost : kSlowFirstStandbyCost;
  if (offer.is_metered && lacks_file_route()) cost += kNoFilesCost;
  return offer.is_metered ? cost + kMeteredCost : cost;
}

void UplinkClient::handle_offers(const directory_event::CertificateFound& beacon, TimePoint now) {
  if (!beacon.local_route) return;
  const DeviceId neighbor = compute_device_id(beacon.certificate.name);
  for (std::size_t index = 0; index < links_.size(); ++index) {
    std::optional<GatewayLink>& link = links_.at(index);
    if (!link || link->get_neighbor() != neighbor) continue;
    link->verify_gateway(now);
    if (lacks_file_route() && !std::ranges::all_of(beacon.uplinks, &UplinkOffer::is_metered)) {
      primary_index_ = index;
      assign_purposes(now);
    }
    return;
  }
  if (!is_seeking() || solicitation_count_ == 0) return;
  const unsigned carrier_cost = carries_route(beacon.local_route->link) ? kSameCarrierCost : 0;
  for (const UplinkOffer& offer : beacon.uplinks) {
    if (need_ == Need::kReplacement && !is_improvement(offer) && !needs_trial(neighbor, offer))
      continue;
    const unsigned cost = rate_offer(neighbor, offer) + carrier_cost;
    if (best_candidate_ && best_candidate_->cost <= cost) continue;
    best_candidate_ = Candidate{beacon.certificate, *beacon.local_route, offer, cost};
    selection_time_ = std::min(selection_time_, now + kSelectionDelay);
  }
}

void UplinkClient::open_link(const Candidate& candidate, TimePoint now) {
  if (!is_seeking() || context_.links.find_link(candidate.route.link) == nullptr) return;
  const std::size_t slot = select_slot();
  std::optional<GatewayLink>& link = links_.at(slot);
  const DeviceId neighbor = compute_device_id(candidate.certificate.name);
  const bool is_trial = needs_trial(neighbor, candidate.offer);
  if (link && !is_trial &&
      (!is_improvement(candidate.offer) || now - replacement_time_ < kMinReplacementInterval)) {
    return;
  }
  const auto tunnel =
      tunnels_.open_tunnel(candidate.certificate, candidate.route, now, /*is_for_uplink=*/true);
  if (!tunnel) return;
  if (link) {
    // This is no loss of a route, so it postpones no later solicitation.
    const auto route = std::ranges::find(routes_, link->get_uplink());
    if (route != routes_.end()) routes_.erase(route);
    link->close(now);
    replacement_time_ = now;
  }
  if (is_trial) tried_neighbors_[neighbor] = {};
  link.emplace(context_, tunnels_, get_link_id(slot), *tunnels_.find_tunnel(*tunnel),
               candidate.offer);
  assign_purposes(now);
}

std::size_t UplinkClient::select_worst_link() const {
  // An unconfirmed link, and else the slower one if it is slow for voice.
  const auto* const worst = std::ranges::max_element(links_, {}, [](const auto& link) {
    return std::tuple(is_open(link), !is_confirmed(link),
                      std::max(link ? link->get_rtt() : Duration{}, kMaxVoiceUplinkRtt));
  });
  return static_cast<std::size_t>(worst - links_.begin());
}

bool UplinkClient::has_surplus_link(const Uplinks& uplinks) const {
  const std::ptrdiff_t required_count = count_required_links(uplinks);
  // Calls keep a slow standby beside the fast one, if it is the only route of its kind.
  const std::optional<GatewayLink>& link = links_.at(select_worst_link());
  const bool is_second_standby =
      required_count > 0 && demand_.has_calls && link && link->get_rtt() > kMaxVoiceUplinkRtt &&
      !is_unusable(link) &&
      std::ranges::count(routes_, link->get_uplink().kind, &UplinkOffer::kind) == 1;
  return !is_second_standby && std::ranges::count_if(links_, is_open) > required_count;
}

void UplinkClient::release_link(TimePoint now) {
  std::optional<GatewayLink>& link = links_.at(select_worst_link());
  release_time_ = kNever;
  if (link) link->close(now);
  link.reset();
}

bool UplinkClient::advance(TimePoint now) {
  bool needs_review = now >= release_time_;
  if (needs_review) release_link(now);
  for (std::optional<GatewayLink>& link : links_) {
    if (!link || now < link->get_next_timeout()) continue;
    link->send_request(now);
    needs_review = true;
  }
  if (now >= selection_time_) {
    if (best_candidate_) open_link(*best_candidate_, now);
    best_candidate_.reset();
    selection_time_ = kNever;
  }
  if (now >= solicitation_time_ && is_seeking()) send_solicitation(now);
  return needs_review;
}

TimePoint UplinkClient::get_next_timeout() const {
  TimePoint timeout =
      std::min({release_time_, selection_time_, is_seeking() ? solicitation_time_ : kNever});
  for (const std::optional<GatewayLink>& link : links_) {
    if (link) timeout = std::min(timeout, link->get_next_timeout());
  }
  return timeout;
}

}  // namespace roamlink
