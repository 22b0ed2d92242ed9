#include "daemon/system_time_reference.h"

#include <spdlog/spdlog.h>

#include "base/time_util.h"
#include "platform/io/clock.h"
#include "platform/io/wall_clock.h"

namespace roamlink {
namespace {

constexpr Duration kUpdateInterval = 1s;

}  // namespace

SystemTimeReference::SystemTimeReference(EventLoop& loop, Endpoint& endpoint,
                                         std::optional<Duration> max_error)
    : endpoint_(endpoint), max_error_(max_error), timer_(loop, [this] { handle_timer(); }) {
  handle_timer();
}

Result<void> SystemTimeReference::set_reference() {
  const WallClockReading reading = read_wall_clock();
  const std::optional<Duration> max_error = max_error_ ? max_error_ : reading.max_error;
  if (!max_error) {
    return make_error(ErrorCode::kUnavailable,
                      "the kernel reports that the system clock is not synchronized; run chrony, "
                      "or state its error with --max-clock-error");
  }
  return endpoint_.set_time_reference(UtcTime(reading.since_epoch + (read_clock() - reading.time)),
                                      *max_error);
}

void SystemTimeReference::handle_timer() {
  const Result<void> result = set_reference();
  if (!result && !has_failed_) {
    spdlog::warn("--time-reference has no effect: {}", result.error().message);
  }
  has_failed_ = !result;
  timer_.set_deadline(read_clock() + kUpdateInterval);
}

}  // namespace roamlink
