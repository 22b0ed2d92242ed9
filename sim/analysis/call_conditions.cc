#include "sim/analysis/call_conditions.h"

#include <set>

#include "sim/world/link_conditions.h"
#include "sim/world/sampler.h"

namespace roamlink::sim {
namespace {

/// The most that a receiver subtracts from the deadline for the error of its clock offset, and 1 ms
/// for the transmission time and the timestamps' resolution, which base delays leave out.
constexpr Duration kClockMargin = 17ms;
constexpr Duration kTransmissionAllowance = 1ms;
/// The time in which a receiver must learn the new offset after either clock has stepped.
constexpr Duration kClockRecoveryTime = 1s;
/// A lease on a new address takes one round trip each to learn, announce and challenge it.
constexpr int kLeaseRoundTripCount = 3;

}  // namespace

std::optional<RunTime> CallConditions::find_connect_time(RunTime time) const {
  const auto next = std::ranges::upper_bound(end_.connect_times, time);
  if (next == end_.connect_times.begin()) return std::nullopt;
  const Interval lifetime{*std::prev(next), time + 1ns};
  const bool is_closed = std::ranges::any_of(end_.closures, [&](const CallClosure& closure) {
    return closure.connect_time == lifetime.start && closure.time <= time;
  });
  if (is_closed || has_outage(PhoneFaultKind::kPowerOff, lifetime)) return std::nullopt;
  return lifetime.start;
}

bool CallConditions::is_connected(const Interval& interval) const {
  return find_connect_time(interval.end).value_or(kEndOfTime) <= interval.start;
}

bool CallConditions::is_undisturbed(const Interval& interval) const {
  return is_connected(interval) && !has_outage(PhoneFaultKind::kReaderStall, interval) &&
         !has_clock_step(interval);
}

bool CallConditions::has_outage(PhoneFaultKind kind, const Interval& interval) const {
  // A group call ends for all members when its owner restarts.
  if (kind == PhoneFaultKind::kPowerOff && call_.channel != kNoIndex &&
      context_.world.phones[context_.world.calls[call_.channel].source].has_outage(kind,
                                                                                   interval)) {
    return true;
  }
  return context_.world.phones[call_.source].has_outage(kind, interval) ||
         context_.world.phones[call_.target].has_outage(kind, interval);
}

std::vector<LocalClock::Step> CallConditions::list_clock_steps(const Interval& interval) const {
  std::vector<LocalClock::Step> steps;
  for (const Index phone : {call_.source, call_.target}) {
    std::ranges::copy_if(context_.world.phones[phone].clock.steps, std::back_inserter(steps),
                         [&](const LocalClock::Step& step) {
                           return step.time < interval.end &&
                                  find_next_contact(step.time) >=
                                      interval.start - kClockRecoveryTime;
                         });
  }
  return steps;
}

bool CallConditions::has_clock_step(const Interval& interval) const {
  return !list_clock_steps(interval).empty();
}

bool CallConditions::has_hidden_clock_step(const Interval& interval) const {
  return std::ranges::any_of(list_clock_steps(interval), &LocalClock::Step::is_hidden);
}

PathList CallConditions::list_settled_paths(const Interval& interval) const {
  PathList paths = history_.get_period(interval.start).paths;
  std::erase_if(paths, [&](const TruePath& path) {
    const Duration settle_time = scenario_.measurement.settle_time.value_or(
        kLeaseRoundTripCount * (path.delay + path.return_delay));
    const Interval lifetime{interval.start - settle_time, interval.end};
    return !is_connected(lifetime) ||
           std::ranges::any_of(history_.get_periods(), [&](const PathPeriod& period) {
             return period.interval.overlaps(lifetime) && !has_path(period.paths, path);
           });
  });
  return paths;
}

PathList CallConditions::select_usable_paths(PathList paths, const Interval& interval,
                                             bool counts_exemption) const {
  const auto remove_paths = [&](const char* count_name, const auto& is_unusable) {
    if (std::erase_if(paths, is_unusable) > 0 && paths.empty() && counts_exemption) {
      ++context_.summary.counts[count_name];
    }
  };
  remove_paths("gaps_without_capacity", [&](const TruePath& path) {
    return !context_.demand.has_capacity(history_, path, interval);
  });
  const auto get_jitter = [&](Index phone, const PathEnd& end) {
    const Link& link = context_.world.phones[phone].links[to_underlying(end.link)];
    return context_.world.get_profile(link.get_epoch(interval.start)).jitter;
  };
  remove_paths("gaps_beyond_clock_margin", [&](const TruePath& path) {
    const Duration transmission_time =
        get_transmission_time(path, Direction::kUplink, interval.start,
                              get_srtp_size(scenario_.voice.min_frame_size, AddressFamily::kIpv4));
    return path.delay + std::max(transmission_time - kTransmissionAllowance, Duration::zero()) +
               get_jitter(history_.get_sender(), path.sender) +
               get_jitter(history_.get_receiver(), path.receiver) >
           get_delay_budget();
  });
  return paths;
}

Duration CallConditions::get_transmission_time(const TruePath& path, Direction sender_direction,
                                               RunTime time, std::size_t size) const {
  const World& world = context_.world;
  const auto get_link_time = [&](Index phone, const PathEnd& end, Direction direction) {
    double rate =
        LinkConditions(world, phone, end.link, direction, time).get_line_bits_per_second();
    const Index shared_link =
        world.phones[phone].links[to_underlying(end.link)].get_epoch(time).shared_link;
    if (path.kind != PathKind::kLocal && shared_link != kNoIndex)
      rate = std::min(rate, world.shared_links[shared_link].get_bits_per_second(direction, time));
    return scale_duration(1s, 8 * static_cast<double>(size) / rate);
  };
  const Direction receiver_direction =
      sender_direction == Direction::kUplink ? Direction::kDownlink : Direction::kUplink;
  return get_link_time(history_.get_sender(), path.sender, sender_direction) +
         get_link_time(history_.get_receiver(), path.receiver, receiver_direction);
}

Duration CallConditions::find_max_asymmetry(std::size_t packet_size) const {
  Duration asymmetry{};
  for (const PathPeriod& period : history_.get_periods()) {
    const RunTime time = period.interval.start;
    for (const TruePath& path : period.paths) {
      const Duration difference =
          path.delay + get_transmission_time(path, Direction::kUplink, time, packet_size) -
          path.return_delay - get_transmission_time(path, Direction::kDownlink, time, packet_size);
      asymmetry = std::max(asymmetry, std::chrono::abs(difference));
    }
  }
  return asymmetry;
}

Duration CallConditions::get_delay_budget() const {
  if (!delay_budget_) {
    delay_budget_ = scenario_.voice.deadline - kClockMargin -
                    std::max(find_max_asymmetry(0), find_max_gateway_asymmetry()) / 2;
  }
  return *delay_budget_;
}

std::size_t CallConditions::count_delayed_frames(const Interval& interval) const {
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
  const auto held_count =
      std::ranges::count_if(history_.list_lost_frames(interval),
                            [&](std::size_t frame) { return is_held_on_every_path(frame); });
  return static_cast<std::size_t>(total / kFrameInterval + held_count);
}

bool CallConditions::is_held_on_every_path(std::size_t frame) const {
  const auto find_delay = [&](Index phone, const PathEnd& end, Direction direction, RunTime time) {
    const LinkConditions link(context_.world, phone, end.link, direction, time);
    return link.get_profile().has_irregular_delay() ? link.find_idle_delay(time) : Duration::zero();
  };
  const RunTime time = history_.get_submit_times()[frame];
  const PathList& paths = history_.get_period(time).paths;
  return !paths.empty() && std::ranges::all_of(paths, [&](const TruePath& path) {
    Duration delay = find_delay(history_.get_sender(), path.sender, Direction::kUplink, time);
    delay += find_delay(history_.get_receiver(), path.receiver, Direction::kDownlink,
                        time + delay + path.delay / 2);
    return delay > Duration::zero() && path.delay + delay > get_delay_budget();
  });
}

bool CallConditions::has_radio_delays(RunTime time) const {
  return std::ranges::any_of(std::array{call_.source, call_.target}, [&](Index phone) {
    return std::ranges::any_of(context_.world.phones[phone].links, [&](const Link& link) {
      const LinkProfile& profile = context_.world.get_profile(link.get_epoch(time));
      return profile.has_irregular_delay() || profile.max_stall > Duration::zero() ||
             profile.wake_delay.high > Duration::zero();
    });
  });
}

std::set<Index> CallConditions::list_ends_and_neighbors() const {
  const World& world = context_.world;
  std::set<Index> phones = {call_.source, call_.target};
  for (const Index phone : {call_.source, call_.target}) {
    for (const Link& link : world.phones[phone].links) {
      const Index lan = link.epochs.front().lan;
      if (lan != kNoIndex)
        phones.insert(world.lans[lan].phones.begin(), world.lans[lan].phones.end());
    }
  }
  return phones;
}

bool CallConditions::has_gateway_capacity(RunTime time) const {
  const World& world = context_.world;
  const std::set<Index> phones = list_ends_and_neighbors();
  std::set<Index> calls;
  for (const Index phone : phones)
    calls.insert(world.phones[phone].calls.begin(), world.phones[phone].calls.end());
  const auto is_full = [&](const LinkQueue& queue) {
    return context_.demand.is_full(queue, get_bucket(time), 2 * calls.size());
  };
  for (const Index phone : phones) {
    for (Index link = 0; link < world.phones[phone].links.size(); ++link) {
      const Index shared_link = world.phones[phone].links[link].get_epoch(time).shared_link;
      for (const Direction direction : kDirections) {
        if (is_full({phone, link, direction}) ||
            (shared_link != kNoIndex && is_full({kNoIndex, shared_link, direction}))) {
          return false;
        }
      }
    }
  }
  return true;
}

Duration CallConditions::find_max_gateway_asymmetry() const {
  const World& world = context_.world;
  const std::set<Index> phones = list_ends_and_neighbors();
  Duration asymmetry{};
  if (phones.size() == 2) return asymmetry;
  for (const Index phone : phones) {
    for (const Link& link : world.phones[phone].links)
      asymmetry = std::max(asymmetry, world.get_profile(link.epochs.front()).uplink_extra_delay);
  }
  return asymmetry;
}

RunTime CallConditions::find_next_contact(RunTime time) const {
  for (const PathPeriod& period : history_.get_periods()) {
    if (period.is_reachable && period.interval.end > time)
      return std::max(time, period.interval.start);
  }
  return time;
}

}  // namespace roamlink::sim
