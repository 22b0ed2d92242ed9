#pragma once

#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "directory/delay_excess.h"

namespace roamlink {

/// The RTT to one relay without queues: the lowest sample, until the route becomes slower.
///
/// A standing queue lengthens the RTT as a slower route does, but in one direction. The relay's
/// timestamps show the direction, and only a lasting delay that both have gained counts.
class BaseRttEstimator {
 public:
  /// Returns `Duration::max()` before the first sample.
  [[nodiscard]] Duration get_rtt() const { return rtt_; }
  /// Returns by how much the last sample with a timestamp exceeded `get_rtt()`.
  [[nodiscard]] const std::optional<DelayExcess>& get_excess() const { return excess_; }
  /// `timestamp` is the answer's `BindResponse::timestamp`, if it has one.
  void add_sample(Duration rtt, std::optional<std::uint16_t> timestamp, TimePoint now);
  /// The local clock has gained or lost an unknown time before `now`.
  void handle_clock_discontinuity(TimePoint now) { discontinuity_time_ = now; }

 private:
  /// Compares the first sample after a discontinuity with the last one before it.
  void verify_reference(Duration rtt, std::uint16_t offset, TimePoint now);
  /// Discards the reference if `offset` shows a step of either clock, as after the relay's reboot.
  void discard_stepped_reference(Duration rtt, std::uint16_t offset, TimePoint now);
  void update_rtt(Duration rtt, std::uint16_t offset, TimePoint now);
  /// Returns `offset` less `reference_offset_`: half of the uplink's excess over the downlink's.
  [[nodiscard]] Duration get_shift(std::uint16_t offset) const;
  /// Returns the part of a shift that drift may have caused. Precondition: there is a reference.
  [[nodiscard]] Duration get_drift(TimePoint now) const;

  Duration rtt_ = Duration::max();
  Duration lowest_rtt_ = Duration::max();
  /// When a round trip last took about `rtt_`, and the relay's clock minus the local one in its
  /// middle, in milliseconds.
  std::optional<TimePoint> reference_time_;
  std::uint16_t reference_offset_ = 0;
  /// The local clock has not stepped between the reference and this time.
  TimePoint verified_time_ = kDistantPast;
  std::optional<TimePoint> discontinuity_time_;  ///< Until the next sample.
  bool is_reference_doubted_ =
      false;  ///< A discontinuity since the reference may have been a step.
  /// Since when every sample has shown a slower route of about `slower_rtt_`.
  std::optional<TimePoint> slower_time_;
  Duration slower_rtt_{};
  std::optional<DelayExcess> excess_;
};

}  // namespace roamlink
