#include "link/queue_filter.h"

#include <algorithm>
#include <cmath>

namespace roamlink {
namespace {

// The most sensitive constants: doubling either raises the gap at half the capacity to seconds.
constexpr Duration kMinThreshold = 4500us;
constexpr int kThresholdJitterFactor = 3;
// Three samples within this time show a queue as early as two packets of paired frames do.
constexpr Duration kThirdSampleWindow = 70ms;
// Packets that are sent closer together share their jitter.
constexpr Duration kMinIndependentInterval = 10ms;
// The weight of a new jitter sample falls from the inverse of the first to that of the second.
constexpr int kInitialJitterSampleCount = 4;
constexpr int kMaxJitterSampleCount = 64;
// A change counts up to the jitter factor plus this, so that the onset of a queue is no jitter.
constexpr Duration kJitterChangeMargin = 1ms;
// Independent packets that arrive this close together were held back; a queue keeps them apart.
constexpr Duration kMaxStallArrivalInterval = 2ms;
// A shorter delay is jitter.
constexpr Duration kMinStallDelay = 20ms;
constexpr Duration kStallHalfLife = 10s;

}  // namespace

bool QueueFilter::add_sample(TimePoint send_time, Duration extra_delay, bool expects_queue,
                             TimePoint now) {
  const Entry entry{send_time, extra_delay};
  const bool is_stall = detect_stall(entry, now);
  if (!is_stall) update_jitter(entry);
  last_entry_ = entry;
  // One brief stall delays all packets of a burst, so together they are one sample.
  if (is_fresh(now) &&
      std::chrono::abs(send_time - entries_[0].send_time) < kMinIndependentInterval) {
    entries_[0].extra_delay = std::min(entries_[0].extra_delay, extra_delay);
    queue_delay_ = std::min(queue_delay_, extra_delay);
    sample_time_ = now;
    return false;
  }
  Duration delay = std::min(extra_delay, entries_[0].extra_delay);
  if (send_time - entries_[1].send_time < kThirdSampleWindow)
    delay = std::min(delay, entries_[1].extra_delay);
  if (is_stall) delay = std::min(delay, queue_delay_);
  if (!is_fresh(now)) delay = expects_queue ? extra_delay : Duration{};
  queue_delay_ = delay;
  entries_ = {entry, entries_[0]};
  sample_time_ = now;
  return !is_stall && extra_delay > get_threshold();
}

void QueueFilter::update_jitter(const Entry& entry) {
  const Entry& previous = last_entry_;
  if (previous.send_time == kDistantPast) return;
  // The changes of a queue are no jitter. They would raise the threshold that detects the queue.
  const Duration interval = entry.send_time - previous.send_time;
  if (interval < kMinIndependentInterval || interval > kMaxSampleAge ||
      std::min(entry.extra_delay, previous.extra_delay) > get_threshold()) {
    return;
  }
  const Duration change = std::min(std::chrono::abs(entry.extra_delay - previous.extra_delay),
                                   kThresholdJitterFactor * jitter_ + kJitterChangeMargin);
  jitter_sample_count_ =
      std::clamp(jitter_sample_count_ + 1, kInitialJitterSampleCount, kMaxJitterSampleCount);
  jitter_ += (change - jitter_) / jitter_sample_count_;
}

bool QueueFilter::detect_stall(const Entry& entry, TimePoint now) {
  const Entry& previous = last_entry_;
  const Duration send_interval = entry.send_time - previous.send_time;
  const Duration stall_delay = previous.extra_delay - queue_delay_;
  const bool continues_stall = stall_time_ == sample_time_ && stall_time_ != kDistantPast;
  if (send_interval + entry.extra_delay - previous.extra_delay > kMaxStallArrivalInterval ||
      (!continues_stall &&
       (send_interval < kMinIndependentInterval || stall_delay < kMinStallDelay))) {
    return false;
  }
  stall_delay_ = std::max(get_stall_delay(now), stall_delay);
  stall_time_ = now;
  return true;
}

Duration QueueFilter::get_threshold() const {
  return std::max(kMinThreshold, kThresholdJitterFactor * jitter_);
}

Duration QueueFilter::get_stall_delay(TimePoint now) const {
  if (stall_time_ == kDistantPast) return {};
  return std::chrono::duration_cast<Duration>(
      stall_delay_ * std::exp2(-to_seconds(now - stall_time_) / to_seconds(kStallHalfLife)));
}

}  // namespace roamlink
