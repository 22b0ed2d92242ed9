#include "link/contention_meter.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

// A sample vouches for at most the longest interval between two reports.
constexpr Duration kMaxSampleDuration = 160ms;
// One queue counts for at most this long, and queues that add up to more are contention.
constexpr Duration kMaxQueueDuration = 300ms;
// A queue that returns within this much measured time is the same queue.
constexpr Duration kMaxQueueInterval = 100ms;
// Queues during less than one part in this many of the measured time never add up.
constexpr int kLeakDivisor = 25;
// Covers the settling after a move.
constexpr Duration kMinIdleDuration = 8s;

}  // namespace

void ContentionMeter::add_sample(bool has_queue, TimePoint now) {
  const Duration interval = now - std::exchange(sample_time_, std::max(sample_time_, now));
  const Duration duration = std::clamp(interval, Duration{}, kMaxSampleDuration);
  is_measured_ &= is_contended(now);
  if (now - queue_time_ >= kContentionMemory) total_duration_ = {};
  if (!has_queue) {
    total_duration_ = std::max(total_duration_ - duration / kLeakDivisor, Duration{});
    idle_duration_ += duration;
    if (idle_duration_ > kMaxQueueInterval) queue_duration_ = {};
    if (idle_duration_ >= kMinIdleDuration) contention_time_ = kDistantPast;
    return;
  }
  const Duration added_duration = std::min(duration, kMaxQueueDuration - queue_duration_);
  queue_duration_ += added_duration;
  total_duration_ = std::min(total_duration_ + added_duration, 2 * kMaxQueueDuration);
  queue_time_ = now;
  idle_duration_ = {};
  is_measured_ |= total_duration_ > kMaxQueueDuration;
  if (is_measured_ || is_contended(now)) contention_time_ = now;
}

void ContentionMeter::record_spikes(TimePoint now) {
  if (is_measured_ && is_contended(now)) assume_contention(now);
}

void ContentionMeter::assume_contention(TimePoint now) {
  contention_time_ = now;
  idle_duration_ = {};
}

}  // namespace roamlink
