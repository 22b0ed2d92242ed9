#include <fmt/format.h>

#include <numeric>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Failures that users of comparable systems have met, in virtual time. Every run also passes all
// checkers.

namespace roamlink::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr Duration kMaxGap = 300ms;
const std::string kTransfer =
    "transfers.a={from='phone', pairing='in_order', size_mb=8, start_s=9}";

class FieldRun : public TestRun {
 public:
  explicit FieldRun(const Overrides& overrides, std::uint64_t seed = 1,
                    std::optional<Check> ignored_check = std::nullopt)
      : TestRun(overrides, seed) {
    EXPECT_THAT(list_violations(world, summary, ignored_check), IsEmpty());
  }

  /// Over both directions of the first call. Fails the test if nothing was submitted.
  [[nodiscard]] Duration find_longest_gap(const Interval& interval) const {
    Duration longest{};
    for (const Index stream : {0U, 1U}) {
      const StreamHistory history(world, record, stream);
      EXPECT_LT(history.find_frame(interval.start), history.find_frame(interval.end));
      for (const Gap& gap : history.list_gaps(interval))
        longest = std::max(longest, gap.get_length());
    }
    return longest;
  }

  void expect_one_connection() const {
    for (const Index stream : {0U, 1U}) {
      EXPECT_EQ(record.call_ends[stream].connect_times.size(), 1U);
      EXPECT_THAT(record.call_ends[stream].closures, IsEmpty());
    }
  }

  [[nodiscard]] PathKind get_last_path_kind() const {
    return record.call_ends[1].deliveries.back().path.kind;
  }
};

TEST(FieldTest, LinkThatAppearsDuringTheCallTakesOver) {
  const FieldRun run(
      {make_fault("a", "link_failure", "links=['lte'], start_s=0, duration_s=5, signal_delay_s=0"),
       make_fault("b", "link_failure", "links=['wifi'], start_s=10, signal_delay_s=0")});
  EXPECT_LE(run.find_longest_gap({2s}), kMaxGap);
  run.expect_one_connection();
}

TEST(FieldTest, MissingFeedbackOverridesTheLowerRtt) {
  for (const std::string direction : {"both", "uplink", "downlink"}) {
    const FieldRun run(
        {"links.wifi.delay_ms=2.5", "links.lte.delay_ms=20",
         make_fault("a", "link_failure",
                    "links=['wifi'], indexes=[0], start_s=10, direction='" + direction + "'")});
    EXPECT_LE(run.find_longest_gap({2s}), kMaxGap) << direction;
  }
}

/// Runs 10 seeds, and returns the longest gap after the call has connected.
Duration find_longest_gap(const Overrides& overrides,
                          std::optional<Check> ignored_check = std::nullopt) {
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 10; ++seed)
    longest = std::max(longest, FieldRun(overrides, seed, ignored_check).find_longest_gap({4s}));
  return longest;
}

TEST(FieldTest, LinkThatReturnedSilentlyASecondAgoTakesOver) {
  EXPECT_LE(
      find_longest_gap({"calls.pair.start_s=[0, 3]",
                        make_fault("a", "link_failure", "links=['lte'], start_s=5, duration_s=8"),
                        make_fault("b", "link_failure", "links=['wifi'], start_s=[14, 15]")}),
      kMaxGap);
}

TEST(FieldTest, StandbyWhoseNatJustReboundTakesOver) {
  EXPECT_LE(find_longest_gap({make_fault("a", "nat_rebind", "links=['lte'], start_s=[10, 12]"),
                              make_fault("b", "link_failure", "links=['wifi'], start_s=12")}),
            kMaxGap);
}

TEST(FieldTest, DualStackLinkSurvivesASilentRebindOverIpv6) {
  EXPECT_LE(find_longest_gap(
                {"populations.phone.links=['lte']", "links.lte.ipv6_share=1",
                 "links.lte.delay_ms=35", "voice.talk_share=0.3", "voice.talkspurt_median_s=0.5",
                 make_fault("a", "nat_rebind", "start_s=[10, 12]")},
                /*ignored_check=*/Check::kSlowResume),
            kMaxGap);
}

TEST(FieldTest, RelayedCallMovesToTheThirdServerWhenTwoDieInARow) {
  EXPECT_LE(find_longest_gap({"populations.phone.links=['lte']",
                              "links.lte.nat={port_restricted=0, symmetric=1}",
                              "faults.a={type='server_crash', indexes=[0], start_s=10}",
                              "faults.b={type='server_crash', indexes=[1], start_s=[10, 11]}"}),
            kMaxGap);
}

TEST(FieldTest, RelayedCallUsesTheOnlyHomeServerThatMeetsTheDeadline) {
  for (const std::string delays : {"[1, 35, 35]", "[35, 1, 35]", "[35, 35, 1]"}) {
    const FieldRun run({"populations.phone.links=['lte']",
                        "links.lte.nat={port_restricted=0, symmetric=1}",
                        "pool.server_delays_ms=" + delays});
    EXPECT_EQ(run.find_longest_gap({2s, 19s}), 0ms) << delays;
  }
}

TEST(FieldTest, BudgetKeepsChecksOf36PairsFarBelowCheckingAll) {
  Overrides overrides{"duration_s=60",
                      "measurement={steady_start_s=30, fault_s=59}",
                      "voice.talk_share=0",
                      "links.wifi.ipv6_share=1",
                      "links.lte.ipv6_share=1",
                      "links.mesh={kind='mesh', ipv6_share=1}",
                      "populations.phone.count=7",
                      "populations.phone.crew_size=7",
                      "populations.phone.links=['wifi', 'lte', 'mesh']",
                      "calls.pair={count=21, pairing='crew'}"};
  const auto measure_check_bits = [&] {
    return format_summary_json(build_pair_world(overrides), FieldRun(overrides).summary)
        .at("check_bits_per_s")
        .get<double>();
  };
  EXPECT_LE(measure_check_bits(), 700);
  overrides.emplace_back("tuning.checks_all_pairs=true");
  EXPECT_GT(measure_check_bits(), 5000);
}

TEST(FieldTest, BothEndsGetNewAddressesAfterALongOutage) {
  const FieldRun run(
      {"duration_s=40",
       make_fault("a", "link_failure", "start_s=10, duration_s=25, has_new_address=true")});
  EXPECT_THAT(list_values(run.summary, "reattach_ms"),
              ElementsAre(testing::Le(450), testing::Le(450)));
  EXPECT_EQ(run.find_longest_gap({36s}), 0ms);
  run.expect_one_connection();
}

TEST(FieldTest, OutageOfExactly30SecondsKeepsTheCall) {
  for (const std::string voice_start : {"0", "42"}) {
    for (const std::string fields :
         {"has_new_address=false", "has_new_address=true", "signal_delay_s=2"}) {
      SCOPED_TRACE(fields + ", talk from " + voice_start);
      // The start varies over the interval of the checks in silence.
      for (std::uint64_t seed = 1; seed <= 8; ++seed) {
        const FieldRun run({"duration_s=48", "voice.start_s=" + voice_start,
                            make_fault("a", "link_failure",
                                       "indexes=[0], start_s=[7, 11], duration_s=30, " + fields)},
                           seed);
        EXPECT_EQ(run.find_longest_gap({43s}), 0ms);
        run.expect_one_connection();
      }
    }
  }
}

TEST(FieldTest, OneWayOutageOf40SecondsClosesTheCallAtBothEnds) {
  const FieldRun run({"duration_s=50", make_fault("a", "link_failure",
                                                  "indexes=[0], start_s=10, direction='uplink'")});
  for (const Index stream : {0U, 1U}) {
    ASSERT_FALSE(run.record.call_ends[stream].closures.empty());
    EXPECT_GT(run.record.call_ends[stream].closures.front().time, 45s);
  }
}

TEST(FieldTest, OutageOf40SecondsClosesTheCallAtBothEnds) {
  for (const std::string voice_start : {"0", "52"}) {
    const FieldRun run({"duration_s=65", "voice.start_s=" + voice_start,
                        make_fault("a", "link_failure", "start_s=10, duration_s=40")});
    for (const CallEndRecord& end : run.record.call_ends) {
      ASSERT_THAT(end.closures, testing::Not(IsEmpty()));
      EXPECT_EQ(end.closures[0].reason, CloseReason::kHoldExpired);
      EXPECT_TRUE((Interval{40s, 50s}.contains(end.closures[0].time)));
    }
    EXPECT_EQ(run.find_longest_gap({62s}), 0ms) << "the redialled call works";
  }
}

TEST(FieldTest, AddressThatGoesToAThirdPhoneLeavesThePeerReachable) {
  for (const std::string call_start : {"1", "10.01"}) {
    const FieldRun run(
        {"populations.phone.count=3", "links.wifi.nat={port_restricted=0, full_cone=1}",
         "calls.pair.start_s=" + call_start,
         make_fault("a", "nat_rebind",
                    "indexes=[1, 2], links=['wifi'], start_s=10, reassigns_addresses=true")});
    EXPECT_LE(run.find_longest_gap({call_start == "1" ? 2s : 11s}), kMaxGap);
  }
}

TEST(FieldTest, BridgesWithoutRoutesCostLittle) {
  const Overrides quiet_call = {"duration_s=600", "measurement={steady_start_s=60, fault_s=595}",
                                "voice.start_s=595"};
  Overrides with_bridges = quiet_call;
  with_bridges.emplace_back("links.bridge={kind='wired', has_uplink=false}");
  std::string links = "populations.phone.links=[";
  for (std::size_t index = 2; index < kMaxPhysicalLinkCount; ++index) links += "'bridge', ";
  with_bridges.push_back(links + "'wifi', 'lte']");
  const FieldRun run(with_bridges);
  EXPECT_LT(run.record.call_ends[0].connect_times.at(0), 1600ms);
  EXPECT_EQ(run.find_longest_gap({595s}), 0ms);
  // No bridge costs more than a real link does.
  const double bits_per_real_link =
      *FieldRun(quiet_call).summary.find_ratio("check_bits_per_s") / 2;
  EXPECT_LE(run.summary.find_ratio("check_bits_per_s"), kMaxPhysicalLinkCount * bits_per_real_link);
}

TEST(FieldTest, PhonesBehindOneRouterTalkLocallyOrThroughTheRelay) {
  Overrides overrides = {"populations.phone.links=['wifi']", "links.wifi.crew_lan_share=1"};
  EXPECT_EQ(FieldRun(overrides).get_last_path_kind(), PathKind::kLocal);
  overrides.emplace_back("links.wifi.isolation_share=1");
  const FieldRun isolated(overrides);
  EXPECT_EQ(isolated.get_last_path_kind(), PathKind::kRelayed);
  EXPECT_EQ(isolated.find_longest_gap({2s}), 0ms);
}

TEST(FieldTest, MtuBlackHoleStopsNeitherVoiceNorFiles) {
  const FieldRun run({"duration_s=30", "populations.phone.links=['lte']", kTransfer,
                      "links.small={like='lte', path_mtu=1280}",
                      "links.tiny={like='lte', path_mtu=1124}",
                      make_fault("a", "link_change", "profile='small', start_s=10"),
                      make_fault("b", "link_change", "profile='tiny', start_s=13")});
  EXPECT_LE(run.find_longest_gap({2s}), 40ms);
  EXPECT_EQ(run.summary.counts.at("transfers_completed"), 1U);
}

TEST(FieldTest, MoveToAnIpv6OnlyNetworkContinuesThroughTheRelay) {
  const FieldRun run(
      {"populations.phone.links=['lte']", "links.modern={like='lte', ipv4_share=0}",
       make_fault("a", "link_failure",
                  "indexes=[0], start_s=10, reattach_link='modern', reattach_delay_s=1")});
  EXPECT_EQ(run.find_longest_gap({11500ms}), 0ms);
  EXPECT_EQ(run.get_last_path_kind(), PathKind::kRelayed);
  run.expect_one_connection();
}

TEST(FieldTest, ShortSuspendKeepsTheCall) {
  const FieldRun run({"duration_s=25",
                      make_fault("a", "suspend", "indexes=[0], start_s=10, duration_s=10"),
                      make_fault("b", "nat_rebind", "indexes=[0], start_s=15")});
  EXPECT_EQ(run.find_longest_gap({21s}), 0ms);
  run.expect_one_connection();
}

TEST(FieldTest, LongSuspendClosesTheCallAndResumesTheTransfer) {
  const FieldRun run({"duration_s=145", kTransfer,
                      make_fault("a", "suspend", "indexes=[0], start_s=10, duration_s=120")});
  EXPECT_THAT(run.record.call_ends[0].closures, ElementsAre(Field(&CallClosure::time, 130s)));
  const TransferRecord& transfer = run.record.transfers[0];
  EXPECT_TRUE(std::ranges::any_of(transfer.acknowledged, [](const ByteCountSample& sample) {
    return sample.time < 10s && sample.byte_count > 0;
  }));
  EXPECT_TRUE((Interval{130s, 145s}.contains(transfer.completion_time)));
}

TEST(FieldTest, IdlePhoneSendsRareBurstsAndStaysReachable) {
  const FieldRun run(
      {"duration_s=605", "calls.pair.start_s=600", "measurement={steady_start_s=60, fault_s=600}"});
  std::vector<RunTime> burst_times;
  for (const TrafficSample& sample : run.record.phones[1].traffic) {
    const RunTime time = static_cast<int>(sample.bucket) * kBucketLength;
    if (time < 600s && (burst_times.empty() || time - burst_times.back() > 500ms))
      burst_times.push_back(time);
  }
  ASSERT_GT(burst_times.size(), 10U);
  for (std::size_t index = 1; index < burst_times.size(); ++index) {
    EXPECT_GE(burst_times[index] - burst_times[index - 1], 20s - kBucketLength);
  }
  EXPECT_EQ(run.find_longest_gap({601s}), 0ms);
}

TEST(FieldTest, HandshakeThatWasCutOffDoesNotBlockTheNextCall) {
  for (const auto& [caller, callee] : {std::pair("phone", "other"), std::pair("other", "phone")}) {
    for (int failure_ms = 5000; failure_ms <= 5300; failure_ms += 20) {
      SCOPED_TRACE(fmt::format("{} fails at {} ms", callee, failure_ms));
      const FieldRun run(
          {"duration_s=25", "voice.talk_share=0", "populations.phone={count=1, links=['lte']}",
           "populations.other.links=['lte']",
           fmt::format("calls.pair={{from='{}', to='{}', start_s=5, duration_s=0.5}}", caller,
                       callee),
           fmt::format("calls.reply={{from='{}', to='{}', start_s=22}}", callee, caller),
           fmt::format(
               "faults.a={{type='link_failure', population='{}', start_s={}, duration_s=15}}",
               callee, failure_ms / 1e3)});
      EXPECT_THAT(run.record.call_ends[2].connect_times, ElementsAre(testing::Lt(23500ms)));
    }
  }
}

TEST(FieldTest, SilentCalleeRecoversFromClockSamplesTakenInAQueue) {
  const FieldRun run(
      {"voice={talk_share=0, talkspurt_median_s=6, talkspurt_sigma=0}",
       "populations.phone.links=['lte']", "links.lte.delay_ms=32",
       "links.queued={like='lte', uplink_extra_delay_ms=50}",
       "calls.pair={start_s=10.1, is_new_call=true}",
       make_fault("a", "link_change", "profile='queued', start_s=10, duration_s=1.3")});
  EXPECT_THAT(list_values(run.summary, "call_setup_ms"), ElementsAre(testing::Le(600)));
}

TEST(FieldTest, CallOutlivesAPoolOutage) {
  const FieldRun run({"duration_s=80", "measurement.liveness_start_s=75",
                      "lookups.a={from='phone', start_s=76}",
                      "faults.a={type='server_crash', count=3, start_s=10, duration_s=60}",
                      make_fault("b", "link_failure", "links=['wifi'], start_s=50")});
  EXPECT_LE(run.find_longest_gap({2s}), kMaxGap);
  run.expect_one_connection();
}

TEST(FieldTest, SilentCallThatHasJustMovedOutlivesThePool) {
  EXPECT_LE(find_longest_gap({"populations.phone.links=['lte']", "voice.start_s=13",
                              make_fault("a", "link_failure",
                                         "start_s=10, duration_s=0.1, has_new_address=true"),
                              "faults.b={type='server_crash', count=3, start_s=12}"}),
            kMaxGap);
}

TEST(FieldTest, MeshNeedsNoServer) {
  const FieldRun run({"links.mesh={kind='mesh', rate_mbit_s=10}",
                      "populations.phone.links=['mesh']", kTransfer,
                      "faults.a={type='server_crash', count=3, start_s=0}"});
  EXPECT_LE(run.find_longest_gap({2s}), 20ms);
  EXPECT_EQ(run.summary.counts.at("transfers_completed"), 1U);
}

TEST(FieldTest, TransferYieldsWhenTheRateDrops) {
  const FieldRun run(
      {"duration_s=40", "populations.phone.links=['lte']",
       "links.lte={rate_mbit_s=2, queue_ms=1000}", "links.slow={like='lte', rate_mbit_s=0.3}",
       kTransfer, make_fault("a", "link_change", "indexes=[0], profile='slow', start_s=15")},
      /*seed=*/1, /*ignored_check=*/Check::kImpairedAudio);
  const StreamHistory history(run.world, run.record, 0);
  const std::vector<Gap> gaps = history.list_gaps({25s});
  const std::size_t lost_count =
      std::transform_reduce(gaps.begin(), gaps.end(), std::size_t{0}, std::plus<>(),
                            [](const Gap& gap) { return gap.frame_count; });
  EXPECT_LE(lost_count, 15U) << "2% of 15 s";
}

TEST(FieldTest, DriftForTenMinutesLosesNoFrame) {
  const TestRun run({"duration_s=600", "populations.phone.links=['lte']", "links.lte.delay_ms=40"},
                    1, [](World world) {
                      world.phones[0].clock.drift = 100e-6;
                      world.phones[1].clock.drift = -100e-6;
                      return world;
                    });
  EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty());
  EXPECT_THAT(StreamHistory(run.world, run.record, 0).list_gaps({2s}), IsEmpty());
  EXPECT_THAT(StreamHistory(run.world, run.record, 1).list_gaps({2s}), IsEmpty());
}

TEST(FieldTest, CallRecoversFromAClockStep) {
  for (const std::string is_hidden : {"false", "true"}) {
    for (const std::string step : {"0.03", "0.1", "0.15", "1", "5"}) {
      const std::string fields = "is_hidden=" + is_hidden + ", duration_s=" + step;
      SCOPED_TRACE(fields);
      const FieldRun run({"duration_s=30", "populations.phone.links=['lte']",
                          "links.lte.delay_ms=38",
                          make_fault("a", "clock_step", "indexes=[0], start_s=10, " + fields)});
      EXPECT_EQ(run.find_longest_gap({20s}), 0ms);
    }
  }
}

}  // namespace
}  // namespace roamlink::sim
