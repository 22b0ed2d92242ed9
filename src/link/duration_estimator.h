#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time_util.h"

namespace roamlink {

/// A smoothed duration and its mean deviation, with the gains of RFC 6298.
class DurationEstimator {
 public:
  DurationEstimator(Duration initial_mean, Duration initial_deviation)
      : mean_(initial_mean), deviation_(initial_deviation) {}

  [[nodiscard]] bool has_sample() const { return sample_count_ > 0; }
  /// Returns whether there is more than the first sample, which may include a one-time wait.
  [[nodiscard]] bool is_settled() const { return sample_count_ > 1; }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  [[nodiscard]] Duration get_deviation() const { return deviation_; }

  /// Sets the mean that is reported until the first sample.
  void set_initial_mean(Duration mean) {
    if (!has_sample()) mean_ = mean;
  }

  void add_sample(Duration sample) {
    if (!is_settled()) mean_ = sample_count_++ == 0 ? sample : std::min(mean_, sample);
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
  }

  /// Adds a sample that is far newer than the others, and therefore outweighs them.
  void add_sparse_sample(Duration sample) {
    if (is_settled()) mean_ += (sample - mean_) / 2;
    add_sample(sample);
  }

 private:
  Duration mean_;
  Duration deviation_;
  std::uint8_t sample_count_ = 0;  ///< Stops at 2.
};

}  // namespace roamlink
