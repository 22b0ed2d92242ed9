#include "directory/link_bindings.h"

#include <algorithm>
#include <tuple>

#include "crypto/relay_authentication.h"
#include "directory/server_address.h"

namespace roamlink {
namespace {

constexpr std::size_t kBindingsPerLink = 2;

// Longer than a burst of loss (40 ms), so that a request and its duplicate are lost independently.
constexpr Duration kHedgeDelay = 45ms;
constexpr Duration kInitialTimeout = 200ms;
constexpr Duration kMinTimeout = 120ms;
constexpr Duration kMaxTimeout = 3s;

// Thresholds for consecutive timeouts. The requests leave at 0, 1, 2, 4, 8 and 16 timeouts.
constexpr unsigned kUnresponsiveFailureCount = 3;
constexpr unsigned kWithdrawalFailureCount = 4;
constexpr unsigned kMaxRetryCount = 5;
constexpr unsigned kIsolatedRetryCount = 2;
// A NAT that changes its mapping for every datagram must not cause a request per round trip.
constexpr unsigned kMaxIncompleteCount = 4;
constexpr unsigned kMaxInitialProbeCount = 4;

constexpr Duration kIsolatedBurstInterval = 60s;
// An endpoint probes a suspect link, and a gateway measures its uplink, every 400 ms each.
constexpr double kRefreshesPerSecond = 5;
constexpr double kRefreshBurstCount = 3;

// A challenge that reports an IPv6 address is this much larger than an unpadded request.
constexpr std::size_t kIpv6PaddingSize = 8;

AddressFamily get_other_family(AddressFamily family) {
  return family == AddressFamily::kIpv4 ? AddressFamily::kIpv6 : AddressFamily::kIpv4;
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
    reachability.has_symmetric_nat = *known != *address;
  } else {
    addresses.push_back(*address);
  }
}

}  // namespace

LinkBindings::LinkBindings(LinkId link, LinkConfig config, DirectoryContext& context,
                           PoolAccess& pool, TimePoint now)
    : link_(link),
      config_(std::move(config)),
      context_(context),
      pool_(pool),
      burst_time_(now),
      refresh_budget_(kRefreshesPerSecond, kRefreshBurstCount) {
  restart_bindings(select_initial_family(config_), now);
}

void LinkBindings::set_config(const LinkConfig& config, TimePoint now) {
  const AddressFamily other_family = get_other_family(family_);
  const std::optional<SocketAddress> bound_address = find_local_address(family_);
  const std::optional<SocketAddress> other_address = find_local_address(other_family);
  config_ = config;
  if (find_local_address(family_) != bound_address ||
      (find_local_address(other_family) != other_address && !has_answering_relay())) {
    restart_bindings(select_initial_family(config_), now);
  } else if (find_local_address(other_family) != other_address) {
    std::erase_if(slots_, [&](const Slot& slot) { return slot.family == other_family; });
    restart_probes();
    handle_pool_change(now);
  } else if (!has_answering_relay()) {
    handle_pool_change(now);  // The driver repeats a configuration when a route appears.
  }
}

void LinkBindings::handle_pool_change(TimePoint now) {
  std::erase_if(slots_, [&](const Slot& slot) {
    return std::ranges::count(pool_.home_servers, slot.state.get_binding().server) == 0;
  });
  for (Slot& slot : slots_) {
    if (slot.state.is_answering()) continue;
    slot.state.reset_failure_count();
    start_request(slot, now);
  }
  fill_slots(now);
  if (!probed_address_) send_probe(now);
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

LinkBindings::Slot* LinkBindings::find_slot(BindingId id) {
  const auto slot =
      std::ranges::find(slots_, id, [](const Slot& each) { return each.state.get_binding().id; });
  return slot == slots_.end() ? nullptr : &*slot;
}

bool LinkBindings::has_answering_relay() const {
  return std::ranges::any_of(slots_, [](const Slot& slot) { return slot.state.is_answering(); });
}

bool LinkBindings::has_slot(AddressFamily family) const {
  return std::ranges::count(slots_, family, &Slot::family) > 0;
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

bool LinkBindings::is_isolated() const {
  return config_.kind == LinkKind::kMesh && !reachability_.server_rtt;
}

Duration LinkBindings::get_request_timeout(unsigned failure_count) const {
  const Duration base = reachability_.server_rtt
                            ? std::max(*reachability_.server_rtt + 4 * rtt_variation_, kMinTimeout)
                            : kInitialTimeout;
  const unsigned doubling_count =
      failure_count > kMaxRetryCount ? 0 : std::max(failure_count, 1U) - 1;
  return std::min(base * (1 << doubling_count), kMaxTimeout);
}

BindingState LinkBindings::create_binding(ServerId server) {
  return {server, context_.get_identity().device_id, context_.get_random()};
}

void LinkBindings::restart_bindings(AddressFamily family, TimePoint now) {
  family_ = preferred_family_ = find_local_address(family) ? family : get_other_family(family);
  slots_.clear();
  spare_.reset();
  restart_probes();
  lone_probe_answer_count_ = 0;
  reachability_.server_rtt.reset();
  reachability_.reflexive_addresses.clear();
  reachability_.has_symmetric_nat = false;
  fill_slots(now);
  update_reachability();
}

void LinkBindings::fill_slots(TimePoint now) {
  while (slots_.size() < kBindingsPerLink) {
    const bool needs_other_family = has_slot(family_) && !config_.is_relay_only;
    if (!add_slot(needs_other_family ? get_other_family(family_) : family_, !is_isolated(), now))
      break;
  }
  renew_spare(now);
}

void LinkBindings::renew_spare(TimePoint now) {
  const std::optional<ServerId> server = find_unbound_server();
  if (!server || pool_.has_sessions || is_isolated()) return spare_.reset();
  if (!spare_ || spare_->get_binding().server != *server) {
    spare_.emplace(create_binding(*server));
  }
  send_request(*spare_, *find_relay_address(*server), now);
}

std::optional<ServerId> LinkBindings::find_unbound_server() const {
  std::optional<ServerId> chosen;
  for (const ServerId server : pool_.home_servers) {
    const bool is_bound = std::ranges::any_of(
        slots_, [&](const Slot& slot) { return slot.state.get_binding().server == server; });
    if (is_bound || !find_relay_address(server)) continue;
    if (!chosen || chosen == pool_.failed_server) chosen = server;
  }
  return chosen;
}

bool LinkBindings::add_slot(AddressFamily family, bool is_speculative, TimePoint now) {
  const std::optional<ServerId> chosen = find_unbound_server();
  if (!chosen) return false;
  spare_.reset();  // A relay keeps one binding per link.
  slots_.push_back(
      {create_binding(*chosen), find_relay_address(*chosen, family)->get_family(), is_speculative});
  start_request(slots_.back(), now);
  return true;
}

void LinkBindings::remove_surplus_slot() {
  const auto is_working = [](const Slot& slot) {
    return slot.state.is_proven() && slot.state.is_answering();
  };
  if (slots_.size() <= kBindingsPerLink ||
      std::ranges::count_if(slots_, is_working) < std::ssize(slots_) - 1) {
    return;
  }
  const auto surplus = std::min(std::ranges::find_if_not(slots_, is_working), slots_.end() - 1);
  if (surplus->state.get_failure_count() > 0) {
    pool_.failed_server = surplus->state.get_binding().server;
  }
  slots_.erase(surplus);
  restart_probes();
}

void LinkBindings::start_request(Slot& slot, TimePoint now) {
  BindingState& state = slot.state;
  // One binding is enough for peers to reach a new address, so only the first is hedged.
  const bool is_hedged = &slot == &slots_.front() && slot.is_speculative && !state.is_proven() &&
                         state.get_failure_count() == 0;
  state.set_timers(now + get_request_timeout(state.get_failure_count()),
                   is_hedged ? now + kHedgeDelay : kNever);
  send_request(slot, now);
}

void LinkBindings::send_request(Slot& slot, TimePoint now) {
  if (const auto relay = find_relay_address(slot.state.get_binding().server, slot.family)) {
    send_request(slot.state, *relay, now);
  }
}

void LinkBindings::send_request(BindingState& state, const SocketAddress& relay, TimePoint now) {
  if (!pool_.keys) return;
  BindRequest request = state.create_request(now);
  request.link = link_;
  request.serial = context_.get_identity().certificate.serial;
  request.device = context_.get_identity().device_id;
  if (state.needs_certificate()) {
    request.certificate = context_.get_encoded_certificate();
  } else if (relay.get_family() == AddressFamily::kIpv6 || config_.is_relay_only) {
    request.padding_size = kIpv6PaddingSize;
  }
  DatagramBuffer buffer;
  context_.get_sink().send_datagram({link_, relay}, TrafficClass::kCheck,
                                    seal_relay_message(request, pool_.keys->binding_key, buffer));
}

void LinkBindings::send_probe(TimePoint now) {
  if (!pool_.keys || pool_.home_servers.empty() || is_isolated() || config_.is_relay_only) return;
  const AddressFamily other_family = get_other_family(family_);
  probe_family_ = has_slot(other_family) ? AddressFamily::kIpv4 : other_family;
  // Only another server's observation shows a symmetric NAT.
  const auto is_bound = [this](ServerId server) {
    return std::ranges::any_of(slots_, [&](const Slot& slot) {
      return slot.family == probe_family_ && slot.state.get_binding().server == server;
    });
  };
  const HomeServers& servers = pool_.home_servers;
  ServerId server = servers[probe_count_++ % servers.size()];
  if (is_bound(server)) server = servers[probe_count_++ % servers.size()];
  const std::optional<SocketAddress> relay = find_relay_address(server, probe_family_);
  if (!relay || relay->get_family() != probe_family_) return;
  probe_.emplace(create_binding(server));
  send_request(*probe_, *relay, now);
}

void LinkBindings::restart_probes() {
  probe_.reset();
  probed_address_.reset();
  probe_count_ = 0;
}

void LinkBindings::send_burst(TimePoint now) {
  if (is_isolated() && now - burst_time_ < kIsolatedBurstInterval) return;
  burst_time_ = now;
  for (Slot& slot : slots_) {
    if (slot.state.get_next_timeout() == kNever) start_request(slot, now);
  }
  renew_spare(now);
  // Only a translated address can change without a link event.
  const bool needs_probe =
      probed_address_
          ? !has_slot(probe_family_) && probed_address_ != find_local_address(probe_family_)
          : probe_count_ < kMaxInitialProbeCount;
  if (needs_probe || !has_answering_relay()) send_probe(now);
}

void LinkBindings::refresh_bindings(TimePoint now) {
  const auto needs_request = [&](const Slot& slot) {
    return now - slot.state.get_send_time() > kHedgeDelay &&
           (slot.state.get_next_timeout() == kNever || slot.state.get_failure_count() > 1);
  };
  if (is_isolated() || std::ranges::none_of(slots_, needs_request) ||
      !refresh_budget_.try_consume(1, now)) {
    return;
  }
  for (Slot& slot : slots_) {
    if (!needs_request(slot)) continue;
    // A new timer would postpone the timeout after which another server is tried.
    slot.state.get_next_timeout() == kNever ? start_request(slot, now) : send_request(slot, now);
  }
}

void LinkBindings::poll_relay(TimePoint now) {
  if (slots_.empty() || is_isolated()) return;
  send_request(*std::ranges::min_element(
                   slots_, {}, [](const Slot& slot) { return slot.state.get_send_time(); }),
               now);
}

void LinkBindings::handle_proof_request(BindingId id, TimePoint now) {
  Slot* slot = find_slot(id);
  if (slot == nullptr) {
    // A peer tries the third home server only after the other two, which may be dead.
    refresh_bindings(now);
    if (spare_ && now - spare_->get_send_time() > kMinTimeout) renew_spare(now);
  } else if (now - slot->state.get_send_time() > kMinTimeout) {
    start_request(*slot, now);
  }
}

bool LinkBindings::handle_response(const BindResponse& response, TimePoint now) {
  if (probe_ && probe_->get_binding().id == response.binding) {
    handle_probe_response(response, now);
    return true;
  }
  if (spare_ && spare_->get_binding().id == response.binding) {
    if (!spare_->handle_response(response, context_.get_random(), now)) return false;
    if (needs_next_request(*spare_)) renew_spare(now);
    return true;
  }
  Slot* slot = find_slot(response.binding);
  return slot != nullptr && handle_slot_response(*slot, response, now);
}

bool LinkBindings::handle_slot_response(Slot& slot, const BindResponse& response, TimePoint now) {
  const std::optional<SocketAddress> old_address = slot.state.get_observed_address();
  const bool was_unreachable = !has_answering_relay();
  const auto answer = slot.state.handle_response(response, context_.get_random(), now);
  if (!answer) return false;
  record_rtt(answer->rtt);
  reachability_.queueing_delay = answer->queueing_delay;
  lone_probe_answer_count_ = 0;
  if (answer->outcome == BindingState::Outcome::kReplaced) {
    slot.is_speculative = true;
    if (slot.family == probe_family_) restart_probes();
  }
  if (needs_next_request(slot.state)) start_request(slot, now);

  const bool has_new_mapping =
      old_address && old_address->get_family() == response.observed_address.get_family() &&
      old_address != response.observed_address;
  refresh_other_slots(slot, has_new_mapping, was_unreachable, answer->rtt, now);
  const std::size_t slot_count = slots_.size();
  remove_surplus_slot();
  update_reachability();
  // A link that appears during a call is often a crowded one, so its probe waits for a burst.
  if (probe_count_ == 0 && (!pool_.has_sessions || slots_.size() < slot_count)) send_probe(now);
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
    if (is_affected) other.state.invalidate_observation();
    if ((is_affected || (was_unreachable && other.state.get_failure_count() > 0)) &&
        now - other.state.get_send_time() > rtt + kHedgeDelay) {
      start_request(other, now);
    }
  }
}

void LinkBindings::handle_probe_response(const BindResponse& response, TimePoint now) {
  probe_.reset();
  probed_address_ = response.observed_address;
  if (has_slot(probe_family_)) {
    update_reachability();
    return;
  }
  if (has_answering_relay() && slots_.size() == kBindingsPerLink) {
    // The relay observes the new address, and the slot then takes a new id.
    const bool is_first_worse =
        slots_.front().state.get_failure_count() > slots_.back().state.get_failure_count();
    Slot& slot = is_first_worse ? slots_.front() : slots_.back();
    slot.family = probe_family_;
    start_request(slot, now);
  } else if (!has_answering_relay() && ++lone_probe_answer_count_ > 1) {
    // One answer may only have overtaken those of the bindings.
    restart_bindings(probe_family_, now);
  }
  update_reachability();
}

void LinkBindings::record_rtt(Duration rtt) {
  // RFC 6298, section 2.
  std::optional<Duration>& smoothed = reachability_.server_rtt;
  rtt_variation_ =
      smoothed ? (3 * rtt_variation_ + std::chrono::abs(*smoothed - rtt)) / 4 : rtt / 4;
  smoothed = smoothed ? (7 * *smoothed + rtt) / 8 : rtt;
}

void LinkBindings::advance(TimePoint now) {
  bool has_failure = false;
  for (Slot& slot : slots_) {
    if (slot.state.poll_timeout(now)) {
      has_failure = true;
      if (slot.state.get_failure_count() <=
          (is_isolated() ? kIsolatedRetryCount : kMaxRetryCount)) {
        start_request(slot, now);
      }
    } else if (slot.state.poll_hedge(now)) {
      // One burst of loss can take both the response to a request and the first duplicate.
      if (slot.state.get_unanswered_count() == 1) slot.state.set_hedge_time(now + kHedgeDelay);
      send_request(slot, now);
    }
  }
  if (has_failure) handle_failures(now);
}

void LinkBindings::handle_failures(TimePoint now) {
  unsigned failure_count = 0;
  for (const Slot& slot : slots_) {
    failure_count = std::max(failure_count, slot.state.get_failure_count());
  }
  const bool is_link_working = has_answering_relay();
  if (pool_.keys && failure_count >= kUnresponsiveFailureCount) {
    // Either the server or the family may have failed, so the replacement avoids both.
    family_ = select_working_family();
    if (!add_slot(family_, /*is_speculative=*/false, now) && is_link_working) {
      for (Slot& slot : slots_) {
        if (!is_advertised(slot)) slot.family = family_;
      }
    }
  }
  if (!is_link_working && failure_count <= kUnresponsiveFailureCount) send_probe(now);
  update_reachability();
}

bool LinkBindings::is_advertised(const Slot& slot) const {
  const bool is_failing = slot.state.get_failure_count() >= kWithdrawalFailureCount;
  // The bindings of a link that is down stay, since it may return with the same addresses. One
  // whose NAT has changed another mapping is withdrawn, so that peers are told at once.
  if (slot.state.is_proven())
    return slot.state.get_observed_address() && (!is_failing || !has_answering_relay());
  return slot.is_speculative && !is_failing;
}

LinkReachability LinkBindings::compute_reachability() const {
  LinkReachability updated{.has_symmetric_nat = reachability_.has_symmetric_nat,
                           .server_rtt = reachability_.server_rtt,
                           .queueing_delay = reachability_.queueing_delay};
  for (const Slot& slot : slots_) {
    if (is_advertised(slot)) updated.bindings.push_back(slot.state.get_binding());
    add_observation(updated, slot.state.get_observed_address());
  }
  add_observation(updated, probed_address_);
  std::ranges::sort(updated.reflexive_addresses, {}, &SocketAddress::get_family);
  if (config_.is_relay_only) {
    // Servers observe the far end of a tunnel, which peers cannot use.
    updated.reflexive_addresses.clear();
    updated.has_symmetric_nat = false;
  }
  // A slot that was added during the outage has fewer failures than the others.
  updated.is_responsive = !updated.server_rtt || has_answering_relay() ||
                          std::ranges::none_of(slots_, [](const Slot& slot) {
                            return slot.state.get_failure_count() >= kUnresponsiveFailureCount;
                          });
  return updated;
}

void LinkBindings::update_reachability() {
  family_ = select_working_family();
  LinkReachability updated = compute_reachability();
  const auto get_fields = [](const LinkReachability& value) {
    return std::tie(value.reflexive_addresses, value.has_symmetric_nat, value.bindings,
                    value.is_responsive);
  };
  if (get_fields(updated) == get_fields(reachability_)) return;
  reachability_ = std::move(updated);
  context_.raise_event(directory_event::ReachabilityChanged{link_});
}

TimePoint LinkBindings::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Slot& slot : slots_) timeout = std::min(timeout, slot.state.get_next_timeout());
  return timeout;
}

}  // namespace roamlink
