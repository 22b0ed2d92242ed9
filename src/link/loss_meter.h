#pragma once
#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Measures the loss of a link, and tells a policer, which drops by rate, from random loss.
class LossMeter {
 public:
  struct Conditions {
    bool is_at_min_rate = false;  ///< The sender cannot lower its rate.
    bool has_voice = false;
    Duration queue_delay{};
  };

  /// Returns whether these packets complete a second period of loss that a lower rate may prevent.
  bool record_delivery(std::size_t sent_count, std::size_t received_count,
                       const Conditions& conditions, TimePoint now);
  /// Returns whether the link persistently drops voice without a queue. Only voice without loss, or
  /// minutes without voice, end that, since a policer passes the little that is sent in silence.
  [[nodiscard]] bool is_lossy(TimePoint now) const { return now < lossy_end_time_; }
  /// Returns the mean over the last few periods with traffic, or 0 if those are old.
  [[nodiscard]] float get_loss_ratio(TimePoint now) const;

 private:
  /// Applies a finished period with voice to `is_lossy`.
  void judge_period(bool has_loss, TimePoint now);

  TimePoint period_start_time_ = kDistantPast;
  std::size_t sent_count_ = 0;
  std::size_t received_count_ = 0;
  float loss_ratio_ = 0;
  int lossy_period_count_ = 0;           ///< Consecutive.
  int min_rate_lossy_period_count_ = 0;  ///< Those of them at the minimum rate.
  TimePoint random_loss_end_time_ = kDistantPast;
  Duration max_queue_delay_{};  ///< In the current period.
  int drop_score_ = 0;  ///< Rises with each period of loss without a queue, and falls without loss.
  TimePoint lossy_end_time_ = kDistantPast;
};

}  // namespace roamlink
