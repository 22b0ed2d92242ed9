#include "call/call_rate.h"

#include <array>
#include <cmath>
#include <utility>

#include "base/ids.h"
#include "base/random.h"
#include "link/link_allocator.h"

namespace roamlink {
namespace {

// A longer pause than any codec's frame starts a new talkspurt.
constexpr Duration kMinPause = 200ms;
// A talkspurt without pauses is tried again after this long. Earlier retries would keep the queue.
constexpr Duration kRefusalDuration = 5s;
// A sender cannot see the calls of higher priority in its queue, whose deadlines may leave far less
// slack than its own. So a low-priority talkspurt tolerates only a short queue, less by its rank.
constexpr Duration kMaxLowPriorityQueueDelay = 30ms;
constexpr Duration kLowPriorityQueueDelayRange = 20ms;
// The queue that a move or a higher bitrate has left is draining after this long at the minimum.
constexpr Duration kMinimumBitrateSettlingTime = 600ms;
// One queue refuses many low-priority talkspurts at once, which must not retry at once.
constexpr Duration kMaxRetryJitter = 3s;
// A talkspurt that has been carried for this long yields after newer ones.
constexpr Duration kEstablishedAge = 1s;
constexpr float kEstablishedFactor = 0.7F;
// For each CallPriority, the admission ratios between which its talkspurts are refused.
constexpr std::array<std::array<float, 2>, 4> kRefusalRanges{
    {{0.85F, 1}, {0.3F, 0.95F}, {0.05F, 0.3F}, {0, 0}}};
// Smaller changes raise no event.
constexpr float kMinBitrateChange = 0.25F;
constexpr float kMinOnTimeChange = 0.05F;
// Half of the distance that a truncated sequence number covers.
constexpr std::uint32_t kMaxUnreportedFrameCount = 1U << (kFrameSequenceBits - 2);

}  // namespace

bool CallRate::admit_frame(const Context& context, float share, TimePoint now) {
  const bool has_paused = now - std::exchange(frame_time_, now) >= kMinPause;
  if (has_paused || (refusal_end_time_ != kDistantPast && now >= refusal_end_time_)) {
    talkspurt_time_ = now;
    refusal_end_time_ = kDistantPast;
    rank_ = static_cast<float>(generate_random<std::uint16_t>(context.random)) / (UINT16_MAX + 1);
  }
  report_bitrate(context, share);
  settled_time_ =
      is_near_minimum(share) ? std::min(settled_time_, now + kMinimumBitrateSettlingTime) : kNever;
  if (refusal_end_time_ != kDistantPast) return false;
  const auto [low, high] = kRefusalRanges.at(to_underlying(context.options.priority));
  const float rank = now - talkspurt_time_ < kEstablishedAge ? rank_ : rank_ * kEstablishedFactor;
  const bool is_low_priority = context.options.priority == CallPriority::kLow;
  const bool exceeds_queue_limit =
      is_low_priority && now >= settled_time_ &&
      context.congestion_delay > kMaxLowPriorityQueueDelay - rank * kLowPriorityQueueDelayRange;
  return !exceeds_queue_limit && get_admission_ratio(share) >= low + rank * (high - low);
}

void CallRate::refuse_talkspurt(const Context& context, TimePoint now) {
  if (refusal_end_time_ != kDistantPast) return;
  refusal_end_time_ = now + kRefusalDuration;
  if (context.options.priority == CallPriority::kLow)
    refusal_end_time_ += std::chrono::duration_cast<Duration>(rank_ * kMaxRetryJitter);
  context.events.emplace_back(TalkspurtRefusedEvent{context.call});
}

void CallRate::set_links(std::uint32_t local_generation, LinkId remote_link) {
  const std::pair links(local_generation, remote_link);
  if (std::exchange(links_, links) == links) return;
  refusal_end_time_ = kDistantPast;
  settled_time_ = kNever;
}

bool CallRate::needs_full_sequence(std::uint64_t sequence) const {
  return static_cast<std::uint32_t>(sequence - reception_.frame_count) >= kMaxUnreportedFrameCount;
}

bool CallRate::needs_pairing(float share) const { return get_single_frame_ratio(share) <= rank_; }

void CallRate::report_bitrate(const Context& context, float share) {
  const CallOptions& options = context.options;
  is_elastic_ = options.min_bitrate < options.max_bitrate;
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
