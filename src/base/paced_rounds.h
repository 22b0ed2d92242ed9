#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/token_bucket.h"

namespace roamlink {

/// Yields each recipient of an unacknowledged notice several times, at a limited rate.
template <typename Recipient>
class PacedRounds {
 public:
  /// Rounds that are in progress begin again, with `recipients` added.
  void start_rounds(const std::vector<Recipient>& recipients, TimePoint now) {
    recipients_.insert(recipients_.end(), recipients.begin(), recipients.end());
    position_ = 0;
    round_time_ = now;
  }

  /// Returns the next recipient that is due.
  [[nodiscard]] std::optional<Recipient> poll_recipient(TimePoint now) {
    if (!is_active() || now < round_time_ || !budget_.try_consume(1, now)) return std::nullopt;
    const Recipient recipient = recipients_[position_++ % recipients_.size()];
    if (position_ % recipients_.size() == 0) round_time_ = now + kRoundGap;
    if (position_ == kRoundCount * recipients_.size()) recipients_ = std::vector<Recipient>();
    return recipient;
  }

  [[nodiscard]] bool is_active() const { return !recipients_.empty(); }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return is_active() ? budget_.get_available_time(kBatchSize, round_time_) : kNever;
  }

 private:
  /// At 1% loss, one recipient in a million gets none.
  static constexpr std::size_t kRoundCount = 3;
  /// Longer than a burst of loss, and than the wake-up of an idle cellular radio.
  static constexpr Duration kRoundGap = 300ms;
  /// The requests that the notices cause take about a tenth of a server's capacity.
  static constexpr double kNoticesPerSecond = 5000;
  static constexpr double kBatchSize = 25;

  std::vector<Recipient> recipients_;
  std::size_t position_ = 0;  ///< Counts over all rounds.
  TimePoint round_time_;
  TokenBucket budget_{kNoticesPerSecond, 2 * kBatchSize};
};

}  // namespace roamlink
