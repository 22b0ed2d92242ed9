#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/analysis/stream_history.h"
#include "sim/test_scenario.h"

// Calls that start, and links that change their behavior.

namespace roamlink::sim {
namespace {

constexpr RunTime kStartTime = 3s;
const std::string kOnlyLte = "populations.phone.links=['lte']";
const std::string kSymmetricNat = "links.lte.nat={port_restricted=0, symmetric=1}";

/// Returns the time from opening the call to its first delivered frame.
Duration measure_setup(const TestRun& run) {
  const DeliveredFrame& frame = run.record.call_ends[1].deliveries.at(0);
  return run.record.call_ends[0].submit_times.at(frame.index) + frame.delay - kStartTime;
}

std::size_t count_lost_frames(const TestRun& run, Index stream, RunTime start_time) {
  Duration duration{};
  for (const Gap& gap : StreamHistory(run.world, run.record, stream).list_gaps({start_time}))
    duration += gap.get_length();
  return duration / 20ms;
}

// The certificate takes one round trip of 52 ms, the handshake two, and the first frame one.
constexpr Duration kMaxSetupDuration = 4 * 52ms + 30ms;

TEST(AttachmentTest, CalleeDeliversTheFirstFramesWithoutAFurtherRoundTrip) {
  const TestRun run({kOnlyLte, kSymmetricNat, "calls.pair.start_s=3"});

  EXPECT_LE(measure_setup(run), kMaxSetupDuration);
}

TEST(AttachmentTest, ServerThatHasJustDiedDoesNotDelayTheSetup) {
  for (int server = 0; server < 3; ++server) {
    const TestRun run(
        {kOnlyLte, kSymmetricNat, "calls.pair.start_s=3",
         fmt::format("faults.a={{type='server_crash', indexes=[{}], start_s=2.99}}", server)});

    EXPECT_LE(measure_setup(run), kMaxSetupDuration) << "server " << server;
  }
}

TEST(AttachmentTest, PortMappingOfAFormerPublicAddressIsNotAnnounced) {
  // The relays are too far for the deadline, and only the caller's challenges can pass both NATs.
  const TestRun run(
      {kOnlyLte, kSymmetricNat, "pool.core_delay_ms=50", "calls.pair.to='guest'",
       "links.mapped={kind='wifi', delay_ms=5, nat.full_cone=1, has_port_mapping=true}",
       "populations.phone.count=1", "populations.guest={links=['mapped']}",
       "faults.router={type='nat_rebind', population='guest', start_s=10}"});

  EXPECT_EQ(count_lost_frames(run, 0, 13s), 0U);
}

TEST(AttachmentTest, ListenerWhoseWifiHoldsPacketsHearsEveryFrameOverLte) {
  for (const int hold_ms : {100, 300}) {
    for (const std::string nat : {"{port_restricted=1}", "{port_restricted=0, symmetric=1}"}) {
      const TestRun run(
          {"duration_s=60", "voice.talk_share=0.5", "links.lte.nat=" + nat, "links.wifi.nat=" + nat,
           fmt::format("links.saving={{like='wifi', stall_interval_s={}, max_stall_ms={}}}",
                       hold_ms / 1000.0, hold_ms),
           make_fault("a", "link_change",
                      "indexes=[1], links=['wifi'], profile='saving', start_s=0")});

      EXPECT_EQ(count_lost_frames(run, 0, 5s), 0U) << hold_ms << " ms, " << nat;
    }
  }
}

}  // namespace
}  // namespace roamlink::sim
