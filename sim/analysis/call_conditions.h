#pragma once

#include <set>

#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {

/// The promise P2.
inline constexpr Duration kMaxResumeTime = 300ms;

/// The conditions of one stream that decide whether a promise applies to it.
class CallConditions {
 public:
  CallConditions(const AnalysisContext& context, const StreamHistory& history)
      : context_(context),
        scenario_(context.world.scenario),
        history_(history),
        call_(context.world.calls[history.get_stream() / 2]),
        end_(context.record.call_ends[history.get_stream()]) {}

  /// Returns when the call that is up at the sender at `time` connected, if one is.
  [[nodiscard]] std::optional<RunTime> find_connect_time(RunTime time) const;
  [[nodiscard]] bool is_connected(const Interval& interval) const;
  /// Returns whether the call is up throughout `interval`, and both applications can play it.
  [[nodiscard]] bool is_undisturbed(const Interval& interval) const;
  /// Of either phone.
  [[nodiscard]] bool has_outage(PhoneFaultKind kind, const Interval& interval) const;
  /// Returns whether the receiver may still be learning a clock step in `interval`. A step that
  /// happens while no packet can reveal it counts from the next contact.
  [[nodiscard]] bool has_clock_step(const Interval& interval) const;
  /// Likewise, for the steps that no phone can detect.
  [[nodiscard]] bool has_hidden_clock_step(const Interval& interval) const;
  [[nodiscard]] std::vector<LocalClock::Step> list_clock_steps(const Interval& interval) const;

  /// Returns the paths that last throughout `interval`, and that the call has had time to lease.
  [[nodiscard]] PathList list_settled_paths(const Interval& interval) const;
  /// Removes the paths without capacity in `interval`, and those beyond the clock margin. If that
  /// leaves none, adds 1 to the summary's count of the reason.
  [[nodiscard]] PathList select_usable_paths(PathList paths, const Interval& interval,
                                             bool counts_exemption = true) const;

  /// Returns the largest difference between the two directions of a path, for a packet of
  /// `packet_size` bytes on idle links.
  [[nodiscard]] Duration find_max_asymmetry(std::size_t packet_size) const;
  /// Returns the longest delay at which the receiver can tell a frame from a late one. An
  /// asymmetric path shifts the clock offset by half of its asymmetry, and the receiver also
  /// subtracts a margin.
  [[nodiscard]] Duration get_delay_budget() const;
  /// Returns how many frames of `interval` the links' own delays and a loss burst at each end can
  /// cost.
  [[nodiscard]] std::size_t count_delayed_frames(const Interval& interval) const;
  /// Returns whether a link of either phone stalls, has irregular delay or a radio that sleeps.
  [[nodiscard]] bool has_radio_delays(RunTime time) const;
  /// Returns whether traces or heavy-tailed jitter would make `frame` late, however it is sent.
  [[nodiscard]] bool is_held_on_every_path(std::size_t frame) const;
  /// The true paths leave out gateways. So this returns whether every link of both phones and of
  /// their neighbors has room for all of their calls.
  [[nodiscard]] bool has_gateway_capacity(RunTime time) const;

 private:
  /// Returns the transmission time of `size` bytes on both links of `path`. They cross the sender's
  /// link in `sender_direction`.
  [[nodiscard]] Duration get_transmission_time(const TruePath& path, Direction sender_direction,
                                               RunTime time, std::size_t size) const;
  [[nodiscard]] std::set<Index> list_ends_and_neighbors() const;
  /// A path through a crewmate's uplink is not among the true paths, but can have the lowest RTT.
  [[nodiscard]] Duration find_max_gateway_asymmetry() const;
  /// Returns the first time from `time` on at which the phones can exchange packets.
  [[nodiscard]] RunTime find_next_contact(RunTime time) const;

  const AnalysisContext& context_;
  const Scenario& scenario_;
  const StreamHistory& history_;
  const Call& call_;
  const CallEndRecord& end_;
  mutable std::optional<Duration> delay_budget_;
};

}  // namespace roamlink::sim
