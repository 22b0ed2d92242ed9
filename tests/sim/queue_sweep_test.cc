#include <fmt/format.h>

#include "crypto/random_sources.h"
#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Calls under random standing queues that start, overlap and drain. Without them, every path is
// symmetric, and every link has measured the pool before the first one, so no frame may be late.

namespace roamlink::sim {
namespace {

constexpr Duration kDuration = 20s;
constexpr Duration kDeadline = 110ms;
// A frame is timely if its path has had at most `kMaxTimelyDelay` for `kSettleTime`.
constexpr Duration kMaxTimelyDelay = 85ms;
constexpr Duration kSettleTime = 300ms;
constexpr Duration kEpochLength = 50ms;

/// A queue in the pool delays what every server sends.
enum class Location : std::uint8_t { kUplink0, kUplink1, kDownlink0, kDownlink1, kPool };

struct Queue {
  Location location{};
  Duration delay{};
  Interval interval;
  Duration ramp_time = 1ms;  ///< To fill from `interval.start`, and to drain from its end.
  Index link = 0;
};

enum class Talk : std::uint8_t { kOneWay, kDuplex, kIntermittent };

struct QueueCase {
  std::vector<std::array<Duration, 2>> link_delays;  ///< By link index, then by phone.
  Duration server_delay{};
  bool is_relayed = false;
  Talk talk{};
  Duration call_start{};
  std::vector<Queue> queues;
  int server_count = 3;

  [[nodiscard]] Duration get_queue_delay(Location location, Index link, RunTime time) const {
    Duration delay{};
    for (const Queue& queue : queues) {
      const auto get_ramp = [&](RunTime start) {
        return queue.delay * (std::clamp(time - start, Duration{}, queue.ramp_time) / 1ms) /
               (queue.ramp_time / 1ms);
      };
      if (queue.location == location && queue.link == link)
        delay += get_ramp(queue.interval.start) - get_ramp(queue.interval.end);
    }
    return delay;
  }
  [[nodiscard]] Duration get_uplink_delay(Index phone, Index link, RunTime time) const {
    return link_delays[link].at(phone) +
           get_queue_delay(phone == 0 ? Location::kUplink0 : Location::kUplink1, link, time);
  }
  [[nodiscard]] Duration get_downlink_delay(Index phone, Index link, RunTime time) const {
    return link_delays[link].at(phone) +
           get_queue_delay(phone == 0 ? Location::kDownlink0 : Location::kDownlink1, link, time);
  }
  /// Returns the delay over the fastest link of each phone.
  [[nodiscard]] Duration get_path_delay(Index sender, RunTime time) const {
    Duration uplink_delay = Duration::max();
    Duration downlink_delay = Duration::max();
    for (Index link = 0; link < link_delays.size(); ++link) {
      uplink_delay = std::min(uplink_delay, get_uplink_delay(sender, link, time));
      downlink_delay = std::min(downlink_delay, get_downlink_delay(1 - sender, link, time));
    }
    return uplink_delay + downlink_delay +
           (is_relayed ? 2 * server_delay + get_queue_delay(Location::kPool, 0, time) : Duration{});
  }
};

Duration draw_duration(SeededRandom& random, Duration low, Duration high) {
  return low + static_cast<int>(random() % ((high - low) / 1ms + 1)) * 1ms;
}

QueueCase draw_case(std::uint64_t seed) {
  SeededRandom random(seed);
  QueueCase result{
      .link_delays = {{draw_duration(random, 5ms, 35ms), draw_duration(random, 5ms, 35ms)}},
      .server_delay = random() % 3 == 0 ? 1ms : draw_duration(random, 5ms, 40ms),
      .is_relayed = random() % 3 == 0,
      .talk = static_cast<Talk>(random() % 3),
      .call_start = draw_duration(random, 3s, 9s)};
  for (std::uint64_t count = 1 + random() % 3; count > 0; --count) {
    const RunTime start = draw_duration(random, 2s, 12s);
    result.queues.push_back({static_cast<Location>(random() % 5),
                             draw_duration(random, 40ms, 160ms),
                             {start, start + draw_duration(random, 2s, 16s)},
                             random() % 2 == 0 ? 1ms : draw_duration(random, 100ms, 2s)});
  }
  return result;
}

/// Each phone has two links, and most uplinks gain a queue in the seconds before the call.
QueueCase draw_two_link_case(std::uint64_t seed) {
  QueueCase result = draw_case(seed);
  SeededRandom random(~seed);
  result.link_delays.push_back(
      {draw_duration(random, 4ms, 20ms), draw_duration(random, 4ms, 20ms)});
  result.call_start += 3s;
  result.queues.resize(random() % 2);
  for (const Location location : {Location::kUplink0, Location::kUplink1}) {
    const RunTime start = result.call_start - draw_duration(random, 0s, 4s);
    for (const Index link : {0, 1}) {
      if (random() % 8 == 0) continue;
      result.queues.push_back({.location = location,
                               .delay = draw_duration(random, 50ms, 120ms),
                               .interval = {start, start + draw_duration(random, 3s, 16s)},
                               .link = link});
    }
  }
  return result;
}

/// All four uplinks have a queue when the call starts, and every route of phone 0 is slightly late.
QueueCase draw_queued_uplinks_case(std::uint64_t seed) {
  SeededRandom random(seed);
  const RunTime call_start = draw_duration(random, 5s, 10s);
  const RunTime caller_start = call_start - draw_duration(random, 100ms, 2s);
  const RunTime callee_start = call_start - draw_duration(random, 1s, 3s);
  const auto link = static_cast<Index>(random() % 2);
  QueueCase result{.link_delays = {{29ms, 20ms}, {29ms, 20ms}},
                   .server_delay = 1ms,
                   .talk = Talk::kDuplex,
                   .call_start = call_start};
  result.link_delays[link] = {4ms, 15ms};
  const auto add_queue = [&](Location location, Index queue_link, Duration delay,
                             Interval interval) {
    result.queues.push_back(
        {location, draw_duration(random, delay - 5ms, delay + 5ms), interval, 1ms, queue_link});
  };
  add_queue(Location::kUplink0, link, 94ms, {caller_start, kDuration});
  add_queue(Location::kUplink0, 1 - link, 68ms, {caller_start, kDuration});
  add_queue(Location::kUplink1, link, 75ms, {callee_start, kDuration});
  add_queue(Location::kUplink1, 1 - link, 105ms, {callee_start, call_start + 2500ms});
  return result;
}

void apply_link_queues(World& world, Index phone, Index link, const QueueCase& parameters) {
  std::vector<LinkEpoch>& epochs = world.phones[phone].links[link].epochs;
  LinkEpoch epoch = epochs.front();
  LinkProfile profile = world.get_profile(epoch);
  epochs.clear();
  for (; epoch.start < kDuration; epoch.start += kEpochLength) {
    const Duration uplink_delay = parameters.get_uplink_delay(phone, link, epoch.start);
    epoch.core_delay = parameters.get_downlink_delay(phone, link, epoch.start);
    if (!epochs.empty() && epochs.back().core_delay == epoch.core_delay &&
        world.get_uplink_delay(epochs.back()) == uplink_delay)
      continue;
    profile.uplink_extra_delay = uplink_delay - epoch.core_delay;
    epoch.profile = static_cast<Index>(world.scenario.link_profiles.size());
    world.scenario.link_profiles.push_back(profile);
    epochs.push_back(epoch);
  }
}

World apply_queues(World world, const QueueCase& parameters) {
  for (Index link = 0; link < parameters.link_delays.size(); ++link) {
    for (const Index phone : {0, 1}) apply_link_queues(world, phone, link, parameters);
  }
  TraceValues pool_delays;
  for (RunTime time{}; time < kDuration; time += DelayTrace::kInterval)
    pool_delays.push_back(parameters.get_queue_delay(Location::kPool, 0, time) / 1ms);
  world.scenario.pool.delay_trace = std::make_shared<DelayTrace>(std::move(pool_delays));
  // Each server starts a multiple of the window into the trace.
  world.scenario.measurement.window = kDuration;
  return world;
}

struct FrameCounts {
  int late_count = 0;
  int timely_count = 0;
  int dropped_count = 0;  ///< Of the timely frames.
};

FrameCounts run_case(const QueueCase& parameters, std::uint64_t seed = 1) {
  Overrides overrides{"links.wifi.jitter_ms=2", "links.lte.jitter_ms=2",
                      fmt::format("pool.core_delay_ms={}", parameters.server_delay / 1ms),
                      fmt::format("pool.server_count={}", parameters.server_count),
                      fmt::format("calls.pair.start_s={}", to_seconds(parameters.call_start))};
  if (parameters.link_delays.size() == 1) overrides.emplace_back("populations.phone.links=['lte']");
  if (parameters.is_relayed) {
    for (const char* link : {"lte", "wifi"})
      overrides.push_back(fmt::format("links.{}.nat={{port_restricted=0, symmetric=1}}", link));
  }
  if (parameters.talk == Talk::kIntermittent) overrides.emplace_back("voice.talk_share=0.5");
  if (parameters.talk == Talk::kOneWay) {
    overrides.insert(overrides.end(), {"voice.talk_share=0", "calls.pair.is_new_call=true",
                                       "voice.talkspurt_median_s=30", "voice.talkspurt_sigma=0"});
  }
  const World world = apply_queues(build_pair_world(overrides, seed), parameters);
  const RunRecord record = run_simulation(world, {}).record;
  FrameCounts counts;
  for (const Index stream : {0, 1}) {
    const StreamHistory history(world, record, stream);
    for (const DeliveredFrame& frame : history.get_deliveries())
      counts.late_count += frame.delay > kDeadline ? 1 : 0;
    for (std::size_t frame = history.find_frame(parameters.call_start + 2s);
         frame < history.get_submit_times().size(); ++frame) {
      const RunTime time = history.get_submit_times()[frame];
      if (std::max(parameters.get_path_delay(history.get_sender(), time - kSettleTime),
                   parameters.get_path_delay(history.get_sender(), time + kDeadline)) >
          kMaxTimelyDelay)
        continue;
      ++counts.timely_count;
      counts.dropped_count += history.is_on_time(frame) ? 0 : 1;
    }
  }
  return counts;
}

TEST(QueueSweepTest, NoFrameIsLateAndMostTimelyFramesAreDelivered) {
  FrameCounts total;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const FrameCounts counts = run_case(draw_case(seed), seed);
    EXPECT_EQ(counts.late_count, 0) << "seed " << seed;
    total.timely_count += counts.timely_count;
    total.dropped_count += counts.dropped_count;
  }
  RecordProperty("timely_count", total.timely_count);
  RecordProperty("dropped_count", total.dropped_count);
  EXPECT_LT(total.dropped_count, total.timely_count / 5);
}

void expect_no_late_frame(std::initializer_list<std::uint64_t> seeds,
                          const std::function<QueueCase(std::uint64_t)>& make_case = draw_case) {
  for (const std::uint64_t seed : seeds)
    EXPECT_EQ(run_case(make_case(seed), seed).late_count, 0) << "seed " << seed;
}

TEST(QueueSweepTest, DrainedReverseQueueCancelsNoForwardQueue) {
  expect_no_late_frame({617, 2142, 2193, 2196, 3547});
}

TEST(QueueSweepTest, PoolQueueThatOnlyOneLinkHasMeasuredCancelsNoForwardQueue) {
  expect_no_late_frame({2981, 4916, 5145, 8210, 8959, 9273});
}

TEST(QueueSweepTest, QueueThatBeginsDuringCallSetupMakesNoFrameLate) {
  expect_no_late_frame({1205, 2266, 2292, 4267});
}

TEST(QueueSweepTest, QueueThatBeginsDuringCallSetupMakesNoFrameLateWithoutACommonRelay) {
  expect_no_late_frame({170, 1205, 2266, 2292}, [](std::uint64_t seed) {
    QueueCase parameters = draw_case(seed);
    parameters.server_count = 12;
    return parameters;
  });
}

TEST(QueueSweepTest, OutboundQueueOfAnotherLinkRaisesNoOffset) {
  expect_no_late_frame({4, 7, 13, 14, 15, 16}, draw_queued_uplinks_case);
  expect_no_late_frame({2466, 4353}, draw_two_link_case);
}

TEST(QueueSweepTest, EqualQueuesOnBothUplinksDoNotCancel) {
  expect_no_late_frame({5750, 5931}, draw_two_link_case);
}

TEST(QueueSweepTest, AnswerOverUnmeasuredLinksRaisesNoOffset) {
  expect_no_late_frame({23531, 23748}, draw_two_link_case);
}

TEST(QueueSweepTest, DetourOfAnAnswerIsNoDelayOfTheDirectPath) {
  expect_no_late_frame({2104, 2455, 3807}, draw_two_link_case);
}

}  // namespace
}  // namespace roamlink::sim
