#include "link/file_allowance.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamlink {
namespace {

// 20 kbit/s per second.
constexpr double kIncreaseBytesPerS2 = 2500;
// On a contended link, the growth meets a delayed packet within this time. After it, the link is
// probably idle, and the relative increase per second rises by this much in each second.
constexpr double kContendedDurationS = 6;
constexpr double kIdleIncreasePerS2 = 0.05;
// A packet at a low rate earns the increase of at most this time.
constexpr double kMaxIncreaseStepS = 0.5;
// Only a queue takes files below 64 kbit/s, the rate of about one call.
constexpr double kModestBytesPerS = 8000;
constexpr double kSpikeFactor = 0.5;
constexpr double kQueueFactor = 0.25;
// A decrease shows in the delay after about this long.
constexpr Duration kMinDecreaseInterval = 100ms;
// The decreases of one queue are closer together than this. They take the allowance to its floor,
// from which a fast link would need minutes.
constexpr Duration kRestorationDelay = 1s;
// Files are unlimited again after this long without a decrease.
constexpr Duration kLimitDuration = 60s;
constexpr double kSentRateTimeConstantS = 0.25;

}  // namespace

void FileAllowance::record_bytes(std::size_t size, bool may_grow, TimePoint now) {
  const auto byte_count = static_cast<double>(size);
  sent_bytes_per_s_ = get_sent_bytes_per_s(now) + byte_count / kSentRateTimeConstantS;
  send_time_ = now;
  if (!may_grow || !get_bytes_per_s(now)) return;
  const double step_s = std::min(byte_count / bytes_per_s_, kMaxIncreaseStepS);
  growth_duration_s_ += step_s;
  const double idle_s = std::max(growth_duration_s_ - kContendedDurationS, 0.0);
  bytes_per_s_ += (kIncreaseBytesPerS2 + kIdleIncreasePerS2 * idle_s * bytes_per_s_) * step_s;
}

bool FileAllowance::decrease_rate(bool has_queue, TimePoint now) {
  if (now - decrease_time_ < kMinDecreaseInterval) return false;
  const std::optional<double> previous = get_bytes_per_s(now);
  const double rate = previous.value_or(std::max(get_sent_bytes_per_s(now), kModestBytesPerS));
  if (restored_bytes_per_s_ == 0)
    restored_bytes_per_s_ = kSpikeFactor * std::min(rate, get_sent_bytes_per_s(now));
  bytes_per_s_ = has_queue ? std::max(kMinBytesPerS, rate * kQueueFactor)
                           : std::max(std::min(rate, kModestBytesPerS), rate * kSpikeFactor);
  decrease_time_ = now;
  growth_duration_s_ = 0;
  return previous != bytes_per_s_ && get_sent_bytes_per_s(now) > bytes_per_s_;
}

void FileAllowance::restore_rate(TimePoint now) {
  if (now - decrease_time_ >= kRestorationDelay)
    bytes_per_s_ = std::max(bytes_per_s_, std::exchange(restored_bytes_per_s_, 0));
}

void FileAllowance::restart_rate(TimePoint now) {
  restored_bytes_per_s_ = 0;
  bytes_per_s_ = kMinBytesPerS;
  decrease_time_ = now;
  growth_duration_s_ = 0;
}

std::optional<double> FileAllowance::get_bytes_per_s(TimePoint now) const {
  if (now - decrease_time_ >= kLimitDuration) return std::nullopt;
  return bytes_per_s_;
}

double FileAllowance::get_sent_bytes_per_s(TimePoint now) const {
  if (send_time_ == kDistantPast) return 0;
  return sent_bytes_per_s_ * std::exp(-to_seconds(now - send_time_) / kSentRateTimeConstantS);
}

}  // namespace roamlink
