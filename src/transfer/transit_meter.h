#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "link/file_queue_meter.h"

namespace roamlink {

/// Turns the arrival times of one path's packets into transit times that do not depend on the
/// packet size. On a slow link, the transmission of a large packet would look like a queue.
class TransitMeter {
 public:
  /// Returns the transit time, plus a constant, that a small packet would have had.
  /// `arrival_time_us` is the peer's clock modulo 2^32. `packet_interval` is the time between
  /// packets of `packet_size` bytes at `send_time`.
  [[nodiscard]] Duration measure_transit(TimePoint send_time, std::uint32_t arrival_time_us,
                                         std::size_t packet_size, Duration packet_interval);

 private:
  std::optional<std::uint32_t> first_transit_us_;  ///< Includes the clock offset.
  // The lowest transit times of small packets and of those with `large_size_` bytes.
  Duration small_transit_time_{};
  Duration large_transit_time_{};
  std::size_t large_size_ = 0;
};

}  // namespace roamlink
