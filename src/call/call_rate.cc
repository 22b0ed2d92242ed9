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

std::uint64_t CallRate::handle_report(CallId call, const ReceptionReport& report,
                                      EventQueue& events) {
  if (report.frame_count <= reception_.frame_count ||
      report.on_time_count < reception_.on_time_count) {
    return 0;
  }
  const std::uint64_t on_time_count = report.on_time_count - reception_.on_time_count;
  const float ratio = std::min(static_cast<float>(on_time_count) /
                                   static_cast<float>(report.frame_count - reception_.frame_count),
                               1.F);
  reception_ = report;
  if (std::abs(ratio - reported_on_time_ratio_) >= kMinOnTimeChange) {
    reported_on_time_ratio_ = ratio;
    events.emplace_back(ReceptionReportEvent{call, ratio});
  }
  return on_time_count;
}

}  // namespace roamlink
