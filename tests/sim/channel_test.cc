#include <fmt/format.h>

#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

using testing::IsEmpty;

constexpr const char* kUseAccessLink = "populations.phone.links=['access']";

/// Returns the override that defines the lossless link profile `access`.
std::string make_link(int delay_ms, std::string_view nat) {
  return fmt::format("links.access={{kind='cellular', delay_ms={}, nat={{{}=1}}}}", delay_ms, nat);
}

/// One crew on separate cellular networks, in which one member talks all the time.
TestRun run_channel(std::size_t listener_count, Overrides overrides = {}, std::uint64_t seed = 1) {
  overrides.insert(overrides.begin(),
                   {fmt::format("populations.phone={{count={0}, crew_size={0}, links=['lte']}}",
                                listener_count + 1),
                    "calls.pair={from='phone', pairing='crew', start_s=1, channel_talk_share=1}",
                    "voice.start_s=5", "links.lte.ipv6_share=0"});
  return TestRun(overrides, seed);
}

/// Returns the IP bytes per second that the busiest phone sends after `fault_s`.
double measure_uplink(const TestRun& run) {
  const MeasurementSettings& measurement = run.world.scenario.measurement;
  double highest = 0;
  for (const PhoneRecord& phone : run.record.phones) {
    double byte_count = 0;
    for (const TrafficSample& sample : phone.traffic) {
      if (sample.bucket >= measurement.fault_time / kBucketLength) byte_count += sample.total_bytes;
    }
    highest = std::max(highest, byte_count);
  }
  return highest / to_seconds(measurement.window);
}

double get_on_time_ratio(const TestRun& run) {
  return run.summary.find_ratio("on_time_ratio").value();
}

TEST(ChannelTest, SixListenersCostTheUplinkLittleMoreThanOne) {
  const double single_rate = measure_uplink(run_channel(1));
  const TestRun run = run_channel(6);
  const double pairwise_rate = measure_uplink(run_channel(6, {"tuning.uses_fan_out=false"}));
  RecordProperty("single_bytes_per_s", static_cast<int>(single_rate));
  RecordProperty("fan_out_bytes_per_s", static_cast<int>(measure_uplink(run)));
  RecordProperty("pairwise_bytes_per_s", static_cast<int>(pairwise_rate));
  EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty());
  EXPECT_LE(measure_uplink(run), 1.7 * single_rate);
  EXPECT_GE(pairwise_rate, 5.5 * single_rate);
}

TEST(ChannelTest, SixListenersHearASpeakerWithAThinUplink) {
  // The 21 handshakes take seconds on such uplinks, and a pair of frames takes 23 ms to send.
  const TestRun run = run_channel(
      6, {"links.lte.uplink_rate_mbit_s=0.128", "links.lte.delay_ms=15", "voice.start_s=10"});
  RecordProperty("on_time_ratio", std::to_string(get_on_time_ratio(run)));
  EXPECT_GE(get_on_time_ratio(run), 0.99);
}

TEST(ChannelTest, ListenersSurviveTheLossOfAnyRelay) {
  for (int server = 0; server < 5; ++server) {
    const TestRun run = run_channel(
        6, {"pool.server_count=5",
            fmt::format("faults.crash={{type='server_crash', indexes=[{}], start_s=10}}", server)});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty()) << server;
    EXPECT_GE(get_on_time_ratio(run), 0.98) << server;
  }
}

TEST(ChannelTest, ListenersSurviveAPartitionBetweenRelays) {
  for (int server = 0; server < 5; ++server) {
    const TestRun run = run_channel(
        6, {"pool.server_count=5",
            fmt::format("faults.split={{type='partition', indexes=[{}], start_s=10}}", server)});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty()) << server;
    EXPECT_GE(get_on_time_ratio(run), 0.98) << server;
  }
}

TEST(ChannelTest, ListenersSurviveTheLossOfEveryServerOrANetwork) {
  for (const std::string& fault :
       {std::string("faults.crash={type='server_crash', count=3, start_s=10}"),
        make_fault("loss", "link_failure", "links=['wifi'], start_s=10")}) {
    const TestRun run = run_channel(6, {"populations.phone.links=['wifi', 'lte']", fault});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty()) << fault;
    EXPECT_GE(get_on_time_ratio(run), 0.98) << fault;
  }
}

TEST(ChannelTest, FirstTalkspurtIsOnTimeThroughDistantRelays) {
  const TestRun run =
      run_channel(6, {"pool.server_count=6", "pool.core_delay_ms=12", "voice.start_s=10",
                      make_link(25, "symmetric"), kUseAccessLink});
  EXPECT_GE(get_on_time_ratio(run), 0.998);
}

TEST(ChannelTest, ContendedLinkAvoidsAHopThatMakesFramesLate) {
  for (int server = 0; server < 3; ++server) {
    // The new NAT mappings make the links contended.
    const TestRun run = run_channel(
        9,
        {"pool={server_count=6, server_delays_ms=[1, 1, 1, 16, 16, 16]}",
         make_link(25, "symmetric"), kUseAccessLink, make_fault("move", "nat_rebind", "start_s=7"),
         fmt::format("faults.crash={{type='server_crash', indexes=[{}], start_s=11}}", server)});
    EXPECT_LE(std::ranges::max(list_values(run.summary, "audio_gap_any_class_ms")), 300) << server;
  }
}

TEST(ChannelTest, SmallGroupLosesLittleWhenEveryServerIsCutOff) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Overrides overrides{"pool.server_count=9", make_link(25, "symmetric"), kUseAccessLink};
    for (int server = 0; server < 9; ++server) {
      overrides.push_back(
          fmt::format("faults.split{0}={{type='partition', indexes=[{0}], start_s=11}}", server));
    }
    EXPECT_GE(get_on_time_ratio(run_channel(3, overrides, seed)), 0.98) << seed;
  }
}

TEST(ChannelTest, RelayCrashDoesNotFloodTheUplinkOfALargeGroup) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const TestRun run = run_channel(
        15,
        {make_link(25, "port_restricted"), kUseAccessLink, "links.access.uplink_rate_mbit_s=1",
         fmt::format("faults.crash={{type='server_crash', indexes=[{}], start_s=12}}", seed % 3)},
        seed);
    EXPECT_LE(std::ranges::max(list_values(run.summary, "impaired_span_not_hit_ms")), 300) << seed;
  }
}

TEST(ChannelTest, ListenersOnFastAccessLinksShareOnePacket) {
  const Overrides overrides{make_link(3, "port_restricted"), kUseAccessLink};
  EXPECT_LE(measure_uplink(run_channel(6, overrides)),
            2 * measure_uplink(run_channel(1, overrides)));
}

TEST(ChannelTest, ListenersWithOneLinkFailOverToDirectPaths) {
  for (const std::size_t listener_count : {6, 15}) {
    const TestRun run =
        run_channel(listener_count, {make_link(25, "port_restricted"), kUseAccessLink,
                                     "faults.crash={type='server_crash', count=3, start_s=12}"});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty()) << listener_count;
  }
}

TEST(ChannelTest, ListenersDoNotReturnToRelaysThatFailedEarlyInATalkspurt) {
  const TestRun run =
      run_channel(15, {make_link(25, "port_restricted"), kUseAccessLink, "voice.start_s=11",
                       "faults.crash={type='server_crash', count=3, start_s=12}"});
  EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty());
}

TEST(ChannelTest, DirectCallBesideASilentGroupIsUnaffectedByAPoolOutage) {
  const TestRun run = run_channel(
      2, {make_link(25, "port_restricted"), kUseAccessLink, "calls.pair.channel_talk_share=0.0001",
          "calls.direct={from='phone', pairing='in_order', start_s=1, talk_share=1}",
          "faults.crash={type='server_crash', count=3, start_s=15}"});
  EXPECT_EQ(get_on_time_ratio(run), 1);
}

}  // namespace
}  // namespace roamlink::sim
