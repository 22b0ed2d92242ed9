#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/record/violation_log.h"

namespace roamlink::sim {

/// One measured value, with what is needed to trace it.
struct Sample {
  double value = 0;
  Index sender = kNoIndex;
  Index receiver = kNoIndex;
  RunTime time{};               ///< When the measured interval began.
  bool is_lower_bound = false;  ///< The observation ended before the awaited event.
};

class Distribution {
 public:
  void add(const Sample& sample) { samples_.push_back(sample); }
  void sort();

  [[nodiscard]] std::size_t get_count() const { return samples_.size(); }
  /// The nearest-rank percentile. Precondition: sorted and not empty; 0 < `share` <= 1.
  [[nodiscard]] double get_percentile(double share) const;
  /// In ascending order of value once sorted.
  [[nodiscard]] const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  std::vector<Sample> samples_;
};

/// The metrics and verdicts of one run, by the names that docs/simulator.md defines.
struct Summary {
  std::map<std::string, Distribution, std::less<>> distributions;
  std::map<std::string, double, std::less<>> scalars;  ///< Absent if undefined in this run.
  std::map<std::string, std::uint64_t, std::less<>> stream_counts;
  std::map<std::string, std::uint64_t, std::less<>> counts;
  ViolationLog violations;

  void set_ratio(const std::string& name, double numerator, double denominator) {
    if (denominator > 0) scalars[name] = numerator / denominator;
  }
};

}  // namespace roamlink::sim
