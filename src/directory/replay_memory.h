#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/token_bucket.h"
#include "roamlink/environment.h"

namespace roamlink {

/// Remembers the last values of a kind of datagram, also across a restart, to recognize replays.
/// A lookup takes linear time.
class ReplayMemory {
 public:
  /// Loads the values under `cache_key`; a malformed entry counts as empty. `cache` and `cache_key`
  /// must outlive this object.
  ReplayMemory(StateCache& cache, std::string_view cache_key, std::size_t capacity);

  [[nodiscard]] bool contains_value(std::uint64_t value) const;
  /// Returns whether `value` was added before the last restart.
  [[nodiscard]] bool contains_loaded_value(std::uint64_t value) const;
  /// Evicts the oldest value if there are `capacity` values.
  void add_value(std::uint64_t value);
  void store_values();
  /// Stores unstored values unless that exceeds a rate of writes that suits flash memory.
  void store_values_within_budget(TimePoint now);

 private:
  StateCache& cache_;
  std::string_view cache_key_;
  std::size_t capacity_;
  std::vector<std::uint64_t> values_;  ///< Oldest first.
  std::size_t loaded_count_ = 0;       ///< Of the first of `values_`.
  bool has_unstored_values_ = false;
  TokenBucket write_budget_;
};

}  // namespace roamlink
