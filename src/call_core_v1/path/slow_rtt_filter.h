#pragma once

#include <algorithm>
#include <optional>

#include "link/delay_estimator.h"
#include "path/lease.h"

namespace roamlink {

/// Tells a path whose jitter or queue keeps its RTT high from one whose smoothed RTT only remembers
/// a delay that has ended, such as a pause of the peer.
class SlowRttFilter {
 public:
  /// Returns the RTT that `estimate` supports at `now`, or zero unless that is above
  /// `kMaxVoiceRtt`.
  Duration update_rtt(const DelayEstimator& estimate, TimePoint now) {
    const Duration base_rtt = estimate.get_base_rtt();
    const Duration excess = estimate.get_latest_rtt() - base_rtt;
    const Duration rtt = std::min(estimate.get_rtt(), base_rtt + kMaxExcessRatio * excess);
    const TimePoint sample_time = estimate.get_sample_time();
    if (rtt > kMaxVoiceRtt) {
      period_ = {period_ ? period_->start_time : sample_time, sample_time, rtt};
    } else if (period_ && (period_->get_duration() < kMinSteadyDuration ||
                           now - period_->end_time > kMaxVoiceRtt)) {
      period_.reset();
    }
    if (!period_) return {};
    const bool is_lasting =
        period_->get_duration() >= kMinLastingDuration && now - sample_time < kDirectLeaseDuration;
    return is_lasting || !estimate.is_stale(now) ? period_->rtt : Duration{};
  }

 private:
  /// Consecutive samples with an RTT above `kMaxVoiceRtt`.
  struct SlowPeriod {
    TimePoint start_time;
    TimePoint end_time;
    Duration rtt{};  ///< At `end_time`.

    [[nodiscard]] Duration get_duration() const { return end_time - start_time; }
  };

  /// After this long, fast samples end a period only if they continue for a round trip.
  static constexpr Duration kMinSteadyDuration = 1s;
  /// Under jitter, the mean's excess over the base is rarely more than this multiple of a sample's.
  static constexpr int kMaxExcessRatio = 4;
  /// An RTT that was high for this long is assumed to outlast the pause between two talkspurts.
  static constexpr Duration kMinLastingDuration = 10s;

  std::optional<SlowPeriod> period_;
};

}  // namespace roamlink
