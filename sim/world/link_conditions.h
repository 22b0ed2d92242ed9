#pragma once

#include "base/ids.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// What one direction of a phone's own link does over time, whatever it carries. Every result is a
/// function of the seed and the time, so the link model and the checkers see the same.
class LinkConditions {
 public:
  LinkConditions(const World& world, Index phone, LinkId link, Direction direction,
                 const LinkProfile& profile);
  /// With the profile that the link has at `time`.
  LinkConditions(const World& world, Index phone, LinkId link, Direction direction, RunTime time);

  [[nodiscard]] const LinkProfile& get_profile() const { return profile_; }
  /// Null if the link has a constant rate.
  [[nodiscard]] const DeliveryTrace* get_trace() const;
  /// The position in the link's traces at the start of the run.
  [[nodiscard]] Duration get_trace_offset() const;
  /// Ignores a trace and a policer.
  [[nodiscard]] double get_line_bits_per_second() const;
  /// Returns what the rate or the trace carries in `interval`, at most at the policer's rate.
  [[nodiscard]] double get_capacity_bits(const Interval& interval) const;

  /// Returns when stalls and heavy-tailed jitter release a datagram that is ready at `time`.
  [[nodiscard]] RunTime find_release_time(RunTime time) const;
  /// Returns what the delay trace adds for a datagram that is released at `time`.
  [[nodiscard]] Duration get_traced_delay(RunTime time) const;
  /// Returns what traces, stalls and heavy-tailed jitter add to the base delay of a small datagram
  /// that finds the link idle at `time`.
  [[nodiscard]] Duration find_idle_delay(RunTime time) const;

 private:
  [[nodiscard]] RunTime skip_stall(RunTime time) const;
  [[nodiscard]] RunTime skip_tail_jitter(RunTime time) const;

  std::uint64_t seed_;
  std::uint64_t link_key_;
  Direction direction_;
  const LinkProfile& profile_;
};

/// Identifies a link within a World.
[[nodiscard]] inline std::uint64_t get_link_key(Index phone, LinkId link) {
  return phone * kMaxLinkCount + to_underlying(link);
}

}  // namespace roamlink::sim
