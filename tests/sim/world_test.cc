#include <set>

#include "sim/test_scenario.h"
#include "sim/workload/talk_schedule.h"

namespace roamlink::sim {
namespace {

struct LteOutcome {
  std::size_t failed_count = 0;
  std::size_t reattached_count = 0;
  std::size_t reused_address_count = 0;
};

LteOutcome count_lte_outcomes(const World& world) {
  LteOutcome outcome;
  for (const Phone& phone : world.phones) {
    const std::vector<LinkEpoch>& epochs = phone.links[0].epochs;
    if (epochs.size() == 1) continue;
    ++outcome.failed_count;
    EXPECT_TRUE((Interval{30s, 32s}.contains(epochs[1].start)));
    EXPECT_TRUE(epochs[1].is_reported_up && !epochs[1].passes_uplink && !epochs[1].passes_downlink);
    const auto attachment =
        std::find_if(epochs.begin() + 1, epochs.end(), std::mem_fn(&LinkEpoch::is_working));
    if (attachment == epochs.end()) continue;
    ++outcome.reattached_count;
    EXPECT_TRUE((Interval{200ms, 2s}.contains(attachment->start - epochs[1].start)));
    const Index gateway = attachment->get_gateway(AddressFamily::kIpv4);
    EXPECT_NE(gateway, epochs[0].get_gateway(AddressFamily::kIpv4));
    if (world.gateways[gateway].phones.size() == 2) ++outcome.reused_address_count;
  }
  return outcome;
}

TEST(WorldTest, PeakHasTheSizesOfTheReferenceScenario) {
  const World world = build_shipped_world("peak_tower_failure", {});
  EXPECT_EQ(world.phones.size(), 40'000U);
  EXPECT_EQ(world.servers.size(), 30U);
  const auto new_call_count =
      static_cast<std::size_t>(std::ranges::count(world.calls, true, &Call::is_new_call));
  EXPECT_EQ(new_call_count, 5000U);
  EXPECT_EQ(world.calls.size() - new_call_count + world.transfers.size(), 120'000U);
  EXPECT_GT(world.phones[*world.find_phone("dispatcher-0")].calls.size(), 2000U);

  const LteOutcome outcome = count_lte_outcomes(world);
  EXPECT_EQ(outcome.failed_count, 30'000U);
  EXPECT_NEAR(outcome.reattached_count, 12'000, 300);
  EXPECT_GT(outcome.reused_address_count, 11'000U);
}

TEST(WorldTest, OneCopyOfVoiceFillsTheStatedShareOfEachFallbackLink) {
  const World world = build_shipped_world("peak_tower_failure", {.scale = 0.05});
  constexpr double kStreamBitsPerSecond = 136 * 8 * 50;
  constexpr RunTime kTime = 40s;
  std::map<Index, double> loads;
  for (Index stream = 0; stream < world.get_stream_count(); ++stream) {
    const Index sender = world.get_sender(stream);
    if (has_local_path(world, sender, world.get_receiver(stream), kTime)) continue;
    for (const Link& link : world.phones[sender].links) {
      const LinkEpoch& epoch = link.get_epoch(kTime);
      if (epoch.is_working() && epoch.shared_link != kNoIndex &&
          world.get_profile(epoch).name != "lte") {
        loads[epoch.shared_link] +=
            0.1 * kStreamBitsPerSecond / world.shared_links[epoch.shared_link].bits_per_second;
      }
    }
  }
  // One tower fails for only a few phones, whose fallback link has the minimum rate.
  std::erase_if(loads, [&](const auto& entry) {
    return world.shared_links[entry.first].bits_per_second == 1e6;
  });
  EXPECT_EQ(loads.size(), 7U);
  for (const auto& [link, load] : loads) EXPECT_NEAR(load, 0.6, 1e-6);
}

TEST(WorldTest, TalkIsStationaryAtTheStatedShare) {
  const World world = build_shipped_world("peak_tower_failure", {.scale = 0.05});
  std::array<double, 2> talking_counts{};
  constexpr std::array<RunTime, 2> kTimes = {20100ms, 29s};
  double stream_count = 0;
  for (Index stream = 0; stream < world.get_stream_count(); ++stream) {
    if (world.calls[stream / 2].is_new_call) continue;
    ++stream_count;
    TalkSchedule schedule(world, stream);
    for (std::size_t index = 0; index < kTimes.size(); ++index) {
      while (schedule.get_frame_time() < kTimes[index]) schedule.advance_frame();
      if (schedule.get_frame_time() < kTimes[index] + kFrameInterval) ++talking_counts[index];
    }
  }
  for (const double count : talking_counts) EXPECT_NEAR(count / stream_count, 0.1, 0.01);
}

TEST(WorldTest, TwoPartyCaseGivesEachPhoneOneCall) {
  const World world = build_shipped_world("peak_two_party", {.scale = 0.01});
  for (const Phone& phone : world.phones) {
    EXPECT_EQ(phone.calls.size(), phone.name.starts_with("crew") ? 1U : 0U);
  }
}

TEST(WorldTest, ReturningTowerTakesItsPhonesBackWithNewAddresses) {
  const World world = build_shipped_world("peak_tower_returns", {.scale = 0.01});
  std::size_t returned_count = 0;
  for (const Phone& phone : world.phones) {
    const std::vector<LinkEpoch>& epochs = phone.links[0].epochs;
    if (epochs.size() == 1) continue;
    ++returned_count;
    const LinkEpoch& epoch = phone.links[0].get_epoch(epochs[1].start + 5s);
    EXPECT_TRUE(epoch.is_working());
    EXPECT_EQ(epoch.shared_link, epochs[0].shared_link);
    EXPECT_NE(epoch.addresses, epochs[0].addresses);
  }
  EXPECT_EQ(returned_count, 300U);
}

TEST(WorldTest, EmergencyCallersHaveThePermission) {
  const World world = build_shipped_world("peak_overload", {.scale = 0.1});
  const auto count = std::ranges::count(world.calls, true, &Call::is_emergency);
  EXPECT_NEAR(static_cast<double>(count) / static_cast<double>(world.calls.size()), 0.02, 0.004);
  for (const Call& call : world.calls) {
    EXPECT_TRUE(!call.is_emergency || world.phones[call.source].allows_emergency);
  }
}

TEST(WorldTest, ClockTimeoutsInvertDriftAndSteps) {
  const LocalClock clock{.offset = 1000h, .drift = -100e-6, .steps = {{5s, 2s}}};
  for (const Duration delay : {Duration(1ns), Duration(3s), Duration(5s), Duration(1h)}) {
    const TimePoint reading = clock.read(1s) + delay;
    const RunTime time = clock.find_time(reading, 1s);
    EXPECT_GE(clock.read(time), reading);
    EXPECT_LT(clock.read(time - 10ns), reading);
  }
  EXPECT_EQ(clock.find_time(kNever, 1s), kEndOfTime);
}

TEST(WorldTest, SymmetricNatsLeaveOnlyRelayedPaths) {
  const World world = build_pair_world({"links.lte.nat={port_restricted=0, symmetric=1}"});
  const PathList paths = list_paths(world, 0, 1, 0s);
  ASSERT_EQ(paths.size(), 4U);
  EXPECT_EQ(paths[0].kind, PathKind::kDirect);
  EXPECT_EQ(paths[0].delay, 10ms);
  EXPECT_EQ(paths[3].kind, PathKind::kRelayed);
  EXPECT_EQ(paths[3].delay, 52ms);
}

}  // namespace
}  // namespace roamlink::sim
