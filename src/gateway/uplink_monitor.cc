#include "gateway/uplink_monitor.h"

#include <algorithm>

namespace roamlink {
namespace {

// One lost flow report causes no probe, because the next one arrives within this time.
constexpr Duration kProbeDelay = 50ms;
// The jitter that a probe's answer may have.
constexpr Duration kAnswerMargin = 20ms;
// The directory raises no event for an answer, so its state is read at this interval.
constexpr Duration kPollInterval = 10ms;
// After this long, the timeouts of the probes decide.
constexpr Duration kMaxProbeDuration = 400ms;

}  // namespace

void UplinkMonitor::set_uplinks(const Uplinks& uplinks) {
  std::map<LinkId, State> states;
  for (const Uplink& uplink : uplinks) {
    if (!uplink.is_confirmed) continue;
    State& state = states[uplink.id] = states_[uplink.id];
    state.rtt = uplink.server_rtt;
  }
  states_ = std::move(states);
}

void UplinkMonitor::record_request(LinkId uplink, TimePoint now) {
  const auto entry = states_.find(uplink);
  if (entry == states_.end() || entry->second.request_time != kNever) return;
  State& state = entry->second;
  state.request_time = now;
  state.timeout_time = now + state.rtt + kProbeDelay;
}

void UplinkMonitor::record_answer(LinkId uplink) {
  if (const auto entry = states_.find(uplink); entry != states_.end()) entry->second.stop_waiting();
}

bool UplinkMonitor::has_answered_proof(LinkId uplink, TimePoint min_send_time) const {
  return context_.links.find_link(uplink) != nullptr &&
         context_.directory.get_reachability(uplink).sample_send_time >= min_send_time;
}

bool UplinkMonitor::is_silent(LinkId uplink) const {
  const auto entry = states_.find(uplink);
  return entry != states_.end() && entry->second.silence_time != kDistantPast &&
         !has_answered_proof(uplink, entry->second.silence_time);
}

void UplinkMonitor::send_probes(LinkId uplink, State& state, TimePoint now) {
  context_.directory.record_flow_timeout(uplink, state.request_time, now);
  if (states_.size() < 2) {
    state.stop_waiting();
    return;
  }
  for (const auto& [id, other] : states_) context_.directory.refresh_bindings(id, now);
  state.probe_time = now;
  state.timeout_time = now + state.rtt + kAnswerMargin;
}

bool UplinkMonitor::evaluate_probes(LinkId uplink, State& state, TimePoint now) {
  const TimePoint request_time = state.request_time;
  if (has_answered_proof(uplink, request_time) || now - state.probe_time > kMaxProbeDuration) {
    state.stop_waiting();
    return false;
  }
  const auto has_answered = [&](const auto& entry) {
    return has_answered_proof(entry.first, request_time);
  };
  if (std::ranges::none_of(states_, has_answered)) {
    state.timeout_time = now + kPollInterval;
    return false;
  }
  state.silence_time = request_time;
  state.stop_waiting();
  return true;
}

std::optional<LinkId> UplinkMonitor::poll_silent_uplink(TimePoint now) {
  for (auto& [uplink, state] : states_) {
    if (now < state.timeout_time) continue;
    if (state.probe_time == kNever) {
      send_probes(uplink, state, now);
    } else if (evaluate_probes(uplink, state, now)) {
      return uplink;
    }
  }
  return std::nullopt;
}

TimePoint UplinkMonitor::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& [uplink, state] : states_) timeout = std::min(timeout, state.timeout_time);
  return timeout;
}

}  // namespace roamlink
