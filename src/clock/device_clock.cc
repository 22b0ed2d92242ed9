#include "clock/device_clock.h"

namespace roamlink {
namespace {

// The home servers, and one more during a change of membership.
constexpr std::size_t kMaxServerCount = kMaxClockReadingCount - 2;
// A server with at most this error bound is represented by the pool's time alone.
constexpr Duration kMaxSynchronizedError = 2ms;
// Covers the interval of the proofs during a session.
constexpr Duration kStepWindow = 5s;
// A reference has no drift of its own.
constexpr DriftRange kReferenceDrift{-100, 100};
// Drift is measured over an interval between these two. It may change by `kDriftChangePpm`
// afterwards, as with the temperature.
constexpr Duration kMinDriftInterval = 60s;
constexpr Duration kMaxDriftInterval = 20min;
constexpr std::int64_t kDriftChangePpm = 20;

}  // namespace

void DeviceClock::Server::update_drift(const IdleSample& sample) {
  if (!drift_origin || sample.time - drift_origin->time > kMaxDriftInterval) drift_origin = sample;
  const Duration interval = sample.time - drift_origin->time;
  // Routes may differ in their asymmetry.
  if (sample.route != drift_origin->route || interval < kMinDriftInterval) return;
  const Duration change_per_ppm = interval / 1'000'000;
  const std::int64_t drift_ppm = (sample.offset - drift_origin->offset) / change_per_ppm;
  const std::int64_t error_ppm = kDelayJitter / change_per_ppm + kDriftChangePpm;
  const auto limit_drift = [](std::int64_t ppm) {
    return static_cast<std::int32_t>(
        std::clamp<std::int64_t>(ppm, DriftRange{}.min_ppm, DriftRange{}.max_ppm));
  };
  filter.set_drift({limit_drift(drift_ppm - error_ppm), limit_drift(drift_ppm + error_ppm)});
}

std::optional<LinkDelays> DeviceClock::add_sample(ServerId server_id, std::uint64_t route,
                                                  TimePoint send_time, const ServerTime& time,
                                                  TimePoint now) {
  if (send_time < discontinuity_time_ || now < send_time) return std::nullopt;
  Server& server = ensure_server(server_id);
  const OffsetRange bounds{time.since_epoch - now.time_since_epoch(),
                           time.since_epoch + kTimestampTick - send_time.time_since_epoch()};
  const std::optional<OffsetEstimate> before = server.filter.get_estimate(now);
  const OffsetFilter::Result result = server.filter.add_round_trip(bounds, {route}, now);
  const OffsetEstimate after = server.filter.get_estimate(now).value_or(OffsetEstimate{});
  const std::uint32_t previous_revision = revision_;
  record_change(before, after);
  if (before && server.reported_lower > after.likely.lower + 2 * kDelayJitter) ++revision_;
  server.reported_lower = before && revision_ == previous_revision
                              ? std::max(server.reported_lower, {after.likely.lower})
                              : after.likely.lower;
  server.max_error = time.max_error;
  server.sample_time = now;
  if (result.is_step) handle_step(server, now);
  if (bounds.get_width() <= 2 * result.base_delay + kDelayJitter)
    server.update_drift({route, now, bounds.get_midpoint()});
  // A long queue on the way back may be the server's, so it cancels none on the way to a peer.
  const Duration common_queue =
      std::min(after.likely.lower - bounds.lower, bounds.upper - after.likely.upper) -
      result.base_delay;
  const auto get_excess = [&](Duration shift) {
    const Duration excess = 2 * shift + (common_queue > 2 * kAsymmetryMargin ? common_queue : 0ms);
    return std::chrono::floor<LinkAsymmetry::Milliseconds>(
        excess > 2 * kDelayJitter ? std::min<Duration>(excess, LinkAsymmetry::Milliseconds::max())
                                  : 0ms);
  };
  return LinkDelays{
      .base_rtt = result.is_corrected ? std::optional(2 * result.base_delay) : std::nullopt,
      .min_downlink_queue = std::max(after.likely.lower - bounds.lower - result.base_delay, {}),
      .asymmetry = {get_excess(bounds.get_midpoint() - after.likely.lower),
                    get_excess(after.likely.upper - bounds.get_midpoint())}};
}

void DeviceClock::handle_step(Server& server, TimePoint now) {
  const auto has_stepped = [now](const Server& each) {
    return now - each.step_time <= kStepWindow;
  };
  server.step_time = now;
  server.drift_origin.reset();
  server.filter.set_drift({});
  if (std::ranges::count_if(servers_, has_stepped) < 2) return;
  // It was the local clock, although a queue may hide that from the other servers.
  for (Server& other : servers_) {
    if (has_stepped(other)) continue;
    other.filter.discard_bounds();
    other.drift_origin.reset();
  }
}

bool DeviceClock::set_reference(Duration utc_time, Duration max_error, TimePoint now) {
  const Duration offset = utc_time - now.time_since_epoch();
  const OffsetRange bounds{offset - max_error, offset + max_error};
  if (const auto pool = get_pool_offset(now); pool && !pool->proven.overlaps(bounds)) {
    if (reference_) ++revision_;
    reference_.reset();
    ++sample_count_;
    record_reference_conflict();
    return false;
  }
  if (!reference_) ++revision_;
  record_change(get_reference_offset(now), {bounds, bounds});
  reference_ = bounds;
  reference_time_ = now;
  return true;
}

void DeviceClock::record_change(const std::optional<OffsetEstimate>& before,
                                const OffsetEstimate& after) {
  ++sample_count_;
  if (before &&
      !(before->likely + OffsetRange{-2 * kDelayJitter, 2 * kDelayJitter}).overlaps(after.likely)) {
    ++revision_;
  }
}

void DeviceClock::handle_discontinuity(TimePoint now) {
  discontinuity_time_ = now;
  ++sample_count_;
  reference_.reset();
  for (Server& server : servers_) {
    server.filter.discard_bounds();
    server.drift_origin.reset();
  }
}

DeviceClock::Server& DeviceClock::ensure_server(ServerId id) {
  const auto server = std::ranges::find(servers_, id, &Server::id);
  if (server != servers_.end()) return *server;
  if (servers_.size() == kMaxServerCount)
    servers_.erase(std::ranges::min_element(servers_, {}, &Server::sample_time));
  return servers_.emplace_back(Server{id});
}

std::optional<OffsetEstimate> DeviceClock::get_pool_offset(TimePoint now) const {
  absl::InlinedVector<OffsetEstimate, kMaxServerCount> estimates;
  for (const Server& server : servers_) {
    const std::optional<OffsetEstimate> estimate = server.filter.get_estimate(now);
    if (estimate && server.max_error)
      estimates.push_back(*estimate + OffsetRange{-*server.max_error, *server.max_error});
  }
  return estimates.size() < 2 ? std::nullopt : std::optional(combine_estimates(estimates));
}

std::optional<OffsetEstimate> DeviceClock::get_reference_offset(TimePoint now) const {
  if (!reference_) return std::nullopt;
  const OffsetRange range = *reference_ + kReferenceDrift.get_change(now - reference_time_);
  return OffsetEstimate{range, range};
}

std::optional<Duration> DeviceClock::get_reference_error(TimePoint now) const {
  const std::optional<OffsetEstimate> offset = get_reference_offset(now);
  return offset ? std::optional(offset->proven.get_width() / 2) : std::nullopt;
}

DeviceClock::Offsets DeviceClock::get_offsets(TimePoint now) const {
  Offsets offsets;
  if (const std::optional<OffsetEstimate> reference = get_reference_offset(now))
    offsets.push_back({ClockSource::kReference, *reference});
  const std::optional<OffsetEstimate> pool = get_pool_offset(now);
  if (pool) offsets.push_back({ClockSource::kPool, *pool});
  for (const Server& server : servers_) {
    const std::optional<OffsetEstimate> estimate = server.filter.get_estimate(now);
    if (estimate && !(pool && server.max_error.value_or(Duration::max()) <= kMaxSynchronizedError))
      offsets.push_back({make_clock_source(server.id), *estimate});
  }
  return offsets;
}

ClockReport DeviceClock::make_report(std::span<const ServerId> peer_servers, TimePoint now) const {
  using std::chrono::floor;
  ClockReport report;
  const Duration timestamp = floor<TimestampTicks>(now.time_since_epoch());
  for (const auto& [source, estimate] : get_offsets(now)) {
    if (source >= ClockSource::kFirstServer &&
        std::ranges::count(peer_servers, source, make_clock_source) == 0) {
      continue;
    }
    const Duration lower = floor<TimestampTicks>(estimate.likely.lower);
    report.push_back({.source = source,
                      .timestamp = static_cast<std::uint32_t>((timestamp + lower) / kTimestampTick),
                      .likely_width = estimate.likely.upper - lower,
                      .max_decrease = std::max(lower - estimate.proven.lower, Duration{}),
                      .max_increase = estimate.proven.upper - estimate.likely.upper});
  }
  return report;
}

}  // namespace roamlink
