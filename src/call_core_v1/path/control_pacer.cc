#include "path/control_pacer.h"

#include <algorithm>

namespace roamlink {
namespace {

// In packets per second. The replies cost the link about as much again.
constexpr double kBaseRate = 1.6;
constexpr double kRatePerConnection = 0.23;
// A bucket saves this many seconds of its rate, but no more than a thin link sends in a few ms.
constexpr double kBurstSeconds = 2;
constexpr double kMaxBurstCount = 24;
// The tokens of this time are kept for a waiter whose timer is late.
constexpr Duration kTimerTolerance = 4ms;
// Until the deferred upkeep and exploration after a move are done.
constexpr Duration kMoveDuration = 12s;

}  // namespace

void ControlPacer::set_connection_count(std::size_t connection_count, TimePoint now) {
  const double rate = kBaseRate + kRatePerConnection * static_cast<double>(connection_count);
  bucket_.set_limits(rate, std::min(rate * kBurstSeconds, kMaxBurstCount), now);
  move_bucket_.set_limits(rate, std::max(1.0, rate * to_seconds(kTimerTolerance)), now);
  token_interval_ = std::chrono::ceil<Duration>(std::chrono::duration<double>(1 / rate));
}

TimePoint ControlPacer::reserve_packet(ControlClass control_class, const LinkBudget& budget,
                                       TimePoint now) {
  if (control_class == ControlClass::kUrgent) return now;
  if (control_class != ControlClass::kOverdue && now < budget.get_settled_time())
    return budget.get_settled_time();
  const double reserve =
      control_class == ControlClass::kExploration ? bucket_.get_capacity() / 2 : 0;
  const bool has_moved = now < budget.get_restart_time() + kMoveDuration;
  const TimePoint time = std::max(bucket_.get_available_time(1 + reserve, now),
                                  has_moved ? move_bucket_.get_available_time(1, now) : now);
  if (time > now) return time;
  bucket_.consume(1, now);
  if (has_moved) move_bucket_.consume(1, now);
  return time;
}

TimePoint ControlPacer::add_waiter(DeviceId peer, ControlClass control_class, TimePoint token_time,
                                   TimePoint now) {
  return waiters_.at(to_underlying(control_class) - to_underlying(ControlClass::kOverdue))
      .add_waiter(peer, token_time, token_interval_, now);
}

}  // namespace roamlink
