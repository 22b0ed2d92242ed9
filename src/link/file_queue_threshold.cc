#include "link/file_queue_threshold.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace roamlink {
namespace {

/// Covers the resolution of timers, and the transmission of a few packets of others.
constexpr double kMinThreshold = 0.0015;
/// Uniform jitter spans six times `jitter_`, and the queue delay is the least of several samples.
constexpr double kJitterFactor = 4.5;
constexpr unsigned kJitterSampleCount = 48;
/// Packets that are closer together wait for each other, which hides the jitter.
constexpr double kMinJitterInterval = 0.004;
/// Samples that are further apart are not compared.
constexpr double kMaxSpacing = 4;

}  // namespace

double FileQueueThreshold::get_jitter_margin() const {
  return kMinThreshold + kJitterFactor * jitter_;
}

void FileQueueThreshold::add_sample(TimePoint send_time, Duration transit_time,
                                    double packet_interval) {
  const double spacing = to_seconds(send_time - std::exchange(send_time_, send_time));
  const double step = to_seconds(transit_time - std::exchange(transit_time_, transit_time));
  if (spacing < 0 || spacing > kMaxSpacing) return;
  // A queue that grows or drains changes the transit time in steps of equal sign and size.
  const double previous_step = std::exchange(step_, step);
  if (packet_interval < kMinJitterInterval) return;
  const double peak = step * previous_step < 0
                          ? std::min({std::abs(step), std::abs(previous_step), get_jitter_margin()})
                          : 0;
  jitter_sample_count_ = std::min(jitter_sample_count_ + 1, kJitterSampleCount);
  jitter_ += (peak - jitter_) / jitter_sample_count_;
}

}  // namespace roamlink
