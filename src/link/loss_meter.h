#pragma once
#include <cstddef>

#include "base/time_util.h"

namespace roamlink {

/// Measures the loss of a link, and tells a policer, which drops by rate, from random loss.
class LossMeter {
 public:
  /// Returns whether these packets complete a second period of loss that a lower rate may prevent.
  /// `is_at_min_rate` says that the sender cannot lower its rate.
  bool record_delivery(std::size_t sent_count, std::size_t received_count, bool is_at_min_rate,
                       TimePoint now);
  /// Returns the mean over the last few periods with traffic, or 0 if those are old.
  [[nodiscard]] float get_loss_ratio(TimePoint now) const;

 private:
  TimePoint period_start_time_ = kDistantPast;
  std::size_t sent_count_ = 0;
  std::size_t received_count_ = 0;
  float loss_ratio_ = 0;
  int lossy_period_count_ = 0;           ///< Consecutive.
  int min_rate_lossy_period_count_ = 0;  ///< Those of them at the minimum rate.
  TimePoint random_loss_end_time_ = kDistantPast;
};

}  // namespace roamlink
