#include "call_core/internal/link_monitor.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// Assumed until a server has answered.
constexpr Duration kInitialBaseDelay = 30ms;
// What is known of a relay is dropped after this long without use.
constexpr Duration kRelayStateLifetime = 60s;
// A report does not say when a flow's previous packets were sent.
constexpr Duration kAssumedPacketInterval = 20ms;
// A larger rise of the least RTT is a new route.
constexpr Duration kRouteChangeRtt = 4ms;
// Longer than a burst of other traffic.
constexpr Duration kMinPlateauDuration = 500ms;
// A longer constant delay is probably a full queue, and so is any soon after a move.
constexpr Duration kMaxRouteStep = 100ms;
constexpr Duration kCrowdDuration = 10s;
// On a link without voice, a delay that every proof has met for this long is a longer route.
constexpr Duration kMinProofStepDuration = 20s;
// The base RTT of a new link is presumed to exceed that of the crowd's previous link by at most
// this.
constexpr Duration kMaxBaseRttRise = 20ms;
// For the timers of the sender's application and of the relay.
constexpr Duration kTimerMargin = 4ms;
// A sleeping radio needs this long to send its first packet.
constexpr Duration kVerificationMargin = 250ms;

// Half of the interval of proofs, which are the only samples in silence.
constexpr Duration kBacklogHalfLife = 2s;

// One lost packet causes no request, because the next one arrives within this time.
constexpr Duration kFirstPollDelay = 40ms;
// Between two requests after a timeout.
constexpr Duration kOnlyLinkPollInterval = 200ms;
constexpr Duration kSpareLinkPollInterval = 1s;
// This long after the last timeout, the periodic proofs suffice.
constexpr Duration kPollDuration = 10s;

// Between two requests on a link that receives, but on which a peer is not heard.
constexpr Duration kMappingInterval = 300ms;
constexpr Duration kContendedMappingInterval = 2s;

// A decrease of the forwarded rate shows in the delay after about this long.
constexpr Duration kFeedbackInterval = 100ms;
// The bursts of forwarded packets raise the measured jitter, and the threshold with it.
constexpr Duration kMaxFeedbackThreshold = 12ms;
// Lets a shortage that neighbors have caused end after they fall silent.
constexpr Duration kForwardingMemory = 2s;

// The costs of a link, besides its delay.
constexpr Duration kCellularCost = 5ms;
constexpr Duration kShortageCost = 40ms;
// A link that loses 10% costs as much as a shortage.
constexpr Duration kFullLossCost = 400ms;

/// Returns how much later than announced a packet may arrive: the jitter of two links.
Duration get_overdue_margin(const LinkLimit& downlink) {
  return 2 * downlink.threshold + kTimerMargin;
}

}  // namespace

LinkMonitor::LinkMonitor(const LocalLink& link) : link_(link), backlog_(kBacklogHalfLife) {}

void LinkMonitor::update_backlog(Duration round_trip_queue, TimePoint now) {
  const LinkLimit up = uplink_.get_limit(now);
  const LinkLimit down = downlink_.get_limit(now);
  // Only on a contended link is a queue that has ended likely to return.
  if (!up.is_contended && !down.is_contended && !up.is_congested && !down.is_congested)
    backlog_ = DecayingPeak(kBacklogHalfLife);
  backlog_.add_sample(std::max(round_trip_queue - up.threshold - down.threshold,
                               up.get_excess() + down.get_excess()),
                      now);
}

void LinkMonitor::record_reception(TimePoint now) {
  health_.record_reception(now);
  evidence_time_ = now - get_base_delay();
  // On a congested link, a timeout is most likely a queue, which requests would lengthen.
  if (poll_time_ != kNever && is_uplink_congested(now)) poll_time_ = kNever;
}

void LinkMonitor::record_overdue_frame(TimePoint now) {
  const TimePoint send_time = now - get_base_delay() - kAssumedPacketInterval / 2;
  if (evidence_time_ < send_time) health_.record_timeout(send_time);
  schedule_poll(now);
}

void LinkMonitor::record_timeout(TimePoint send_time) {
  const TimePoint answer_time = send_time + get_base_delay();
  if (answer_time >= evidence_time_) record_missing_packet(answer_time);
}

void LinkMonitor::record_missing_packet(TimePoint send_time) {
  health_.record_timeout(send_time);
  schedule_poll(send_time + get_base_delay() + kFirstPollDelay);
}

void LinkMonitor::schedule_poll(TimePoint time) {
  poll_time_ = std::min(poll_time_, std::max(time, next_poll_time_));
  poll_end_time_ = time + kPollDuration;
}

LinkMonitor::Uplink& LinkMonitor::ensure_uplink(ServerId relay, TimePoint now) {
  const auto uplink = std::ranges::find(uplinks_, relay, &Uplink::relay);
  if (uplink != uplinks_.end()) return *uplink;
  std::erase_if(uplinks_,
                [now](const Uplink& each) { return now - each.report_time > kRelayStateLifetime; });
  return uplinks_.emplace_back(Uplink{.relay = relay});
}

RelayStream& LinkMonitor::ensure_stream(ServerId relay, TimePoint now) {
  auto* stream = std::ranges::find(streams_, relay, &RelayStream::get_relay);
  if (stream != streams_.end()) return *stream;
  stream = std::ranges::find_if(streams_, [now](const RelayStream& each) {
    return now - each.get_arrival_time() > kRelayStateLifetime;
  });
  return stream == streams_.end() ? streams_.emplace_back(relay) : *stream = RelayStream(relay);
}

void LinkMonitor::handle_flow_report(ServerId relay, const FlowReport& report, bool has_voice,
                                     std::size_t sent_count, std::size_t received_count,
                                     TimePoint now) {
  const TimePoint send_time = expand_hop_time(report.echo, now);
  Uplink& uplink = ensure_uplink(relay, now);
  const bool is_first = uplink.min_rtt == Duration::max();
  const Duration packet_interval =
      std::min(kAssumedPacketInterval, (now - std::exchange(uplink.report_time, now)) /
                                           static_cast<int>(std::max<std::size_t>(sent_count, 1)));
  if (report.source) check_source(uplink, *report.source, now);
  uplink.min_rtt = std::min(uplink.min_rtt, now - send_time);

  LinkLimit known = uplink_.get_limit(now);
  known.queue_delay =
      std::max(known.queue_delay, estimate_uplink_queue(uplink, now - send_time, now));
  uplink.baseline.add_sample(report.echo, report.arrival, known, now);
  const Duration least_rtt = std::min(uplink.min_rtt, home_rtt_.value_or(uplink.min_rtt));
  const Duration extra_delay = uplink.baseline.limit_delay(now - send_time - least_rtt, now);
  for (std::size_t age = report.transit_differences.size(); age > 0; --age) {
    const std::optional<Duration>& difference = report.transit_differences.at(age - 1);
    if (!difference || age >= received_count) continue;
    add_uplink_sample(send_time - static_cast<int>(age) * packet_interval,
                      std::max(extra_delay + *difference, Duration{}), has_voice, now);
  }
  add_uplink_sample(send_time, extra_delay, has_voice, now);
  uplink_.record_delivery(sent_count, received_count, now);
  update_backlog({}, now);
  uplink.steps.add_sample(send_time, extra_delay, known.jitter);
  // A first delay comes from the RTT of older proofs, and the route may have changed since.
  if (is_first && extra_delay > known.threshold)
    uplink.steps.start_step(send_time, extra_delay, known.jitter);
  if (!adopt_longer_route(extra_delay, uplink.steps.get_step_time(), now)) return;
  uplink_.restart_route();
  uplinks_.clear();
}

void LinkMonitor::check_source(Uplink& uplink, AddressDigest source, TimePoint now) {
  const std::optional<AddressDigest> previous = std::exchange(uplink.source, source);
  const LinkCandidates& own = link_.candidates;
  if (own.reflexive_addresses.empty() || link_.config.mapped_address) return;
  // A symmetric NAT has another port for each relay.
  const bool has_new_port = previous && previous->ip == source.ip && previous->port != source.port;
  const bool is_known =
      std::ranges::any_of(own.reflexive_addresses, [&](const SocketAddress& address) {
        const AddressDigest digest = compute_address_digest(address);
        return digest == source ||
               (digest.ip == source.ip && own.has_symmetric_nat && !has_new_port);
      });
  if (is_known) return;
  mapping_check_time_ = now;
  proof_need_ = ProofNeed::kNewMapping;
}

bool LinkMonitor::adopt_longer_route(Duration delay, TimePoint step_time, TimePoint now) {
  if (!home_rtt_ || now - kMinPlateauDuration < step_time || delay > kMaxRouteStep ||
      now - move_time_ < kCrowdDuration)
    return false;
  route_rtt_ += delay;
  *home_rtt_ += delay;
  return true;
}

Duration LinkMonitor::estimate_uplink_queue(const Uplink& uplink, Duration rtt,
                                            TimePoint now) const {
  if (!home_rtt_) return {};
  // The homes lie in different zones, so no relay is expected beyond the farthest.
  Duration max_extra_delay{};
  for (const RelayBinding& binding : link_.candidates.bindings)
    max_extra_delay = std::max<Duration>(max_extra_delay, binding.extra_delay);
  const LinkLimit downlink = downlink_.get_limit(now);
  return rtt - std::min(uplink.min_rtt, *home_rtt_ + 2 * max_extra_delay) -
         std::max(downlink.queue_delay, min_downlink_queue_) - downlink.threshold;
}

void LinkMonitor::add_uplink_sample(TimePoint send_time, Duration extra_delay, bool has_voice,
                                    TimePoint now) {
  const bool has_decreased = uplink_.add_sample({send_time, now, extra_delay, has_voice});
  const LinkLimit limit = uplink_.get_limit(now);
  // A level of 0 falls no further, but the traffic that a gateway forwards can.
  if (has_decreased || (limit.queue_delay > std::min(limit.threshold, kMaxFeedbackThreshold) &&
                        now - feedback_.decrease_time >= kFeedbackInterval))
    feedback_.decrease_time = now;
  if (extra_delay <= limit.threshold)
    feedback_.timely_time = std::max(feedback_.timely_time, send_time);
}

void LinkMonitor::handle_trailer(ServerId relay, const HopTrailer& trailer,
                                 RelayStream::Content content, TimePoint now) {
  const bool has_voice = content == RelayStream::Content::kVoice;
  const LinkLimit limit = downlink_.get_limit(now);
  RelayStream& stream = ensure_stream(relay, now);
  const RelayStream::Arrival arrival = stream.handle_trailer(trailer, content, limit, now);
  evidence_time_ -= arrival.extra_delay;
  poll_time_ = kNever;
  downlink_.record_delivery(arrival.sent_count, 1, now);
  if (downlink_.add_sample({now - arrival.extra_delay, now, arrival.extra_delay, has_voice}) &&
      limit.level - downlink_.get_limit(now).level >= kMinReportedLevelDecrease)
    request_reports(now);
  update_backlog({}, now);
  if (adopt_longer_route(arrival.extra_delay, downlink_.get_step_time(), now)) {
    downlink_.restart_route();
    for (RelayStream& each : streams_) each.restart_baseline();
  }
  if (!has_voice) return;
  const bool expects_next = role_ == LinkRole::kPreferred && trailer.fields.interval > Duration{};
  stream.set_overdue_time(expects_next ? now + trailer.fields.interval + get_overdue_margin(limit)
                                       : kNever);
}

void LinkMonitor::handle_reachability(const LinkReachability& reachability) {
  const Duration min_rtt = reachability.min_server_rtt;
  hidden_queue_ = std::max(min_rtt - max_home_rtt_.value_or(min_rtt), Duration{});
  if (hidden_queue_ == Duration{}) return apply_reachability(reachability);
  LinkReachability corrected = reachability;
  corrected.min_server_rtt -= hidden_queue_;
  corrected.queueing_delay += hidden_queue_;
  apply_reachability(corrected);
}

void LinkMonitor::apply_reachability(const LinkReachability& reachability) {
  is_responsive_ = reachability.is_responsive;
  min_downlink_queue_ = reachability.min_downlink_queue;
  proof_queue_delay_ = reachability.queueing_delay;
  const Duration previous_rtt = home_rtt_.value_or(Duration::max() / 2) - route_rtt_;
  if (reachability.min_server_rtt > previous_rtt + kRouteChangeRtt) {
    route_rtt_ = {};
    restart_baselines();
  }
  if (reachability.sample_send_time != proof_time_) handle_proof(reachability);
  home_rtt_ = reachability.server_rtt ? std::optional(reachability.min_server_rtt + route_rtt_)
                                      : std::nullopt;
}

void LinkMonitor::handle_proof(const LinkReachability& reachability) {
  proof_time_ = reachability.sample_send_time;
  if (!health_.has_timeout()) poll_time_ = kNever;
  route_rtt_ = std::clamp(reachability.queueing_delay, Duration{}, route_rtt_);
  adopt_route_of_proofs(reachability.queueing_delay);
  if (reachability.server_rtt) {
    update_backlog(reachability.queueing_delay - route_rtt_,
                   proof_time_ + reachability.min_server_rtt + reachability.queueing_delay);
  }
  for (RelayStream& stream : streams_) {
    if (stream.get_arrival_time() > proof_time_)
      stream.limit_delay(reachability.queueing_delay - route_rtt_, stream.get_arrival_time());
  }
}

void LinkMonitor::adopt_route_of_proofs(Duration extra_rtt) {
  // Voice measures a route much sooner, and may itself sustain a queue.
  if (extra_rtt <= route_rtt_ + kRouteChangeRtt || extra_rtt > kMaxRouteStep ||
      uplink_.get_limit(proof_time_).is_fresh || downlink_.get_limit(proof_time_).is_congested) {
    proof_step_.reset();
    return;
  }
  if (!proof_step_) proof_step_ = {proof_time_, extra_rtt};
  proof_step_->min_rtt = std::min(proof_step_->min_rtt, extra_rtt);
  if (proof_time_ - proof_step_->start_time < kMinProofStepDuration) return;
  route_rtt_ = std::exchange(proof_step_, std::nullopt)->min_rtt;
  restart_baselines();
}

void LinkMonitor::restart_baselines() {
  uplinks_.clear();
  for (RelayStream& stream : streams_) stream.restart_baseline();
}

void LinkMonitor::verify_mapping(TimePoint now) {
  const bool is_contended = uplink_.get_limit(now).is_contended;
  if (!home_rtt_ ||
      now - mapping_check_time_ < (is_contended ? kContendedMappingInterval : kMappingInterval))
    return;
  mapping_check_time_ = now;
  proof_need_ = std::max(proof_need_, ProofNeed::kOneRelay);
}

void LinkMonitor::handle_move(bool has_calls, TimePoint now) {
  move_time_ = now;
  if (!has_calls) return;
  uplink_.restart_level(now);
  downlink_.restart_level(now);
  request_reports(now);
}

void LinkMonitor::handle_standby_failure(TimePoint now) {
  uplink_.start_settling(now);
  downlink_.start_settling(now);
}

void LinkMonitor::expect_crowd(const Crowd& crowd, TimePoint now) {
  for (LinkEstimator* estimator : {&uplink_, &downlink_})
    estimator->expect_crowd(crowd.ceiling, crowd.is_saturated, now);
  if (!home_rtt_) max_home_rtt_ = crowd.base_rtt + kMaxBaseRttRise;
}

std::optional<Crowd> LinkMonitor::describe_crowd(TimePoint now) const {
  const LinkLimit up = uplink_.get_limit(now);
  const LinkLimit down = downlink_.get_limit(now);
  if (!home_rtt_ || !(up.is_contended || down.is_contended)) return std::nullopt;
  return Crowd{std::min(up.ceiling, down.ceiling), up.is_saturated || down.is_saturated,
               *home_rtt_};
}

void LinkMonitor::record_file_bytes(std::size_t size, TimePoint now) {
  uplink_.record_file_bytes(size, now);
}

void LinkMonitor::set_in_crew(bool is_in_crew, TimePoint now) {
  const bool is_shared = is_in_crew || now - forwarding_time_ < kForwardingMemory;
  uplink_.set_expects_contention(is_shared);
  downlink_.set_expects_contention(is_shared);
}

void LinkMonitor::set_role(LinkRole role, bool takes_copies) {
  role_ = role;
  takes_copies_ = takes_copies;
}

void LinkMonitor::expect_packet(TimePoint send_time) {
  if (evidence_time_ < send_time - kAssumedPacketInterval)
    record_missing_packet(send_time - kTimerMargin);
}

void LinkMonitor::request_verification(TimePoint now) {
  if (!home_rtt_) return;
  proof_need_ = std::max(proof_need_, ProofNeed::kOneRelay);
  health_.record_timeout(now + kVerificationMargin);
}

void LinkMonitor::request_reports(TimePoint now) {
  for (RelayStream& stream : streams_) stream.request_report(now);
}

void LinkMonitor::advance(TimePoint other_send_time, TimePoint now) {
  const LinkLimit limit = downlink_.get_limit(now);
  if (!limit.is_settling) max_home_rtt_.reset();
  for (RelayStream& stream : streams_) {
    const TimePoint overdue_time = stream.get_overdue_time();
    if (!stream.poll_overdue(now)) continue;
    const TimePoint send_time = overdue_time - get_overdue_margin(limit) - get_base_delay();
    // A copy of the missing packet on another link shows only one loss.
    if (evidence_time_ < send_time) record_missing_packet(send_time + kAssumedPacketInterval / 2);
  }
  const Duration max_delay = get_base_delay() + limit.queue_delay + get_overdue_margin(limit);
  if (health_.advance({other_send_time, max_delay, is_responsive_}, now) && is_responsive_)
    proof_need_ = std::max(proof_need_, ProofNeed::kAllRelays);
}

std::optional<DueReport> LinkMonitor::poll_report(bool has_standby, TimePoint now) {
  for (RelayStream& stream : streams_) {
    if (std::optional<DueReport> report = stream.poll_report(has_standby, now)) return report;
  }
  return std::nullopt;
}

ProofNeed LinkMonitor::poll_proof_need(bool is_only_link, TimePoint now) {
  if (now >= poll_time_) {
    // No other link can show the failure of an only link, so its second request has timeouts.
    const bool is_repeated = health_.has_timeout() && now < next_poll_time_ + kOnlyLinkPollInterval;
    proof_need_ =
        std::max(proof_need_, is_only_link && is_repeated && is_responsive_ ? ProofNeed::kAllRelays
                                                                            : ProofNeed::kOneRelay);
    next_poll_time_ = now + (is_only_link ? kOnlyLinkPollInterval : kSpareLinkPollInterval);
    poll_time_ = next_poll_time_ < poll_end_time_ ? next_poll_time_ : kNever;
  }
  return std::exchange(proof_need_, ProofNeed::kNone);
}

TimePoint LinkMonitor::get_next_timeout() const {
  TimePoint timeout = std::min(health_.get_next_timeout(), poll_time_);
  if (proof_need_ != ProofNeed::kNone) timeout = std::min(timeout, mapping_check_time_);
  for (const RelayStream& stream : streams_) timeout = std::min(timeout, stream.get_overdue_time());
  return timeout;
}

TimePoint LinkMonitor::get_report_time() const {
  TimePoint time = kNever;
  for (const RelayStream& stream : streams_) time = std::min(time, stream.get_report_time());
  return time;
}

bool LinkMonitor::has_active_stream(ServerId relay, TimePoint now) const {
  const auto* stream = std::ranges::find(streams_, relay, &RelayStream::get_relay);
  return stream != streams_.end() && stream->is_active(now);
}

bool LinkMonitor::is_uplink_congested(TimePoint now) const {
  return uplink_.get_limit(now).is_congested;
}

LinkFeedback LinkMonitor::get_feedback(TimePoint now) const {
  LinkFeedback feedback = feedback_;
  feedback.is_lossy = uplink_.get_limit(now).is_lossy || downlink_.get_limit(now).is_lossy;
  return feedback;
}

Duration LinkMonitor::get_base_delay() const {
  return home_rtt_ ? *home_rtt_ / 2 : kInitialBaseDelay;
}

std::optional<Duration> LinkMonitor::find_measured_rtt(ServerId relay) const {
  const auto uplink = std::ranges::find(uplinks_, relay, &Uplink::relay);
  return uplink == uplinks_.end() ? std::nullopt : std::optional(uplink->min_rtt);
}

Duration LinkMonitor::get_home_rtt(ServerId home) const {
  const auto& bindings = link_.candidates.bindings;
  const auto* binding = std::ranges::find(bindings, home, &RelayBinding::server);
  return 2 * (get_base_delay() + (binding != bindings.end() ? binding->extra_delay : Duration{}));
}

Duration LinkMonitor::compute_cost(const LinkSnapshot& snapshot, TimePoint now) const {
  const LinkLimit& up = snapshot.uplink;
  const LinkLimit& down = snapshot.downlink;
  // Once voice has left a link for its queue, only the proofs show whether that has drained.
  const auto get_queue_delay = [this](const LinkLimit& limit) {
    return limit.is_congested && !limit.is_fresh ? proof_queue_delay_ / 2 : limit.queue_delay;
  };
  Duration cost = snapshot.base_delay + std::max(get_queue_delay(up), get_queue_delay(down)) +
                  std::max(up.jitter, down.jitter) + std::max(up.stall_delay, down.stall_delay) +
                  health_.get_penalty(now);
  if (link_.config.kind == LinkKind::kCellular) cost += kCellularCost;
  if (link_.config.is_metered) cost += kMeteredCost;
  if (std::min(up.level, down.level) < 0) cost += kShortageCost;
  return cost + std::chrono::duration_cast<Duration>(kFullLossCost *
                                                     std::max(up.loss_ratio, down.loss_ratio));
}

LinkSnapshot LinkMonitor::get_snapshot(TimePoint now) const {
  LinkSnapshot snapshot{.id = link_.get_id(),
                        .state = health_.get_state(),
                        .role = role_,
                        .uplink = uplink_.get_limit(now),
                        .downlink = downlink_.get_limit(now),
                        .backlog = get_backlog(now),
                        .base_delay = get_base_delay(),
                        .takes_copies = takes_copies_,
                        .move_time = move_time_};
  snapshot.cost = compute_cost(snapshot, now);
  // Talkspurts that are sent in full until their first report would keep a long queue full.
  if (snapshot.uplink.is_saturated && !snapshot.uplink.is_fresh)
    snapshot.uplink.queue_delay = snapshot.backlog;
  snapshot.is_forwarding = now - forwarding_time_ < kForwardingMemory;
  if (snapshot.is_forwarding) snapshot.uplink.level = std::max(snapshot.uplink.level, 0.F);
  return snapshot;
}

}  // namespace roamlink::call_core
