#pragma once

#include <cstddef>
#include <optional>

#include "base/time_util.h"

namespace roamlink {

/// Finds the largest IP packet that a path carries, without ICMP, in the manner of RFC 8899.
/// A probe is an ordinary file packet of a larger size.
class MtuSearch {
 public:
  /// Every IPv4 host accepts packets of this size.
  static constexpr std::size_t kBaseSize = 576;

  explicit MtuSearch(std::size_t max_size);

  [[nodiscard]] std::size_t get_confirmed_size() const { return confirmed_size_; }
  /// Returns the size of the next probe, unless one is in flight or the search is over.
  [[nodiscard]] std::optional<std::size_t> get_probe_size(TimePoint now);
  void handle_probe_sent() { is_probe_in_flight_ = true; }
  void handle_probe_acknowledged(std::size_t size);
  void handle_probe_lost(std::size_t size, TimePoint now);
  /// Falls back to the base size, because packets of the confirmed size may no longer pass.
  void handle_black_hole() { *this = MtuSearch(max_size_); }

 private:
  std::size_t max_size_;
  std::size_t confirmed_size_;
  std::size_t failed_size_;  ///< The smallest size known not to pass.
  unsigned loss_count_ = 0;  ///< Of the current probe size.
  bool is_probe_in_flight_ = false;
  TimePoint retry_time_ = kNever;
};

}  // namespace roamlink
