#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// One measured value, with what is needed to trace it.
struct Sample {
  double value = 0;
  Index sender = kNoIndex;
  Index receiver = kNoIndex;
  RunTime time{};               ///< When the measured interval began.
  bool is_lower_bound = false;  ///< The observation ended before the awaited event.
  std::uint32_t run = 0;        ///< Counts the summaries that were merged before this sample's.
};

class Distribution {
 public:
  void add(const Sample& sample) { samples_.push_back(sample); }
  void sort();

  [[nodiscard]] std::size_t get_count() const { return samples_.size(); }
  /// The nearest-rank percentile. Precondition: sorted and not empty; 0 < `share` <= 1.
  [[nodiscard]] double get_percentile(double share) const;
  /// Precondition: not empty.
  [[nodiscard]] double get_mean() const;
  /// In ascending order of value once sorted.
  [[nodiscard]] const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  std::vector<Sample> samples_;
};

struct Ratio {
  double numerator = 0;
  double denominator = 0;

  void add(const Ratio& other) {
    numerator += other.numerator;
    denominator += other.denominator;
  }
};

inline constexpr std::array<std::string_view, 4> kPhaseNames = {"warm_up", "steady", "fault",
                                                                "after"};

/// The metrics and verdicts of one or more runs, by the names that docs/simulator.md defines.
struct Summary {
  std::uint32_t run_count = 0;
  std::map<std::string, Distribution, std::less<>> distributions;
  std::map<std::string, Ratio, std::less<>> ratios;
  std::map<std::string, std::uint64_t, std::less<>> stream_counts;
  std::map<std::string, std::uint64_t, std::less<>> counts;
  std::array<ClassBytes, kPhaseNames.size()> sent_bytes{};
  DropCounts drop_counts{};
  ViolationLog violations;

  void set_ratio(const std::string& name, double numerator, double denominator) {
    ratios[name] = {numerator, denominator};
  }
  /// Returns nothing if the ratio is undefined in these runs.
  [[nodiscard]] std::optional<double> find_ratio(std::string_view name) const;
  /// Pools the samples and counts of `other` with these.
  void merge(const Summary& other);
};

/// Adds each count of `source` to that of `target`.
template <std::size_t RowCount>
void add_counts(std::array<ClassBytes, RowCount>& target,
                const std::array<ClassBytes, RowCount>& source) {
  for (std::size_t row = 0; row < RowCount; ++row) {
    std::ranges::transform(target[row], source[row], target[row].begin(), std::plus<>());
  }
}

}  // namespace roamlink::sim
