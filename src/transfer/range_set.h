#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cassert>
#include <cstdint>

#include "wire/transfer_messages.h"

namespace roamlink {

/// A set of integers, stored as disjoint ranges that are not adjacent.
class RangeSet {
 public:
  /// Maps the end of each range to its beginning.
  using Ranges = absl::btree_map<std::uint64_t, std::uint64_t>;

  void insert(IntegerRange range) {
    if (range.begin >= range.end) return;
    auto next = ranges_.lower_bound(range.begin);
    while (next != ranges_.end() && next->second <= range.end) {
      range = {std::min(range.begin, next->second), std::max(range.end, next->first)};
      next = ranges_.erase(next);
    }
    ranges_.emplace_hint(next, range.end, range.begin);
  }

  void erase_below(std::uint64_t end) {
    ranges_.erase(ranges_.begin(), ranges_.upper_bound(end));
    if (!ranges_.empty()) ranges_.begin()->second = std::max(ranges_.begin()->second, end);
  }

  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  /// Precondition: the set is not empty.
  [[nodiscard]] IntegerRange get_first() const {
    assert(!ranges_.empty());
    return {ranges_.begin()->second, ranges_.begin()->first};
  }
  [[nodiscard]] const Ranges& get_ranges() const { return ranges_; }

 private:
  Ranges ranges_;
};

}  // namespace roamlink
