#include "call/call_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "link/link_allocator.h"

namespace roamlink {
namespace {

// Smaller changes raise no event.
constexpr float kMinBitrateChange = 0.25F;
constexpr float kMinOnTimeChange = 0.05F;
// A listener on a crowded link reports every 2 s.
constexpr Duration kReportTimeout = 2300ms;
// The loss of fewer frames at the end of a talkspurt does not show that the peer hears nothing.
constexpr std::int32_t kMinRequestedFrameCount = 25;
// Half of the distance that a truncated sequence number covers.
constexpr std::uint32_t kMaxUnreportedFrameCount = 1U << (kFrameSequenceBits - 2);

}  // namespace

void CallRate::report_refusal(const Context& context) {
  if (!std::exchange(is_refused_, true))
    context.events.emplace_back(TalkspurtRefusedEvent{context.call});
}

bool CallRate::needs_full_sequence(std::uint64_t sequence) const {
  return static_cast<std::uint32_t>(sequence - reception_.frame_count) >= kMaxUnreportedFrameCount;
}

void CallRate::report_bitrate(const Context& context, float share) {
  const CallOptions& options = context.options;
  const std::uint32_t bitrate = allocate_bitrate(share, options.min_bitrate, options.max_bitrate);
  if (reported_bitrate_ == 0) reported_bitrate_ = options.max_bitrate;
  if (bitrate == reported_bitrate_) return;
  const float change = static_cast<float>(bitrate) / static_cast<float>(reported_bitrate_) - 1;
  if (std::abs(change) < kMinBitrateChange && bitrate != options.min_bitrate &&
      bitrate != options.max_bitrate) {
    return;
  }
  reported_bitrate_ = bitrate;
  context.events.emplace_back(TargetBitrateEvent{context.call, bitrate});
}

void CallRate::record_sent_frame(std::uint64_t sequence, Duration deadline, TimePoint now) {
  sent_count_ = static_cast<std::uint32_t>(sequence + 1);
  report_timeout_ = kReportTimeout + deadline;
  request_time_ = std::min(request_time_, now + report_timeout_);
}

TimePoint CallRate::get_request_time() const {
  const auto unjudged_count = static_cast<std::int32_t>(sent_count_ - judged_count_);
  return unjudged_count >= kMinRequestedFrameCount ? request_time_ : kNever;
}

std::uint64_t CallRate::handle_report(CallId call, const ReceptionReport& report,
                                      EventQueue& events, TimePoint now) {
  if (report.frame_count < reception_.frame_count ||
      report.on_time_count < reception_.on_time_count) {
    return 0;
  }
  const bool has_new_frames = report.frame_count > judged_count_;
  if (!has_new_frames && now < get_request_time()) return 0;
  const std::uint64_t on_time_count = report.on_time_count - reception_.on_time_count;
  const std::uint32_t frame_count = has_new_frames ? report.frame_count : sent_count_;
  const float ratio = std::min(
      static_cast<float>(on_time_count) / static_cast<float>(frame_count - judged_count_), 1.F);
  reception_ = report;
  judged_count_ = frame_count;
  request_time_ = judged_count_ == sent_count_ ? kNever : now + report_timeout_;
  if (std::abs(ratio - reported_on_time_ratio_) >= kMinOnTimeChange) {
    reported_on_time_ratio_ = ratio;
    events.emplace_back(ReceptionReportEvent{call, ratio});
  }
  return on_time_count;
}

}  // namespace roamlink
