#include "transfer/transit_meter.h"

#include <algorithm>
#include <utility>

#include "transfer/acknowledgement_tracker.h"

namespace roamlink {

Duration TransitMeter::measure_transit(TimePoint send_time, std::uint32_t arrival_time_us,
                                       std::size_t packet_size, Duration packet_interval) {
  const std::uint32_t transit_us = arrival_time_us - truncate_time(send_time);
  if (!first_transit_us_) first_transit_us_ = transit_us;
  const Duration transit_time =
      std::chrono::microseconds(static_cast<std::int32_t>(transit_us - *first_transit_us_));
  // A smaller packet is never slower than a larger one.
  small_transit_time_ = std::min(small_transit_time_, transit_time);
  if (packet_size <= kSmallPacketSize) return transit_time;
  // The first packet of a new size may meet a queue, but its transmission fits its interval.
  if (std::exchange(large_size_, packet_size) != packet_size)
    large_transit_time_ = small_transit_time_ + packet_interval;
  large_transit_time_ = std::min(large_transit_time_, transit_time);
  return transit_time - (large_transit_time_ - small_transit_time_);
}

}  // namespace roamlink
