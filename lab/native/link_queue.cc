#include "lab/native/link_queue.h"

#include <algorithm>

namespace roamlink::lab {
namespace {

Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

}  // namespace

void LinkQueue::set_conditions(const LinkConditions& conditions) {
  if (conditions.loss_ratio != conditions_.loss_ratio ||
      conditions.loss_burst_ms != conditions_.loss_burst_ms) {
    loss_end_.reset();
  }
  conditions_ = conditions;
}

std::optional<TimePoint> LinkQueue::schedule_packet(std::size_t size, bool is_udp, TimePoint now) {
  if (conditions_.is_failed || size > conditions_.mtu || (is_udp && conditions_.is_udp_blocked)) {
    return std::nullopt;
  }
  const double entry_time = to_seconds(now);
  if (conditions_.rate_mbit_s > 0) {
    if (transmission_end_ - now > from_milliseconds(conditions_.queue_ms)) {
      return std::nullopt;
    }
    const double bits_per_ms = conditions_.rate_mbit_s * 1000;
    transmission_end_ = std::max(transmission_end_, now) +
                        from_milliseconds(static_cast<double>(size) * 8 / bits_per_ms);
    now = transmission_end_;
  }
  // A lost packet has used its transmission time, as on a radio.
  if (draw_loss(now)) {
    losses_ = {losses_ ? losses_->start_time : entry_time, entry_time};
    return std::nullopt;
  }
  const double delay_ms = conditions_.delay_ms + draw_uniform(conditions_.jitter_ms);
  last_departure_ = std::max(last_departure_, now + from_milliseconds(delay_ms));
  return last_departure_;
}

bool LinkQueue::draw_loss(TimePoint now) {
  const double loss_ratio = conditions_.loss_ratio;
  if (loss_ratio == 0 || conditions_.loss_burst_ms == 0) {
    return draw_uniform(1) < loss_ratio;
  }
  // Loss periods are in time, not in packets, so a second copy sent at once is lost as well.
  const double mean_interval_ms = conditions_.loss_burst_ms / 2 * (1 - loss_ratio) / loss_ratio;
  std::exponential_distribution<double> interval_ms(1 / mean_interval_ms);
  while (!loss_end_ || *loss_end_ <= now) {
    loss_start_ = loss_end_.value_or(now) + from_milliseconds(interval_ms(random_));
    loss_end_ = loss_start_ + from_milliseconds(draw_uniform(conditions_.loss_burst_ms));
  }
  return now >= loss_start_;
}

double LinkQueue::draw_uniform(double upper_bound) {
  return std::uniform_real_distribution<double>(0, 1)(random_) * upper_bound;
}

}  // namespace roamlink::lab
