#include "voice/arrival_log.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

constexpr std::uint64_t kWindowMask = (std::uint64_t{1} << kFeedbackWindowSize) - 1;
// The sender takes the least delay of this many packets for the queue.
constexpr std::ptrdiff_t kMaxRouteSampleCount = 3;

}  // namespace

void ArrivalLog::record_packet(std::uint64_t number, bool has_frames, const Arrival& arrival,
                               TimePoint now) {
  if (number >= number_limit_) {
    const std::uint64_t skipped_count = std::min<std::uint64_t>(number - number_limit_, 31);
    const std::uint64_t skipped_mask = (std::uint64_t{1} << skipped_count) - 1;
    missing_mask_ =
        (std::uint64_t{missing_mask_} << (skipped_count + 1) | skipped_mask) & kWindowMask;
    number_limit_ = number + 1;
  } else if (const std::uint64_t bit = number_limit_ - 2 - number; bit < kFeedbackWindowSize) {
    missing_mask_ &= ~(1U << bit);
  }
  if (!has_frames) return;
  ++unreported_count_;
  const auto route_count = std::ranges::count(samples_, arrival, &Sample::arrival);
  if (route_count == kMaxRouteSampleCount) {
    samples_.erase(std::ranges::find(samples_, arrival, &Sample::arrival));
  } else if (samples_.size() == kMaxArrivalCount) {
    samples_.erase(samples_.begin());
  }
  samples_.push_back({arrival, number, now});
}

void ArrivalLog::add_reception(const ReceptionReport& report) {
  auto* const queued = std::ranges::find(receptions_, report.call, &ReceptionReport::call);
  (queued == receptions_.end() ? receptions_.emplace_back() : *queued) = report;
}

Feedback ArrivalLog::make_feedback(TimePoint now) {
  const std::uint64_t largest_number = number_limit_ - 1;
  Feedback feedback{static_cast<std::uint16_t>(largest_number), missing_mask_};
  for (const Sample& sample : samples_) {
    if (largest_number - sample.number <= UINT8_MAX && now - sample.time <= kMaxReportedAge) {
      feedback.arrivals.push_back(
          {static_cast<std::uint8_t>(largest_number - sample.number), now - sample.time});
    }
  }
  if (!receptions_.empty()) {
    feedback.reception = receptions_.front();
    receptions_.erase(receptions_.begin());
  }
  feedback.deadline_margin = deadline_margin_;
  feedback.lacks_pair_slack = std::exchange(lacks_pair_slack_, false);
  samples_.clear();
  unreported_count_ = 0;
  return feedback;
}

}  // namespace roamlink
