#include "sim/world/link_conditions.h"

#include <cmath>

#include "sim/world/sampler.h"

namespace roamlink::sim {
namespace {

constexpr Duration kTailJitterInterval = 10ms;

}  // namespace

LinkConditions::LinkConditions(const World& world, Index phone, LinkId link, Direction direction,
                               const LinkProfile& profile)
    : seed_(world.seed),
      link_key_(get_link_key(phone, link)),
      direction_(direction),
      profile_(profile) {}

LinkConditions::LinkConditions(const World& world, Index phone, LinkId link, Direction direction,
                               RunTime time)
    : LinkConditions(
          world, phone, link, direction,
          world.get_profile(world.phones[phone].links[to_underlying(link)].get_epoch(time))) {}

const DeliveryTrace* LinkConditions::get_trace() const {
  return (direction_ == Direction::kUplink ? profile_.uplink_trace : profile_.downlink_trace).get();
}

Duration LinkConditions::get_trace_offset() const {
  return Sampler(derive_seed(seed_, SeedPurpose::kTraceOffsets, link_key_))
      .draw(profile_.trace_offset);
}

double LinkConditions::get_line_bits_per_second() const {
  const bool has_uplink_rate = direction_ == Direction::kUplink && profile_.uplink_rate_mbit_s;
  return (has_uplink_rate ? *profile_.uplink_rate_mbit_s : profile_.rate_mbit_s) * 1e6;
}

double LinkConditions::get_capacity_bits(const Interval& interval) const {
  const double seconds = to_seconds(interval.get_length());
  double bits = get_line_bits_per_second() * seconds;
  if (const DeliveryTrace* trace = get_trace()) {
    const Duration offset = get_trace_offset();
    bits = 8.0 * static_cast<double>(trace->count_bytes_before(interval.end + offset) -
                                     trace->count_bytes_before(interval.start + offset));
  }
  return profile_.policer_mbit_s > 0 ? std::min(bits, profile_.policer_mbit_s * 1e6 * seconds)
                                     : bits;
}

RunTime LinkConditions::find_release_time(RunTime time) const {
  return skip_stall(skip_tail_jitter(time));
}

Duration LinkConditions::get_traced_delay(RunTime time) const {
  return profile_.delay_trace ? profile_.delay_trace->get_delay(time + get_trace_offset())
                              : Duration::zero();
}

Duration LinkConditions::find_idle_delay(RunTime time) const {
  RunTime release_time = time;
  if (const DeliveryTrace* trace = get_trace()) {
    const Duration offset = get_trace_offset();
    release_time = trace->find_delivery_time(trace->count_bytes_before(time + offset)) - offset;
  }
  release_time = find_release_time(release_time);
  return release_time + get_traced_delay(release_time) - time;
}

// Each interval has one stall, in both directions.
RunTime LinkConditions::skip_stall(RunTime time) const {
  if (profile_.max_stall == Duration::zero()) return time;
  const auto slot = time / profile_.stall_interval;
  Sampler sampler(derive_seed(seed_, SeedPurpose::kStalls, link_key_) +
                  static_cast<std::uint64_t>(slot));
  const Duration length = sampler.draw(TimeRange{{}, profile_.max_stall});
  const RunTime start = slot * profile_.stall_interval +
                        sampler.draw(TimeRange{{}, profile_.stall_interval - length});
  return Interval{start, start + length}.contains(time) ? start + length : time;
}

// Each interval starts a hold whose length has a Lomax distribution. A draw for each datagram would
// instead make the delay grow with the packet rate, since a link keeps the order.
RunTime LinkConditions::skip_tail_jitter(RunTime time) const {
  if (profile_.tail_jitter == Duration::zero()) return time;
  const std::uint64_t seed =
      derive_seed(seed_, SeedPurpose::kTailJitter, 2 * link_key_ + to_underlying(direction_));
  const double max_factor = to_seconds(profile_.max_tail_jitter) / to_seconds(profile_.tail_jitter);
  RunTime release_time = time;
  for (auto slot = time / kTailJitterInterval;
       slot >= 0 && slot * kTailJitterInterval + profile_.max_tail_jitter > time; --slot) {
    const double survival = 1 - to_unit_interval(mix_bits(seed + static_cast<std::uint64_t>(slot)));
    const double factor = std::pow(survival, -1 / profile_.tail_jitter_shape) - 1;
    const Duration length = scale_duration(profile_.tail_jitter, std::min(factor, max_factor));
    release_time = std::max(release_time, slot * kTailJitterInterval + length);
  }
  return release_time;
}

}  // namespace roamlink::sim
