#include "gateway/forwarding_limiter.h"

#include <utility>

namespace roamlink {
namespace {

constexpr double kIpUdpHeaderSize = 28;
// A burst is short enough for the queue that it causes not to make frames late, and holds at least
// a few of the largest datagrams.
constexpr double kBurstSeconds = 0.06;
constexpr double kMinBurstSize = 4096;
// The shares of a burst that a class must leave for the classes above it.
constexpr double kFileReserve = 0.5;
constexpr double kVoiceReserve = 0.1;
// Several times the queue that transfers aim for, and less than their retransmission timeout. An
// older datagram is dropped, since its destination's lease may have ended.
constexpr Duration kMaxQueueAge = 150ms;

// Above the 20 ms that transfers cause, and the jitter of a radio link.
constexpr Duration kMaxQueueingDelay = 35ms;
// The samples of a slower route differ by no more than this. A longer delay makes frames late
// whatever its cause, and is probably a full queue.
constexpr Duration kLevelDelayTolerance = 10ms;
constexpr Duration kMaxRouteDelay = 100ms;
constexpr double kDecreaseFactor = 0.6;
constexpr double kBudgetDecreaseFactor = 0.8;
// Longer than the refusal of a client's talkspurt, after which the overload returns.
constexpr Duration kRefusalMemory = 10s;
constexpr double kIncreaseFactor = 1.05;
constexpr double kFastIncreaseFactor = 1.25;
// A forwarded rate this far above the confirmed one is the probable cause of a new queue.
constexpr double kSurgeFactor = 2;
constexpr Duration kMinPauseDuration = 2s;
// Keeps the neighbors' checks and bindings alive.
constexpr double kMinRate = 2000;

double compute_burst_size(double rate) { return std::max(rate * kBurstSeconds, kMinBurstSize); }

}  // namespace

ForwardingLimiter::ForwardingLimiter(double max_bytes_per_second)
    : max_rate_(std::max(max_bytes_per_second, kMinRate)),
      rate_(max_rate_),
      bucket_(rate_, compute_burst_size(rate_)) {}

TimePoint ForwardingLimiter::get_admission_time(std::size_t size, double reserve,
                                                TimePoint now) const {
  return bucket_.get_available_time(
      static_cast<double>(size) + kIpUdpHeaderSize + reserve * compute_burst_size(rate_), now);
}

void ForwardingLimiter::charge_datagram(std::size_t size, TimePoint now) {
  const double cost = static_cast<double>(size) + kIpUdpHeaderSize;
  bucket_.consume(cost, now);
  admitted_byte_count_ += cost;
}

bool ForwardingLimiter::admit_datagram(TrafficClass traffic_class, std::size_t size,
                                       TimePoint now) {
  if (get_admission_time(size, traffic_class == TrafficClass::kVoice ? kVoiceReserve : 0, now) >
      now) {
    refusal_time_ = now;
    return false;
  }
  charge_datagram(size, now);
  return true;
}

bool ForwardingLimiter::queue_file_datagram(ByteView datagram, SendFunction send, TimePoint now) {
  if (static_cast<double>(queued_byte_count_) >
      std::max(rate_ * to_seconds(kMaxQueueAge), kMinBurstSize))
    return false;
  queue_.push_back({Bytes(datagram.begin(), datagram.end()), std::move(send), now + kMaxQueueAge});
  queued_byte_count_ += datagram.size();
  return true;
}

void ForwardingLimiter::send_queued_datagram(TimePoint now) {
  const QueuedDatagram& queued = queue_.front();
  queued_byte_count_ -= queued.datagram.size();
  if (now < queued.expiry_time) {
    charge_datagram(queued.datagram.size(), now);
    queued.send(queued.datagram, now);
  }
  queue_.pop_front();
}

TimePoint ForwardingLimiter::get_queued_send_time(TimePoint now) const {
  const QueuedDatagram& queued = queue_.front();
  return std::min(queued.expiry_time,
                  get_admission_time(queued.datagram.size(), kFileReserve, now));
}

double ForwardingLimiter::take_recent_rate(TimePoint now) {
  return std::exchange(admitted_byte_count_, 0) /
         to_seconds(now - std::exchange(measurement_time_, now) + 1ms);
}

bool ForwardingLimiter::is_loaded(TimePoint now) const {
  return provisional_cut_ || refusal_time_ > measurement_time_ ||
         admitted_byte_count_ > kMinBurstSize + kMinRate * to_seconds(now - measurement_time_);
}

void ForwardingLimiter::follow_budget(TimePoint decrease_time, TimePoint now) {
  if (decrease_time <= budget_decrease_time_) return;
  budget_decrease_time_ = decrease_time;
  // Queues that recur at the lowest limit are jitter, or other traffic.
  follows_budget_ &= (rate_ > kMinRate || decreases_) && rate_ < max_rate_;
  if (follows_budget_ && now - refusal_time_ < kRefusalMemory)
    set_rate(rate_ * kBudgetDecreaseFactor, now);
  const double current_rate =
      admitted_byte_count_ / std::max(to_seconds(now - measurement_time_), kBurstSeconds);
  const double surge_rate = std::min(rate_, std::max(last_rate_, current_rate));
  if (!provisional_cut_ && !decreases_ && now - decrease_time < kAdaptationInterval &&
      now - false_cut_time_ > kRefusalMemory &&
      surge_rate > kSurgeFactor * std::max(confirmed_rate_, kMinRate)) {
    provisional_cut_ = {now, rate_, surge_rate};
    set_rate(confirmed_rate_, now);
  }
}

void ForwardingLimiter::increase_rate(bool ends_pause, bool has_timely_frames, TimePoint now) {
  const Duration time_since_queue = now - budget_decrease_time_;
  if (has_timely_frames && std::min(time_since_queue, now - refusal_time_) >= kMinPauseDuration)
    max_confirmed_rate_ = std::max(max_confirmed_rate_, confirmed_rate_);
  // The capacity may have fallen for good, so each maximum is tried once.
  if (ends_pause && time_since_queue >= kMinPauseDuration)
    set_rate(std::max(rate_, kFastIncreaseFactor * std::exchange(max_confirmed_rate_, 0)), now);
  const bool is_near_capacity = rate_ * kFastIncreaseFactor > queue_rate_ * kDecreaseFactor &&
                                rate_ < queue_rate_ * kFastIncreaseFactor;
  const bool is_fast = !is_near_capacity && has_timely_frames &&
                       now - refusal_time_ <= kAdaptationInterval &&
                       time_since_queue >= 2 * kAdaptationInterval;
  set_rate(rate_ * (is_fast ? kFastIncreaseFactor : kIncreaseFactor), now);
}

void ForwardingLimiter::adapt_rate(Duration queueing_delay, bool has_timely_frames, TimePoint now) {
  const std::optional<ProvisionalCut> cut = std::exchange(provisional_cut_, std::nullopt);
  const bool ends_pause = now - measurement_time_ >= kMinPauseDuration;
  const double recent_rate = take_recent_rate(now);
  // The request that measured `queueing_delay` was sent before the interval of `recent_rate`.
  const double measured_rate = std::exchange(last_rate_, recent_rate);
  // A queue that ended although the cut refused nothing had another cause.
  if (cut &&
      (queueing_delay <= kMaxRouteDelay || (has_timely_frames && refusal_time_ < cut->time))) {
    if (queueing_delay <= kMaxQueueingDelay || has_timely_frames) false_cut_time_ = now;
    set_rate(cut->previous_rate, now);
    return;
  }
  route_delay_ = std::min(route_delay_, queueing_delay);
  const bool is_level =
      decreases_ && std::chrono::abs(queueing_delay - decreases_->delay) <= kLevelDelayTolerance;
  if (queueing_delay - route_delay_ <= kMaxQueueingDelay || (has_timely_frames && !is_level)) {
    decreases_.reset();
    confirmed_rate_ = std::min(measured_rate, recent_rate);
    increase_rate(ends_pause, has_timely_frames, now);
    return;
  }
  if (!decreases_)
    queue_rate_ = cut ? cut->surge_rate : std::max({measured_rate, recent_rate, kMinRate});
  if (!is_level) decreases_ = {cut ? cut->previous_rate : rate_, queueing_delay};
  const bool has_reached_minimum = rate_ <= kMinRate && decreases_->initial_rate > kMinRate;
  if ((!has_reached_minimum && !has_timely_frames) || queueing_delay > kMaxRouteDelay) {
    follows_budget_ = true;
    set_rate(std::min(rate_, recent_rate) * kDecreaseFactor, now);
    return;
  }
  route_delay_ = queueing_delay;
  set_rate(decreases_->initial_rate, now);
  decreases_.reset();
}

void ForwardingLimiter::restore_rate(TimePoint now) {
  decreases_.reset();
  provisional_cut_.reset();
  last_rate_ = take_recent_rate(now);
  confirmed_rate_ = 0;
  set_rate(max_rate_, now);
}

void ForwardingLimiter::set_rate(double bytes_per_second, TimePoint now) {
  rate_ = std::clamp(bytes_per_second, kMinRate, max_rate_);
  bucket_.set_limits(rate_, compute_burst_size(rate_), now);
}

}  // namespace roamlink
