#include "path/detour_prober.h"

#include <algorithm>

#include "base/random.h"
#include "path/challenge_tracker.h"

namespace roamlink {
namespace {

// Each unanswered probe doubles the interval, up to one of these.
constexpr Duration kMinProbeInterval = 200ms;
constexpr Duration kMaxTalkingInterval = 3200ms;
constexpr std::uint8_t kMaxUnansweredCount = 9;
// While a hop seems too slow.
constexpr Duration kSlowHopInterval = 1s;

}  // namespace

TimePoint DetourProber::plan_probe(ServerId relay, const Path& path, const PathDemand& demand,
                                   TimePoint now) const {
  const DetourEstimator& detour = sender_.get_detour();
  const RelayRoute route = path.get_relay_route();
  if (relay == route.server) return kNever;
  const bool is_working = detour.get_state(relay, route) == HopState::kWorking;
  if (is_working && detour.get_delay(relay, route.server)) {
    const bool is_slow = now - detour.get_slow_hop_time() < kSlowHopInterval;
    return is_slow && demand.is_talking ? probe_time_ + kSlowHopInterval : kNever;
  }
  const Duration interval = kMinProbeInterval * (1 << unanswered_count_);
  return probe_time_ + (demand.is_talking ? std::min(interval, kMaxTalkingInterval) : interval);
}

void DetourProber::advance(const PathSelector& selector, const PathDemand& demand, TimePoint now) {
  if (probe_ && now >= probe_->timeout) {
    probe_->timeout = kNever;
    unanswered_count_ += unanswered_count_ < kMaxUnansweredCount ? 1 : 0;
    if (probe_->reference_arrival_time) sender_.get_detour().record_loss(probe_->packet);
  }
  timeout_ = probe_ ? probe_->timeout : kNever;
  Path* path = selector.get_active();
  if (timeout_ != kNever || !demand.prefers_fan_out || selector.is_recovering() ||
      path == nullptr || !path->is_relayed() || is_virtual_link(path->local->get_id())) {
    return;
  }
  const PathContext& context = sender_.get_context();
  const RelayRoute route = path->get_relay_route();
  const ServerId relay = context.fan_out.reserve_relay(route);
  timeout_ = plan_probe(relay, *path, demand, now);
  if (timeout_ > now) return;
  const bool is_first = probe_time_ == kDistantPast && now >= path->get_spare_time();
  const ControlClass silent_class = is_first ? ControlClass::kUpkeep : ControlClass::kExploration;
  timeout_ = sender_.reserve_control(*path->local,
                                     demand.is_talking ? ControlClass::kUrgent : silent_class, now);
  if (timeout_ > now) return;
  probe_time_ = now;
  timeout_ = now + path->estimate.get_reply_timeout() + ChallengeTracker::kMaxDeferral;
  probe_ = {.token = generate_random<ChallengeToken>(context.random),
            .reference_token = generate_random<ChallengeToken>(context.random),
            .packet = {relay, route, now},
            .timeout = timeout_};
  sender_.send_probe(*path, relay, probe_->token, now);
  RealtimePayload reference{.challenge = probe_->reference_token};
  sender_.send_realtime(*path, reference, now);
}

void DetourProber::handle_response(const ChallengeResponse& response, PeerTime send_time) {
  if (!probe_) return;
  DetourEstimator& detour = sender_.get_detour();
  if (response.token == probe_->token) {
    probe_->arrival_time = send_time - response.delay;
    detour.record_answer(probe_->packet);
  } else if (response.token == probe_->reference_token) {
    probe_->reference_arrival_time = send_time - response.delay;
  }
  if (!probe_->arrival_time || !probe_->reference_arrival_time) return;
  detour.record_probed_delay(probe_->arrival_time->since_origin -
                             probe_->reference_arrival_time->since_origin);
  probe_.reset();
  unanswered_count_ = 0;
}

}  // namespace roamlink
