#include "sim/analysis/summary.h"

#include <cmath>

namespace roamlink::sim {

void Distribution::sort() { std::ranges::stable_sort(samples_, {}, &Sample::value); }

double Distribution::get_percentile(double share) const {
  const auto rank =
      static_cast<std::size_t>(std::ceil(share * static_cast<double>(samples_.size())));
  return samples_[std::clamp<std::size_t>(rank, 1, samples_.size()) - 1].value;
}

}  // namespace roamlink::sim
