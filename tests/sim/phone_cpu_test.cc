#include "sim/workload/phone_cpu.h"

#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Datagram make_datagram(std::uint8_t link) { return {.target_end = {static_cast<LinkId>(link)}}; }

TEST(PhoneCpuTest, ChargesEachKindOfWorkAndWakesOnlyAnIdleCore) {
  const PhoneCpuSettings settings{.wake_cost = 1ms,
                                  .send_cost = 2ms,
                                  .application_call_cost = 10ms,
                                  .connection_advance_cost = 100ms,
                                  .handshake_cost = 1s};
  PhoneCpuRecord record;
  PhoneCpu cpu(settings, 1, record);
  cpu.begin_work(500ms, {5, 5, 5});
  cpu.charge_work({8, 7, 6});
  EXPECT_EQ(cpu.charge_send(), 1733ms);
  cpu.begin_work(600ms, {8, 90, 6});
  cpu.charge_work({8, 90, 6});
  EXPECT_EQ(cpu.get_idle_time(), 1733ms);
  EXPECT_THAT(record.busy_times, ElementsAre(500ms, 733ms));
}

TEST(PhoneCpuTest, FullSocketDropsDatagramsAndDoesNotStarveAnother) {
  const PhoneCpuSettings settings{.socket_queue_size = 10};
  PhoneCpuRecord record;
  PhoneCpu cpu(settings, 2, record);
  for (int count = 0; count < 13; ++count) cpu.queue_datagram(make_datagram(1), 1s);
  cpu.queue_datagram(make_datagram(0), 1s);
  EXPECT_EQ(record.socket_drop_count, 3U);

  std::string links;
  while (cpu.has_queued_datagrams()) {
    cpu.read_batch([&](const Datagram& datagram) {
      links += std::to_string(to_underlying(datagram.target_end.link));
    });
  }
  EXPECT_EQ(links, "11111111011");
  EXPECT_EQ(cpu.get_idle_time(), 11 * settings.receive_cost);
}

TEST(PhoneCpuTest, FramesAreDelayedByTheCostOfSending) {
  const auto measure_delay = [](const std::string& cost) {
    const TestRun run({"phone_cpu.send_cost_us=" + cost});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty());
    return std::ranges::min(run.record.call_ends[0].deliveries, {}, &DeliveredFrame::delay).delay;
  };
  EXPECT_NEAR(to_milliseconds(measure_delay("2000") - measure_delay("0")), 2, 0.1);
}

TEST(PhoneCpuTest, HandshakeCostDelaysTheFirstFrame) {
  const auto measure_setup = [](const std::string& cost) {
    const TestRun run(
        {"phone_cpu.handshake_cost_us=" + cost, "calls.pair={start_s=10, is_new_call=true}"});
    return list_values(run.summary, "call_setup_ms").at(0);
  };
  EXPECT_GT(measure_setup("50000"), measure_setup("0") + 50);
}

TEST(PhoneCpuTest, FramesThatAnOverloadedPhoneDelaysAreLostAndViolateP2) {
  const TestRun run({"phone_cpu.connection_advance_cost_us=150000", "voice.start_s=8"});
  const CallEndRecord& caller = run.record.call_ends[0];
  EXPECT_EQ(std::ranges::count_if(caller.submit_times, [](RunTime time) { return time >= 10s; }),
            500);
  EXPECT_LT(run.summary.find_ratio("on_time_ratio").value_or(1), 0.5);
  EXPECT_GT(list_values(run.summary, "phone_cores").back(), 0.99);
  EXPECT_GT(run.summary.violations.get_count(Check::kImpairedAudio), 0U);
}

TEST(PhoneCpuTest, CallResumesAfterAStallASuspendAndARestart) {
  for (const char* type : {"stall", "suspend", "power_off"}) {
    const TestRun run({"phone_cpu.enabled=true", "measurement.liveness_start_s=16",
                       make_fault("a", type, "indexes=[0], start_s=10, duration_s=1")});
    EXPECT_THAT(list_violations(run.world, run.summary), IsEmpty()) << type;
  }
}

}  // namespace
}  // namespace roamlink::sim
