#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "wire/byte_io.h"

// The times that servers send to devices, and devices to their peers (docs/formats/peer.md).

namespace roamlink {

/// The unit of timestamps and frame ages.
using TimestampTicks = std::chrono::duration<std::int64_t, std::ratio<1, 4000>>;
inline constexpr Duration kTimestampTick = TimestampTicks(1);
/// The timestamps of realtime packets wrap after 262 s, and those of readings after 70 minutes.
inline constexpr unsigned kTimestampBits = 20;
inline constexpr unsigned kReadingTimestampBits = 24;
inline constexpr std::size_t kMaxClockReadingCount = 6;

/// A reading of a server's wall clock.
struct ServerTime {
  Duration since_epoch{};  ///< Rounded down to whole ticks on the wire.
  /// The bound of its difference from UTC. Absent if it is unknown or, on the wire, above 63 ms.
  std::optional<Duration> max_error;

  friend bool operator==(const ServerTime&, const ServerTime&) = default;
};

void encode_server_time(const ServerTime& time, ByteWriter& writer);
[[nodiscard]] ServerTime decode_server_time(ByteReader& reader);

/// The most by which the queue of each direction of a link exceeded that of the other, in the
/// latest round trip to a relay. Both are positive if the direction of a queue is unknown.
struct LinkAsymmetry {
  using Milliseconds = std::chrono::duration<std::uint16_t, std::milli>;

  Milliseconds max_uplink_excess{};
  Milliseconds max_downlink_excess{};

  friend bool operator==(const LinkAsymmetry&, const LinkAsymmetry&) = default;
};

/// A clock that two devices may both know. Each value from `kFirstServer` stands for one server.
enum class ClockSource : std::uint64_t { kReference, kPool, kFirstServer };

[[nodiscard]] constexpr ClockSource make_clock_source(ServerId server) {
  return ClockSource{to_underlying(ClockSource::kFirstServer) + to_underlying(server)};
}

/// The time of `source` at the timestamp of the packet. The encoding rounds each duration up.
struct ClockReading {
  ClockSource source{};
  std::uint32_t timestamp = 0;  ///< The earliest likely time in ticks, truncated.
  Duration likely_width{};
  /// By how much the proven range extends below and above the likely one.
  Duration max_decrease{};
  Duration max_increase{};

  friend bool operator==(const ClockReading&, const ClockReading&) = default;
};

using ClockReport = absl::InlinedVector<ClockReading, 1>;

/// Returns an upper bound of the encoded size of a report with `reading_count` readings.
[[nodiscard]] constexpr std::size_t estimate_clock_report_size(std::size_t reading_count) {
  return 1 + 18 * reading_count;
}
/// Precondition: `report` has at most `kMaxClockReadingCount` readings.
void encode_clock_report(const ClockReport& report, ByteWriter& writer);
[[nodiscard]] ClockReport decode_clock_report(ByteReader& reader);

}  // namespace roamlink
