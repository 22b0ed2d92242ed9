#include <fstream>

#include "sim/analysis/voice_demand.h"
#include "sim/test_network.h"
#include "sim/world/link_conditions.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

// Rates, queues, policers, traces and jitter. Each test also compares the ground truth that the
// checkers use with what the link did.

namespace roamlink::sim {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr std::size_t kFullPayloadSize = 1472;  // 1,500 bytes of IP.
constexpr Duration kBaseDelay = 5ms;

double measure_uplink_ms(TestNetwork& network, RunTime now, std::size_t size = 97) {
  return to_milliseconds(network.send(0, get_server_address(0), now, size).time - now - kBaseDelay);
}

/// Returns the IP bits of `phone` that left its link in `interval`.
double count_bits(const TestNetwork& network, Index phone, const Interval& interval) {
  double bits = 0;
  for (const TestNetwork::Arrival& arrival : network.get_arrivals()) {
    if (arrival.phone == phone && interval.contains(arrival.time - kBaseDelay))
      bits += 8.0 * static_cast<double>(arrival.ip_size);
  }
  return bits;
}

/// Offers 12 Mbit/s until `end`.
void saturate_uplink(TestNetwork& network, RunTime end) {
  for (RunTime now{}; now < end; now += 1ms)
    network.send(0, get_server_address(0), now, kFullPayloadSize);
}

LinkConditions get_uplink(const TestNetwork& network, Index phone = 0) {
  return {network.get_world(), phone, LinkId{0}, Direction::kUplink, 0s};
}

TEST(LinkServiceTest, EachDirectionHasItsOwnRate) {
  for (const Overrides& overrides :
       {Overrides{"links.wifi={rate_mbit_s=1, uplink_rate_mbit_s=0.25}"},
        Overrides{"links.wifi={shared_rate_mbit_s=1, shared_uplink_ratio=0.25}"}}) {
    TestNetwork network(overrides);
    const SocketAddress mapping = network.send(0, get_server_address(0), 0s).datagram->source;
    EXPECT_NEAR(measure_uplink_ms(network, 1s), 4, 0.001);
    EXPECT_EQ(network.receive(get_server_address(0), mapping, 1s).time, 1s + kBaseDelay + 1ms);
  }
}

TEST(LinkServiceTest, SaturatedLinkCarriesItsStatedCapacity) {
  const Interval interval{2s, 9s};
  for (const std::string settings :
       {"uplink_rate_mbit_s=2", "policer_mbit_s=3", "uplink_trace=[0, 3, 3, 40, 41, 170]",
        "uplink_trace=[10, 20, 900], trace_offset_s=[0, 1], queue_ms=2000"}) {
    TestNetwork network({"links.wifi={" + settings + "}"});
    saturate_uplink(network, 10s);
    EXPECT_NEAR(count_bits(network, 0, interval), get_uplink(network).get_capacity_bits(interval),
                8 * 1500)
        << settings;
  }
}

TEST(LinkServiceTest, SharedRateChangesMultiplyAndEnd) {
  const std::string fault = "={type='shared_rate_change', ";
  TestNetwork network({"links.wifi.shared_rate_mbit_s=4",
                       "faults.a" + fault + "start_s=2, duration_s=4, factor=0.5}",
                       "faults.b" + fault + "start_s=4, factor=1.5, direction='uplink'}",
                       "faults.c" + fault + "start_s=0, factor=0.1, links=['lte']}"});
  saturate_uplink(network, 8s);
  const SharedLink& link = network.get_world().shared_links.at(0);
  RunTime start{};
  for (const double mbit_s : {4, 2, 3, 6}) {
    EXPECT_NEAR(count_bits(network, 0, {start, start + 2s}), 2e6 * mbit_s, 8 * 1500);
    EXPECT_EQ(link.get_bits_per_second(Direction::kUplink, start), 1e6 * mbit_s);
    start += 2s;
  }
  EXPECT_DOUBLE_EQ(link.get_capacity_bits(Direction::kUplink, {1s, 7s}), 20e6);
  EXPECT_DOUBLE_EQ(link.get_capacity_bits(Direction::kDownlink, {1s, 7s}), 16e6);
}

TEST(LinkServiceTest, PolicerPassesItsBurstWithoutDelayAndThenDrops) {
  TestNetwork network({"links.wifi={rate_mbit_s=1e6, policer_mbit_s=1, policer_burst_kb=2}"});
  const auto count_passed = [&](RunTime now) {
    int count = 0;
    while (!network.send(0, get_server_address(0), now).drop_cause) ++count;
    EXPECT_LT(network.get_arrivals().back().time, now + kBaseDelay + 1us);
    return count;
  };
  EXPECT_EQ(count_passed(1s), 16);
  EXPECT_EQ(network.send(0, get_server_address(0), 1s).drop_cause, DropCause::kPoliced);
  EXPECT_FALSE(network.send(1, get_server_address(0), 1s).drop_cause);
  EXPECT_EQ(count_passed(1005ms), 5);
  EXPECT_EQ(count_passed(60s), 16);
}

/// Phones 0 and 1 flood a link of 2 Mbit/s for 5 s with datagrams of different sizes, while phone
/// 2 sends voice.
void flood_shared_link(TestNetwork& network, Direction direction) {
  std::vector<SocketAddress> mappings;
  for (const Index phone : {0, 1, 2})
    mappings.push_back(network.send(phone, get_server_address(0), phone * 10ms).datagram->source);
  const auto send = [&](Index phone, RunTime now, std::size_t size) {
    if (direction == Direction::kUplink) {
      network.send(phone, get_server_address(0), now, size);
    } else {
      network.receive(get_server_address(0), mappings[phone], now, size);
    }
  };
  for (RunTime now = 1s; now < 6s; now += 1ms) {
    if (now % 20ms == 0ms) send(2, now, 97);
    send(0, now, kFullPayloadSize);
    send(1, now, 222);
  }
  network.run_until(10s);
}

Duration find_longest_wait(const TestNetwork& network, Index phone) {
  Duration longest{};
  for (const TestNetwork::Arrival& arrival : network.get_arrivals()) {
    if (arrival.phone == phone)
      longest = std::max(longest, arrival.time - arrival.send_time - kBaseDelay);
  }
  return longest;
}

TEST(LinkServiceTest, FairQueuesShareBytesEquallyAndIsolateALightSender) {
  for (const Direction direction : kDirections) {
    TestNetwork network(
        {"populations.phone.count=3", "links.wifi={shared_rate_mbit_s=2, shared_queue='fair'}"});
    flood_shared_link(network, direction);
    constexpr double kVoiceBits = 4 * 50 * 1000;
    EXPECT_NEAR(count_bits(network, 2, {2s, 6s}), kVoiceBits, 1000);
    for (const Index phone : {0, 1}) {
      EXPECT_NEAR(count_bits(network, phone, {2s, 6s}), (4 * 2e6 - kVoiceBits) / 2, 8 * 1500);
      EXPECT_NEAR(to_milliseconds(find_longest_wait(network, phone)), 300, 6.1);
    }
    // One datagram of each other phone, and its own.
    EXPECT_LE(find_longest_wait(network, 2), 6ms + 1ms + 500us);
  }
}

TEST(LinkServiceTest, OneFifoLetsAFloodDelayAndDisplaceALightSender) {
  TestNetwork network({"populations.phone.count=3", "links.wifi.shared_rate_mbit_s=2"});
  flood_shared_link(network, Direction::kUplink);
  EXPECT_GT(find_longest_wait(network, 2), 200ms);
  EXPECT_LT(count_bits(network, 2, {2s, 6s}), 4 * 50 * 1000 / 2);
}

TEST(LinkServiceTest, TraceDeliversAtItsOpportunitiesAndRepeats) {
  TestNetwork network({"links.wifi={uplink_trace=[0, 30, 30, 100], queue_ms=100}"});
  std::vector<double> delays_ms;
  // Two datagrams share an opportunity, and the third spans two.
  for (const std::size_t size : {572, 572, 572, 1472, 1472})
    delays_ms.push_back(measure_uplink_ms(network, 10ms, size));
  EXPECT_THAT(delays_ms, ElementsAre(20, 20, 20, 90, 90));
  // The queue holds 100 ms of the mean rate, 6,000 bytes, and one more datagram.
  EXPECT_EQ(measure_uplink_ms(network, 10ms, kFullPayloadSize), 120);
  EXPECT_EQ(network.send(0, get_server_address(0), 10ms).drop_cause, DropCause::kQueueFull);
  // Unused opportunities are lost.
  EXPECT_EQ(measure_uplink_ms(network, 1031ms), 69);
  EXPECT_EQ(measure_uplink_ms(network, 1200ms), 0);
}

TEST(LinkServiceTest, IdleDelayIsThatOfALoneDatagram) {
  for (const std::string settings :
       {"uplink_trace=[7, 90, 233], delay_trace=[3, 0, 12], trace_offset_s=[0, 9]",
        "tail_jitter_ms=10, stall_interval_s=1, max_stall_ms=200, rate_mbit_s=1e6"}) {
    TestNetwork network({"links.wifi={" + settings + "}"});
    double sum_ms = 0;
    for (RunTime now{}; now < 100s; now += 1003ms) {
      const double delay_ms = to_milliseconds(get_uplink(network).find_idle_delay(now));
      ASSERT_NEAR(measure_uplink_ms(network, now), delay_ms, 0.001) << settings;
      sum_ms += delay_ms;
    }
    EXPECT_GT(sum_ms, 1000) << settings;
  }
}

TEST(LinkServiceTest, EachLinkDrawsItsOwnTraceOffset) {
  const TestNetwork network({"links.wifi={uplink_trace=[1000], trace_offset_s=[2, 3]}"});
  EXPECT_TRUE((Interval{2s, 3s}.contains(get_uplink(network, 0).get_trace_offset())));
  EXPECT_NE(get_uplink(network, 0).get_trace_offset(), get_uplink(network, 1).get_trace_offset());
}

TEST(LinkServiceTest, TailJitterHasTheStatedDistribution) {
  const TestNetwork network(
      {"links.wifi={tail_jitter_ms=4, tail_jitter_shape=2, max_tail_jitter_ms=200}"});
  constexpr int kSampleCount = 100'000;
  std::vector<double> delays_ms;
  for (int index = 1; index <= kSampleCount; ++index)
    delays_ms.push_back(to_milliseconds(get_uplink(network).find_idle_delay(index * 200ms)));
  EXPECT_THAT(std::ranges::max(delays_ms), DoubleNear(200, 0.001));
  for (const int limit_ms : {2, 20, 100}) {
    // No hold that started in the last 200 ms may last beyond `limit_ms` from now.
    double probability = 1;
    for (int length_ms = limit_ms; length_ms < 200; length_ms += 10)
      probability *= 1 - std::pow(1 + length_ms / 4.0, -2);
    const double expected_count = (1 - probability) * kSampleCount;
    EXPECT_NEAR(std::ranges::count_if(delays_ms, [&](double each) { return each > limit_ms; }),
                expected_count, 4 * std::sqrt(expected_count));
  }
}

TEST(LinkServiceTest, TraceFileIsRelativeToItsScenarioAndValidated) {
  const test::TemporaryDirectory directory;
  const auto parse = [&](const std::string& content) {
    std::ofstream(directory.get_path() / "trace") << content;
    return parse_scenario(
        std::string(kPairScenario) + "links.x = {like='lte', uplink_trace='trace'}",
        directory.get_path() / "a.toml");
  };
  EXPECT_EQ(
      unwrap(parse("5\n10\r\n")).link_profiles.back().uplink_trace->get_mean_bytes_per_second(),
      300'000);
  for (const auto& [content, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "a.toml:9: links.x.uplink_trace: expected times that never decrease"},
           {"0\n0\n", "the last above 0"},
           {"5\n4\n", "never decrease"},
           {"5\n6.5\n", "value 2 of"},
           {"-1\n", "not an integer from 0 to 86400000"},
           {"86400001\n", "not an integer from 0 to 86400000"}}) {
    EXPECT_THAT(parse(content), test::IsError(ErrorCode::kInvalidArgument, message));
  }
  EXPECT_THAT(parse_scenario(kPairScenario, "a.toml", {{"links.lte.delay_trace=/"}}),
              test::IsError(ErrorCode::kInvalidArgument, "/ is not a readable file"));
}

TEST(LinkServiceTest, FileUtilizationIsRelativeToTheTrueCapacity) {
  for (const std::string settings :
       {"uplink_rate_mbit_s=2", "uplink_trace=[6, 12]", "policer_mbit_s=2, policer_burst_kb=15",
        "shared_rate_mbit_s=8, shared_uplink_ratio=0.25, shared_queue='fair'"}) {
    const TestRun run({"links.wifi={" + settings + "}", "populations.phone.links=['wifi']",
                       "calls.pair.enabled=false", "measurement={steady_start_s=0, fault_s=10}",
                       "transfers.a={from='phone', pairing='in_order', size_mb=50, start_s=2}"});
    const auto bits =
        8.0 * static_cast<double>(run.summary.counts.at("transfer_acknowledged_bytes"));
    EXPECT_GT(bits, 1e6) << settings;
    EXPECT_NEAR(run.summary.find_ratio("file_link_utilization").value_or(0), bits / (18 * 2e6),
                0.02)
        << settings;
  }
}

TEST(LinkServiceTest, VoiceFillsOnlyTheDirectionAndTheTimeThatLackCapacity) {
  // A stream needs 66 kbit/s.
  for (const Overrides& limit :
       {Overrides{"links.wifi.uplink_rate_mbit_s=0.07"},
        Overrides{
            "links.wifi.shared_rate_mbit_s=1",
            "faults.a={type='shared_rate_change', start_s=12, factor=0.14, direction='uplink'}"}}) {
    Overrides overrides = limit;
    overrides.emplace_back("populations.phone.links=['wifi']");
    const TestRun run(overrides);
    const VoiceDemand demand(run.world, run.record);
    std::vector<Direction> full_directions;
    for (const LinkQueue& queue : demand.list_used_queues()) {
      if (demand.is_full(queue, get_bucket(15s))) full_directions.push_back(queue.direction);
      EXPECT_EQ(demand.is_full(queue, get_bucket(11s)), queue.phone != kNoIndex);
    }
    EXPECT_THAT(full_directions, testing::AllOf(testing::Not(testing::IsEmpty()),
                                                testing::Each(Direction::kUplink)));
  }
}

std::uint64_t count_audio_violations(const TestRun& run) {
  const ViolationLog& log = run.summary.violations;
  return log.get_count(Check::kImpairedAudio) + log.get_count(Check::kUnexplainedLoss) +
         log.get_count(Check::kCallStuck);
}

TEST(LinkServiceTest, CheckersDoNotBlameTheProductForFramesThatNoSenderCouldDeliver) {
  for (const std::string settings :
       {// Two transmissions of 12 ms each take a base delay of 80 ms beyond the clock margin.
        "delay_ms=40, rate_mbit_s=0.09", "policer_mbit_s=0.02, policer_burst_kb=2",
        "delay_trace=[60]", "uplink_trace=[400, 400, 400, 400]"}) {
    const TestRun run({"links.wifi={" + settings + "}", "populations.phone.links=['wifi']",
                       "measurement.liveness_start_s=10", "voice.start_s=5"});
    EXPECT_LT(run.summary.find_ratio("on_time_ratio").value_or(1), 0.5) << settings;
    EXPECT_EQ(count_audio_violations(run), 0) << settings;
  }
}

}  // namespace
}  // namespace roamlink::sim
