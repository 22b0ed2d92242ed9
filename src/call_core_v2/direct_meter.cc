#include "call_core_v2/direct_meter.h"

#include <algorithm>

#include "wire/byte_io.h"
#include "wire/clock_report.h"

namespace roamlink::v2 {
namespace {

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
  route_delay_ = std::min(route_delay_, delay);
  steps_.add_sample(send_time, delay - route_delay_, estimator_.get_limit(arrival_time).jitter);
  if (send_time - kMinPlateauDuration >= steps_.get_step_time()) {
    route_delay_ = delay;
    estimator_ = LinkEstimator(kRules);
    steps_ = {};
  }
  estimator_.add_sample({send_time, arrival_time, delay - route_delay_, true});
  const LinkLimit limit = estimator_.get_limit(arrival_time);
  has_shortage_ = limit.level < 0 || (has_shortage_ && limit.queue_delay > limit.threshold);
}

void DirectMeter::restart_level(TimePoint now) {
  estimator_.restart_level(now);
  estimator_.record_spike(now);
}

}  // namespace roamlink::v2
