#include <fmt/format.h>

#include <set>

#include "sim/analysis/analysis_steps.h"
#include "sim/world/gateway_reachability.h"

namespace roamlink::sim {
namespace {

constexpr Duration kMaxResumeTime = 300ms;
/// A device learns of a change that the system does not report from its next binding proof.
constexpr Duration kProofInterval = 5s;
constexpr Duration kHoldTime = 30s;
/// A path that returns for less than this may go unnoticed by checks every 500 ms with loss.
constexpr Duration kMinPathReturn = 2s;
/// The deadline is exact while the two directions of a path differ by at most this much.
constexpr Duration kMaxExactAsymmetry = 30ms;
/// The most that a receiver subtracts from the deadline for the error of its clock offset, and 1 ms
/// for the transmission time and the timestamps' resolution, which base delays leave out.
constexpr Duration kClockMargin = 17ms;
/// The time in which a receiver must learn the new offset after either clock has stepped.
constexpr Duration kClockRecoveryTime = 10s;
/// A device does not choose its gateway by delay. This base delay leaves time for the jitter of
/// three links, an asymmetry and the clock margin.
constexpr Duration kMaxGatewayDelay = 55ms;
constexpr std::size_t kMinLivenessFrameCount = 50;

std::optional<SocketAddress> get_local_address(const std::optional<LinkAddress>& address) {
  return address ? std::optional(address->local) : std::nullopt;
}

class CallChecker {
 public:
  CallChecker(const AnalysisContext& context, const StreamHistory& history)
      : context_(context),
        scenario_(context.world.scenario),
        history_(history),
        call_(context.world.calls[history.get_stream() / 2]),
        end_(context.record.call_ends[history.get_stream()]) {}

  void check_deadlines() {
    const Duration limit =
        scenario_.voice.deadline +
        std::max(find_max_asymmetry() - kMaxExactAsymmetry, Duration::zero()) / 2;
    for (const DeliveredFrame& frame : history_.get_deliveries()) {
      if (frame.delay <= limit) continue;
      const RunTime time = history_.get_delivery_time(frame);
      if (has_clock_step({time - kClockRecoveryTime, time})) continue;
      report(Check::kLateFrame, time,
             fmt::format("frame {} was delivered after {:.1f} ms", frame.index,
                         to_milliseconds(frame.delay)));
    }
  }

  void check_resume() {
    for (const Gap& gap : history_.list_gaps({})) {
      if (gap.get_length() <= kMaxResumeTime) continue;
      const RunTime start = history_.get_submit_times()[gap.first_frame];
      const RunTime due_time =
          history_.get_submit_times()[gap.first_frame + kMaxResumeTime / kFrameInterval];
      const RunTime end = due_time + scenario_.voice.deadline;
      const PathList paths = list_settled_paths({start, end});
      if (paths.empty() || !is_undisturbed({start, end}) ||
          !is_connected({start - scenario_.measurement.settle_time, end}) ||
          history_.list_failures({start - scenario_.measurement.window, end}).empty()) {
        continue;
      }
      if (count_if_beyond_clock_margin(paths, due_time)) continue;
      report(Check::kSlowResume, start,
             fmt::format("a gap of {:.0f} ms although a path remained",
                         to_milliseconds(gap.get_length())));
    }
  }

  void check_recovery(Duration limit) {
    for (const Gap& gap : history_.list_gaps({})) {
      const auto times = history_.get_submit_times().subspan(gap.first_frame, gap.frame_count);
      if (times.back() - times.front() <= limit) continue;
      for (const Interval& episode : history_.list_episodes(times.front())) {
        // Frames of the gap must span the limit, and more than a loss burst must be left of them.
        const auto first = std::ranges::lower_bound(times, episode.start);
        if (first == times.end()) break;
        const auto due = std::ranges::lower_bound(times, *first + limit);
        if (times.end() - due <= kMaxResumeTime / kFrameInterval) break;
        const Interval interval{*first,
                                due[kMaxResumeTime / kFrameInterval] + scenario_.voice.deadline};
        if (interval.end > episode.end || !is_undisturbed(interval) || !has_relay(interval) ||
            count_if_beyond_clock_margin(history_.get_period(*due).paths, *due)) {
          continue;
        }
        report(Check::kSlowRecovery, *first,
               fmt::format("no audio for {:.0f} ms although a path existed",
                           to_milliseconds(std::min(times.back(), episode.end) - *first)));
      }
    }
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
      if (has_outage(PhoneFaultKind::kPowerOff,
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
    if (!is_connected({interval.end - 1ns, interval.end})) {
      report(Check::kCallStuck, start, "the call is not connected at the end");
      return;
    }
    const std::size_t frame_count = history_.find_frame(interval.end) - history_.find_frame(start);
    std::size_t lost_count = 0;
    for (const Gap& gap : history_.list_gaps(interval)) lost_count += gap.frame_count;
    if (frame_count >= kMinLivenessFrameCount &&
        2 * lost_count > frame_count + count_delayed_frames(interval) &&
        (uses_gateway ? gateway_delays->highest <= kMaxGatewayDelay
                      : !count_if_beyond_clock_margin(history_.get_period(start).paths, start))) {
      report(Check::kCallStuck, start,
             fmt::format("{} of {} frames were lost", lost_count, frame_count));
    }
  }

 private:
  void report(Check check, RunTime time, std::string detail) {
    context_.summary.violations.add(
        {check, time, history_.get_sender(), history_.get_receiver(), std::move(detail)});
  }

  /// Returns the paths that last throughout `interval`, and that the call has had time to find.
  [[nodiscard]] PathList list_settled_paths(const Interval& interval) const {
    const Interval lifetime{interval.start - scenario_.measurement.settle_time, interval.end};
    const bool has_talked = history_.find_talkspurt_end(history_.find_frame(lifetime.start)) >
                                history_.find_frame(interval.start) &&
                            history_.get_submit_times()[history_.find_frame(lifetime.start)] <
                                lifetime.start + kFrameInterval;
    PathList paths;
    std::ranges::copy_if(
        history_.get_period(interval.start).paths, std::back_inserter(paths),
        [&](const TruePath& path) {
          return !awaits_proof(history_.get_sender(), path.sender, has_talked, interval.start) &&
                 !awaits_proof(history_.get_receiver(), path.receiver, has_talked,
                               interval.start) &&
                 std::ranges::all_of(history_.get_periods(), [&](const PathPeriod& period) {
                   return !period.interval.overlaps(lifetime) || has_path(period.paths, path);
                 });
        });
    return paths;
  }

  /// Returns whether `end` changed with no link event, and no proof is due by `time`: it got new
  /// NAT mappings, or returned during a silence. A proof passes only while the link works.
  [[nodiscard]] bool awaits_proof(Index phone, const PathEnd& end, bool has_talked,
                                  RunTime time) const {
    const Link& link = context_.world.phones[phone].links[to_underlying(end.link)];
    RunTime working_end = time;
    for (const LinkEpoch* epoch = &link.get_epoch(time); epoch != link.epochs.data(); --epoch) {
      const LinkEpoch& previous = *std::prev(epoch);
      if (!epoch->is_working()) working_end = epoch->start;
      if (working_end - epoch->start >= kProofInterval || !previous.is_reported_up ||
          !std::ranges::equal(epoch->addresses, previous.addresses, {}, get_local_address,
                              get_local_address)) {
        break;
      }
      const Index gateway = epoch->get_gateway(AddressFamily::kIpv4);
      const bool has_rebound = gateway == end.network && epoch->addresses != previous.addresses;
      if (has_rebound || (!has_talked && !previous.is_working())) return true;
    }
    return false;
  }

  /// Without a server, phones may not know the addresses of a path that the topology allows.
  [[nodiscard]] bool has_relay(const Interval& interval) const {
    return std::ranges::all_of(history_.get_periods(), [&](const PathPeriod& period) {
      return period.has_relay || !period.interval.overlaps(interval);
    });
  }

  /// Returns how many frames of `interval` stalls, wake-ups and a loss burst at each end can cost.
  [[nodiscard]] std::size_t count_delayed_frames(const Interval& interval) const {
    std::int64_t talkspurt_count = 0;
    for (std::size_t frame = history_.find_frame(interval.start);
         frame < history_.find_frame(interval.end); frame = history_.find_talkspurt_end(frame)) {
      ++talkspurt_count;
    }
    Duration total{};
    for (const Index phone : {call_.source, call_.target}) {
      Duration longest{};
      for (const Link& link : context_.world.phones[phone].links) {
        const LinkProfile& profile = context_.world.get_profile(link.get_epoch(interval.start));
        const std::int64_t stall_count = profile.stall_interval == Duration{}
                                             ? 0
                                             : interval.get_length() / profile.stall_interval + 1;
        longest = std::max(longest, stall_count * profile.max_stall +
                                        talkspurt_count * profile.wake_delay.high +
                                        (profile.loss > 0 ? profile.max_loss_burst : Duration{}));
      }
      total += longest;
    }
    return static_cast<std::size_t>(total / kFrameInterval);
  }

  /// Returns whether the call is up throughout `interval`, and both applications can play it.
  [[nodiscard]] bool is_undisturbed(const Interval& interval) const {
    return is_connected(interval) && !has_outage(PhoneFaultKind::kReaderStall, interval) &&
           !has_clock_step({interval.start - kClockRecoveryTime, interval.end});
  }

  [[nodiscard]] Duration find_max_asymmetry() const {
    Duration asymmetry{};
    for (const PathPeriod& period : history_.get_periods()) {
      for (const TruePath& path : period.paths)
        asymmetry = std::max(asymmetry, std::chrono::abs(path.delay - path.return_delay));
    }
    return asymmetry;
  }

  /// A path through a crewmate's uplink is not among the true paths, but can have the lowest RTT.
  [[nodiscard]] Duration find_max_gateway_asymmetry() const {
    const World& world = context_.world;
    std::set<Index> lans;
    for (const Index phone : {call_.source, call_.target}) {
      for (const Link& link : world.phones[phone].links) lans.insert(link.epochs.front().lan);
    }
    lans.erase(kNoIndex);
    const auto is_on_lan = [&](const Link& link) { return lans.contains(link.epochs.front().lan); };
    bool has_crewmate = false;
    Duration asymmetry{};
    for (Index phone = 0; phone < world.phones.size(); ++phone) {
      const bool is_call_end = phone == call_.source || phone == call_.target;
      if (!is_call_end && std::ranges::none_of(world.phones[phone].links, is_on_lan)) continue;
      has_crewmate |= !is_call_end;
      for (const Link& link : world.phones[phone].links)
        asymmetry = std::max(asymmetry, world.get_profile(link.epochs.front()).uplink_extra_delay);
    }
    return has_crewmate ? asymmetry : Duration{};
  }

  /// An asymmetric path shifts the clock offset by half of its asymmetry, and the receiver also
  /// subtracts a margin. If that makes all of `paths` look late, the loss is the price of
  /// never playing a frame late. It is counted instead of reported.
  bool count_if_beyond_clock_margin(const PathList& paths, RunTime time) {
    const Duration budget = scenario_.voice.deadline - kClockMargin -
                            std::max(find_max_asymmetry(), find_max_gateway_asymmetry()) / 2;
    const auto get_jitter = [&](Index phone, const PathEnd& end) {
      const Link& link = context_.world.phones[phone].links[to_underlying(end.link)];
      return context_.world.get_profile(link.get_epoch(time)).jitter;
    };
    const bool is_beyond = std::ranges::all_of(paths, [&](const TruePath& path) {
      // The relay stands in for a direct path until that has been found.
      const Duration detour =
          path.kind == PathKind::kDirect ? 2 * scenario_.pool.core_delay : Duration{};
      return path.delay + detour + get_jitter(history_.get_sender(), path.sender) +
                 get_jitter(history_.get_receiver(), path.receiver) >
             budget;
    });
    if (is_beyond) ++context_.summary.counts["gaps_beyond_clock_margin"];
    return is_beyond;
  }

  [[nodiscard]] bool has_outage(PhoneFaultKind kind, const Interval& interval) const {
    return context_.world.phones[call_.source].has_outage(kind, interval) ||
           context_.world.phones[call_.target].has_outage(kind, interval);
  }

  /// Returns the first time from `time` on at which the phones can exchange packets.
  [[nodiscard]] RunTime find_next_contact(RunTime time) const {
    for (const PathPeriod& period : history_.get_periods()) {
      if (period.is_reachable && period.interval.end > time)
        return std::max(time, period.interval.start);
    }
    return time;
  }

  /// A step that happens while no packet can reveal it counts from the next contact.
  [[nodiscard]] bool has_clock_step(const Interval& interval) const {
    return std::ranges::any_of(std::array{call_.source, call_.target}, [&](Index phone) {
      return std::ranges::any_of(
          context_.world.phones[phone].clock.steps, [&](const LocalClock::Step& step) {
            return step.time < interval.end && find_next_contact(step.time) >= interval.start;
          });
    });
  }

  /// Returns when the call that is up at the sender at `time` connected, if one is.
  [[nodiscard]] std::optional<RunTime> find_connect_time(RunTime time) const {
    const auto next = std::ranges::upper_bound(end_.connect_times, time);
    if (next == end_.connect_times.begin()) return std::nullopt;
    const Interval lifetime{*std::prev(next), time + 1ns};
    const bool is_closed = std::ranges::any_of(end_.closures, [&](const CallClosure& closure) {
      return closure.connect_time == lifetime.start && closure.time <= time;
    });
    if (is_closed || has_outage(PhoneFaultKind::kPowerOff, lifetime)) return std::nullopt;
    return lifetime.start;
  }

  [[nodiscard]] bool is_connected(const Interval& interval) const {
    return find_connect_time(interval.end).value_or(kEndOfTime) <= interval.start;
  }

  [[nodiscard]] bool has_delivery_on_same_call(RunTime time) const {
    const std::optional<RunTime> connect_time = find_connect_time(time);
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
  const Call& call_;
  const CallEndRecord& end_;
};

}  // namespace

void check_stream(const AnalysisContext& context, const StreamHistory& history) {
  const MeasurementSettings& measurement = context.world.scenario.measurement;
  CallChecker checker(context, history);
  checker.check_deadlines();
  if (measurement.checks_resume) checker.check_resume();
  if (measurement.max_recovery_time) checker.check_recovery(*measurement.max_recovery_time);
  checker.check_handshakes();
  checker.check_closures();
  if (measurement.liveness_start) checker.check_liveness(*measurement.liveness_start);
}

}  // namespace roamlink::sim
