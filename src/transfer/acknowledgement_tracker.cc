#include "transfer/acknowledgement_tracker.h"

namespace roamlink {
namespace {

/// Two or more packets are acknowledged at most this often, which bounds the return traffic.
constexpr Duration kAcknowledgementInterval = 5ms;
/// This many packets are acknowledged at once, whatever the interval.
constexpr unsigned kMaxPendingCount = 64;
/// Older packets have been in several acknowledgements already.
constexpr std::uint64_t kMaxReportedPacketCount = 4096;

}  // namespace

void AcknowledgementTracker::record_packet(std::uint64_t number, TimePoint now) {
  if (pending_count_++ == 0) first_pending_time_ = now;
  if (number < latest_numbers_.end) {
    earlier_numbers_.insert({number, number + 1});
    return;
  }
  if (number > latest_numbers_.end) {
    earlier_numbers_.insert(latest_numbers_);
    latest_numbers_.begin = number;
  }
  latest_numbers_.end = number + 1;
  largest_arrival_time_ = now;
}

TimePoint AcknowledgementTracker::get_next_timeout() const {
  if (pending_count_ == 0) return kNever;
  if (pending_count_ >= kMaxPendingCount) return first_pending_time_;
  // A sender this slow has no second packet within the delay.
  const bool is_sparse = first_pending_time_ - acknowledgement_time_ > 2 * kMaxAcknowledgementDelay;
  if (pending_count_ == 1 && !is_sparse) return first_pending_time_ + kMaxAcknowledgementDelay;
  return std::max(first_pending_time_, acknowledgement_time_ + kAcknowledgementInterval);
}

PacketAcknowledgement AcknowledgementTracker::take_acknowledgement(PacketSpace space,
                                                                   TimePoint now) {
  pending_count_ = 0;
  acknowledgement_time_ = now;
  earlier_numbers_.insert(latest_numbers_);
  PacketAcknowledgement message{space, truncate_time(largest_arrival_time_),
                                static_cast<std::uint32_t>((now - largest_arrival_time_) / 1us)};
  const RangeSet::Ranges& ranges = earlier_numbers_.get_ranges();
  for (auto range = ranges.rbegin();
       range != ranges.rend() && message.ranges.size() < kMaxAcknowledgedRangeCount; ++range) {
    message.ranges.push_back({range->second, range->first});
  }
  const std::uint64_t end = latest_numbers_.end;
  earlier_numbers_.erase_below(
      std::max(message.ranges.back().begin, end - std::min(end, kMaxReportedPacketCount)));
  return message;
}

}  // namespace roamlink
