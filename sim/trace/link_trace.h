#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

// Recorded behaviour of a link. A trace repeats, and every time counts from its first start.
// Invalid input throws std::invalid_argument.

namespace roamlink::sim {

using TraceTime = std::chrono::nanoseconds;
/// Milliseconds.
using TraceValues = std::vector<std::uint32_t>;

inline constexpr std::size_t kMaxTraceValueCount = 20'000'000;
inline constexpr std::uint32_t kMaxTraceValue = 86'400'000;

/// Reads a text file with one integer per line.
[[nodiscard]] TraceValues read_trace_file(const std::filesystem::path& path);

/// The format of Mahimahi: each value is a time at which the link can deliver `kOpportunitySize`
/// bytes, and the last is also the period.
class DeliveryTrace {
 public:
  static constexpr std::uint64_t kOpportunitySize = 1500;

  explicit DeliveryTrace(TraceValues times_ms);

  /// Returns the capacity of all opportunities before `time`.
  [[nodiscard]] std::uint64_t count_bytes_before(TraceTime time) const;
  /// Returns the time of the opportunity that carries the byte at `position`, from 0.
  [[nodiscard]] TraceTime find_delivery_time(std::uint64_t position) const;
  [[nodiscard]] double get_mean_bytes_per_second() const;

 private:
  TraceValues times_ms_;
};

/// Each value is the delay of the packets that leave the link in the next `kInterval`.
class DelayTrace {
 public:
  static constexpr std::chrono::milliseconds kInterval{10};
  static constexpr std::uint32_t kMaxDelayMs = 10'000;

  explicit DelayTrace(TraceValues delays_ms);

  [[nodiscard]] TraceTime get_delay(TraceTime time) const;

 private:
  TraceValues delays_ms_;
};

/// A drop-tail queue that a DeliveryTrace serves. Packets can share or span opportunities, and an
/// opportunity that finds the queue empty is lost.
class TraceQueue {
 public:
  /// Returns when the packet leaves, or nothing if the queue already holds more bytes than the
  /// trace's mean rate carries in `queue_limit`. Precondition: `trace` is the same in every call.
  [[nodiscard]] std::optional<TraceTime> enqueue_packet(const DeliveryTrace& trace,
                                                        std::size_t size, TraceTime queue_limit,
                                                        TraceTime now);

 private:
  std::uint64_t end_position_ = 0;  ///< In the trace's capacity, just past the last queued byte.
};

}  // namespace roamlink::sim
