#include "sim/analysis/summary.h"

#include <cassert>
#include <cmath>

namespace roamlink::sim {

void Distribution::sort() { std::ranges::stable_sort(samples_, {}, &Sample::value); }

double Distribution::get_percentile(double share) const {
  assert(!samples_.empty() && share > 0 && share <= 1);
  const auto rank =
      static_cast<std::size_t>(std::ceil(share * static_cast<double>(samples_.size())));
  return samples_[std::clamp<std::size_t>(rank, 1, samples_.size()) - 1].value;
}

double Distribution::get_mean() const {
  assert(!samples_.empty());
  double sum = 0;
  for (const Sample& sample : samples_) sum += sample.value;
  return sum / static_cast<double>(samples_.size());
}

std::optional<double> Summary::find_ratio(std::string_view name) const {
  const auto entry = ratios.find(name);
  if (entry == ratios.end() || entry->second.denominator <= 0) return std::nullopt;
  return entry->second.numerator / entry->second.denominator;
}

void Summary::merge(const Summary& other) {
  for (const auto& [name, other_distribution] : other.distributions) {
    Distribution& distribution = distributions[name];
    for (Sample sample : other_distribution.get_samples()) {
      sample.run += run_count;
      distribution.add(sample);
    }
    distribution.sort();
  }
  for (const auto& [name, ratio] : other.ratios) ratios[name].add(ratio);
  for (const auto& [name, count] : other.stream_counts) stream_counts[name] += count;
  for (const auto& [name, count] : other.counts) counts[name] += count;
  add_counts(sent_bytes, other.sent_bytes);
  add_counts(drop_counts, other.drop_counts);
  violations.merge(other.violations);
  run_count += other.run_count;
}

}  // namespace roamlink::sim
