#include "clock/peer_clock.h"

#include <utility>

namespace roamlink {
namespace {

constexpr Duration kDeliveryMargin = 1ms;
// Exceeds every deadline.
constexpr Duration kUnboundedMargin = 1h;
// Limits the round trips for frames that a queue has made late, since they add to that queue.
constexpr Duration kMinRoundTripInterval = 600ms;
// Drift widens a report by 2 ms on each side in this time.
constexpr Duration kReportInterval = 10s;
// The interval while the offset is in doubt. Devices measure their servers every 4 s.
constexpr Duration kMinReportInterval = 1s;

}  // namespace

std::uint32_t PeerClock::make_timestamp(TimePoint now) {
  return static_cast<std::uint32_t>(
      std::chrono::floor<TimestampTicks>(now.time_since_epoch()).count());
}

PeerTime PeerClock::record_inbound(std::uint32_t timestamp, TimePoint now) {
  const bool is_first = arrival_time_ == kDistantPast;
  const Duration previous_delay = is_first ? Duration{} : arrival_time_ - to_local_time(send_time_);
  const std::int64_t expected_ticks =
      is_first ? timestamp : (now.time_since_epoch() - offset_) / kTimestampTick;
  send_time_ = {expand_truncated(timestamp, kTimestampBits, expected_ticks) * kTimestampTick};
  arrival_time_ = now;
  const Duration bound = now.time_since_epoch() - send_time_.since_origin;

  bool is_step = std::exchange(has_discontinuity_, false);
  if (is_bounded_) {
    const std::optional<OffsetEstimate> estimate = filter_.get_estimate(now);
    const Duration lower = estimate ? std::min(estimate->proven.lower, bound)
                                    : bound - std::max(now - handshake_time_, Duration{});
    if (estimate && bound < estimate->proven.upper - kDelayJitter) {
      is_unverified_ = true;
      min_peer_time_ = send_time_;
    }
    if (!filter_.add_bounds({lower, bound}, now)) {
      // A queue or a slower path hides a part of the step, so nothing bounds its size.
      filter_.discard_bounds();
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
  peer_offsets_.clear();
  const TimePoint send_time = to_local_time(send_time_);
  for (const ClockReading& reading : report) {
    const Duration lower = reading.timestamp * kTimestampTick - send_time_.since_origin;
    const OffsetRange likely{lower, lower + reading.likely_width};
    peer_offsets_.push_back(
        {reading.source,
         {likely + OffsetRange{-reading.max_decrease, reading.max_increase}, likely},
         send_time - reading.age});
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
  const Duration max_base_delay = std::clamp((upper - lower - baseline.max_inbound_excess) / 2,
                                             Duration{}, baseline.max_base_delay);
  const OffsetFilter::RoundTrip trip{baseline.route, {lower, upper}, max_base_delay,
                                     baseline.is_mixed};
  if (filter_.add_round_trip(trip, arrival_time_).is_step) record_step();
  round_trip_time_ = arrival_time_;
  is_bounded_ = true;
  is_unverified_ = false;
  update_offset();
  return std::max(to_local_time(arrival_time) - send_time, Duration{});
}

void PeerClock::handle_peer_discontinuity() {
  filter_.discard_bounds();
  peer_offsets_.clear();
  report_time_ = kDistantPast;
  report_send_time_ = {Duration::min()};
  reference_offset_ = server_offset_ = std::nullopt;
  is_bounded_ = false;
  has_discontinuity_ = true;
}

void PeerClock::handle_local_discontinuity(TimePoint now) {
  discontinuity_time_ = now;
  handle_peer_discontinuity();
}

void PeerClock::record_step() {
  step_time_ = arrival_time_;
  peer_offsets_.clear();
  report_time_ = kDistantPast;
  report_send_time_ = {Duration::min()};
  reference_offset_ = server_offset_ = std::nullopt;
}

void PeerClock::update_common_offsets() {
  compared_sample_count_ = device_.get_sample_count();
  comparison_time_ = arrival_time_;
  reference_offset_ = server_offset_ = std::nullopt;
  if (peer_offsets_.empty()) return;
  const OffsetRange drift = DriftRange{}.get_change(arrival_time_ - report_time_);
  absl::InlinedVector<OffsetEstimate, kMaxClockReadingCount> server_offsets;
  std::optional<OffsetEstimate> pool_offset;
  for (const DeviceClock::Offset& local : device_.get_offsets(arrival_time_)) {
    const auto peer = std::ranges::find(peer_offsets_, local.source, &DeviceClock::Offset::source);
    if (peer == peer_offsets_.end() || std::min(local.sample_time, peer->sample_time) < step_time_)
      continue;
    const OffsetEstimate difference = peer->estimate + drift - local.estimate;
    const Duration period = kTimestampTick * (1 << kReadingTimestampBits);
    const Duration distance = offset_ - difference.likely.get_midpoint();
    const Duration shift = (distance + (distance < Duration{} ? -period : period) / 2) / period * period;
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
}

void PeerClock::update_offset() {
  const std::optional<OffsetEstimate> measured = filter_.get_estimate(arrival_time_);
  if (!measured) return;
  if (compared_sample_count_ != device_.get_sample_count()) update_common_offsets();
  const OffsetRange drift = DriftRange{}.get_change(arrival_time_ - comparison_time_);
  OffsetRange proven = measured->proven;
  if (reference_offset_ && !proven.overlaps(reference_offset_->proven + drift)) {
    device_.record_reference_conflict();
    std::erase_if(peer_offsets_, [](const DeviceClock::Offset& offset) {
      return offset.source == ClockSource::kReference;
    });
    reference_offset_.reset();
  }
  if (reference_offset_) proven = proven.narrow_to(reference_offset_->proven + drift);

  OffsetRange likely;
  if (server_offset_ && proven.overlaps(server_offset_->proven + drift)) {
    proven = proven.narrow_to(server_offset_->proven + drift);
    likely = proven.narrow_to(server_offset_->likely + drift).narrow_to(measured->likely);
  } else {
    // An inbound queue may have drained since the last round trip.
    likely = proven.narrow_to(measured->likely);
    likely.lower = std::min(likely.lower, proven.get_midpoint());
  }
  offset_ = likely.get_midpoint();
  max_error_ = offset_ - std::max(proven.lower, likely.lower - kAsymmetryMargin);
}

Duration PeerClock::get_deadline_margin() const {
  return is_bounded_ ? max_error_ + kDeliveryMargin : kUnboundedMargin;
}

Duration PeerClock::get_peer_margin() const {
  return std::min(get_deadline_margin(), kAsymmetryMargin + kDeliveryMargin);
}

bool PeerClock::needs_round_trip(Duration slack) const {
  return is_unverified_ || !is_bounded_ ||
         (slack < Duration{} && arrival_time_ - round_trip_time_ > kMinRoundTripInterval);
}

bool PeerClock::needs_report(TimePoint now) const {
  const bool is_in_doubt = max_error_ > kAsymmetryMargin + kDelayJitter;
  return now - report_time_ > (is_in_doubt ? kMinReportInterval : kReportInterval);
}

}  // namespace roamlink
