#include <fmt/format.h>

#include <ranges>
#include <set>
#include <utility>

#include "sim/analysis/call_conditions.h"
#include "sim/world/gateway_reachability.h"
#include "sim/world/utc_clock.h"

namespace roamlink::sim {
namespace {

constexpr Duration kHoldTime = 30s;
/// A path that returns for less than this may go unnoticed by checks every 500 ms with loss.
constexpr Duration kMinPathReturn = 2s;
/// The deadline is exact while the two directions of a path differ by at most this much.
constexpr Duration kMaxExactAsymmetry = 30ms;
/// A challenge or its response over IPv4. They are the smallest packets that measure the offset.
constexpr std::size_t kCheckPacketSize = 91;
/// A delay that rises up to this long before or after a clock step rises at the same time.
constexpr Duration kSimultaneousFaultSpread = 500ms;
/// A rise of the delay that is this much less than a step hides it too, within margin and jitter.
constexpr Duration kMaxRiseShortfall = 20ms;
constexpr std::size_t kMinLivenessFrameCount = 50;
/// The share of lost frames at which a call is stuck, with and without `checks_resume`.
constexpr double kMaxMildLossRatio = 0.1;
constexpr double kMaxHarshLossRatio = 0.5;

/// What hides a clock step from the receiver's timestamps.
enum class Masking : std::uint8_t {
  kNone,
  /// A queue that is not known to have begun with the step, or a rise that is slightly less. No
  /// clock can detect the step, but P2 does not state this exception.
  kOtherDelay,
  kEqualRise,  ///< The exception of P2.
};

class CallChecker {
 public:
  CallChecker(const AnalysisContext& context, const StreamHistory& history)
      : context_(context),
        scenario_(context.world.scenario),
        history_(history),
        conditions_(context, history),
        call_(context.world.calls[history.get_stream() / 2]),
        end_(context.record.call_ends[history.get_stream()]) {}

  /// A late frame within the bounds that P2 states is counted, and is no violation.
  void check_deadlines() {
    const Duration limit =
        scenario_.voice.deadline +
        std::max(conditions_.find_max_asymmetry(kCheckPacketSize) - kMaxExactAsymmetry,
                 Duration::zero()) /
            2;
    const bool has_references =
        has_time_reference(scenario_, call_.source) && has_time_reference(scenario_, call_.target);
    for (const DeliveredFrame& frame : history_.get_deliveries()) {
      if (frame.delay <= scenario_.voice.deadline) continue;
      if (frame.delay <= limit && !has_references) {
        ++context_.summary.counts["late_frames_on_asymmetric_paths"];
        continue;
      }
      const RunTime time = history_.get_delivery_time(frame);
      const bool follows_step = conditions_.has_hidden_clock_step({time, time});
      const Masking masking = follows_step ? Masking::kNone : find_masking(frame);
      if (follows_step || masking != Masking::kNone) {
        ++context_.summary.counts["late_frames_after_hidden_clock_steps"];
        if (masking == Masking::kOtherDelay) ++context_.summary.counts["late_frames_beyond_p2"];
        continue;
      }
      report(Check::kLateFrame, time,
             fmt::format("frame {} was delivered after {:.1f} ms", frame.index,
                         to_milliseconds(frame.delay)));
    }
  }

  /// Returns how a delay has masked a hidden clock step that explains the lateness of `frame`.
  [[nodiscard]] Masking find_masking(const DeliveredFrame& frame) const {
    const RunTime time = history_.get_delivery_time(frame);
    Masking masking = Masking::kNone;
    for (const LocalClock::Step& step : conditions_.list_clock_steps({{}, time})) {
      if (step.is_hidden)
        masking =
            std::max(masking, find_masking(step, frame.delay - scenario_.voice.deadline, time));
    }
    return masking;
  }

  /// The delay must have been higher from `step` until the last second before `time`.
  [[nodiscard]] Masking find_masking(const LocalClock::Step& step, Duration lateness,
                                     RunTime time) const {
    const RunTime earlier_time = std::max(step.time - kSimultaneousFaultSpread, {});
    const PathList& earlier_paths = history_.get_period(earlier_time).paths;
    if (lateness > step.size || earlier_paths.empty()) return Masking::kNone;
    const Duration earlier_delay = std::ranges::min(earlier_paths, {}, &TruePath::delay).delay;
    const RunTime start_time = step.time + kSimultaneousFaultSpread;
    const Interval interval{start_time, std::max(time - 1s, start_time + kFrameInterval)};

    const Duration rise = find_base_delay(interval).value_or(earlier_delay) - earlier_delay;
    if (rise >= step.size) return Masking::kEqualRise;
    const Duration frame_delay =
        has_uninterrupted_talk(interval) ? find_frame_delay(interval).value_or(0ms) : 0ms;
    if (frame_delay >= earlier_delay + step.size) {
      const std::optional<Duration> earlier_frame_delay =
          find_frame_delay({std::max(earlier_time - 1s, {}), earlier_time});
      return frame_delay >= earlier_frame_delay.value_or(frame_delay) + step.size
                 ? Masking::kEqualRise
                 : Masking::kOtherDelay;
    }
    const bool has_feasible_path =
        std::ranges::any_of(history_.get_periods(), [&](const PathPeriod& period) {
          return period.interval.overlaps(interval) && !period.paths.empty();
        });
    return !has_feasible_path && rise >= std::max(step.size - kMaxRiseShortfall, lateness)
               ? Masking::kOtherDelay
               : Masking::kNone;
  }

  /// Returns the lowest base delay of any path in `interval`, feasible or not.
  [[nodiscard]] std::optional<Duration> find_base_delay(const Interval& interval) const {
    std::optional<Duration> min_delay;
    for (const PathPeriod& period : history_.get_periods()) {
      if (!period.is_reachable || !period.interval.overlaps(interval)) continue;
      for (const TruePath& path : list_paths(context_.world, history_.get_sender(),
                                             history_.get_receiver(), period.interval.start))
        min_delay = std::min(min_delay.value_or(path.delay), path.delay);
    }
    return min_delay;
  }

  /// Returns the lowest delay of the delivered frames that were submitted in `interval`.
  [[nodiscard]] std::optional<Duration> find_frame_delay(const Interval& interval) const {
    const std::size_t first_frame = history_.find_frame(interval.start);
    const std::size_t end_frame = history_.find_frame(interval.end);
    auto frames = history_.get_deliveries() | std::views::filter([&](const DeliveredFrame& frame) {
                    return frame.index >= first_frame && frame.index < end_frame;
                  });
    if (frames.empty()) return std::nullopt;
    return std::ranges::min(frames, {}, &DeliveredFrame::delay).delay;
  }

  /// The frames show nothing of a queue that drains during a silence.
  [[nodiscard]] bool has_uninterrupted_talk(const Interval& interval) const {
    return std::cmp_greater_equal(
        history_.find_frame(interval.end) - history_.find_frame(interval.start),
        interval.get_length() / kFrameInterval);
  }

  /// A new connection id on the wire shows a new handshake.
  void check_handshakes() {
    std::set<ConnectionId> connection_ids;
    for (const PathSighting& sighting :
         context_.connections.get_sightings(history_.get_sender(), history_.get_receiver())) {
      if (!sighting.has_media || !connection_ids.insert(sighting.connection_id).second) continue;
      if (connection_ids.size() > 1 && has_delivery_on_same_call(sighting.time)) {
        report(Check::kNewHandshake, sighting.time,
               "a connected call moved to a new connection id");
      }
    }
  }

  void check_closures() {
    for (const CallClosure& closure : end_.closures) {
      if (closure.connect_time == kEndOfTime || closure.time >= call_.end) continue;
      ++context_.summary.counts[fmt::format("call_ends_closed_{}", to_string(closure.reason))];
      const Interval lifetime{closure.connect_time - kMinPathReturn, closure.time + 1ns};
      if (conditions_.has_outage(PhoneFaultKind::kPowerOff,
                                 {std::max(lifetime.start, call_.start), lifetime.end}))
        continue;
      // A call is not established if its caller gave up while the callee's answer was in flight.
      const CallEndRecord& other_end = context_.record.call_ends[history_.get_stream() ^ 1U];
      if (history_.get_stream() % 2 == 1 &&
          std::ranges::none_of(other_end.connect_times,
                               [&](RunTime time) { return lifetime.contains(time); }))
        continue;
      const Duration outage = find_longest_outage(lifetime);
      if (outage > kHoldTime) continue;
      report(Check::kEarlyClose, closure.time,
             fmt::format("closed with {} although the longest outage lasted {:.3f} s",
                         to_string(closure.reason), to_seconds(outage)));
    }
  }

  void check_liveness(RunTime start) {
    const Interval interval{start, scenario_.duration};
    const std::vector<Interval> episodes = history_.list_episodes(start);
    const bool has_own_path =
        !episodes.empty() && episodes[0].start == start && episodes[0].end >= interval.end;
    const std::optional<GatewayDelays> gateway_delays =
        find_gateway_delays(context_.world, history_.get_sender(), history_.get_receiver(), start);
    const bool uses_gateway = !has_own_path && gateway_delays && scenario_.gateway.uses_neighbors &&
                              scenario_.gateway.forwards_for_neighbors;
    if (call_.start > start || call_.end < interval.end || (!has_own_path && !uses_gateway)) return;
    if (const Interval last_moment{interval.end - 1ns, interval.end};
        !conditions_.is_connected(last_moment)) {
      if (!lacks_invitation(last_moment))
        report(Check::kCallStuck, start, "the call is not connected at the end");
      return;
    }
    const std::size_t frame_count = history_.find_frame(interval.end) - history_.find_frame(start);
    const std::size_t lost_count = history_.list_lost_frames(interval).size();
    const double max_loss_ratio =
        scenario_.measurement.checks_resume ? kMaxMildLossRatio : kMaxHarshLossRatio;
    const auto delayed_count = static_cast<double>(conditions_.count_delayed_frames(interval));
    if (frame_count >= kMinLivenessFrameCount &&
        static_cast<double>(lost_count) >
            delayed_count + max_loss_ratio * (static_cast<double>(frame_count) - delayed_count) &&
        (uses_gateway ? gateway_delays->lowest <=
                                std::min(kMaxFeasibleDelay, conditions_.get_delay_budget()) &&
                            conditions_.has_gateway_capacity(start)
                      : !conditions_.select_usable_paths(history_.get_period(start).paths, interval)
                             .empty())) {
      report(Check::kCallStuck, start,
             fmt::format("{} of {} frames were lost", lost_count, frame_count));
    }
  }

 private:
  void report(Check check, RunTime time, std::string detail) {
    context_.summary.violations.add(
        {check, time, history_.get_sender(), history_.get_receiver(), std::move(detail)});
  }

  /// Returns whether either of two members of a group call is not connected to its owner, who alone
  /// invites. That pair has a check of its own.
  [[nodiscard]] bool lacks_invitation(const Interval& interval) const {
    if (call_.channel == kNoIndex) return false;
    const World& world = context_.world;
    const Index owner = world.calls[call_.channel].source;
    if (call_.source == owner || call_.target == owner) return false;
    return std::ranges::any_of(world.phones[owner].calls, [&](Index index) {
      const Index stream = 2 * index + (world.calls[index].source == owner ? 1 : 0);
      const Index member = world.get_sender(stream);
      if (world.calls[index].channel == kNoIndex ||
          (member != call_.source && member != call_.target)) {
        return false;
      }
      const StreamHistory history(world, context_.record, stream);
      return !CallConditions(context_, history).is_connected(interval);
    });
  }

  [[nodiscard]] bool has_delivery_on_same_call(RunTime time) const {
    const std::optional<RunTime> connect_time = conditions_.find_connect_time(time);
    if (!connect_time || time >= call_.end) return false;
    const DeliveredFrame* frame = history_.find_delivery(history_.find_frame(*connect_time));
    return frame != nullptr && history_.get_delivery_time(*frame) < time - kMinPathReturn;
  }

  /// Returns the longest time without any path that overlaps `interval`.
  [[nodiscard]] Duration find_longest_outage(const Interval& interval) const {
    Duration longest{};
    std::optional<Interval> outage;
    for (const PathPeriod& period : history_.get_periods()) {
      if (period.is_reachable || !period.interval.overlaps(interval)) continue;
      if (!outage || period.interval.start - outage->end >= kMinPathReturn)
        outage = period.interval;
      outage->end = std::min(period.interval.end, interval.end);
      longest = std::max(longest, outage->get_length());
    }
    return longest;
  }

  const AnalysisContext& context_;
  const Scenario& scenario_;
  const StreamHistory& history_;
  CallConditions conditions_;
  const Call& call_;
  const CallEndRecord& end_;
};

}  // namespace

void check_call(const AnalysisContext& context, const StreamHistory& history) {
  const MeasurementSettings& measurement = context.world.scenario.measurement;
  CallChecker checker(context, history);
  checker.check_deadlines();
  checker.check_handshakes();
  checker.check_closures();
  if (measurement.liveness_start) checker.check_liveness(*measurement.liveness_start);
}

}  // namespace roamlink::sim
