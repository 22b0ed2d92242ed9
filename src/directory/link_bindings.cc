#include "directory/link_bindings.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/address_family.h"
#include "crypto/relay_authentication.h"
#include "directory/server_address.h"

namespace roamlink {
namespace {

// Longer than a burst of loss (40 ms), so that two requests are lost independently.
constexpr Duration kMinRequestSpacing = 45ms;
// One loss then delays a move by this much. Only one relay gets the duplicate, since the answers
// may only be waiting in a queue that every phone's requests lengthen.
constexpr Duration kHedgeDelay = 100ms;
constexpr Duration kInitialTimeout = 300ms;
constexpr Duration kMinTimeout = 120ms;
constexpr Duration kMaxTimeout = 3s;

// Thresholds for consecutive timeouts. The requests leave at 0, 1, 2, 4, 8 and 16 timeouts.
constexpr unsigned kFamilyFailureCount = 2;
constexpr unsigned kUnresponsiveFailureCount = 3;
constexpr unsigned kWithdrawalFailureCount = 4;
constexpr unsigned kMaxRetryCount = 5;
constexpr unsigned kIsolatedRetryCount = 2;
// A NAT that changes its mapping for every datagram must not cause a request per round trip.
constexpr unsigned kMaxIncompleteCount = 4;
// The first probes go with consecutive bursts. A family that stays broken is probed this rarely.
constexpr unsigned kInitialProbeCount = 3;
constexpr Duration kProbeInterval = 24s;

// The default family is left if its RTT is this much longer than the other's, and is used again
// within half of this.
constexpr Duration kFamilyRttMargin = 20ms;
// One lost flow report causes no probe, because the next one arrives within this time.
constexpr Duration kFailureProbeDelay = 50ms;

constexpr Duration kIsolatedBurstInterval = 60s;
// An endpoint probes a suspect link, and a gateway measures its uplink, every 400 ms each.
constexpr double kRefreshesPerSecond = 5;
constexpr double kRefreshBurstCount = 3;

// A smaller change of the sustained RTT is jitter, and is not reported.
constexpr Duration kSustainedRttTolerance = 10ms;

// A challenge that reports an IPv6 address is this much larger than an unpadded request.
constexpr std::size_t kIpv6PaddingSize = 4;

Duration get_hedge_delay(const BindingState& state) {
  return std::max(kHedgeDelay, state.get_smoothed_rtt().value_or(0ms) * 3 / 2);
}

bool needs_next_request(const BindingState& state) {
  return state.get_incomplete_count() > 0 && state.get_incomplete_count() <= kMaxIncompleteCount;
}

/// Prefers IPv4, unless the link has it only through a NAT64 gateway that may not exist.
AddressFamily select_initial_family(const LinkConfig& config) {
  const bool has_only_native_ipv6 =
      std::ranges::all_of(config.addresses, [](const SocketAddress& address) {
        return is_wildcard_address(address) == (address.get_family() == AddressFamily::kIpv4);
      });
  return has_only_native_ipv6 ? AddressFamily::kIpv6 : AddressFamily::kIpv4;
}

/// Adds a reflexive address. A second address of one family shows whether the NAT is symmetric.
void add_observation(LinkReachability& reachability, const std::optional<SocketAddress>& address) {
  if (!address) return;
  auto& addresses = reachability.reflexive_addresses;
  const auto* known =
      std::ranges::find(addresses, address->get_family(), &SocketAddress::get_family);
  if (known != addresses.end()) {
    if (address->get_family() == AddressFamily::kIpv4) {
      reachability.has_symmetric_nat = *known != *address;
    }
  } else {
    addresses.push_back(*address);
  }
}

}  // namespace

HomeRelay* PoolAccess::find_relay(ServerId server) {
  const auto relay =
      std::ranges::find(relays, server, [](const HomeRelay& each) { return each.binding.server; });
  return relay == relays.end() ? nullptr : &*relay;
}

LinkBindings::LinkBindings(LinkId link, LinkConfig config, DirectoryContext& context,
                           PoolAccess& pool, TimePoint now)
    : link_(link),
      config_(std::move(config)),
      context_(context),
      pool_(pool),
      burst_time_(now),
      refresh_budget_(kRefreshesPerSecond, kRefreshBurstCount) {
  restart_bindings(now);
}

void LinkBindings::set_config(const LinkConfig& config, TimePoint now) {
  const AddressFamily other_family = get_other_family(family_);
  const std::optional<SocketAddress> bound_address = find_local_address(family_);
  const std::optional<SocketAddress> other_address = find_local_address(other_family);
  config_ = config;
  if (find_local_address(family_) != bound_address ||
      (find_local_address(other_family) != other_address && !has_answering_relay())) {
    restart_bindings(now);
  } else if (find_local_address(other_family) != other_address) {
    std::erase_if(slots_, [&](const Slot& slot) { return slot.family == other_family; });
    probed_address_.reset();
    probe_count_ = 0;
    handle_pool_change(now);
  } else if (!has_answering_relay()) {
    handle_pool_change(now);  // The driver repeats a configuration when a route appears.
  } else if (config_.is_relay_only && !is_virtual_link(link_)) {
    refresh_bindings(now);  // It has a new TCP connection, which a relay sees as a new address.
  }
}

void LinkBindings::handle_pool_change(TimePoint now) {
  std::erase_if(slots_,
                [&](const Slot& slot) { return pool_.find_relay(slot.binding.server) == nullptr; });
  for (Slot& slot : slots_) {
    if (slot.state.is_answering()) continue;
    slot.state.reset_failure_count();
    start_request(slot, now);
  }
  const std::size_t previous_count = slots_.size();
  fill_slots(now);
  // A relay that works is replaced only by one that has answered.
  for (Slot& slot : std::span(slots_).subspan(previous_count)) {
    slot.is_speculative &= !pool_.find_relay(slot.binding.server)->is_arriving;
  }
  update_reachability();
}

std::optional<SocketAddress> LinkBindings::find_local_address(AddressFamily family) const {
  const auto address = std::ranges::find(config_.addresses, family, &SocketAddress::get_family);
  return address == config_.addresses.end() ? std::nullopt : std::optional(*address);
}

std::optional<SocketAddress> LinkBindings::find_relay_address(
    ServerId server, AddressFamily preferred_family) const {
  const ServerInfo* info = context_.get_pool_map().find_server(server);
  if (info == nullptr) return std::nullopt;
  return select_server_address(config_.addresses, *info, ServerPort::kRelay, preferred_family);
}

std::optional<SocketAddress> LinkBindings::find_binding_address(ServerId server) {
  const Slot* slot = find_slot(server);
  return slot != nullptr ? find_relay_address(server, slot->family) : std::nullopt;
}

LinkBindings::Slot* LinkBindings::find_slot(ServerId server) {
  const auto slot =
      std::ranges::find(slots_, server, [](const Slot& each) { return each.binding.server; });
  return slot == slots_.end() ? nullptr : &*slot;
}

bool LinkBindings::has_answering_relay() const {
  return std::ranges::any_of(slots_, [](const Slot& slot) { return slot.state.is_answering(); });
}

AddressFamily LinkBindings::select_working_family() const {
  const auto is_answering = [this](AddressFamily family) {
    return std::ranges::any_of(slots_, [family](const Slot& slot) {
      return slot.family == family && slot.state.is_answering();
    });
  };
  const AddressFamily other_family = get_other_family(preferred_family_);
  if (is_answering(preferred_family_)) return preferred_family_;
  return is_answering(other_family) ? other_family : family_;
}

bool LinkBindings::can_probe(const Slot& slot) const {
  const auto relay = find_relay_address(slot.binding.server, get_other_family(slot.family));
  return pool_.keys && !config_.is_relay_only && relay && relay->get_family() != slot.family;
}

LinkBindings::Slot* LinkBindings::find_nearest_slot(AddressFamily family) {
  const auto get_rank = [family](const Slot& slot) {
    return std::pair(slot.family != family, slot.state.get_min_rtt());
  };
  Slot* nearest = nullptr;
  for (Slot& slot : slots_) {
    if (slot.state.is_answering() && can_probe(slot) &&
        (nearest == nullptr || get_rank(slot) < get_rank(*nearest)))
      nearest = &slot;
  }
  return nearest;
}

bool LinkBindings::is_reference_slot(const Slot& slot) {
  for (const HomeRelay& relay : pool_.relays) {
    const Slot* first = find_slot(relay.binding.server);
    if (first != nullptr && !relay.has_failed && first->assigned_family == preferred_family_ &&
        can_probe(*first))
      return first == &slot && slot.family == preferred_family_;
  }
  return false;
}

bool LinkBindings::needs_comparison(const Slot& slot) {
  if (!is_reference_slot(slot)) return false;
  // A binding in the other family that is faster may only have a nearer relay.
  const auto is_as_slow = [&](const Slot& other) {
    return other.family != slot.family &&
           other.state.get_min_rtt() >= slot.state.get_min_rtt() - kFamilyRttMargin;
  };
  return preferred_family_ != default_family_ || std::ranges::none_of(slots_, is_as_slow);
}

void LinkBindings::compare_families(Slot& slot, TimePoint now) {
  // The request that left with the probe has met the same queue.
  if (!slot.probe_answer || slot.answer_time <= slot.probe_time) return;
  const Duration gain = slot.state.get_min_rtt() - slot.probe_answer->rtt;
  const Duration min_gain =
      slot.family == default_family_ ? kFamilyRttMargin : -kFamilyRttMargin / 2;
  if (gain > min_gain && is_reference_slot(slot))
    set_preferred_family(get_other_family(slot.family), now);
  slot.probe_answer.reset();
}

void LinkBindings::expect_answer(TimePoint send_time) {
  if (const Slot* slot = find_nearest_slot(family_)) {
    failure_detector_.expect_answer(send_time,
                                    send_time + slot->state.get_min_rtt() + kFailureProbeDelay);
  }
}

void LinkBindings::advance_failure_detector(TimePoint now) {
  const FamilyFailureDetector::Action action = failure_detector_.poll_action(now);
  if (action == FamilyFailureDetector::Action::kNone) return;
  if (action == FamilyFailureDetector::Action::kChangeFamily) {
    set_preferred_family(get_other_family(family_), now);
  } else if (Slot* slot = find_nearest_slot(family_)) {
    send_request(*slot, now);
    send_probe(*slot, now);
    const Slot& other = *find_nearest_slot(get_other_family(family_));
    failure_detector_.record_probe(now + get_hedge_delay(other.state));
  }
}

void LinkBindings::set_preferred_family(AddressFamily family, TimePoint now) {
  preferred_family_ = family;
  failure_detector_ = {};
  fill_slots(now);
  probe_count_ = 0;
  for (Slot& slot : slots_) {
    if (slot.family == slot.assigned_family) continue;
    slot.probe_answer ? change_slot_family(slot, now) : send_probe(slot, now);
  }
  update_reachability();
}

bool LinkBindings::is_isolated() const {
  return config_.kind == LinkKind::kMesh && !reachability_.server_rtt;
}

Duration LinkBindings::get_request_timeout(const BindingState& state) const {
  const std::optional<Duration>& rtt = state.get_smoothed_rtt();
  const Duration base =
      state.is_proven()
          ? std::max(*rtt + 4 * state.get_rtt_variation(), kMinTimeout)
          : std::max(kInitialTimeout, 3 * rtt.value_or(reachability_.server_rtt.value_or(0ms)));
  const unsigned failure_count = state.get_failure_count();
  const unsigned doubling_count =
      failure_count > kMaxRetryCount ? 0 : std::max(failure_count, 1U) - 1;
  const Duration queue_margin = 2 * pool_.link_queue_delays.at(to_underlying(link_));
  return std::min((base + queue_margin) * (1 << doubling_count), kMaxTimeout);
}

void LinkBindings::restart_bindings(TimePoint now) {
  const AddressFamily family = select_initial_family(config_);
  default_family_ = find_local_address(family) ? family : get_other_family(family);
  family_ = preferred_family_ = default_family_;
  failure_detector_ = {};
  slots_.clear();
  mapping_lifetime_ = {};
  probed_address_.reset();
  probe_count_ = 0;
  reachability_.server_rtt.reset();
  reachability_.min_server_rtt = reachability_.sustained_server_rtt = {};
  sustained_rtt_ = {};
  reachability_.asymmetry = {};
  reachability_.min_downlink_queue = {};
  clock_route_ = pool_.next_clock_route++;
  reachability_.reflexive_addresses.clear();
  reachability_.has_symmetric_nat = false;
  fill_slots(now);
  update_reachability();
}

void LinkBindings::fill_slots(TimePoint now) {
  // A link without bindings counts as failed, and a gateway's is closed before a relay can answer.
  const bool have_all_failed = std::ranges::all_of(pool_.relays, &HomeRelay::has_failed);
  // A change of the preferred family then moves only the first binding.
  const std::size_t other_family_position = preferred_family_ == default_family_ ? 2 : 3;
  std::size_t live_relay_count = 0;
  for (const HomeRelay& relay : pool_.relays) {
    const bool uses_other_family =
        !relay.has_failed && ++live_relay_count == other_family_position && !config_.is_relay_only;
    const std::optional<SocketAddress> address = find_relay_address(
        relay.binding.server,
        uses_other_family ? get_other_family(preferred_family_) : preferred_family_);
    if (!address) continue;
    const AddressFamily family = address->get_family();
    if (Slot* slot = find_slot(relay.binding.server)) {
      slot->assigned_family = family;
      continue;
    }
    const bool is_speculative = !is_isolated() && (!relay.has_failed || have_all_failed);
    slots_.push_back({relay.binding, family, family, is_speculative});
    start_request(slots_.back(), now);
  }
}

void LinkBindings::start_request(Slot& slot, TimePoint now) {
  BindingState& state = slot.state;
  // One binding is enough for peers to reach a new address, so only the first is hedged.
  const bool is_hedged = slot.is_speculative &&
                         &slot == &*std::ranges::find(slots_, true, &Slot::is_speculative) &&
                         !state.is_proven() && state.get_failure_count() == 0;
  state.set_timers(now + get_request_timeout(state),
                   is_hedged ? now + get_hedge_delay(state) : kNever);
  send_request(slot, now);
}

BindRequest LinkBindings::create_request(const SocketAddress& relay) {
  const bool may_use_ipv6 = relay.get_family() == AddressFamily::kIpv6 || config_.is_relay_only;
  return {.device = context_.get_identity().device_id,
          .link = link_,
          .serial = context_.get_identity().certificate.serial,
          .sequence = pool_.next_sequence++,
          .padding_size = may_use_ipv6 ? kIpv6PaddingSize : 0,
          .features = kSupportedFeatures,
          .link_rank = pool_.link_ranks.at(to_underlying(link_))};
}

void LinkBindings::send_message(const SocketAddress& relay, const BindRequest& request) {
  DatagramBuffer buffer;
  context_.get_sink().send_datagram({link_, relay}, TrafficClass::kCheck,
                                    seal_relay_message(request, pool_.keys->binding_key, buffer));
}

void LinkBindings::send_request(Slot& slot, TimePoint now) {
  const std::optional<SocketAddress> relay = find_relay_address(slot.binding.server, slot.family);
  if (!relay || !pool_.keys) return;
  const RouteRegistration& routes = pool_.find_relay(slot.binding.server)->routes;
  BindRequest request = create_request(*relay);
  request.cookie = slot.state.get_cookie();
  request.base_rtt = slot.state.get_lease_rtt();
  routes.sign_request(request);
  if (slot.state.needs_certificate()) {
    request.certificate = context_.get_encoded_certificate();
    request.padding_size = 0;
  }
  slot.state.record_request({now, routes.get_revision(), request.sequence});
  send_message(*relay, request);
}

void LinkBindings::send_probe(Slot& slot, TimePoint now) {
  if (!can_probe(slot)) return;
  const SocketAddress relay =
      *find_relay_address(slot.binding.server, get_other_family(slot.family));
  const BindRequest request = create_request(relay);
  slot.probe_sequence = request.sequence;
  slot.probe_time = now;
  slot.probe_answer.reset();
  send_message(relay, request);
}

void LinkBindings::send_periodic_probes(TimePoint now) {
  if (probe_count_ >= kInitialProbeCount && now - probe_time_ < kProbeInterval) return;
  const auto count_observations = [this](AddressFamily family) {
    return std::ranges::count_if(slots_, [family](const Slot& slot) {
      return slot.family == family && slot.state.is_answering();
    });
  };
  for (Slot& slot : slots_) {
    // Only a second server's observation shows a symmetric NAT.
    const AddressFamily family = get_other_family(slot.family);
    const bool lacks_observation =
        !probed_address_ && count_observations(family) < (family == AddressFamily::kIpv4 ? 2 : 1);
    if (!slot.state.is_answering() ||
        (slot.family == slot.assigned_family && !lacks_observation && !needs_comparison(slot))) {
      continue;
    }
    send_probe(slot, now);
    probe_time_ = now;
  }
  if (probe_time_ == now) ++probe_count_;
}

void LinkBindings::send_burst(TimePoint now) {
  if (is_isolated() && now - burst_time_ < kIsolatedBurstInterval) return;
  burst_time_ = now;
  for (Slot& slot : slots_) {
    // A new timer would postpone the timeout of a failing binding.
    slot.state.get_next_timeout() == kNever ? start_request(slot, now) : send_request(slot, now);
  }
  fill_slots(now);
  send_periodic_probes(now);
}

void LinkBindings::prove_routes(ServerId server, TimePoint now) {
  Slot* slot = find_slot(server);
  // The others send the update with their next attempt.
  if (slot != nullptr && slot->state.is_answering()) start_request(*slot, now);
}

void LinkBindings::refresh_bindings(TimePoint now) {
  const auto needs_request = [&](const Slot& slot) {
    return now - slot.state.get_last_request().send_time > kMinRequestSpacing &&
           (slot.state.get_next_timeout() == kNever || slot.state.get_failure_count() > 1);
  };
  if (is_isolated() || std::ranges::none_of(slots_, needs_request) ||
      !refresh_budget_.try_consume(1, now)) {
    return;
  }
  for (Slot& slot : slots_) {
    if (!needs_request(slot)) continue;
    slot.state.get_next_timeout() == kNever ? start_request(slot, now) : send_request(slot, now);
  }
}

void LinkBindings::handle_link_return(TimePoint now) {
  refresh_bindings(now);
  const auto slot = std::ranges::find_if(
      slots_, [&](const Slot& each) { return each.state.get_last_request().send_time == now; });
  if (slot != slots_.end()) slot->state.set_hedge_time(now + get_hedge_delay(slot->state));
}

void LinkBindings::poll_relay(TimePoint now) {
  if (slots_.empty() || is_isolated()) return;
  const auto get_rank = [this](const Slot& slot) {
    return std::pair(!is_advertised(slot), slot.state.get_last_request().send_time);
  };
  Slot& slot = *std::ranges::min_element(slots_, {}, get_rank);
  send_request(slot, now);
  // A device that only listens has no flow whose reports could be overdue.
  if (slot.family == family_) expect_answer(now);
}

void LinkBindings::withdraw_certificate() {
  for (const Slot& slot : slots_) {
    const auto relay = find_relay_address(slot.binding.server, slot.family);
    const bool is_own = !pool_.keeps_existing_certificate ||
                        pool_.find_relay(slot.binding.server)->has_requested_certificate;
    if (!relay || !slot.state.is_proven() || !is_own) continue;
    BindRequest request = create_request(*relay);
    request.cookie = slot.state.get_cookie();
    pool_.find_relay(slot.binding.server)->routes.sign_request(request);
    request.certificate = kWithdrawnCertificate;
    request.padding_size = 0;
    send_message(*relay, request);
  }
}

void LinkBindings::handle_proof_request(ServerId server, const ProofRequest& request,
                                        TimePoint now) {
  Slot* slot = find_slot(server);
  if (slot == nullptr) return;
  // The relay sent its request before it could have received a proof that is still unanswered.
  const bool is_proof_in_flight = slot->state.get_unanswered_count() > 0 &&
                                  now - slot->state.get_last_request().send_time <= kMinTimeout;
  if (request.requires_cookie) slot->state.set_cookie(request.cookie);
  // Only a proof of the new cookie answers the media that waits.
  if (!is_proof_in_flight || request.requires_cookie) start_request(*slot, now);
}

bool LinkBindings::handle_response(const BindResponse& response, TimePoint now) {
  if (response.link != link_) return false;
  for (Slot& slot : slots_) {
    if (slot.probe_sequence == response.sequence) {
      handle_probe_response(slot, response, now);
      return true;
    }
    if (handle_slot_response(slot, response, now)) return true;
  }
  return false;
}

bool LinkBindings::handle_slot_response(Slot& slot, const BindResponse& response, TimePoint now) {
  BindingState& state = slot.state;
  const std::optional<SocketAddress> old_address = state.get_observed_address();
  const bool was_proven = state.is_proven();
  const bool was_answered = state.was_answered();
  const bool was_unreachable = !has_answering_relay();
  const std::optional<BindingState::Request> request = state.handle_response(response, now);
  if (!request) return false;
  const Duration rtt = now - request->send_time;
  if (slot.family == family_) failure_detector_.record_answer(request->send_time);
  sample_clock(slot, response, request->send_time, now);
  reachability_.queueing_delay = rtt - state.get_min_rtt();
  reachability_.min_downlink_queue = state.get_delays().min_downlink_queue;
  reachability_.sample_send_time = request->send_time;
  HomeRelay& relay = *pool_.find_relay(slot.binding.server);
  if (was_proven && !state.is_proven() && old_address == response.observed_address) {
    relay.may_have_restarted = true;
    reachability_.rebind_time = now;
    context_.raise_event(directory_event::ReachabilityChanged{link_});
  }
  relay.has_failed = false;
  relay.has_requested_certificate |= state.needs_certificate();
  if (state.is_proven() && request->send_time >= relay.epoch_time) {
    relay.has_epoch_decreased |= response.pool_map_epoch < relay.epoch;
    relay.epoch = response.pool_map_epoch;
    relay.epoch_time = request->send_time;
  }
  const bool has_old_routes =
      state.get_last_request().route_revision != relay.routes.get_revision();
  if (state.is_proven())
    relay.routes.handle_answer(request->route_revision, response.covers_routes);
  // A relay that has lost its table gets the new one next, together with the certificate.
  const bool starts_table = state.is_proven() && relay.routes.awaits_new_table();
  if ((needs_next_request(state) || has_old_routes) && !starts_table) start_request(slot, now);

  const bool has_new_mapping =
      old_address && old_address->get_family() == response.observed_address.get_family() &&
      old_address != response.observed_address;
  if (has_new_mapping) probed_address_.reset();
  // After an outage, a new mapping says nothing about the NAT's timeout.
  const Duration idle_time = request->send_time - std::exchange(slot.answer_time, now);
  if (!was_unreachable) mapping_lifetime_.record_proof(idle_time, has_new_mapping, now);
  refresh_other_slots(slot, has_new_mapping, was_unreachable, rtt, now);
  update_sustained_rtt(rtt, now);
  update_delays();
  update_reachability();
  compare_families(slot, now);
  // A call that has moved to a slow family cannot wait for the other answers.
  if (!was_answered && slots_.size() > 1 && needs_comparison(slot)) send_probe(slot, now);
  // With fewer relays, the first burst would be too late to show the other family and the NAT.
  const bool is_complete =
      std::ranges::all_of(slots_, [](const Slot& each) { return each.state.is_proven(); });
  if (probe_count_ == 0 && is_complete) send_periodic_probes(now);
  // On a relay-only link, the first answer changes no other field.
  if (was_unreachable && config_.is_relay_only) {
    context_.raise_event(directory_event::ReachabilityChanged{link_});
  }
  return true;
}

void LinkBindings::refresh_other_slots(const Slot& slot, bool has_new_mapping, bool was_unreachable,
                                       Duration rtt, TimePoint now) {
  for (Slot& other : slots_) {
    if (&other == &slot) continue;
    // A NAT that changed one mapping, or a link that has just returned, affects every binding.
    const bool is_affected =
        has_new_mapping && other.family == slot.family && other.state.is_proven();
    const bool has_returned = was_unreachable && other.state.get_failure_count() > 0;
    if (is_affected) other.state.invalidate_observation();
    // The timeouts were the link's, and say nothing about the relay.
    if (has_returned && !pool_.find_relay(other.binding.server)->has_failed) {
      other.state.reset_failure_count();
    }
    // A request that left before the answered one was lost with the link or the old mapping.
    if ((is_affected || has_returned) && now - other.state.get_last_request().send_time > rtt) {
      start_request(other, now);
    }
  }
}

void LinkBindings::handle_probe_response(Slot& slot, const BindResponse& response, TimePoint now) {
  slot.probe_sequence.reset();
  const Duration rtt = now - slot.probe_time;
  slot.probe_answer = {response, rtt};
  if (slot.family == family_) {
    // A binding without an RTT has never answered, so no answer of it is awaited.
    const Duration min_rtt = slot.state.get_min_rtt();
    failure_detector_.record_probe_answer(
        min_rtt == Duration::max() ? kDistantPast
                                   : slot.probe_time + std::max(rtt, min_rtt) + kFamilyRttMargin +
                                         pool_.link_queue_delays.at(to_underlying(link_)));
  }
  if (slot.family != slot.assigned_family ||
      slot.state.get_failure_count() >= kFamilyFailureCount) {
    change_slot_family(slot, now);
  } else {
    probed_address_ = response.observed_address;
    compare_families(slot, now);
  }
  update_reachability();
}

void LinkBindings::change_slot_family(Slot& slot, TimePoint now) {
  slot.family = get_other_family(slot.family);
  slot.state.adopt_challenge(slot.probe_answer->challenge, slot.probe_answer->rtt);
  slot.probe_answer.reset();
  probe_count_ = std::min(probe_count_, 1U);
  probed_address_.reset();
  start_request(slot, now);
}

void LinkBindings::sample_clock(Slot& slot, const BindResponse& response, TimePoint send_time,
                                TimePoint now) {
  if (response.status == BindStatus::kChallenge) return;
  const std::uint64_t route = 2 * clock_route_ + (slot.family == AddressFamily::kIpv6 ? 1 : 0);
  const std::optional<LinkDelays> delays =
      context_.get_clock().add_sample(slot.binding.server, route, send_time, response.time, now);
  if (delays) slot.state.set_delays(*delays);
}

void LinkBindings::update_sustained_rtt(Duration rtt, TimePoint now) {
  sustained_rtt_.add_sample(rtt, now);
  Duration& reported_rtt = reachability_.sustained_server_rtt;
  if (std::chrono::abs(sustained_rtt_.get_rtt() - reported_rtt) <= kSustainedRttTolerance) return;
  reported_rtt = sustained_rtt_.get_rtt();
  context_.raise_event(directory_event::ReachabilityChanged{link_});
}

void LinkBindings::update_delays() {
  const Slot& nearest = *std::ranges::min_element(slots_, {}, [](const Slot& slot) {
    return std::pair(!slot.state.is_answering(), slot.state.get_min_rtt());
  });
  // The first samples of a new link may all have met a queue, and its route may become slower.
  if (reachability_.server_rtt && nearest.state.get_min_rtt() != reachability_.min_server_rtt) {
    context_.raise_event(directory_event::ReachabilityChanged{link_});
  }
  reachability_.server_rtt = nearest.state.get_smoothed_rtt();
  reachability_.min_server_rtt = nearest.state.get_min_rtt();
  using ExtraDelay = decltype(RelayBinding::extra_delay);
  auto& [uplink_excess, downlink_excess] = reachability_.asymmetry = {};
  for (Slot& slot : slots_) {
    if (!slot.state.is_answering()) continue;
    // A queue on the way to only some relays may be on the way to a peer too.
    const LinkDelays& delays = slot.state.get_delays();
    uplink_excess = std::max(uplink_excess, delays.asymmetry.max_uplink_excess);
    downlink_excess = std::max(downlink_excess, delays.asymmetry.max_downlink_excess);
    const Duration extra_delay = (slot.state.get_min_rtt() - nearest.state.get_min_rtt()) / 2;
    slot.binding.extra_delay =
        std::chrono::floor<ExtraDelay>(std::min<Duration>(extra_delay, ExtraDelay::max()));
    pool_.find_relay(slot.binding.server)->binding = slot.binding;
  }
}

void LinkBindings::advance(TimePoint now) {
  bool has_failure = false;
  for (Slot& slot : slots_) {
    if (slot.state.poll_timeout(now)) {
      has_failure = true;
      const unsigned failure_count = slot.state.get_failure_count();
      bool& has_relay_failed = pool_.find_relay(slot.binding.server)->has_failed;
      has_relay_failed |= failure_count >= kWithdrawalFailureCount && has_answering_relay();
      // Either the server or the family may have failed.
      if (failure_count >= kFamilyFailureCount) send_probe(slot, now);
      const bool is_hopeless = is_isolated() || has_relay_failed;
      if (failure_count <= (is_hopeless ? kIsolatedRetryCount : kMaxRetryCount)) {
        start_request(slot, now);
      }
    } else if (slot.state.poll_hedge(now)) {
      send_request(slot, now);
    }
  }
  if (has_failure) update_reachability();
  advance_failure_detector(now);
}

void LinkBindings::withdraw_departing_relays(LinkReachability& reachability) const {
  auto& bindings = reachability.bindings;
  const auto is_current_home = [this](const RelayBinding& binding) {
    return !pool_.find_relay(binding.server)->is_arriving;
  };
  const auto withdraw_relays = [&](std::size_t max_count, const auto& may_withdraw) {
    for (const bool is_answering : {false, true}) {
      for (const Slot& slot : slots_) {
        if (bindings.size() <= max_count) return;
        const auto* binding = std::ranges::find(bindings, slot.binding);
        if (binding != bindings.end() && slot.state.is_answering() == is_answering &&
            may_withdraw(slot)) {
          bindings.erase(binding);
        }
      }
    }
  };
  withdraw_relays(std::ranges::count(pool_.relays, false, &HomeRelay::is_departing),
                  [&](const Slot& slot) {
                    return pool_.find_relay(slot.binding.server)->is_departing &&
                           std::ranges::count_if(bindings, is_current_home) > 1;
                  });
  withdraw_relays(kHomeServerCount,
                  [&](const Slot& slot) { return !is_current_home(slot.binding); });
}

bool LinkBindings::is_advertised(const Slot& slot) const {
  const bool is_failing = slot.state.get_failure_count() >= kWithdrawalFailureCount;
  if (!slot.state.was_answered()) return slot.is_speculative && !is_failing;
  // The bindings of a link that is down stay, since it may return.
  return !is_failing ||
         (!has_answering_relay() && !pool_.find_relay(slot.binding.server)->has_failed);
}

LinkReachability LinkBindings::compute_reachability() const {
  LinkReachability updated{.has_symmetric_nat = reachability_.has_symmetric_nat,
                           .server_rtt = reachability_.server_rtt,
                           .min_server_rtt = reachability_.min_server_rtt,
                           .sustained_server_rtt = reachability_.sustained_server_rtt,
                           .queueing_delay = reachability_.queueing_delay,
                           .sample_send_time = reachability_.sample_send_time,
                           .min_downlink_queue = reachability_.min_downlink_queue,
                           .asymmetry = reachability_.asymmetry,
                           .rebind_time = reachability_.rebind_time};
  for (const Slot& slot : slots_) {
    if (!slot.state.is_answering() && has_answering_relay())
      updated.silent_homes.push_back(slot.binding.server);
    if (!is_advertised(slot)) continue;
    updated.bindings.push_back(slot.binding);
    add_observation(updated, slot.state.get_observed_address());
  }
  withdraw_departing_relays(updated);
  add_observation(updated, probed_address_);
  std::ranges::sort(updated.reflexive_addresses, {}, &SocketAddress::get_family);
  if (config_.is_relay_only) {
    // Servers observe the far end of a tunnel, which peers cannot use.
    updated.reflexive_addresses.clear();
    updated.has_symmetric_nat = false;
  }
  updated.is_responsive = !updated.server_rtt || has_answering_relay() ||
                          std::ranges::none_of(slots_, [](const Slot& slot) {
                            return slot.state.get_failure_count() >= kUnresponsiveFailureCount;
                          });
  return updated;
}

void LinkBindings::update_reachability() {
  const AddressFamily family = select_working_family();
  if (std::exchange(family_, family) != family) failure_detector_ = {};
  LinkReachability updated = compute_reachability();
  const auto get_fields = [](const LinkReachability& value) {
    return std::tie(value.reflexive_addresses, value.has_symmetric_nat, value.bindings,
                    value.is_responsive);
  };
  const bool has_changed = get_fields(updated) != get_fields(reachability_);
  reachability_ = std::move(updated);
  if (has_changed) context_.raise_event(directory_event::ReachabilityChanged{link_});
}

TimePoint LinkBindings::get_next_timeout() const {
  TimePoint timeout = failure_detector_.get_next_timeout();
  for (const Slot& slot : slots_) timeout = std::min(timeout, slot.state.get_next_timeout());
  return timeout;
}

}  // namespace roamlink
