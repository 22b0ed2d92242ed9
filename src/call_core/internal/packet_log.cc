#include "call_core/internal/packet_log.h"

#include <algorithm>

namespace roamlink::call_core {
namespace {

// Longer than the RTT of a path that meets the longest deadline in one direction.
constexpr Duration kMaxPacketAge = 2500ms;

}  // namespace

void PacketLog::record_packet(std::uint64_t number, PathId path, TimePoint now) {
  if (entries_.size() == entries_.capacity()) {
    std::erase_if(entries_,
                  [now](const Entry& old) { return now - old.send_time > kMaxPacketAge; });
  }
  const auto entry = std::ranges::lower_bound(entries_, number, {}, &Entry::number);
  if (entry != entries_.end() && entry->number == number) {
    entry->is_copied = true;
  } else {
    entries_.insert(entry, {number, now, path});
  }
}

std::span<PacketLog::Entry> PacketLog::apply_feedback(const Feedback& feedback) {
  if (entries_.empty()) return {};
  const std::int64_t largest_number =
      expand_truncated(feedback.largest_number, kFeedbackNumberBits,
                       static_cast<std::int64_t>(entries_.back().number));
  const auto get_offset = [largest_number](const Entry& entry) {
    return largest_number - static_cast<std::int64_t>(entry.number);
  };
  const auto find_arrival = [&](const Entry& entry) {
    return std::ranges::find(feedback.arrivals, get_offset(entry), &ArrivalReport::number_offset);
  };
  std::erase_if(entries_, [&](const Entry& entry) {
    return get_offset(entry) > kFeedbackWindowSize &&
           find_arrival(entry) == feedback.arrivals.end();
  });
  for (Entry& entry : entries_) {
    const std::int64_t offset = get_offset(entry);
    if (entry.fate == Fate::kArrived) entry.fate = Fate::kSettled;
    if (entry.fate == Fate::kSettled || offset < 0) continue;
    if (const auto* arrival = find_arrival(entry); arrival != feedback.arrivals.end())
      entry.age = std::chrono::duration_cast<decltype(entry.age)::value_type>(arrival->age);
    const bool has_arrived =
        entry.age || offset == 0 || (feedback.missing_mask >> (offset - 1) & 1) == 0;
    entry.fate = has_arrived ? Fate::kArrived : Fate::kMissing;
  }
  return entries_;
}

std::optional<TimePoint> PacketLog::find_send_time(std::uint64_t number) const {
  const auto entry = std::ranges::lower_bound(entries_, number, {}, &Entry::number);
  if (entry == entries_.end() || entry->number != number) return std::nullopt;
  return entry->send_time;
}

}  // namespace roamlink::call_core
