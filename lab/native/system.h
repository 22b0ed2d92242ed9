#pragma once

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <ctime>
#include <optional>
#include <span>
#include <system_error>

namespace roamlink::lab {

/// The true clock: CLOCK_MONOTONIC of the machine, which is also Python's `time.monotonic()`.
using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

/// Returns `result`, or throws `std::system_error` naming `operation` if it is negative.
template <typename Integer>
Integer check_result(Integer result, const char* operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}

inline double to_seconds(TimePoint time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

/// Converts a kernel packet timestamp (CLOCK_REALTIME) to the true clock.
inline TimePoint convert_kernel_timestamp(const timespec& timestamp) {
  // A preemption between the clock reads would shift the result by its length.
  constexpr std::chrono::microseconds kMaxReadDuration{20};
  while (true) {
    const TimePoint before = Clock::now();
    const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                         std::chrono::seconds(timestamp.tv_sec) - Duration(timestamp.tv_nsec);
    if (Clock::now() - before < kMaxReadDuration) {
      return before - std::max(age, Duration::zero());
    }
  }
}

/// Waits until one of `descriptors` is ready or `deadline` has passed.
inline void poll_until(std::span<pollfd> descriptors, std::optional<TimePoint> deadline) {
  timespec timeout{};
  if (deadline) {
    const auto remaining = std::max(*deadline - Clock::now(), Duration::zero()).count();
    timeout = {.tv_sec = remaining / std::nano::den, .tv_nsec = remaining % std::nano::den};
  }
  check_result(
      ppoll(descriptors.data(), descriptors.size(), deadline ? &timeout : nullptr, nullptr),
      "ppoll");
}

/// Keeps this process's timers accurate on a busy machine. Only root may raise the priority.
inline void request_accurate_timers() {
  constexpr int kNiceValue = -15;
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, 0, kNiceValue);
}

}  // namespace roamlink::lab
