#include "link/control_pacer.h"

#include "link/knob.h"

namespace roamlink {
namespace {

// In packets per second. The replies cost the link about as much again.
constexpr double kBackgroundRate = 1.6;
constexpr double kRatePerConnection = 0.23;
// A bucket saves this many seconds of its rate, but no more than a thin link sends in a few ms.
constexpr double kBurstSeconds = 2;
constexpr double kMaxBurstCount = 24;

}  // namespace

void ControlPacer::set_connection_count(std::size_t connection_count, TimePoint now) {
  const double rate = kBackgroundRate + kRatePerConnection * static_cast<double>(connection_count);
  background_bucket_.set_limits(rate, std::min(rate * kBurstSeconds, kMaxBurstCount), now);
  recovery_bucket_.set_limits(rate * KNOB(RRATE, 1), std::min<double>(rate * KNOB(RBURST, 1.5), kMaxBurstCount), now);
}

TimePoint ControlPacer::reserve_packet(ControlClass control_class, const LinkBudget& budget,
                                       TimePoint now) {
  if (control_class == ControlClass::kRenewal) return now;
  const bool is_recovery = control_class == ControlClass::kRecovery;
  if (is_recovery && now >= budget.get_spare_time()) return now;
  const TimePoint settled_time = budget.get_restart_time() + KNOB_MS(SETTLE, 3000);
  if (!is_recovery && now < settled_time) return settled_time;
  TokenBucket& bucket = is_recovery ? recovery_bucket_ : background_bucket_;
  const double reserve = control_class == ControlClass::kExploration ? bucket.get_capacity() / 2 : 0;
  const TimePoint time = bucket.get_available_time(1 + reserve, now);
  if (time <= now) bucket.consume(1, now);
  return time;
}

}  // namespace roamlink
