#include "link/file_queue_threshold.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamlink {
namespace {

/// Covers the resolution of timers, and the transmission of a few packets of others.
constexpr double kMinThreshold = 0.0015;
/// Twice this, with the round trip, stays below the 300 ms that suspend a lease.
constexpr double kMaxStallMargin = 0.06;
/// Uniform jitter spans six times `jitter_`, and the queue delay is the least of several samples.
constexpr double kJitterFactor = 4.5;
/// Packets that wait for each other all get the longest delay of the jitter.
constexpr double kDenseJitterFactor = 2;
constexpr unsigned kJitterSampleCount = 48;
/// Packets that are closer together wait for each other, which hides the jitter.
constexpr double kMinJitterInterval = 0.004;
/// A radio that stalls delivers in bursts, and only a queue of several stalls has data for each.
constexpr double kStallFactor = 30;
/// What jitter and the transmission of other senders' packets add to `stall_wait_`.
constexpr double kMinStallWait = 0.0003;
/// A longer step of the transit time is an outage, which no queue bridges.
constexpr double kMaxStall = 0.04;
/// The time constant of `stall_wait_`. Samples that are further apart are not compared.
constexpr double kStallMemory = 4;

}  // namespace

double FileQueueThreshold::get_jitter_margin() const {
  return kMinThreshold + kJitterFactor * jitter_;
}

double FileQueueThreshold::get_stall_margin() const {
  return std::clamp(kStallFactor * (stall_wait_ - kMinStallWait), 0.0, kMaxStallMargin) +
         (is_dense_ ? kDenseJitterFactor * jitter_ : 0);
}

void FileQueueThreshold::add_sample(TimePoint send_time, Duration transit_time,
                                    double packet_interval) {
  const double spacing = to_seconds(send_time - std::exchange(send_time_, send_time));
  const double step = to_seconds(transit_time - std::exchange(transit_time_, transit_time));
  if (spacing < 0 || spacing > kStallMemory) return;
  // A queue that grows or drains changes the transit time in steps of equal sign and size.
  const double previous_step = std::exchange(step_, step);
  const double stall = std::clamp(step - std::max(previous_step, 0.0), 0.0, kMaxStall);
  stall_wait_ = (stall_wait_ * kStallMemory + stall * stall) / (kStallMemory + spacing);
  is_dense_ = packet_interval < kMinJitterInterval;
  if (is_dense_) return;
  const double peak = step * previous_step < 0
                          ? std::min({std::abs(step), std::abs(previous_step), get_jitter_margin()})
                          : 0;
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, kJitterSampleCount);
  jitter_ += (peak - jitter_) / jitter_sample_count_;
}

}  // namespace roamlink
