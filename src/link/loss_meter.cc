#include "link/loss_meter.h"

#include <algorithm>

namespace roamlink {
namespace {

// A period lasts until it has both this duration and this many packets.
constexpr Duration kMinPeriod = 500ms;
constexpr std::size_t kMinPeriodPacketCount = 8;
// A working radio loses less, except in one burst.
constexpr float kMaxUsualLossRatio = 0.1F;
constexpr int kMinLossyPeriodCount = 2;
// The weight of a period in the mean.
constexpr float kLossGain = 0.25F;
// How long a measurement holds, and so does the finding that loss does not follow the rate.
constexpr Duration kLossMemory = 10s;
// An outage spoils at most two periods.
constexpr int kLossyDropScore = 3;
// A queue that overflows is longer than this.
constexpr Duration kMinOverflowDelay = 30ms;
constexpr Duration kLossyMemory = 5min;

}  // namespace

bool LossMeter::record_delivery(std::size_t sent_count, std::size_t received_count,
                                const Conditions& conditions, TimePoint now) {
  if (now - period_start_time_ > kLossMemory) {
    const TimePoint lossy_end_time = lossy_end_time_;
    *this = {};
    period_start_time_ = now;
    lossy_end_time_ = lossy_end_time;
    if (is_lossy(now)) drop_score_ = kLossyDropScore;
  }
  max_queue_delay_ = std::max(max_queue_delay_, conditions.queue_delay);
  sent_count_ += sent_count;
  received_count_ += received_count;
  if (now - period_start_time_ < kMinPeriod || sent_count_ < kMinPeriodPacketCount) return false;

  const float ratio =
      std::max(0.F, 1 - static_cast<float>(received_count_) / static_cast<float>(sent_count_));
  loss_ratio_ += kLossGain * (ratio - loss_ratio_);
  period_start_time_ = now;
  sent_count_ = received_count_ = 0;
  const bool has_loss = ratio > kMaxUsualLossRatio;
  if (conditions.has_voice) judge_period(has_loss, now);
  max_queue_delay_ = {};
  lossy_period_count_ = has_loss ? lossy_period_count_ + 1 : 0;
  min_rate_lossy_period_count_ =
      has_loss && conditions.is_at_min_rate ? min_rate_lossy_period_count_ + 1 : 0;
  if (min_rate_lossy_period_count_ >= kMinLossyPeriodCount)
    random_loss_end_time_ = now + kLossMemory;
  return lossy_period_count_ >= kMinLossyPeriodCount && now >= random_loss_end_time_;
}

void LossMeter::judge_period(bool has_loss, TimePoint now) {
  if (has_loss && max_queue_delay_ < kMinOverflowDelay) {
    drop_score_ = std::min(drop_score_ + 1, kLossyDropScore);
    if (drop_score_ == kLossyDropScore) lossy_end_time_ = now + kLossyMemory;
    return;
  }
  drop_score_ = std::max(drop_score_ - 1, 0);
  if (drop_score_ == 0) lossy_end_time_ = kDistantPast;
}

float LossMeter::get_loss_ratio(TimePoint now) const {
  return now - period_start_time_ > kLossMemory ? 0 : loss_ratio_;
}

}  // namespace roamlink
