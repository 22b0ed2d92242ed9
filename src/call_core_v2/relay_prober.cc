#include "call_core_v2/relay_prober.h"

#include <algorithm>
#include <tuple>

#include "call_core_v2/link_table.h"
#include "crypto/hop_authentication.h"

namespace roamlink::v2 {
namespace {

/// What is known of a relay lasts this long after its last use or probe.
constexpr Duration kRelayMemory = 10s;
/// A relay is in use for this long after a packet.
constexpr Duration kUseDuration = 200ms;
/// A failure concerns all calls of the device, so it ends soon after the probes do.
constexpr Duration kFailureMemory = 2s;
constexpr std::uint8_t kMaxTimeoutCount = 2;

// The shares of the probes. A listener's feedback tells of the failure of its relay, unless that is
// a home of this device, and so may carry the feedback too.
constexpr int kCopyingRelayWeight = 8;
constexpr int kHomeWeight = 4;

}  // namespace

RelayProber::~RelayProber() {
  for (const auto& [id, relay] : relays_) {
    if (relay.flow) links_.close_hop(relay.flow->get_hop());
  }
}

bool RelayProber::is_home(ServerId relay) const {
  const auto& bindings = links_.find_link(link_)->candidates.bindings;
  return std::ranges::count(bindings, relay, &RelayBinding::server) > 0;
}

std::optional<ServerId> RelayProber::select_copying_relay(TimePoint now) {
  if (!copying_relay_ || !is_home(*copying_relay_) || relays_[*copying_relay_].timeout_count > 0) {
    const auto& bindings = links_.find_link(link_)->candidates.bindings;
    if (bindings.empty()) return copying_relay_ = std::nullopt;
    const auto get_rank = [&](const RelayBinding& binding) {
      const Relay& relay = relays_[binding.server];
      return std::tuple(relay.timeout_count, links_.has_relay_failed(binding.server, now),
                        relay.rejection_time, binding.extra_delay);
    };
    copying_relay_ = std::ranges::min(bindings, {}, get_rank).server;
  }
  record_use(*copying_relay_, now);
  return copying_relay_;
}

void RelayProber::reject_copying_relay(TimePoint now) {
  if (copying_relay_) relays_[*copying_relay_].rejection_time = now;
  copying_relay_.reset();
}

PathState RelayProber::get_state(ServerId relay, TimePoint now) const {
  if (now - silence_time_ < kFailureMemory) return PathState::kFailed;
  const auto entry = relays_.find(relay);
  if (entry == relays_.end()) return PathState::kUnvalidated;
  const Relay& state = entry->second;
  if (now - state.probe_time >= kFailureMemory) return PathState::kUnvalidated;
  if (state.timeout_count >= kMaxTimeoutCount) return PathState::kFailed;
  return now - state.answer_time < RelayFlow::kLifetime ? PathState::kUsable
                                                        : PathState::kUnvalidated;
}

void RelayProber::record_use(ServerId relay, TimePoint now) { relays_[relay].use_time = now; }

void RelayProber::request_probe(ServerId relay) { relays_[relay].is_requested = true; }

void RelayProber::send_probes(bool is_primary, TimePoint now) {
  std::optional<ServerId> next;
  Duration max_wait{};
  for (auto& [id, relay] : relays_) {
    if (std::exchange(relay.is_requested, false) && relay.awaited_time == kNever)
      send_probe(id, relay, now);
    const bool has_failed = relay.timeout_count >= kMaxTimeoutCount;
    if (now - relay.use_time > kUseDuration && !has_failed) continue;
    const int home_weight = is_home(id) && !has_failed ? kHomeWeight : 1;
    const Duration wait = std::min<Duration>(now - relay.probe_time, kRelayMemory) *
                          (id == copying_relay_ ? kCopyingRelayWeight : home_weight);
    if (wait > max_wait) std::tie(next, max_wait) = std::pair(id, wait);
  }
  const LinkSnapshot* link = links_.find_snapshot(link_);
  const bool is_frequent =
      is_primary && link != nullptr && !link->uplink.is_congested && !link->downlink.is_congested;
  if (!next || !is_request_due(is_frequent ? kPrimaryRequestInterval : kMaxRequestInterval,
                               now - probe_time_))
    return;
  probe_time_ = now;
  send_probe(*next, relays_[*next], now);
}

void RelayProber::send_probe(ServerId id, Relay& relay, TimePoint now) {
  relay.probe_time = now;
  relay.awaited_time = std::min(relay.awaited_time, now);
  if (!relay.flow) {
    if (const std::optional<HopId> hop = links_.open_hop(link_, id, *this))
      relay.flow.emplace(*hop);
  }
  DirectoryClient& directory = context_.directory;
  const std::optional<SocketAddress> address = directory.find_relay_address(link_, id);
  const SymmetricKey* key = directory.find_forwarding_key();
  if (!relay.flow || !address || key == nullptr) return;
  DatagramBuffer buffer;
  const ByteView probe = seal_long_flow_packet({.listener = context_.own_id,
                                                .sender_serial = directory.get_serial(),
                                                .hop = relay.flow->get_hop(),
                                                .fields = {.requests_report = true},
                                                .traffic_class = TrafficClass::kCheck,
                                                .sender_link = link_},
                                               *key, buffer, now);
  links_.get_egress(link_).send_datagram({{link_, *address}, TrafficClass::kCheck, probe},
                                         Priority::kVoice, now);
  relay.flow->record_packet({.requests_report = true}, now);
}

void RelayProber::handle_flow_report(const FlowReport& report, TimePoint now) {
  for (auto& [id, relay] : relays_) {
    if (!relay.flow || relay.flow->get_hop() != report.hop) continue;
    const std::optional<RelayFlow::Answer> answer = relay.flow->handle_report(report, now);
    if (!answer) return;
    relay.answer_time = answer_time_ = now;
    answered_send_time_ = std::max(answered_send_time_, answer->send_time);
    relay.timeout_count = 0;
    silence_time_ = kDistantPast;
    relay.awaited_time = relay.flow->get_unanswered_time();
    links_.get_monitor(link_).handle_flow_report(id, report, /*has_voice=*/true, answer->sent_count,
                                                 answer->received_count, now);
  }
}

TimePoint RelayProber::get_overdue_time(ServerId id, const Relay& relay) const {
  if (relay.awaited_time == kNever) return kNever;
  const LinkSnapshot* link = links_.find_snapshot(link_);
  const bool may_be_queued = link != nullptr && link->uplink.is_congested;
  const TimePoint time = relay.awaited_time + links_.get_report_timeout(link_, id);
  if (answered_send_time_ > relay.awaited_time) return time;
  // An answer to an earlier probe shows that the link is slow, and not that a relay has failed.
  return std::max(
      time, answer_time_ + (may_be_queued ? 2 * kMaxRequestInterval : kPrimaryRequestInterval / 2));
}

void RelayProber::probe_homes(TimePoint now) {
  for (const RelayBinding& binding : links_.find_link(link_)->candidates.bindings) {
    Relay& relay = relays_[binding.server];
    if (relay.awaited_time == kNever) send_probe(binding.server, relay, now);
  }
}

bool RelayProber::advance(TimePoint now) {
  bool is_silent = false;
  for (auto& [id, relay] : relays_) {
    if (context_.input_clock.get_time(now) < get_overdue_time(id, relay)) continue;
    const TimePoint send_time = std::exchange(relay.awaited_time, kNever);
    if (relay.timeout_count > 0) {
      relay.timeout_count = kMaxTimeoutCount;
      failure_time_ = now;
      if (answer_time_ < relay.overdue_send_time + links_.get_base_rtt(link_, id))
        silence_time_ = now;
      continue;
    }
    relay.timeout_count = 1;
    relay.overdue_send_time = send_time;
    is_silent |= answered_send_time_ < send_time;
    links_.get_monitor(link_).record_timeout(send_time);
    send_probe(id, relay, now);
  }
  // The link or the whole pool may have failed. The homes show that at once.
  if (is_silent) probe_homes(now);
  std::erase_if(relays_, [&](const auto& entry) {
    const Relay& relay = entry.second;
    if (now - std::max({relay.use_time, relay.probe_time, relay.rejection_time}) < kRelayMemory)
      return false;
    if (relay.flow) links_.close_hop(relay.flow->get_hop());
    if (entry.first == copying_relay_) copying_relay_.reset();
    return true;
  });
  return is_silent;
}

TimePoint RelayProber::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& [id, relay] : relays_) timeout = std::min(timeout, get_overdue_time(id, relay));
  return timeout;
}

}  // namespace roamlink::v2
