#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Crew gateways under the default settings, in virtual time.

namespace roamlink::sim {
namespace {

using testing::IsEmpty;

constexpr Duration kMaxGap = 300ms;
constexpr std::uint64_t kSeedCount = 6;
const Interval kAfterFault{29s, 40s};

/// A crew of seven on a mesh, whose members all call each other and a dispatcher. Phone 0 has only
/// LTE, and is one end of streams 0 and 1. The faults start at 30 s.
Overrides make_crew_overrides(const Overrides& further) {
  Overrides overrides = {
      "duration_s=40",
      "measurement={steady_start_s=20, fault_s=30}",
      "voice.talk_share=0.1",
      "links.mesh={kind='mesh', lan_delay_ms=[3, 15], jitter_ms=4, rate_mbit_s=5}",
      "links.wifi={delay_ms=[15, 40], jitter_ms=4}",
      "links.lte={delay_ms=[20, 35], jitter_ms=4}",
      "links.wired={kind='wired', nat.port_restricted=1}",
      "populations.phone={count=7, crew_size=7, links=['wifi', 'lte', 'mesh']}",
      "populations.dispatcher.links=['wired', 'wired']",
      "calls.pair={to='dispatcher', talk_share=1}",
      "calls.with_crew={from='phone', pairing='crew', count=21}",
      make_fault("no_wifi", "link_failure",
                 "indexes=[0], links=['wifi'], start_s=0, signal_delay_s=0")};
  overrides.insert(overrides.end(), further.begin(), further.end());
  return overrides;
}

const std::string kNoUplink =
    make_fault("no_lte", "link_failure", "indexes=[0], links=['lte'], start_s=0, signal_delay_s=0");
const std::string kTowerFailure =
    make_fault("tower", "link_failure", "links=['lte'], start_s=[30, 30.3]");

Duration find_longest_gap(const TestRun& run, const Interval& interval) {
  EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty());
  Duration longest{};
  for (const Index stream : {0U, 1U}) {
    const StreamHistory history(run.world, run.record, stream);
    EXPECT_LT(history.find_frame(interval.start), history.find_frame(interval.end));
    for (const Gap& gap : history.list_gaps(interval))
      longest = std::max(longest, gap.get_length());
  }
  return longest;
}

TEST(GatewayTest, StandbyCarriesTheCallOfACrewMemberWhenTheTowerFails) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(make_crew_overrides({kTowerFailure}), seed);
    EXPECT_LE(find_longest_gap(run, kAfterFault), kMaxGap) << "seed " << seed;
    EXPECT_EQ(run.summary.counts.at("gateway_audible_streams"), 2U) << "seed " << seed;
  }
}

TEST(GatewayTest, CallIsLostWithoutGateways) {
  const TestRun run(make_crew_overrides({kTowerFailure, "gateway.forwards_for_neighbors=false"}));
  EXPECT_GT(find_longest_gap(run, kAfterFault), 9s);
  EXPECT_EQ(run.summary.counts.at("gateway_talking_streams"), 2U);
  EXPECT_EQ(run.summary.counts.at("gateway_audible_streams"), 0U);
}

TEST(GatewayTest, TalkspurtAfterAFailureDuringSilenceUsesTheStandby) {
  for (const std::string start : {"30.4", "31", "33", "36"}) {
    const TestRun run(make_crew_overrides({kTowerFailure, "voice.start_s=" + start}));
    EXPECT_LE(find_longest_gap(run, kAfterFault), kMaxGap) << "talk from " << start;
  }
}

TEST(GatewayTest, SecondGatewayTakesOverFromTheFirst) {
  for (const std::string fault : {"power_off", "link_failure"}) {
    // Each crewmate fails in one run, so two of the runs hit a gateway.
    Duration longest{};
    for (int index = 1; index < 7; ++index) {
      const std::string links = fault == "link_failure" ? ", links=['lte', 'wifi']" : "";
      const TestRun run(make_crew_overrides(
          {kNoUplink,
           make_fault("a", fault, fmt::format("indexes=[{}], start_s=30{}", index, links))}));
      longest = std::max(longest, find_longest_gap(run, kAfterFault));
    }
    EXPECT_GT(longest, 0ms) << fault;
    EXPECT_LE(longest, kMaxGap) << fault;
  }
}

TEST(GatewayTest, StandbyCarriesNeitherVoiceNorFiles) {
  const auto count_steady_bytes = [](const std::string& uses_neighbors) {
    const TestRun run(make_crew_overrides({"gateway.uses_neighbors=" + uses_neighbors,
                                           "calls.with_crew.enabled=false",
                                           "transfers.a={from='phone', to='dispatcher', "
                                           "pairing='in_order', size_mb=50, start_s=15}"}));
    return run.summary.sent_bytes.at(1);
  };
  const ClassBytes with_standby = count_steady_bytes("true");
  const ClassBytes without = count_steady_bytes("false");
  for (const TrafficClass traffic_class : {TrafficClass::kVoice, TrafficClass::kFile}) {
    const auto index = to_underlying(traffic_class);
    EXPECT_GT(without[index], 0U);
    EXPECT_LE(with_standby[index], without[index] + without[index] / 20);
  }
}

/// Phone 0 has the only uplink of `count` phones on a mesh. Each calls its own dispatcher.
Overrides make_single_gateway_overrides(std::size_t count, const Overrides& further) {
  std::vector<std::size_t> clients(count - 1);
  std::iota(clients.begin(), clients.end(), 1);
  Overrides overrides = {
      "links.mesh={kind='mesh', rate_mbit_s=20}",
      "links.wired={kind='wired'}",
      fmt::format("populations.phone={{count={0}, crew_size={0}, links=['lte', 'mesh']}}", count),
      fmt::format("populations.dispatcher={{count={}, links=['wired']}}", count),
      fmt::format("calls.pair={{to='dispatcher', count={}, start_s=3}}", count),
      make_fault("clients", "link_failure",
                 fmt::format("indexes={}, links=['lte'], start_s=0, signal_delay_s=0", clients))};
  overrides.insert(overrides.end(), further.begin(), further.end());
  return overrides;
}

TEST(GatewayTest, ServesSixteenPhones) {
  const TestRun run(make_single_gateway_overrides(19, {"voice.talk_share=0"}));
  std::size_t connected_count = 0;
  for (Index call = 1; call < 19; ++call) {
    connected_count += run.record.call_ends[std::size_t{2} * call].connect_times.empty() ? 0 : 1;
  }
  EXPECT_EQ(connected_count, 16U);
}

TEST(GatewayTest, CallResumesAfterALongSilentOutageOfTheMesh) {
  for (const int outage_s : {14, 27, 29}) {
    const TestRun run(make_single_gateway_overrides(
        2, {"duration_s=50",
            make_fault(
                "mesh", "link_failure",
                fmt::format("indexes=[1], links=['mesh'], start_s=10, duration_s={}", outage_s))}));
    // Stream 2 is from the gateway's client to its dispatcher.
    const StreamHistory history(run.world, run.record, 2);
    EXPECT_THAT(history.list_gaps({13s + outage_s * 1s}), IsEmpty())
        << "outage of " << outage_s << " s";
    EXPECT_EQ(run.record.call_ends[2].connect_times.size(), 1U) << "outage of " << outage_s << " s";
  }
}

/// Phone 0 of `count` on a mesh has no uplink. The others have LTE, and phone 1 has Wi-Fi too.
Overrides make_mesh_only_overrides(std::size_t count, const Overrides& further) {
  std::vector<std::size_t> without_wifi(count - 1);
  std::iota(without_wifi.begin() + 1, without_wifi.end(), 2);
  Overrides overrides = {
      "links.mesh={kind='mesh', rate_mbit_s=20}",
      "links.wired={kind='wired'}",
      fmt::format("populations.phone={{count={0}, crew_size={0}, links=['wifi', 'lte', 'mesh']}}",
                  count),
      "populations.dispatcher.links=['wired']",
      "calls.pair={to='dispatcher', enabled=false}",
      kNoUplink,
      make_fault(
          "no_wifi", "link_failure",
          fmt::format("indexes={}, links=['wifi'], start_s=0, signal_delay_s=0", without_wifi))};
  overrides.insert(overrides.end(), further.begin(), further.end());
  return overrides;
}

TEST(GatewayTest, FileUsesTheWifiOfACrewmateThatReturnsOrAppears) {
  for (const std::size_t count : {2, 3, 6}) {
    for (const std::string outage : {"links=['wifi'], start_s=10, duration_s=20",
                                     "links=['wifi'], start_s=0, duration_s=30, signal_delay_s=0",
                                     "links=['wifi', 'lte'], start_s=10, duration_s=20",
                                     "links=['mesh'], start_s=0, duration_s=30"}) {
      for (const std::string ends :
           {"from='phone', to='dispatcher'", "from='dispatcher', to='phone'"}) {
        for (const std::string has_call : {"false", "true"}) {
          if (count == 2 && outage.starts_with("links=['mesh']")) continue;
          SCOPED_TRACE(fmt::format("{} phones; {}; {}; call {}", count, outage, ends, has_call));
          const TestRun run(make_mesh_only_overrides(
              count, {make_fault("a", "link_failure", "indexes=[1], " + outage), "duration_s=70",
                      "calls.pair.enabled=" + has_call,
                      "transfers.a={" + ends + ", pairing='in_order', size_mb=50, start_s=5}"}));
          const std::vector<ByteCountSample>& samples = run.record.transfers[0].acknowledged;
          const auto first =
              std::ranges::lower_bound(samples, RunTime{30s}, {}, &ByteCountSample::time);
          EXPECT_GT(first == samples.end() ? 0 : samples.back().byte_count - first->byte_count,
                    100'000U);
        }
      }
    }
  }
}

TEST(GatewayTest, CallContinuesWhileItsGatewaysChangeForAFile) {
  for (const std::size_t count : {2, 6}) {
    for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      const TestRun run(
          make_mesh_only_overrides(
              count,
              {make_fault(
                   "a", "link_failure",
                   "indexes=[1], links=['wifi'], start_s=0, duration_s=30, signal_delay_s=0"),
               "duration_s=40", "calls.pair.enabled=true",
               "transfers.a={from='phone', to='dispatcher', pairing='in_order', start_s=5}"}),
          seed);
      EXPECT_LE(find_longest_gap(run, kAfterFault), kMaxGap) << count << " phones, seed " << seed;
    }
  }
}

/// Returns the longest gap in `interval` of the call of phone 0, with any violations allowed.
Duration measure_gap(std::size_t count, Overrides further, const Interval& interval,
                     std::uint64_t seed = 1) {
  further.insert(further.begin(), {"calls.pair.enabled=true", "duration_s=50",
                                   "links.satellite={like='wifi', delay_ms=120}"});
  const TestRun run(make_mesh_only_overrides(count, further), seed);
  Duration longest{};
  for (const Gap& gap : StreamHistory(run.world, run.record, 0).list_gaps(interval))
    longest = std::max(longest, gap.get_length());
  return longest;
}

/// Phone 1 joins the mesh at 10 s, so that phones 2 and 3 are the first gateways.
const std::string kLateCrewmate =
    make_fault("late", "link_failure",
               "indexes=[1], links=['mesh'], start_s=0, duration_s=10, signal_delay_s=0");

TEST(GatewayTest, CallLeavesGatewaysThatHaveBecomeTooSlow) {
  const Overrides faults = {
      kLateCrewmate, "links.slow={like='lte', delay_ms=120}",
      make_fault("a", "link_change", "links=['lte'], profile='slow', start_s=20")};
  EXPECT_EQ(measure_gap(4, faults, {32s, 49s}), 0ms);
}

TEST(GatewayTest, CallRegainsAFastStandbyAfterAFileUsedASlowGateway) {
  for (const int index : {2, 3}) {
    const Overrides faults = {
        kLateCrewmate,
        make_fault("slow", "link_change", "links=['wifi'], profile='satellite', start_s=0"),
        make_fault("no_second_lte", "link_failure",
                   "indexes=[1], links=['lte'], start_s=0, signal_delay_s=0"),
        "transfers.a={from='phone', to='dispatcher', pairing='in_order', size_mb=0.3, start_s=12}",
        make_fault("a", "power_off", fmt::format("indexes=[{}], start_s=40", index))};
    EXPECT_LE(measure_gap(4, faults, {39s, 49s}), kMaxGap) << "phone " << index;
  }
}

TEST(GatewayTest, FileDoesNotMoveACallOntoAFlappingUplink) {
  const Overrides faults = {
      "transfers.a={from='phone', to='dispatcher', pairing='in_order', size_mb=50, start_s=5}",
      make_fault(
          "a", "link_failure",
          "indexes=[1], links=['wifi'], start_s=10, duration_s=3, period_s=6, repeat_count=6")};
  EXPECT_LE(measure_gap(2, faults, {15s, 44s}), kMaxGap);
}

TEST(GatewayTest, MovesItsClientOffAnUplinkThatBecomesSlow) {
  const Overrides faults = {
      make_fault("a", "link_change", "links=['wifi'], profile='satellite', start_s=10")};
  EXPECT_EQ(measure_gap(2, faults, {18s, 49s}), 0ms);
}

TEST(GatewayTest, TalkingGatewayDoesNotTakeASlowerRouteForAQueue) {
  for (const std::string delay : {"delay_ms=47", "uplink_extra_delay_ms=40"}) {
    const TestRun run(make_single_gateway_overrides(
        2, {"duration_s=30", "links.slow={like='lte', " + delay + "}",
            make_fault("a", "link_change", "links=['lte'], profile='slow', start_s=10")}));
    EXPECT_THAT(StreamHistory(run.world, run.record, 2).list_gaps({14s}), IsEmpty()) << delay;
  }
}

TEST(GatewayTest, StandbyPrefersASlowerIndependentUplinkToTheSameTower) {
  const Overrides faults = {"faults.no_lte.indexes=[1]", "links.wifi.delay_ms=55",
                            make_fault("tower", "link_failure", "links=['lte'], start_s=30")};
  EXPECT_LE(measure_gap(3, faults, kAfterFault), kMaxGap);
}

/// The only uplink of a phone. Phones with the same `network` fail together.
struct UplinkCase {
  std::string network;
  int rtt_ms = 0;
};

/// Phone N of a mesh has `uplinks[N]`. Phone 0 calls a dispatcher that is `peer_delay_ms` away.
Overrides make_uplink_overrides(const std::vector<UplinkCase>& uplinks, int peer_delay_ms) {
  Overrides overrides = {"faults.no_lte.enabled=false", "faults.no_wifi.enabled=false",
                         // The phones of a network share its public address.
                         "links.wifi={crew_lan_share=1, isolation_share=1}",
                         "links.lte={crew_lan_share=1, isolation_share=1}",
                         "links.lte2={like='lte'}",
                         "populations.phone.links=['wifi', 'lte', 'lte2', 'mesh']",
                         fmt::format("links.wired.delay_ms={}", peer_delay_ms)};
  for (std::size_t index = 0; index < uplinks.size(); ++index) {
    const auto& [network, rtt_ms] = uplinks[index];
    std::vector<std::string> absent_links = {"wifi", "lte", "lte2"};
    std::erase(absent_links, network);
    overrides.insert(
        overrides.end(),
        {fmt::format("links.profile{}={{like='{}', delay_ms={}}}", index,
                     network == "wifi" ? "wifi" : "lte", rtt_ms / 2),
         make_fault(fmt::format("absent{}", index), "link_failure",
                    fmt::format("indexes=[{}], links={}, start_s=0, signal_delay_s=0", index,
                                absent_links)),
         make_fault(fmt::format("delay{}", index), "link_change",
                    fmt::format("indexes=[{0}], links=['{1}'], profile='profile{0}', start_s=0",
                                index, network))});
  }
  return overrides;
}

/// Returns the failure of the network of phone 0.
std::string make_network_failure(const std::vector<UplinkCase>& uplinks, int start_s) {
  std::vector<std::string> profiles;
  for (std::size_t index = 0; index < uplinks.size(); ++index) {
    if (uplinks[index].network == uplinks[0].network)
      profiles.push_back(fmt::format("profile{}", index));
  }
  return make_fault("network", "link_failure",
                    fmt::format("links={}, start_s={}", profiles, start_s));
}

/// The parameters are the RTT of phone 0's LTE and the dispatcher's one-way delay, in ms.
class StandbyChoiceTest : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(StandbyChoiceTest, CallUsesATimelyRouteBeforeAndAfterItsTowerFails) {
  const int own_rtt_ms = std::get<0>(GetParam());
  const int peer_delay_ms = std::get<1>(GetParam());
  const auto is_timely = [&](const UplinkCase& uplink) {
    return uplink.rtt_ms / 2 + peer_delay_ms <= 80;
  };
  const auto is_timely_after_fault = [&](const UplinkCase& uplink) {
    return is_timely(uplink) && uplink.network != "lte";
  };
  std::vector<UplinkCase> cases;
  for (const std::string network : {"lte", "lte2", "wifi"}) {
    for (const int rtt_ms : {40, 120, 300}) cases.push_back({network, rtt_ms});
  }
  for (const UplinkCase& first : cases) {
    for (const UplinkCase& second : cases) {
      SCOPED_TRACE(fmt::format("crewmates on {} with {} ms and {} with {} ms", first.network,
                               first.rtt_ms, second.network, second.rtt_ms));
      const std::vector<UplinkCase> uplinks = {{"lte", own_rtt_ms}, first, second};
      if (std::ranges::none_of(uplinks, is_timely)) continue;
      Overrides overrides = make_uplink_overrides(uplinks, peer_delay_ms);
      overrides.emplace_back("duration_s=14");
      if (std::ranges::any_of(uplinks, is_timely_after_fault))
        overrides.push_back(make_network_failure(uplinks, 10));
      EXPECT_LE(measure_gap(3, overrides, {5s, 13s}) / 1ms, kMaxGap / 1ms);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(GatewayTest, StandbyChoiceTest,
                         testing::Combine(testing::Values(40, 120, 300), testing::Values(5, 45)));

TEST(GatewayTest, PhoneWithoutAnUplinkPrefersAFastStandbyOnAnotherTower) {
  for (const int index : {1, 2}) {
    Overrides overrides =
        make_uplink_overrides({{"wifi", 40}, {"lte", 40}, {"lte2", 40}, {"wifi", 120}}, 45);
    overrides.insert(
        overrides.end(),
        {"duration_s=40", "faults.absent0.links=['wifi', 'lte', 'lte2']",
         "faults.delay0.enabled=false",
         make_fault("a", "power_off", fmt::format("indexes=[{}], start_s=30", index))});
    EXPECT_LE(measure_gap(4, overrides, kAfterFault), kMaxGap) << "phone " << index;
  }
}

TEST(GatewayTest, LongDeadlineCallKeepsItsGatewaysBesideSlowerCrewmates) {
  for (const int index : {3, 4}) {
    Overrides overrides = make_uplink_overrides(
        {{"wifi", 40}, {"wifi", 660}, {"wifi", 660}, {"lte", 200}, {"lte2", 200}}, 5);
    overrides.insert(
        overrides.end(),
        {"duration_s=40", "voice.deadline_ms=300", "faults.absent0.links=['wifi', 'lte', 'lte2']",
         "faults.delay0.enabled=false", kLateCrewmate, "faults.late.indexes=[1, 2]",
         make_fault("a", "power_off", fmt::format("indexes=[{}], start_s=30", index))});
    EXPECT_LE(measure_gap(5, overrides, kAfterFault) / 1ms, kMaxGap / 1ms) << "phone " << index;
  }
}

TEST(GatewayTest, LateCallMovesToAFastCrewmateThatAppears) {
  for (const int rtt_ms : {120, 300}) {
    for (const std::string network : {"lte", "lte2", "wifi"}) {
      Overrides overrides =
          make_uplink_overrides({{"lte", rtt_ms}, {network, 40}, {"wifi", rtt_ms}}, 45);
      overrides.insert(overrides.end(), {kLateCrewmate, "duration_s=25"});
      EXPECT_EQ(measure_gap(3, overrides, {20s, 24s}), 0ms) << rtt_ms << " ms, " << network;
    }
  }
}

TEST(GatewayTest, LateCallLeavesTwoSlowGatewaysForATimelyCrewmate) {
  for (const int rtt_ms : {110, 150}) {
    for (const std::size_t slow_count : {2, 4}) {
      std::vector<UplinkCase> uplinks = {{"wifi", 40}, {"lte", rtt_ms}};
      uplinks.insert(uplinks.end(), slow_count, {"wifi", 600});
      Overrides overrides = make_uplink_overrides(uplinks, 5);
      overrides.insert(overrides.end(),
                       {"duration_s=50", "faults.absent0.links=['wifi', 'lte', 'lte2']",
                        "faults.delay0.enabled=false", kLateCrewmate});
      EXPECT_EQ(measure_gap(uplinks.size(), overrides, {slow_count == 2 ? 22s : 40s, 49s}) / 1ms, 0)
          << rtt_ms << " ms, " << slow_count << " slow crewmates";
    }
  }
}

TEST(GatewayTest, GatewayThatATrialReplacedReturnsIfItWasFaster) {
  for (const int index : {2, 3}) {
    Overrides overrides =
        make_uplink_overrides({{"wifi", 40}, {"wifi", 660}, {"lte", 200}, {"lte2", 200}}, 5);
    // The dispatcher's own delay makes the call late until 30 s.
    overrides.insert(
        overrides.end(),
        {"duration_s=60", "voice.deadline_ms=300", "faults.absent0.links=['wifi', 'lte', 'lte2']",
         "faults.delay0.enabled=false", kLateCrewmate, "links.distant={like='wired', delay_ms=250}",
         make_fault("peer", "link_change",
                    "links=['wired'], profile='distant', start_s=0, duration_s=30"),
         "faults.peer.population='dispatcher'",
         make_fault("a", "power_off", fmt::format("indexes=[{}], start_s=50", index))});
    EXPECT_LE(measure_gap(4, overrides, {49s, 59s}) / 1ms, kMaxGap / 1ms) << "phone " << index;
  }
}

TEST(GatewayTest, LateCallTakesNoGatewayFromATimelyOne) {
  for (const int index : {2, 3}) {
    for (const int start_s : {13, 16, 19, 22}) {
      Overrides overrides =
          make_uplink_overrides({{"wifi", 40}, {"wifi", 660}, {"lte", 200}, {"lte2", 200}}, 5);
      overrides.insert(
          overrides.end(),
          {"duration_s=30", "voice.deadline_ms=300", "faults.absent0.links=['wifi', 'lte', 'lte2']",
           "faults.delay0.enabled=false", kLateCrewmate,
           "links.distant={like='wired', delay_ms=250}",
           "populations.remote={count=1, links=['distant']}",
           "calls.remote={from='phone', to='remote', pairing='in_order', count=1}",
           make_fault("a", "power_off", fmt::format("indexes=[{}], start_s={}", index, start_s))});
      EXPECT_LE(measure_gap(4, overrides, {12s, 29s}) / 1ms, kMaxGap / 1ms)
          << "phone " << index << " at " << start_s;
    }
  }
}

TEST(GatewayTest, SlowStandbyIsReplacedByAFastCrewmateOnItsNetwork) {
  const std::vector<UplinkCase> uplinks = {{"wifi", 120}, {"lte", 80}, {"lte", 300}};
  Overrides overrides = make_uplink_overrides(uplinks, 5);
  overrides.insert(overrides.end(),
                   {kLateCrewmate, "duration_s=40", make_network_failure(uplinks, 30)});
  EXPECT_LE(measure_gap(3, overrides, kAfterFault), kMaxGap);
}

TEST(GatewayTest, PhoneWithASlowUplinkHasAStandbyBesideItsGateway) {
  for (const int index : {1, 2}) {
    Overrides overrides = make_uplink_overrides({{"wifi", 300}, {"lte", 40}, {"lte", 40}}, 5);
    overrides.insert(overrides.end(),
                     {"duration_s=40", make_fault("a", "power_off",
                                                  fmt::format("indexes=[{}], start_s=30", index))});
    EXPECT_LE(measure_gap(3, overrides, kAfterFault), kMaxGap) << "phone " << index;
  }
}

/// Two phones share a Wi-Fi and a mesh, and only phone 1 has LTE. The Wi-Fi fails at 30 s.
Overrides make_shared_wifi_overrides(const Overrides& further) {
  Overrides overrides = {
      "duration_s=40",
      "measurement.fault_s=30",
      "links.wifi.crew_lan_share=1",
      "calls.pair.enabled=true",
      "faults.no_wifi.enabled=false",
      make_fault("wifi", "link_failure", "indexes=[0, 1], links=['wifi'], start_s=30")};
  overrides.insert(overrides.end(), further.begin(), further.end());
  return make_mesh_only_overrides(2, overrides);
}

TEST(GatewayTest, StandbyDoesNotRunOverTheUplinkThatItBacksUp) {
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const TestRun run(make_shared_wifi_overrides({}), seed);
    EXPECT_LE(find_longest_gap(run, kAfterFault), kMaxGap) << "seed " << seed;
  }
}

TEST(GatewayTest, StandbyReturnsToItsIndependentUplinkAfterAnOutage) {
  // Each burst of loss sends a few reports and copies over the standby.
  for (const std::string loss : {"0", "0.005"}) {
    const TestRun run(make_shared_wifi_overrides(
        {"links.wifi={isolation_share=1, max_loss_burst_ms=40, loss=" + loss + "}",
         make_fault("a", "link_failure",
                    "indexes=[1], links=['lte'], start_s=8, duration_s=1, signal_delay_s=0")}));
    EXPECT_LE(find_longest_gap(run, kAfterFault), kMaxGap) << "loss " << loss;
  }
}

TEST(GatewayTest, IdlePhoneIsReachableAfterItsGatewayVanishes) {
  for (int index = 1; index < 4; ++index) {
    for (const std::string fault : {"", ", links=['mesh']", ", links=['wifi', 'lte']"}) {
      const TestRun run(make_mesh_only_overrides(
          4, {make_fault("a", fault.empty() ? "power_off" : "link_failure",
                         fmt::format("indexes=[{}], start_s=30{}", index, fault)),
              "duration_s=33",
              "calls.pair={from='dispatcher', to='phone', enabled=true, start_s=30.1}"}));
      EXPECT_EQ(run.record.call_ends[0].connect_times.size(), 1U) << "phone " << index << fault;
    }
  }
}

TEST(GatewayTest, SpareLinksOfIdlePhonesYieldToPhonesWithoutARoute) {
  // Phones 0 and 1 are the gateways. The 14 last phones start when 16 others have two links each.
  std::vector<std::size_t> clients(30);
  std::iota(clients.begin(), clients.end(), 2);
  const TestRun run(make_single_gateway_overrides(
      32,
      {"duration_s=30", "voice.talk_share=0",
       make_fault("clients", "link_failure",
                  fmt::format("indexes={}, links=['lte'], start_s=0, signal_delay_s=0", clients)),
       make_fault("late", "link_failure",
                  fmt::format("indexes={}, links=['mesh'], start_s=0, duration_s=10, "
                              "signal_delay_s=0",
                              std::span(clients).last(14))),
       "calls.pair={from='dispatcher', to='phone', start_s=25}"}));
  for (Index call = 0; call < 32; ++call) {
    EXPECT_EQ(run.record.call_ends[std::size_t{2} * call].connect_times.size(), 1U) << call;
  }
}

TEST(GatewayTest, KeepsToItsRateLimit) {
  const auto measure_bits_per_s = [](int limit) {
    const Overrides overrides = make_single_gateway_overrides(
        2,
        {fmt::format("gateway.rate_limit_bits_per_s={}", limit), "calls.pair.enabled=false",
         "gateway.forwards_files_over_cellular=true",
         "transfers.a={from='dispatcher', to='phone', pairing='in_order', count=2, size_mb=50}"});
    // The gateway's own transfer ends early, so that only the limiter restricts its client's.
    const TestRun run(overrides, 1, [](World world) {
      world.transfers[0].size_bytes = 1000;
      return world;
    });
    const std::vector<ByteCountSample>& samples = run.record.transfers[1].acknowledged;
    const auto first = std::ranges::lower_bound(samples, RunTime{10s}, {}, &ByteCountSample::time);
    return 8 * static_cast<double>(samples.back().byte_count - first->byte_count) /
           to_seconds(samples.back().time - first->time);
  };
  EXPECT_THAT(measure_bits_per_s(1'000'000), testing::AllOf(testing::Gt(5e5), testing::Le(1e6)));
  EXPECT_GT(measure_bits_per_s(4'000'000), 2e6);
}

/// Returns how many of the frames from `start_time` on were lost.
std::size_t count_lost_frames(const TestRun& run, Index stream, RunTime start_time) {
  std::size_t lost_count = 0;
  for (const Gap& gap : StreamHistory(run.world, run.record, stream).list_gaps({start_time}))
    lost_count += gap.frame_count;
  return lost_count;
}

TEST(GatewayTest, PutsItsOwnVoiceFirst) {
  // Four streams need about 280 kbit/s of the uplink.
  const TestRun run(make_single_gateway_overrides(
      4,
      {"duration_s=30", "links.slow={like='lte', rate_mbit_s=0.2}", "calls.pair.is_new_call=true",
       "voice={talk_share=0, talkspurt_median_s=30, talkspurt_sigma=0}",
       make_fault("a", "link_change", "links=['lte'], profile='slow', start_s=10")}));
  EXPECT_LE(count_lost_frames(run, 0, 13s), 42U) << "5% of 17 s";
  EXPECT_THAT(StreamHistory(run.world, run.record, 2).list_gaps({13s}), testing::Not(IsEmpty()));
}

TEST(GatewayTest, SteadyOverloadByClientsDoesNotInterruptItsOwnCall) {
  for (const int delay_ms : {15, 40}) {
    const TestRun run(make_single_gateway_overrides(
        10, {"duration_s=50", fmt::format("links.lte.delay_ms={}", delay_ms),
             "links.slow={like='lte', uplink_rate_mbit_s=0.4}",
             make_fault("a", "link_change", "links=['lte'], profile='slow', start_s=10")}));
    EXPECT_LE(count_lost_frames(run, 0, 20s), 15U) << delay_ms << " ms";
  }
}

std::string make_slow_gateway_fault(const std::string& times) {
  return make_fault("a", "link_change", "indexes=[0], links=['lte'], profile='slow', " + times);
}

TEST(GatewayTest, PastQueueOfAStandbyDoesNotLimitALaterFailover) {
  for (const int delay_ms : {450, 700}) {
    for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      const TestRun run(
          make_single_gateway_overrides(
              2,
              {"duration_s=35",
               fmt::format("links.slow={{like='lte', uplink_extra_delay_ms={}}}", delay_ms),
               make_slow_gateway_fault("start_s=10, duration_s=16"), "faults.clients.start_s=30"}),
          seed);
      EXPECT_EQ(count_lost_frames(run, 2, 30'300ms), 0U) << delay_ms << " ms, seed " << seed;
    }
  }
}

TEST(GatewayTest, LimitRecoversSoonAfterAQueue) {
  const TestRun run(make_single_gateway_overrides(
      2, {"duration_s=30", "links.slow={like='lte', uplink_extra_delay_ms=125}",
          make_slow_gateway_fault("start_s=10, duration_s=5")}));
  EXPECT_EQ(count_lost_frames(run, 2, 23s), 0U);
}

TEST(GatewayTest, SuddenOverloadByClientsInterruptsItsOwnCallForLessThanASecond) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const TestRun run(make_single_gateway_overrides(
                          10, {"duration_s=30", "links.slow={like='lte', uplink_rate_mbit_s=0.4}",
                               make_slow_gateway_fault("start_s=6"), "voice.start_s=20"}),
                      seed);
    Duration longest{};
    for (const Gap& gap : StreamHistory(run.world, run.record, 0).list_gaps({20s}))
      longest = std::max(longest, gap.get_length());
    EXPECT_LT(longest / 1ms, 1000) << "seed " << seed;
  }
}

TEST(GatewayTest, TalkingGatewayDoesNotTakeJitterForAQueue) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    const TestRun run(make_single_gateway_overrides(
                          3, {"duration_s=60", "links.lte={delay_ms=15, jitter_ms=45}"}),
                      seed);
    EXPECT_LE(count_lost_frames(run, 2, 5s), 15U) << "seed " << seed;
  }
}

TEST(GatewayTest, LivenessCheckFindsAGatewayThatDropsVoice) {
  Overrides overrides = make_single_gateway_overrides(2, {"measurement.liveness_start_s=15"});
  const TestRun healthy(overrides);
  EXPECT_THAT(list_violations(healthy.world, healthy.summary), IsEmpty());
  overrides.emplace_back("gateway.rate_limit_bits_per_s=20000");
  const TestRun starved(overrides);
  EXPECT_THAT(list_violations(starved.world, starved.summary),
              testing::Contains(testing::HasSubstr("call_stuck")));
}

}  // namespace
}  // namespace roamlink::sim
