#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace roamlink {

/// Remembers the last `kCapacity` values, to recognize replays. A lookup takes linear time.
template <typename Value, std::size_t kCapacity>
class RecentValues {
 public:
  [[nodiscard]] bool contains_value(Value value) const {
    return std::ranges::find(values_, value) != values_.end();
  }

  void add_value(Value value) {
    if (values_.size() < kCapacity) {
      values_.push_back(value);
    } else {
      values_[oldest_index_] = value;
      oldest_index_ = (oldest_index_ + 1) % kCapacity;
    }
  }

 private:
  std::vector<Value> values_;
  std::size_t oldest_index_ = 0;
};

}  // namespace roamlink
