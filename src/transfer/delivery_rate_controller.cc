#include "transfer/delivery_rate_controller.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr double kStartupGain = 2;
constexpr std::array kCycleGains{0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.25};
/// Startup ends after this many rounds in which the rate grew by less than the factor.
constexpr unsigned kMaxFlatRoundCount = 3;
constexpr double kMinStartupGrowth = 1.25;
constexpr double kQueueTarget = 0.020;
/// A shorter round has too few acknowledgements.
constexpr Duration kMinRoundTime = 20ms;
/// Loss up to this ratio is taken as random, and the pacing rate makes up for it.
constexpr double kMaxRandomLossRatio = 0.1;

}  // namespace

DeliveryRateController::DeliveryRateController(double initial_rate, double rtt, TimePoint now)
    : round_rates_{initial_rate / kStartupGain}, round_time_(now), min_rtt_(rtt) {}

void DeliveryRateController::handle_acknowledgement(const AcknowledgementSample& sample,
                                                    QueueDelayEstimator& /*queue*/) {
  min_rtt_ = sample.min_rtt;
  const double rate = sample.is_application_limited
                          ? std::max(sample.delivery_rate, get_bottleneck_rate())
                          : sample.delivery_rate;
  if (sample.send_time >= round_time_ && sample.now - round_time_ >= kMinRoundTime) {
    start_round(sample.now);
  }
  round_rates_.at(round_index_) = std::max(round_rates_.at(round_index_), rate);
}

void DeliveryRateController::start_round(TimePoint now) {
  const double rate = get_bottleneck_rate();
  round_time_ = now;
  round_index_ = (round_index_ + 1) % kCycleLength;
  if (is_starting_ && rate >= startup_rate_ * kMinStartupGrowth) {
    startup_rate_ = rate;
    flat_round_count_ = 0;
  } else if (is_starting_ && ++flat_round_count_ == kMaxFlatRoundCount) {
    is_starting_ = false;
    round_rates_.fill(rate);
    round_index_ = 0;
  }
  round_rates_.at(round_index_) = 0;
}

void DeliveryRateController::handle_loss_interval(const LossInterval& interval, TimePoint /*now*/) {
  const double loss_ratio = interval.lost_count / interval.packet_count;
  loss_ratio_ = loss_ratio <= kMaxRandomLossRatio ? loss_ratio : 0;
}

void DeliveryRateController::handle_restart(TimePoint now) {
  *this = DeliveryRateController(get_bottleneck_rate() / 2, min_rtt_, now);
}

double DeliveryRateController::get_bottleneck_rate() const {
  return std::max(std::ranges::max(round_rates_), kMinFileRate);
}

double DeliveryRateController::get_pacing_rate() const {
  const double gain = is_starting_ ? kStartupGain : kCycleGains.at(round_index_);
  return gain * get_bottleneck_rate() / (1 - loss_ratio_);
}

double DeliveryRateController::get_window() const {
  const double gain = is_starting_ ? kStartupGain : 1;
  return gain * get_bottleneck_rate() * (min_rtt_ + kQueueTarget) / (1 - loss_ratio_);
}

}  // namespace roamlink
