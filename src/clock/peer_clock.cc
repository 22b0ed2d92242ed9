#include "clock/peer_clock.h"

#include <utility>

namespace roamlink {
namespace {

constexpr Duration kDeliveryMargin = 1ms;
// Exceeds every deadline.
constexpr Duration kUnboundedMargin = 1h;
// Limits the round trips for frames that a queue has made late, since they add to that queue.
constexpr Duration kMinRoundTripInterval = 800ms;
// These suffice to confirm a route, and do not wait for that interval.
constexpr std::uint8_t kInitialRoundTripCount = 3;
// Drift widens a report by 6 ms on each side in this time.
constexpr Duration kReportInterval = 30s;
// The interval with references, or while the offset is in doubt, in which devices measure their
// servers again.
constexpr Duration kMinReportInterval = 4s;
// Exceeds the interval of a link's measurements, and that of a silent connection's round trips.
constexpr Duration kQueueDirectionLifetime = 5s;
// No route with a longer RTT meets the default deadline. A full queue gives such an RTT too, and
// repeats it as a base delay does.
constexpr Duration kMaxServerRtt = kUsualRtt + 2 * kDelayJitter;
// One answer can complete several round trips, which are one measurement.
constexpr Duration kMinConfirmationInterval = 100ms;
// By which two estimates of one offset differ through jitter.
constexpr OffsetRange kTolerance{-2 * kDelayJitter, 2 * kDelayJitter};

}  // namespace

std::uint32_t PeerClock::make_timestamp(TimePoint now) {
  return static_cast<std::uint32_t>(
      std::chrono::floor<TimestampTicks>(now.time_since_epoch()).count());
}

PeerTime PeerClock::record_inbound(std::uint32_t timestamp, TimePoint now, std::uint64_t route,
                                   Duration min_delay) {
  const bool is_first = arrival_time_ == kDistantPast;
  const Duration previous_delay = is_first ? Duration{} : arrival_time_ - to_local_time(send_time_);
  const std::int64_t expected_ticks =
      is_first ? timestamp : (now.time_since_epoch() - offset_) / kTimestampTick;
  send_time_ = {expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  arrival_time_ = now;
  inbound_route_ = route;
  const Duration bound = now.time_since_epoch() - send_time_.since_origin;

  limiter_.add_packet(route, bound, now);
  bool is_step = std::exchange(has_discontinuity_, false);
  if (is_first && is_bounded_) {
    filter_.set_initial_bounds({bound - std::max(now - handshake_time_, {}), bound}, now);
  } else if (is_bounded_) {
    // Jitter sets smaller records, and the margin covers a smaller step.
    const Duration lead = filter_.get_estimate(now)->proven.upper - bound;
    if (lead > kAsymmetryMargin) limiter_.check_fastest_packet(offset_ - max_error_);
    if (lead > kDelayJitter && min_delay > Duration{})
      limiter_.check_packet_age(bound - (offset_ - max_error_), min_delay);
    const OffsetFilter::BoundResult result = filter_.add_upper_bound(bound, route, now);
    if (result != OffsetFilter::BoundResult::kConsistent) {
      is_unverified_ = true;
      min_peer_time_ = send_time_;
    }
    if (result == OffsetFilter::BoundResult::kShifted) record_step();
    if (result == OffsetFilter::BoundResult::kDisjoint) {
      // A queue or a slower path hides a part of the step, so nothing bounds its size.
      discard_bounds();
      record_step();
      is_bounded_ = false;
      is_step = true;
    }
  }
  if (is_step) {
    offset_ = bound - previous_delay;
    min_peer_time_ = send_time_;
  }
  update_offset();
  return send_time_;
}

void PeerClock::record_report(const ClockReport& report) {
  if (send_time_ < std::max(report_send_time_, min_peer_time_)) return;
  report_time_ = arrival_time_;
  report_send_time_ = send_time_;
  distrusts_reference_ = false;
  peer_offsets_.clear();
  for (const ClockReading& reading : report) {
    const Duration lower = reading.timestamp * kTimestampTick - send_time_.since_origin;
    const OffsetRange likely{lower, lower + reading.likely_width};
    peer_offsets_.push_back(
        {reading.source,
         {likely + OffsetRange{-reading.max_decrease, reading.max_increase}, likely}});
  }
  update_common_offsets();
  update_offset();
}

std::optional<Duration> PeerClock::record_outbound(TimePoint send_time, PeerTime arrival_time,
                                                   const RouteBaseline& baseline) {
  if (arrival_time < min_peer_time_ || send_time < discontinuity_time_) return std::nullopt;
  const Duration upper = arrival_time_.time_since_epoch() - send_time_.since_origin;
  const Duration lower = send_time.time_since_epoch() - arrival_time.since_origin - kTimestampTick;
  if (lower > upper) return std::nullopt;
  if (distrusts_servers_ && confirms_server_offset({lower, upper})) {
    const std::optional<OffsetEstimate> measured = filter_.get_estimate(arrival_time_);
    const bool has_conflict =
        measured && !measured->likely.overlaps(server_offset_->likely + kTolerance);
    // A queue can make a slower round trip agree with servers that have missed a step.
    distrusts_servers_ = has_conflict && measured->likely.upper < server_offset_->likely.lower &&
                         upper - lower > measured->proven.get_width() + kTolerance.get_width();
    needs_restart_ |= has_conflict && !distrusts_servers_;
  }
  if (std::exchange(needs_restart_, false)) discard_bounds();
  const OffsetFilter::Result result = filter_.add_round_trip(
      {lower, upper}, add_unmeasured_queue(upper - lower, baseline), arrival_time_, inbound_route_);
  if (result.is_step) {
    limiter_.discard_bounds();
    record_step();
  }
  limiter_.add_round_trip({lower, upper}, baseline);
  limiter_.add_lower_bound({lower, upper}, result.base_delay, send_time);
  if (std::exchange(round_trip_time_, arrival_time_) != arrival_time_ &&
      round_trip_count_ < kInitialRoundTripCount) {
    ++round_trip_count_;
  }
  if (server_offset_ && server_offset_->proven.get_width() > kMaxServerRtt) update_common_offsets();
  is_bounded_ = true;
  may_be_asymmetric_ = baseline.may_be_longer && !baseline.may_be_shorter;
  is_unverified_ = false;
  if (upper - lower <= filter_.get_estimate(arrival_time_)->proven.get_width() + 2 * kDelayJitter) {
    outbound_detour_ = baseline.outbound_detour;
    may_have_inbound_queue_ = baseline.max_inbound_excess > Duration{} && !result.is_recurring;
    is_unverified_ = may_have_inbound_queue_ && server_offset_ && upper - lower <= kUsualRtt;
  }
  record_queue_direction({lower, upper}, baseline);
  if (result.is_idle && !baseline.is_mixed) record_idle_trip({lower, upper}, result.is_recurring);
  update_offset();
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

void PeerClock::record_idle_trip(const OffsetRange& bounds, bool is_recurring) {
  if (bounds.get_width() > kUsualRtt || reference_offset_) return;
  if (is_recurring) route_offset_.reset();
  update_offset();
  // The margin covers a smaller difference.
  if (bounds.get_midpoint() + kDelayJitter >= offset_ - std::min(max_error_, kAsymmetryMargin))
    return;
  if (is_recurring) route_offset_ = bounds.get_midpoint();
  is_unverified_ = !is_recurring;
}

bool PeerClock::confirms_server_offset(const OffsetRange& bounds) const {
  const Duration midpoint = bounds.get_midpoint();
  return server_offset_ &&
         server_offset_->likely.overlaps({midpoint - kDelayJitter, midpoint + kDelayJitter}) &&
         bounds.get_width() < server_offset_->proven.get_width() + 2 * kAsymmetryMargin;
}

RouteBaseline PeerClock::add_unmeasured_queue(Duration rtt, RouteBaseline baseline) {
  if (server_offset_ || arrival_time_ - handshake_time_ > kQueueDirectionLifetime) return baseline;
  if (baseline.may_be_shorter) {
    baseline.max_inbound_excess = std::max(baseline.max_inbound_excess, unmeasured_queue_);
  } else if (!baseline.is_mixed) {
    const Duration queue = rtt - 2 * baseline.max_base_delay - baseline.max_outbound_excess;
    unmeasured_queue_ = queue > 2 * kAsymmetryMargin ? queue : Duration{};
  }
  return baseline;
}

void PeerClock::record_queue_direction(const OffsetRange& bounds, const RouteBaseline& baseline) {
  if (baseline.max_inbound_excess > Duration{}) {
    idle_inbound_end_time_ = kDistantPast;
  } else if (baseline.max_outbound_excess > Duration{} && !baseline.is_mixed) {
    const Duration delay = std::max(bounds.get_width() - baseline.max_outbound_excess, {}) / 2;
    // An RTT passes through the reported one also while a queue moves to the inbound direction.
    const bool has_inbound_queue =
        bounds.upper - filter_.get_estimate(arrival_time_)->proven.upper > kTolerance.upper;
    // Jitter alone can report a shorter queue, in either direction.
    const bool is_explained = !has_inbound_queue &&
                              baseline.max_outbound_excess > 2 * kAsymmetryMargin &&
                              std::chrono::abs(delay - baseline.max_base_delay) <= kDelayJitter;
    // A report is seconds old, so changing queues in both directions can match it once by chance.
    if (!is_explained) explained_time_ = kNever;
    if (is_explained) explained_time_ = std::min(explained_time_, arrival_time_);
    const bool is_confirmed = arrival_time_ - kMinConfirmationInterval >= explained_time_;
    if (is_confirmed) inbound_delay_ = baseline.max_base_delay;
    if (is_confirmed || arrival_time_ < idle_inbound_end_time_)
      idle_inbound_end_time_ = arrival_time_ + kQueueDirectionLifetime;
  }
}

void PeerClock::handle_peer_discontinuity() {
  discard_bounds();
  peer_offsets_.clear();
  report_time_ = kDistantPast;
  report_send_time_ = {Duration::min()};
  reference_offset_ = server_offset_ = std::nullopt;
  distrusts_servers_ = false;
  is_bounded_ = false;
  has_discontinuity_ = true;
  route_offset_.reset();
  idle_inbound_end_time_ = kDistantPast;
  round_trip_count_ = 0;
}

void PeerClock::handle_local_discontinuity(TimePoint now) {
  discontinuity_time_ = now;
  handle_peer_discontinuity();
}

void PeerClock::record_step() {
  report_send_time_ = {Duration::min()};
  distrusts_reference_ = distrusts_servers_ = true;
  route_offset_.reset();
  idle_inbound_end_time_ = kDistantPast;
  round_trip_count_ = 0;
}

void PeerClock::discard_bounds() {
  filter_.discard_bounds();
  limiter_.discard_bounds();
}

void PeerClock::update_common_offsets() {
  const OffsetRange change = DriftRange{}.get_change(arrival_time_ - comparison_time_);
  const std::optional<OffsetEstimate> previous_offset = std::exchange(server_offset_, std::nullopt);
  reference_offset_.reset();
  compared_sample_count_ = device_.get_sample_count();
  comparison_time_ = arrival_time_;
  if (peer_offsets_.empty()) return;
  const OffsetRange drift = DriftRange{}.get_change(arrival_time_ - report_time_);
  absl::InlinedVector<OffsetEstimate, kMaxClockReadingCount> server_offsets;
  std::optional<OffsetEstimate> pool_offset;
  for (const DeviceClock::Offset& local : device_.get_offsets(arrival_time_)) {
    const auto peer = std::ranges::find(peer_offsets_, local.source, &DeviceClock::Offset::source);
    if (peer == peer_offsets_.end()) continue;
    const OffsetEstimate difference = peer->estimate + drift - local.estimate;
    const Duration period = kTimestampTick * (1 << kReadingTimestampBits);
    const Duration distance = offset_ - difference.likely.get_midpoint();
    const Duration shift =
        (distance + (distance < Duration{} ? -period : period) / 2) / period * period;
    const OffsetEstimate offset = difference + OffsetRange{shift, shift};
    if (local.source == ClockSource::kReference) {
      reference_offset_ = offset;
    } else if (local.source == ClockSource::kPool) {
      pool_offset = offset;
    } else {
      server_offsets.push_back(offset);
    }
  }
  // A common server's own error cancels out.
  server_offset_ = server_offsets.empty() ? pool_offset : combine_estimates(server_offsets);
  if (server_offset_ && server_offset_->proven.get_width() > kMaxServerRtt) {
    Duration limit = server_offset_->proven.lower + 2 * kUsualLinkDelay;
    // A usual RTT of the connection shows that the servers are distant instead.
    const std::optional<OffsetEstimate> measured = filter_.get_estimate(arrival_time_);
    if (measured && measured->proven.get_width() <= kUsualRtt && filter_.has_supporting_route())
      limit = std::max(limit, measured->proven.get_midpoint());
    server_offset_->likely.lower = std::min(server_offset_->likely.lower, limit);
  }
  if (!previous_offset || !server_offset_) return;
  const OffsetEstimate expected = *previous_offset + change + kTolerance + kTolerance;
  // Only a device that has discarded its bounds lowers a proven one. A queue may keep it from
  // measuring the step.
  const bool has_widened = server_offset_->proven.lower < expected.proven.lower &&
                           server_offset_->likely.lower < expected.likely.lower;
  if (has_widened) needs_restart_ = is_unverified_ = true;
  if (!server_offset_->likely.overlaps(expected.likely)) {
    // One device has noticed a step, and the other may have stepped too. Only a lower offset is
    // safe.
    distrusts_servers_ = server_offset_->likely.lower > previous_offset->likely.lower;
    needs_restart_ = !distrusts_servers_;
    is_unverified_ = true;
  }
}

OffsetRange PeerClock::apply_reference(const OffsetRange& proven) {
  if (!reference_offset_) return proven;
  const OffsetRange reference =
      reference_offset_->proven + DriftRange{}.get_change(arrival_time_ - comparison_time_);
  if (proven.overlaps(reference)) return proven.narrow_to(reference);
  if (!std::exchange(distrusts_reference_, true)) device_.record_reference_conflict();
  reference_offset_.reset();
  return proven;
}

OffsetEstimate PeerClock::apply_servers(const OffsetEstimate& measured) {
  if (!server_offset_) return measured;
  const OffsetEstimate server =
      *server_offset_ + DriftRange{}.get_change(arrival_time_ - comparison_time_);
  if (distrusts_servers_ || !measured.proven.overlaps(server.likely + kTolerance) ||
      !measured.proven.overlaps(server.proven)) {
    return measured;
  }
  OffsetRange proven = measured.proven.narrow_to(server.proven);
  const bool is_precise = measured.likely.get_width() <= kTolerance.get_width();
  OffsetRange likely = proven.narrow_to(server.likely);
  if (is_precise &&
      (filter_.has_supporting_route() || measured.likely.lower <= likely.lower + kAsymmetryMargin))
    likely = likely.narrow_to(measured.likely +
                              OffsetRange{may_have_inbound_queue_ ? -kDelayJitter : 0ms, 0ms});
  // Unless the connection's round trips are much slower, they are as credible as those to the
  // servers, which may all have met a queue or precede a step.
  if (measured.proven.get_width() <
      std::max(server.proven.get_width() + 2 * kAsymmetryMargin, kUsualRtt)) {
    Duration limit = measured.likely.lower;
    // While a queue drains, packets narrow the range below every RTT, and its midpoint is too high.
    if (filter_.has_supporting_route()) {
      if (measured.likely.get_width() > 2 * kDelayJitter)
        limit = std::max(limit, measured.proven.get_midpoint());
      limit += std::max(outbound_detour_ / 2, may_be_asymmetric_ ? 2 * kDelayJitter : Duration{});
    }
    // A step that a device has missed falsifies its proven range too.
    if (limit < proven.lower) proven.lower = measured.proven.lower;
    likely.lower = std::clamp(limit, proven.lower, likely.lower);
  }
  return {proven, likely};
}

void PeerClock::update_offset() {
  const std::optional<OffsetEstimate> measured = filter_.get_estimate(arrival_time_);
  if (!measured) return;
  if (compared_sample_count_ != device_.get_sample_count()) update_common_offsets();
  const OffsetRange referenced = apply_reference(measured->proven);
  const OffsetRange bounds = distrusts_reference_ ? measured->proven : referenced;
  auto [proven, likely] = apply_servers({bounds, bounds.narrow_to(measured->likely)});
  if (!server_offset_ && arrival_time_ < idle_inbound_end_time_)
    likely.lower = std::clamp(measured->proven.upper - inbound_delay_, likely.lower, likely.upper);
  offset_ = likely.get_midpoint();
  max_error_ = offset_ - std::max(proven.lower, likely.lower - kAsymmetryMargin);
  // With references, no assumption about the route may admit a frame.
  if (reference_offset_) max_error_ = std::max(max_error_, offset_ - referenced.lower);
  // The limiter guards only a bound that rests on the connection's packets.
  if (bounds.lower > measured->proven.lower) return limiter_.discard_bounds();
  if (needs_restart_ && server_offset_)
    max_error_ = std::max(max_error_, offset_ - server_offset_->likely.lower + kAsymmetryMargin);
  if (route_offset_) max_error_ = std::max(max_error_, offset_ - *route_offset_ + kDelayJitter);
  max_error_ = offset_ - limiter_.limit_offset(offset_ - max_error_, distrusts_servers_);
}

Duration PeerClock::get_deadline_margin() const {
  return is_bounded() ? max_error_ + kDeliveryMargin : kUnboundedMargin;
}

Duration PeerClock::get_peer_margin() const {
  return std::min(get_deadline_margin(), kAsymmetryMargin + kDeliveryMargin);
}

bool PeerClock::needs_round_trip(Duration slack) const {
  if (is_unverified_ || !is_bounded()) return true;
  const bool may_improve = round_trip_count_ < kInitialRoundTripCount &&
                           slack + max_error_ - kAsymmetryMargin > Duration{};
  return slack < Duration{} &&
         (may_improve || arrival_time_ - round_trip_time_ > kMinRoundTripInterval);
}

bool PeerClock::is_imprecise() const {
  return round_trip_count_ < kInitialRoundTripCount && max_error_ > kAsymmetryMargin;
}

bool PeerClock::is_drift_critical(Duration slack) const {
  const Duration age = arrival_time_ - round_trip_time_;
  return age > kMinRoundTripInterval &&
         slack < std::min(DriftRange{}.get_change(age).upper, kDelayJitter);
}

bool PeerClock::needs_report(TimePoint now) const {
  if (reference_offset_ && distrusts_reference_) return true;
  const bool is_urgent =
      reference_offset_ || distrusts_servers_ || max_error_ > kAsymmetryMargin + kDelayJitter;
  return now - report_time_ > (is_urgent ? kMinReportInterval : kReportInterval);
}

}  // namespace roamlink
