#include "call_core/internal/first_hop_leases.h"

#include <algorithm>

#include "call_core/internal/link_table.h"

namespace roamlink::call_core {
namespace {

// Longer than the interval of a connection's keepalives.
constexpr Duration kNeedLifetime = 8s;
// Longer than the interval of binding proofs, so that a home needs no probe.
constexpr Duration kRenewalAge = 4300ms;
// The lease then outlasts a pause of a cellular downlink.
constexpr Duration kActiveRenewalAge = 3s;
// Longer than the interval at which a connection with media reviews its paths.
constexpr Duration kActiveLifetime = 1s;
// Leaves time for the interval between two packets, and to repeat a lost request.
constexpr Duration kRequestMargin = 100ms;
// A probe follows only if no packet has taken the request.
constexpr Duration kProbeMargin = 55ms;
constexpr Duration kMaxPacketInterval = 65ms;
// While a path is in doubt, a relay that works answers more often than this.
constexpr Duration kMinPauseDuration = 100ms;
constexpr Duration kMinRetryInterval = 150ms;

}  // namespace

void FirstHopLeases::Lease::record_answer(TimePoint send_time) {
  if (send_time <= answer_time) return;
  answer_time = send_time;
  unanswered.record_answer(send_time);
  first_request_time = request_time > send_time ? request_time : kNever;
}

TimePoint FirstHopLeases::Lease::get_request_time(Duration margin) const {
  return unanswered.is_empty() ? kNever : get_suspension_time() - latest_rtt - margin;
}

TimePoint FirstHopLeases::Lease::get_settlement_time() const {
  if (unanswered.is_empty() || request_time >= unanswered.get_last_time()) return kNever;
  return std::max(get_request_time(kProbeMargin), unanswered.get_last_time() + kMaxPacketInterval);
}

TimePoint FirstHopLeases::Lease::get_retry_time() const {
  if (first_request_time == kNever) return kDistantPast;
  // On a very slow path, the lease lasts only if several requests are in flight.
  const bool is_answering = request_time < answer_time + kLeaseDuration + latest_rtt;
  const Duration max_interval = is_answering ? (kLeaseDuration - latest_rtt) / 3 : kRenewalAge;
  const Duration interval = std::max(request_time - first_request_time, 3 * latest_rtt / 2);
  return request_time + std::max(std::min(interval, max_interval), kMinRetryInterval);
}

void FirstHopLeases::record_need(ServerId relay, Need need, TimePoint now) {
  Lease& lease = relays_[relay];
  lease.relay = relay;
  if (need == Need::kActive && std::exchange(lease.active_end_time, now + kActiveLifetime) <= now)
    timeout_ = std::min(timeout_, now);
  TimePoint& end_time = need == Need::kSpare ? lease.spare_end_time : lease.primary_end_time;
  if (std::exchange(end_time, now + kNeedLifetime) <= now) timeout_ = std::min(timeout_, now);
}

template <typename Function>
void FirstHopLeases::update_leases(LinkId link, ServerId relay, const Function& update) {
  update(relays_[relay]);
  if (is_gateway_link(link)) update(gateways_[link]);
}

void FirstHopLeases::record_media(LinkId link, ServerId relay, LimitExtension extension,
                                  TimePoint now) {
  update_leases(link, relay, [&](Lease& lease) {
    lease.link = link;
    lease.relay = relay;
    // The answers on other links say nothing of this one's RTT.
    if (extension != LimitExtension::kNone)
      lease.rtt.set_base_rtt(links_.get_base_rtt(link, relay));
    lease.unanswered.record_media(now, extension);
    timeout_ = std::min(timeout_, lease.get_settlement_time());
  });
}

void FirstHopLeases::record_request(LinkId link, ServerId relay, TimePoint now) {
  update_leases(link, relay, [now](Lease& lease) {
    lease.request_time = now;
    lease.first_request_time = std::min(lease.first_request_time, now);
  });
}

void FirstHopLeases::record_answer(LinkId link, ServerId relay, TimePoint send_time,
                                   TimePoint now) {
  update_leases(link, relay, [&](Lease& lease) {
    if (send_time <= lease.answer_time) return;
    lease.latest_rtt = context_.input_clock.get_arrival_time(now) - send_time;
    lease.rtt.add_sample(lease.latest_rtt, now);
    lease.record_answer(send_time);
  });
}

void FirstHopLeases::handle_flow_report(const FlowReport& report, TimePoint now) {
  for (ProbeFlow& probe : probe_flows_) {
    if (probe.flow.get_hop() != report.hop) continue;
    if (const std::optional<RelayFlow::Answer> answer = probe.flow.handle_report(report, now))
      record_answer(probe.link, probe.relay, answer->send_time, now);
  }
}

void FirstHopLeases::remove_link(LinkId link) {
  gateways_.erase(link);
  for (const ProbeFlow& probe : probe_flows_) {
    if (probe.link == link) links_.close_hop(probe.flow.get_hop());
  }
  std::erase_if(probe_flows_, [link](const ProbeFlow& probe) { return probe.link == link; });
}

void FirstHopLeases::restart_backoff(TimePoint now) {
  for (auto& [relay, lease] : relays_) lease.first_request_time = kNever;
  timeout_ = std::min(timeout_, now);
}

bool FirstHopLeases::has_recent_answer(ServerId relay, TimePoint now) const {
  const auto entry = relays_.find(relay);
  return (entry != relays_.end() && now < entry->second.answer_time + kLeaseDuration) ||
         now < context_.directory.get_proof_time(relay) + kLeaseDuration;
}

bool FirstHopLeases::allows_media(LinkId link, ServerId relay, TimePoint now) const {
  if (context_.defects.skips_leases) return true;
  const auto gateway = gateways_.find(link);
  if (gateway != gateways_.end() && now >= gateway->second.get_suspension_time()) return false;
  const auto entry = relays_.find(relay);
  Lease lease = entry == relays_.end() ? Lease{} : entry->second;
  lease.record_answer(context_.directory.get_proof_time(relay));
  const TimePoint suspension_time = lease.get_suspension_time();
  if (!has_recent_answer(relay, now)) return false;
  if (now < suspension_time) return true;
  // If all of several servers fall silent at once, the downlink has paused, and the uplink may
  // work.
  return context_.directory.get_pool_map().get_home_servers(context_.own_id).size() > 1 &&
         std::ranges::all_of(links_.get_snapshots(), [&](const LinkSnapshot& each) {
           return links_.find_link(each.id)->relay_receive_time <
                  suspension_time - kMinPauseDuration;
         });
}

bool FirstHopLeases::needs_report(LinkId link, ServerId relay, TimePoint now) const {
  const LinkSnapshot* snapshot = links_.find_snapshot(link);
  const bool is_congested =
      snapshot != nullptr && (snapshot->uplink.is_congested || snapshot->downlink.is_congested);
  const Duration interval = (is_congested ? 3 : 1) * kPrimaryRequestInterval;
  const auto is_due = [&](const auto& leases, auto key) {
    const auto entry = leases.find(key);
    return entry != leases.end() && now >= entry->second.get_request_time(kRequestMargin) &&
           is_request_due(interval, now - entry->second.request_time);
  };
  return is_due(relays_, relay) || is_due(gateways_, link);
}

bool FirstHopLeases::has_room() const {
  const auto links = links_.get_snapshots();
  // A gateway drops checks last, so they would displace the voice on its uplink.
  return !links.empty() && !is_gateway_link(links.front().id) && !links.front().is_forwarding &&
         !links.front().uplink.is_congested && !links.front().downlink.is_congested &&
         !links_.is_crew_moving();
}

bool FirstHopLeases::await_time(TimePoint time, TimePoint now) {
  if (time > now) timeout_ = std::min(timeout_, time);
  return time <= now;
}

void FirstHopLeases::settle_media(const Lease& lease, TimePoint now) {
  const LinkSnapshot* link = links_.find_snapshot(lease.link);
  if (link == nullptr || lease.get_settlement_time() == kNever) return;
  // Behind a queue, frames pause to drain it, and the next packet takes the request.
  const Duration pause = link->uplink.is_congested ? kMaxRequestInterval : Duration{};
  if (await_time(std::max(lease.get_settlement_time(), lease.unanswered.get_last_time() + pause),
                 now)) {
    send_probe(lease.link, lease.relay, now);
  }
}

void FirstHopLeases::renew_lease(Lease& lease, TimePoint now) {
  const bool renews_early = now < lease.active_end_time && has_room();
  const auto get_due_time = [&] {
    const Duration age = std::min(renews_early ? kActiveRenewalAge : kRenewalAge,
                                  kLeaseDuration - 2 * lease.latest_rtt);
    return std::max(std::min(lease.answer_time + age, lease.get_suspension_time()),
                    lease.get_retry_time());
  };
  const auto links = links_.get_snapshots();
  if (!await_time(get_due_time(), now)) return;
  // The binding proofs find out when a link returns.
  if (!links.empty() && links.front().state != LinkState::kDown &&
      !links_.find_link(links.front().id)->candidates.bindings.empty())
    send_probe(links.front().id, lease.relay, now);
  await_time(std::max(get_due_time(), now + kMinRetryInterval), now);
}

void FirstHopLeases::flush_packets(TimePoint now) {
  if (now < timeout_) return;
  timeout_ = kNever;
  bool has_silent_relay = false;
  for (auto& [relay, lease] : relays_) {
    lease.relay = relay;
    lease.record_answer(context_.directory.get_proof_time(relay));
    has_silent_relay |= now < lease.primary_end_time && now >= lease.get_retry_time() &&
                        lease.first_request_time < lease.request_time;
  }
  for (auto& [link, lease] : gateways_) settle_media(lease, now);
  for (auto& [relay, lease] : relays_) {
    settle_media(lease, now);
    if (now < lease.primary_end_time ||
        (has_silent_relay && now < lease.spare_end_time && has_room()))
      renew_lease(lease, now);
  }
}

void FirstHopLeases::send_probe(LinkId link, ServerId relay, TimePoint now) {
  auto probe = std::ranges::find_if(probe_flows_, [&](const ProbeFlow& each) {
    return each.link == link && each.relay == relay;
  });
  if (probe == probe_flows_.end()) {
    const std::optional<HopId> hop = links_.open_hop(link, relay, *this);
    if (!hop) return;
    probe = probe_flows_.insert(probe, {RelayFlow(*hop), link, relay});
  }
  links_.send_probe(link, relay, probe->flow, now);
}

}  // namespace roamlink::call_core
