#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

namespace roamlink {

/// A reading of a monotonic clock that includes suspended time. The origin is arbitrary.
using TimePoint = std::chrono::steady_clock::time_point;
using Duration = TimePoint::duration;

/// A time in UTC, as Unix time.
using UtcTime = std::chrono::sys_time<Duration>;
/// The largest `max_error` of a time reference.
inline constexpr Duration kMaxTimeReferenceError = std::chrono::seconds(1);

/// The timeout of a component that has no timer running.
inline constexpr TimePoint kNever = TimePoint::max();

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;

/// Identifies a call within one Endpoint. Never reused.
enum class CallId : std::uint64_t {};
/// Identifies a lookup within one Endpoint. Never reused.
enum class LookupId : std::uint64_t {};

}  // namespace roamlink
