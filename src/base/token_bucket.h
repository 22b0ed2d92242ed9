#pragma once

#include <algorithm>
#include <cassert>

#include "base/time_util.h"

namespace roamlink {

/// Limits a long-term rate while allowing bursts. Starts full.
class TokenBucket {
 public:
  /// Precondition: `tokens_per_second` > 0.
  TokenBucket(double tokens_per_second, double capacity)
      : tokens_per_second_(tokens_per_second), capacity_(capacity), tokens_(capacity) {
    assert(tokens_per_second > 0);
  }

  [[nodiscard]] double get_capacity() const { return capacity_; }

  void set_limits(double tokens_per_second, double capacity, TimePoint now) {
    refill(now);
    tokens_per_second_ = tokens_per_second;
    capacity_ = capacity;
  }

  [[nodiscard]] bool try_consume(double amount, TimePoint now) {
    refill(now);
    if (tokens_ < amount) return false;
    tokens_ -= amount;
    return true;
  }

  /// Consumes `amount` even if that leaves a debt, which is limited to the capacity.
  void consume(double amount, TimePoint now) {
    refill(now);
    tokens_ = std::max(tokens_ - amount, -capacity_);
  }

  /// Adds `amount` tokens, up to the capacity.
  void add_tokens(double amount) { tokens_ = std::min(tokens_ + amount, capacity_); }

  /// Returns the earliest time, not before `now`, at which `amount` tokens are available.
  [[nodiscard]] TimePoint get_available_time(double amount, TimePoint now) const {
    if (tokens_ >= amount) return now;
    const std::chrono::duration<double> delay((amount - tokens_) / tokens_per_second_);
    return std::max(now, refill_time_ + std::chrono::ceil<Duration>(delay) + 1us);
  }

 private:
  void refill(TimePoint now) {
    tokens_ = std::min(capacity_, tokens_ + to_seconds(now - refill_time_) * tokens_per_second_);
    refill_time_ = now;
  }

  double tokens_per_second_;
  double capacity_;
  double tokens_;
  TimePoint refill_time_ = kDistantPast;
};

}  // namespace roamlink
