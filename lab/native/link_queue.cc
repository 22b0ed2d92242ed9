#include "lab/native/link_queue.h"

#include <algorithm>

namespace roamlink::lab {
namespace {

Duration from_milliseconds(double milliseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(milliseconds));
}

template <typename Trace>
std::optional<Trace> load_trace(const std::string& path) {
  return path.empty() ? std::nullopt : std::optional(Trace(sim::read_trace_file(path)));
}

}  // namespace

void LinkQueue::set_conditions(const LinkConditions& conditions) {
  if (conditions.loss_ratio != conditions_.loss_ratio ||
      conditions.loss_burst_ms != conditions_.loss_burst_ms) {
    loss_end_.reset();
  }
  if (conditions.delivery_trace != conditions_.delivery_trace ||
      conditions.trace_start_time != conditions_.trace_start_time) {
    delivery_trace_ = load_trace<sim::DeliveryTrace>(conditions.delivery_trace);
    trace_queue_ = {};
  }
  if (conditions.delay_trace != conditions_.delay_trace) {
    delay_trace_ = load_trace<sim::DelayTrace>(conditions.delay_trace);
  }
  conditions_ = conditions;
}

std::optional<TimePoint> LinkQueue::schedule_packet(std::size_t size, bool is_udp, TimePoint now) {
  if (conditions_.is_failed || size > conditions_.mtu || (is_udp && conditions_.is_udp_blocked)) {
    return std::nullopt;
  }
  const std::optional<TimePoint> send_time = transmit_packet(size, now);
  if (!send_time) {
    return std::nullopt;
  }
  // A lost packet has used its transmission time, as on a radio.
  if (draw_loss(*send_time)) {
    losses_ = {losses_ ? losses_->start_time : to_seconds(now), to_seconds(now)};
    return std::nullopt;
  }
  Duration delay = from_milliseconds(conditions_.delay_ms + draw_uniform(conditions_.jitter_ms));
  if (delay_trace_) {
    delay += delay_trace_->get_delay(get_trace_time(*send_time));
  }
  last_departure_ = std::max(last_departure_, *send_time + delay);
  return last_departure_;
}

std::optional<TimePoint> LinkQueue::transmit_packet(std::size_t size, TimePoint now) {
  const Duration queue_limit = from_milliseconds(conditions_.queue_ms);
  if (delivery_trace_) {
    const Duration time = get_trace_time(now);
    const auto end = trace_queue_.enqueue_packet(*delivery_trace_, size, queue_limit, time);
    return end ? std::optional(now + (*end - time)) : std::nullopt;
  }
  if (conditions_.rate_mbit_s == 0) {
    return now;
  }
  if (transmission_end_ - now > queue_limit) {
    return std::nullopt;
  }
  const double bits_per_ms = conditions_.rate_mbit_s * 1000;
  transmission_end_ = std::max(transmission_end_, now) +
                      from_milliseconds(static_cast<double>(size) * 8 / bits_per_ms);
  return transmission_end_;
}

Duration LinkQueue::get_trace_time(TimePoint time) const {
  const TimePoint start(from_milliseconds(conditions_.trace_start_time * 1000));
  return std::max(time, start) - start;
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
