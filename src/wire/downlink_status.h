#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/time_util.h"
#include "wire/byte_io.h"

namespace roamlink {

/// Bit i stands for LinkId i.
using LinkMask = std::uint16_t;

/// A smaller decrease of a level saves a stream less than the report that it would cause.
inline constexpr float kMinReportedLevelDecrease = 0.03F;

/// What a listener says of the downlink of its preferred link.
struct DownlinkStatus {
  float level = 0;         ///< From -0.25 to 1, in steps of 0.005 on the wire.
  Duration queue_delay{};  ///< Whole milliseconds on the wire, at most 255.
  Duration base_delay{};   ///< Likewise.
  bool is_congested = false;
  bool has_copy_standby = false;  ///< The listener has a standby link that takes copies.
  bool is_contended = false;      ///< Other traffic competes for the link.

  friend bool operator==(const DownlinkStatus&, const DownlinkStatus&) = default;
};

/// Writes one byte. Rounds `duration` down, and limits it to the range from 0 to 255 ms.
inline void write_milliseconds(Duration duration, ByteWriter& writer) {
  writer.write(std::clamp<std::int64_t>(duration / std::chrono::milliseconds(1), 0, UINT8_MAX), 1);
}

[[nodiscard]] inline Duration read_milliseconds(ByteReader& reader) {
  return std::chrono::milliseconds(reader.read<std::uint8_t>());
}

/// Writes the level, the queue delay and the base delay. Each message has its own bits for flags.
inline void write_downlink_values(const DownlinkStatus& status, ByteWriter& writer) {
  writer.write(std::lround(200 * std::clamp(status.level, -0.25F, 1.0F)) + 50, 1);
  write_milliseconds(status.queue_delay, writer);
  write_milliseconds(status.base_delay, writer);
}

[[nodiscard]] inline DownlinkStatus read_downlink_values(ByteReader& reader, bool is_congested,
                                                         bool has_copy_standby, bool is_contended) {
  return {.level = std::min(static_cast<float>(reader.read<std::uint8_t>() - 50) / 200, 1.0F),
          .queue_delay = read_milliseconds(reader),
          .base_delay = read_milliseconds(reader),
          .is_congested = is_congested,
          .has_copy_standby = has_copy_standby,
          .is_contended = is_contended};
}

}  // namespace roamlink
