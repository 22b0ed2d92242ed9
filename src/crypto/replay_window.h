#pragma once

#include <algorithm>
#include <bitset>
#include <cassert>
#include <cstddef>
#include <cstdint>

namespace roamlink {

/// Accepts each sequence number at most once, and tolerates reordering by less than `kSize`.
class ReplayWindow {
 public:
  /// One second of reordering at 1,000 packets per second.
  static constexpr std::size_t kSize = 1024;

  /// Returns whether `number` is neither recorded nor too old to tell.
  [[nodiscard]] bool is_fresh(std::uint64_t number) const {
    return number >= next_expected_ ||
           (next_expected_ - number <= kSize && !recorded_[number % kSize]);
  }

  /// Preconditions: `is_fresh(number)`, `number` < UINT64_MAX, and its packet was authenticated.
  void record_number(std::uint64_t number) {
    assert(is_fresh(number) && number < UINT64_MAX);
    if (number >= next_expected_) {
      const std::uint64_t skipped_count = std::min<std::uint64_t>(number - next_expected_, kSize);
      for (std::uint64_t offset = 0; offset < skipped_count; ++offset) {
        recorded_[(next_expected_ + offset) % kSize] = false;
      }
      next_expected_ = number + 1;
    }
    recorded_[number % kSize] = true;
  }

  /// Returns the highest recorded number plus 1, or 0 if none is recorded.
  [[nodiscard]] std::uint64_t get_next_expected() const { return next_expected_; }

 private:
  std::uint64_t next_expected_ = 0;
  std::bitset<kSize> recorded_;
};

}  // namespace roamlink
