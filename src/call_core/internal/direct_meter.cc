#include "call_core/internal/direct_meter.h"

#include <algorithm>

#include "wire/byte_io.h"
#include "wire/clock_report.h"

namespace roamlink::call_core {
namespace {

// The least RTT exceeds the sum of the least transit times by some jitter.
constexpr Duration kRttTolerance = 8ms;
// Longer than a burst of other traffic, and shorter than the entry into a shortage.
constexpr Duration kMinPlateauDuration = 300ms;

}  // namespace

Duration DirectBaseline::add_sample(TimePoint send_time, std::uint32_t timestamp, Duration age,
                                    TimePoint now) {
  // The baseline removes the offset between the clocks, so only its continuity matters.
  const std::int64_t local_ticks =
      std::chrono::duration_cast<TimestampTicks>(now.time_since_epoch()).count();
  clock_offset_ = expand_truncated(timestamp - static_cast<std::uint64_t>(local_ticks),
                                   kTimestampBits, clock_offset_);
  const TimePoint peer_time(Duration(TimestampTicks(local_ticks + clock_offset_)));
  const Duration transit_time = peer_time - age - send_time;
  const Duration delay = baseline_.add_sample(transit_time, {}, now);
  const Duration max_delay = rtt_baseline_.add_sample(now - age - send_time, {}, now);
  if (delay <= max_delay + kRttTolerance) return delay;
  // A step of either clock looks like a queue, but does not lengthen a round trip.
  baseline_.restart_baseline();
  return baseline_.add_sample(transit_time, max_delay, now);
}

void DirectMeter::add_sample(TimePoint send_time, TimePoint arrival_time, Duration delay) {
  route_delay_ = std::min(route_delay_, delay);
  steps_.add_sample(send_time, delay - route_delay_, estimator_.get_limit(arrival_time).jitter);
  if (send_time - kMinPlateauDuration >= steps_.get_step_time()) {
    route_delay_ = delay;
    estimator_.restart_route();
    steps_ = {};
  }
  estimator_.add_sample({send_time, arrival_time, delay - route_delay_, true});
  const LinkLimit limit = estimator_.get_limit(arrival_time);
  has_shortage_ = limit.level < 0 || (has_shortage_ && limit.queue_delay > limit.threshold);
}

void DirectMeter::restart_level(bool expects_shortage, TimePoint now) {
  if (expects_shortage) estimator_.expect_crowd(1, /*is_saturated=*/true, now);
  estimator_.restart_level(now);
  estimator_.record_spike(now);
}

}  // namespace roamlink::call_core
