#include "call_core_v2/direct_meter.h"

#include <algorithm>

#include "wire/byte_io.h"
#include "wire/clock_report.h"

namespace roamlink::v2 {
namespace {

// A step is larger than what a queue adds between two samples, or jitter does.
constexpr Duration kMinStep = 12ms;
// Reported ages are whole milliseconds.
constexpr Duration kPlateauTolerance = 2ms;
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
  return baseline_.add_sample(peer_time - age - send_time, {}, now);
}

void DirectMeter::add_sample(TimePoint send_time, TimePoint arrival_time, Duration delay) {
  detect_route_change(send_time, delay);
  estimator_.add_sample({send_time, arrival_time, delay - route_delay_, true});
  const LinkLimit limit = estimator_.get_limit(arrival_time);
  has_shortage_ = limit.level < 0 || (has_shortage_ && limit.queue_delay > limit.threshold);
}

void DirectMeter::detect_route_change(TimePoint send_time, Duration delay) {
  const Duration previous_delay = std::exchange(last_delay_, delay);
  const Duration tolerance =
      std::max(kPlateauTolerance, 3 * estimator_.get_limit(send_time).jitter);
  route_delay_ = std::min(route_delay_, delay);
  if (delay - previous_delay > kMinStep && previous_delay - route_delay_ <= tolerance) {
    plateau_ = {send_time, delay, tolerance};
  } else if (plateau_ && std::chrono::abs(delay - plateau_->delay) > plateau_->tolerance) {
    plateau_.reset();
  } else if (plateau_ && send_time - plateau_->start_time >= kMinPlateauDuration) {
    route_delay_ = delay;
    estimator_ = LinkEstimator(kRules);
    plateau_.reset();
  }
}

void DirectMeter::restart_level(TimePoint now) {
  estimator_.restart_level(now);
  estimator_.record_spike(now);
}

}  // namespace roamlink::v2
