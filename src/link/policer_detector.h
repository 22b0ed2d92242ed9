#pragma once

#include <algorithm>
#include <optional>
#include <utility>

namespace roamlink {

/// Detects loss that follows the rate, as behind a policer or a queue too short to measure: it is
/// clearly above the path's usual loss. Consecutive losses count as one burst.
class PolicerDetector {
 public:
  /// Records the fate of the next packet. On detection, returns the ratio of the packets that were
  /// lost since the excess began.
  [[nodiscard]] std::optional<double> add_packet(bool is_lost) {
    const double burst = !std::exchange(was_lost_, is_lost) && is_lost ? 1 : 0;
    // A cumulative sum test.
    const double allowance = 3 * std::min(burst_ratio_, kMaxRandomBurstRatio) + kBurstMargin;
    excess_.burst_count += is_lost ? burst : -allowance;
    excess_.lost_count += is_lost ? 1 : 0;
    ++excess_.packet_count;
    sample_count_ = std::min(sample_count_ + 1, kSampleCount);
    burst_ratio_ += (burst - burst_ratio_) / sample_count_;
    if (excess_.burst_count <= 0) excess_ = {};
    if (excess_.burst_count < kMinExcessBurstCount) return std::nullopt;
    const Excess excess = std::exchange(excess_, {});
    return excess.lost_count / excess.packet_count;
  }

 private:
  struct Excess {
    double burst_count = 0;  ///< Beyond three times the usual ratio plus `kBurstMargin`.
    double lost_count = 0;
    double packet_count = 0;
  };

  /// No working radio loses more at random.
  static constexpr double kMaxRandomBurstRatio = 0.05;
  /// These two keep random loss from being detected on a path that usually has none.
  static constexpr double kBurstMargin = 0.01;
  static constexpr double kMinExcessBurstCount = 4.5;
  static constexpr unsigned kSampleCount = 500;  ///< The time constant of `burst_ratio_`.

  Excess excess_;
  double burst_ratio_ = 0;  ///< The usual number of bursts per packet.
  unsigned sample_count_ = 0;
  bool was_lost_ = false;
};

}  // namespace roamlink
