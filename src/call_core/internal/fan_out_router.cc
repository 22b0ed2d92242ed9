#include "call_core/internal/fan_out_router.h"

#include <algorithm>
#include <tuple>

#include "call_core/internal/link_table.h"

namespace roamlink::call_core {
namespace {

// A timeout counts against a copying relay for this long, and a route's least RTT lasts as long.
constexpr Duration kRouteMemory = 10s;
// A failed hop that no listener needs is forgotten after this long. It outlasts a speaker's pauses.
constexpr Duration kDoubtMemory = 5min;
constexpr Duration kHopProbeInterval = 1s;
// Assumed of a hop between servers until a report has crossed it.
constexpr Duration kUnmeasuredHopDelay = 25ms;
// Assumed of the requests until a probe has followed them: 400 bytes at 128 kbit/s.
constexpr Duration kUnmeasuredTransmissionDelay = 25ms;
// Of the deadline, for the listener's margin and for jitter.
constexpr Duration kDelayReserve = 25ms;
// More than the servers of one site differ by.
constexpr Duration kMaxSiteDelay = 8ms;
// Behind a longer queue, a request per relay does more harm than a hop that may have failed.
constexpr Duration kMaxHarmlessQueueDelay = 15ms;
// With a request for each frame, the link would then be nearly full.
constexpr Duration kMinThinLinkDelay = 14ms;
constexpr Duration kTrailingProbeInterval = 1s;
// The copying relay gets this many times the probes of another home.
constexpr int kCopyingRelayWeight = 4;

}  // namespace

FanOutRouter::~FanOutRouter() {
  for (const auto& [route, state] : routes_) {
    if (state.probe_flow) links_.close_hop(state.probe_flow->get_hop());
  }
  for (const auto& [relay, home] : homes_) {
    links_.close_hop(home.flow.get_hop());
    if (home.trailing_flow) links_.close_hop(home.trailing_flow->get_hop());
  }
}

std::size_t FanOutRouter::count_failures(ServerId FanOutRoute::*end, ServerId relay,
                                         TimePoint now) const {
  return std::ranges::count_if(routes_, [&](const auto& entry) {
    return entry.first.*end == relay && now - entry.second.timeout_time < kRouteMemory;
  });
}

bool FanOutRouter::is_probe_overdue(ServerId relay, TimePoint now) const {
  const auto home = homes_.find(relay);
  return home != homes_.end() &&
         home->second.flow.get_unanswered_time() < now - links_.get_report_timeout(link_, relay);
}

void FanOutRouter::update_copying_relay(TimePoint now) {
  if (std::exchange(selection_time_, now) == now) return;
  const auto& bindings = links_.find_link(link_)->candidates.bindings;
  const auto get_rank = [&](const RelayBinding& binding) {
    const ServerId relay = binding.server;
    return std::tuple(is_probe_overdue(relay, now), links_.has_relay_failed(relay, now),
                      count_failures(&FanOutRoute::first_relay, relay, now),
                      binding.extra_delay + (relay == copying_relay_ ? Duration{} : kMaxSiteDelay));
  };
  copying_relay_ = bindings.empty()
                       ? std::nullopt
                       : std::optional(std::ranges::min(bindings, {}, get_rank).server);
}

bool FanOutRouter::is_hop_in_doubt(FanOutRoute route, const PathSnapshot& path, const Needs& needs,
                                   TimePoint now) const {
  TimePoint failure_time = kDistantPast;
  std::optional<ServerId> unreachable_relay;
  bool has_partition = false;  // Probes have failed to reach two relays.
  for (const auto& [other, state] : routes_) {
    if (other.first_relay == other.listener_relay || state.timeout_time == kDistantPast ||
        now - state.doubt_time > kDoubtMemory) {
      continue;
    }
    if (other == route) return true;
    failure_time = std::max(failure_time, state.timeout_time);
    if (!state.probe_flow || state.probe_flow->get_unanswered_time() > now - kHopProbeInterval)
      continue;
    has_partition |= unreachable_relay.value_or(other.listener_relay) != other.listener_relay;
    unreachable_relay = other.listener_relay;
  }
  const auto entry = routes_.find(route);
  const TimePoint echo_time = entry == routes_.end() ? kDistantPast : entry->second.echo_time;
  if (echo_time >= failure_time) return false;
  // The first failure is blamed on the copying relay, which another home then replaces.
  if (count_failures(&FanOutRoute::listener_relay, route.listener_relay, now) > 1) return true;
  if (is_link_thin()) return false;
  // A partition cuts many hops, and finding each would cost a timeout. A request for each of many
  // listeners' relays may cause a queue, so that needs more evidence.
  return !needs.has_many_listeners ||
         (now - echo_time > kRouteMemory && (has_partition || !path.is_contended));
}

bool FanOutRouter::is_hop_slow(FanOutRoute route, const PathSnapshot& path,
                               const Needs& needs) const {
  if (is_link_thin()) return false;
  const auto entry = routes_.find(route);
  // A request per relay may cause a queue on a contended link, so it needs more than a guess.
  if (path.is_contended && (entry == routes_.end() || !entry->second.min_rtt.value)) return false;
  const Duration hop_delay =
      (get_base_rtt(route) - links_.get_base_rtt(link_, route.listener_relay)) / 2;
  return hop_delay > kMaxSiteDelay && path.base_delay + hop_delay + kDelayReserve > needs.deadline;
}

ServerId FanOutRouter::select_first_relay(const PathSnapshot& path, const Needs& needs,
                                          TimePoint now) {
  update_copying_relay(now);
  const ServerId listener_relay = std::get<ServerId>(path.far_end);
  const FanOutRoute route{copying_relay_.value_or(listener_relay), listener_relay};
  if (route.first_relay == listener_relay || path.queue_delay > kMaxHarmlessQueueDelay)
    return route.first_relay;
  if (is_hop_in_doubt(route, path, needs, now)) {
    routes_[route].doubt_time = now;
    return listener_relay;
  }
  return is_hop_slow(route, path, needs) ? listener_relay : route.first_relay;
}

Duration FanOutRouter::get_base_rtt(FanOutRoute route) const {
  if (const auto entry = routes_.find(route); entry != routes_.end() && entry->second.min_rtt.value)
    return *entry->second.min_rtt.value;
  const Duration rtt = links_.get_base_rtt(link_, route.first_relay) +
                       transmission_.value.value_or(kUnmeasuredTransmissionDelay);
  if (route.first_relay == route.listener_relay) return rtt;
  // The longest hop so far shows how far apart the servers are.
  std::optional<Duration> max_excess;
  for (const auto& [other, state] : routes_) {
    if (state.min_rtt.value && other.first_relay != other.listener_relay) {
      max_excess = std::max<std::optional<Duration>>(
          max_excess, *state.min_rtt.value - links_.get_base_rtt(link_, other.first_relay));
    }
  }
  return max_excess ? links_.get_base_rtt(link_, route.first_relay) + *max_excess
                    : rtt + 2 * kUnmeasuredHopDelay;
}

bool FanOutRouter::is_link_thin() const { return transmission_.value >= kMinThinLinkDelay; }

void FanOutRouter::RecentMinimum::add_sample(Duration sample, TimePoint now) {
  if (sample > value && now - time < kRouteMemory) return;
  value = sample;
  time = now;
}

TimePoint FanOutRouter::get_overdue_time(FanOutRoute route, TimePoint send_time,
                                         TimePoint now) const {
  const TimePoint time = send_time + get_base_rtt(route) + links_.get_answer_delay(link_);
  if (now < time || !is_link_thin()) return time;
  TimePoint echo_time = kDistantPast;
  for (const auto& [other, state] : routes_) {
    if (other.first_relay == route.first_relay) echo_time = std::max(echo_time, state.echo_time);
  }
  const bool has_other_link = std::ranges::any_of(links_.get_snapshots(), [&](const auto& link) {
    return link.id != link_ && link.role <= LinkRole::kStandby && link.state == LinkState::kUp;
  });
  if (echo_time > send_time || has_other_link) return time;
  // The packet may have waited behind another request of the same instant.
  if (echo_time == send_time) return time + kPrimaryRequestInterval;
  // A queue or the copying relay is the likely cause, and that relay is replaced at no cost. The
  // recoveries of all listeners at once would fill a thin link.
  return std::max(time, report_time_) + links_.get_base_rtt(link_, route.first_relay) +
         kPrimaryRequestInterval;
}

void FanOutRouter::record_report(FanOutRoute route, TimePoint send_time, TimePoint now) {
  RouteState& state = routes_[route];
  state.timeout_time = kDistantPast;
  state.echo_time = std::max(state.echo_time, send_time);
  report_time_ = now;
  state.min_rtt.add_sample(context_.input_clock.get_arrival_time(now) - send_time, now);
}

void FanOutRouter::record_timeout(FanOutRoute route, TimePoint now) {
  RouteState& state = routes_[route];
  state.timeout_time = state.doubt_time = now;
  selection_time_ = kDistantPast;
}

std::vector<std::pair<FanOutRoute, HopId>> FanOutRouter::poll_hop_probes(TimePoint now) {
  std::vector<std::pair<FanOutRoute, HopId>> probes;
  for (auto& [route, state] : routes_) {
    const bool is_in_doubt = state.timeout_time != kDistantPast || state.doubt_time == now;
    if (route.first_relay == route.listener_relay || !is_in_doubt ||
        now - state.doubt_time > kDoubtMemory || now - state.probe_time < kHopProbeInterval) {
      continue;
    }
    if (!state.probe_flow) {
      const std::optional<HopId> hop = links_.open_hop(link_, route.first_relay, *this);
      if (!hop) continue;
      state.probe_flow.emplace(*hop);
    }
    state.probe_time = now;
    state.probe_flow->record_packet({.requests_report = true}, now);
    probes.emplace_back(route, state.probe_flow->get_hop());
  }
  return probes;
}

void FanOutRouter::send_leading_probe(bool is_primary, TimePoint now) {
  const LinkSnapshot* link = links_.find_snapshot(link_);
  const bool is_frequent =
      is_primary && link != nullptr && !link->uplink.is_congested && !link->downlink.is_congested;
  const auto& bindings = links_.find_link(link_)->candidates.bindings;
  if (bindings.empty() ||
      !is_request_due(is_frequent ? kPrimaryRequestInterval : kMaxRequestInterval,
                      now - probe_time_))
    return;
  probe_time_ = now;
  const auto get_wait = [&](const RelayBinding& binding) {
    const auto home = homes_.find(binding.server);
    const Duration wait =
        home == homes_.end() ? kRouteMemory : std::min(now - home->second.probe_time, kRouteMemory);
    return wait * (binding.server == copying_relay_ ? kCopyingRelayWeight : 1);
  };
  const ServerId relay = std::ranges::max(bindings, {}, get_wait).server;
  auto home = homes_.find(relay);
  if (home == homes_.end()) {
    const std::optional<HopId> hop = links_.open_hop(link_, relay, *this);
    if (!hop) return;
    home = homes_.emplace(relay, Home{RelayFlow(*hop)}).first;
  }
  home->second.probe_time = now;
  links_.send_probe(link_, relay, home->second.flow, now);
}

void FanOutRouter::send_trailing_probe(TimePoint now) {
  if (now - pair_.send_time < kTrailingProbeInterval) return;
  const auto home =
      std::ranges::find(homes_, now, [](const auto& each) { return each.second.probe_time; });
  if (home == homes_.end()) return;
  auto& [relay, state] = *home;
  if (!state.trailing_flow) {
    const std::optional<HopId> hop = links_.open_hop(link_, relay, *this);
    if (!hop) return;
    state.trailing_flow.emplace(*hop);
  }
  pair_ = {.send_time = now};
  links_.send_probe(link_, relay, *state.trailing_flow, now);
}

void FanOutRouter::handle_flow_report(const FlowReport& report, TimePoint now) {
  const TimePoint arrival_time = context_.input_clock.get_arrival_time(now);
  for (auto& [route, state] : routes_) {
    if (!state.probe_flow || state.probe_flow->get_hop() != report.hop) continue;
    if (const std::optional<RelayFlow::Answer> answer =
            state.probe_flow->handle_report(report, now))
      record_report(route, answer->send_time, now);
  }
  for (auto& [relay, home] : homes_) {
    const bool is_trailing = home.trailing_flow && home.trailing_flow->get_hop() == report.hop;
    if (!is_trailing && home.flow.get_hop() != report.hop) continue;
    const std::optional<RelayFlow::Answer> answer =
        (is_trailing ? *home.trailing_flow : home.flow).handle_report(report, now);
    if (!answer) continue;
    links_.get_leases().record_answer(link_, relay, answer->send_time, now);
    if (answer->send_time == pair_.send_time) {
      if (!is_trailing) pair_.leading_report_time = arrival_time;
      if (is_trailing && pair_.leading_report_time) {
        // One delayed report does not make a link thin.
        const Duration spacing = arrival_time - *pair_.leading_report_time;
        const std::optional<Duration> previous = std::exchange(pair_spacing_, spacing);
        transmission_.add_sample(std::min(spacing, previous.value_or(spacing)), now);
      }
    }
    if (!is_trailing) {
      links_.get_monitor(link_).handle_flow_report(relay, report, /*has_voice=*/true,
                                                   answer->sent_count, answer->received_count,
                                                   arrival_time);
    }
  }
}

}  // namespace roamlink::call_core
