#include "sim/record/violation_log.h"

#include <numeric>

namespace roamlink::sim {

void ViolationLog::add(Violation violation) {
  ++counts_[static_cast<std::size_t>(violation.check)];
  add_example(std::move(violation));
}

void ViolationLog::merge(const ViolationLog& other) {
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    counts_[index] += other.counts_[index];
  }
  for (const Violation& violation : other.examples_) add_example(violation);
}

std::uint64_t ViolationLog::get_total_count() const {
  return std::reduce(counts_.begin(), counts_.end());
}

void ViolationLog::add_example(Violation violation) {
  const auto example_count =
      static_cast<std::size_t>(std::ranges::count(examples_, violation.check, &Violation::check));
  if (example_count < kMaxExampleCount) examples_.push_back(std::move(violation));
}

}  // namespace roamlink::sim
