#include "base/ids.h"
#include "sim/world/sampler.h"
#include "sim/world/world.h"

namespace roamlink::sim {

void SharedLink::scale_rate(Direction direction, const Interval& interval, double factor) {
  RateFactors& factors = rate_factors[to_underlying(direction)];
  for (const RunTime time : {interval.start, interval.end}) {
    if (time < kEndOfTime) factors.emplace(time, std::prev(factors.upper_bound(time))->second);
  }
  for (auto step = factors.lower_bound(interval.start);
       step != factors.end() && step->first < interval.end; ++step) {
    step->second = std::clamp(step->second * factor, kMinRateFactor, kMaxRateFactor);
  }
}

double SharedLink::get_bits_per_second(Direction direction, RunTime time) const {
  return bits_per_second *
         std::prev(rate_factors[to_underlying(direction)].upper_bound(time))->second;
}

double SharedLink::get_capacity_bits(Direction direction, const Interval& interval) const {
  const RateFactors& factors = rate_factors[to_underlying(direction)];
  double bits = 0;
  for (RunTime time = std::max(interval.start, RunTime::zero()); time < interval.end;) {
    const auto next = factors.upper_bound(time);
    const RunTime end = next == factors.end() ? interval.end : std::min(next->first, interval.end);
    bits += bits_per_second * std::prev(next)->second * to_seconds(end - time);
    time = end;
  }
  return bits;
}

RunTime SharedLink::find_transmission_end(Direction direction, RunTime start, double bits) const {
  const RateFactors& factors = rate_factors[to_underlying(direction)];
  for (auto next = factors.upper_bound(start);; ++next) {
    const double rate = bits_per_second * std::prev(next)->second;
    const RunTime end = start + scale_duration(1s, bits / rate);
    if (next == factors.end() || end <= next->first) return end;
    bits -= rate * to_seconds(next->first - start);
    start = next->first;
  }
}

}  // namespace roamlink::sim
