#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time_util.h"

namespace roamlink {

/// How long media to one destination may go unanswered (P1), unless its path is slow.
inline constexpr Duration kUnansweredMediaLimit = 300ms;
/// Media has left all queues after this long, so a later answer shows that none of it went astray.
inline constexpr Duration kMaxDeliveryDelay = 1s;
/// Twice the longest one-way delay with which a frame meets the default deadline. A path with a
/// longer RTT is *slow*.
inline constexpr Duration kMaxVoiceRtt = 220ms;

/// What may extend `kUnansweredMediaLimit`.
enum class LimitExtension : std::uint8_t {
  kNone,        ///< For frames with the default deadline.
  kBaseRtt,     ///< For files, whose own queue must not extend it.
  kCurrentRtt,  ///< For frames with a longer deadline: also the RTT of the latest answers.
};

/// The RTTs from which the limit for unanswered media follows. A past delay must not extend that
/// limit, and a present one must. So the *base RTT* falls with one sample and rises only after
/// `kRiseDuration` of slow ones, and the *current RTT* counts only while delayed samples keep
/// arriving.
class LeaseRtt {
 public:
  static constexpr Duration kRiseDuration = 10s;
  /// Sparse samples may each have met a different delay spike.
  static constexpr std::uint8_t kMinRiseSampleCount = 3;

  /// The first sample sets the base RTT, unless `set_base_rtt` has.
  void add_sample(Duration rtt, TimePoint now) {
    rtt = std::max(rtt, Duration{1});
    const bool continues_delay =
        delay_time_ != kNever && rtt > kMinDelayedRtt && now - sample_time_ <= kMaxSampleInterval;
    current_ = continues_delay ? (3 * current_ + rtt) / 4 : rtt;
    if (!continues_delay) delay_time_ = rtt > kMinDelayedRtt ? now : kNever;
    sample_time_ = now;
    if (base_ == Duration{}) return set_base_rtt(rtt);
    if (rtt <= std::max(base_, kMaxVoiceRtt)) return set_base_rtt(std::min(base_, rtt));
    if (rise_sample_count_ == 0) rise_time_ = now;
    rise_rtt_ = rise_sample_count_ == 0 ? rtt : std::min(rise_rtt_, rtt);
    if (rise_sample_count_ < kMinRiseSampleCount) ++rise_sample_count_;
    if (rise_sample_count_ == kMinRiseSampleCount && now - rise_time_ >= kRiseDuration)
      set_base_rtt(rise_rtt_);
  }

  void set_base_rtt(Duration rtt) {
    base_ = rtt;
    rise_sample_count_ = 0;
  }

  /// Returns zero before the first sample.
  [[nodiscard]] Duration get_base_rtt() const { return base_; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

  /// Returns the RTT that `extension` admits for media that is unanswered since `unanswered_time`.
  [[nodiscard]] Duration get_rtt(LimitExtension extension, TimePoint unanswered_time) const {
    const bool is_current = extension == LimitExtension::kCurrentRtt &&
                            delay_time_ <= sample_time_ - kMinDelayDuration &&
                            unanswered_time <= sample_time_ + kUnansweredMediaLimit;
    return is_current ? std::max(base_, current_) : base_;
  }

  /// Returns for how long from `unanswered_time` media may go unanswered.
  [[nodiscard]] Duration get_limit(LimitExtension extension, TimePoint unanswered_time) const {
    const Duration rtt = get_rtt(extension, unanswered_time);
    const bool is_extended = extension != LimitExtension::kNone && rtt > kMaxVoiceRtt;
    return kUnansweredMediaLimit + (is_extended ? base_ + rtt : Duration{});
  }

 private:
  /// Jitter takes single samples of a slow path this far below `kMaxVoiceRtt`.
  static constexpr Duration kMinDelayedRtt = kMaxVoiceRtt * 3 / 4;
  /// The answers that one stall of a radio has delayed arrive within less.
  static constexpr Duration kMinDelayDuration = 500ms;
  /// Outlasts a suspension and the proof that ends it.
  static constexpr Duration kMaxSampleInterval = 2s;

  Duration base_{};
  Duration current_{};
  TimePoint sample_time_ = kDistantPast;
  TimePoint delay_time_ = kNever;  ///< Since then, all samples have exceeded `kMinDelayedRtt`.
  /// Of the consecutive slow samples above `base_`: their least, the first time, and their count.
  Duration rise_rtt_{};
  TimePoint rise_time_;
  std::uint8_t rise_sample_count_ = 0;
};

}  // namespace roamlink
