// The work of a dispatcher must grow in proportion to its calls, and its peers must not silence it.

#include <fmt/format.h>

#include "base/work_counter.h"
#include "sim/test_scenario.h"

namespace roamlink::sim {
namespace {

constexpr std::string_view kDispatcherScenario = R"(
duration_s = 24
measurement = { steady_start_s = 6, fault_s = 8, liveness_start_s = 22 }
voice.talk_share = 0
links.lte = { kind = "cellular", delay_ms = 22, nat.port_restricted = 1 }
links.uplink = { kind = "cellular", delay_ms = 3 }
populations.phone = { links = ["lte"], start_s = [0, 1] }
populations.dispatcher.links = ["uplink", "uplink"]
calls.dispatcher = { from = "phone", to = "dispatcher", start_s = [1, 3] }
)";

/// Returns how often any connection was advanced, per call, in a run with `fault_fields`.
double count_advances_per_call(int call_count, std::string_view fault_fields) {
  const Overrides overrides{
      fmt::format("populations.phone.count={}", call_count),
      fmt::format("calls.dispatcher.count={}", call_count),
      fmt::format("faults.a={{population='dispatcher', start_s=8, {}}}", fault_fields)};
  const World world = unwrap(
      build_world(unwrap(parse_scenario(kDispatcherScenario, "dispatcher.toml", {overrides})), 1));
  const std::uint64_t initial_count = connection_advance_count;
  const Summary summary = analyze_run(world, run_simulation(world, {}).record);
  EXPECT_THAT(list_violations(world, summary), ::testing::IsEmpty());
  EXPECT_EQ(summary.counts.at("connections_at_end"), call_count);
  return static_cast<double>(connection_advance_count - initial_count) / call_count;
}

void expect_linear_work(std::string_view fault_fields) {
  const double few_calls_count = count_advances_per_call(50, fault_fields);
  ASSERT_GT(few_calls_count, 0);
  EXPECT_LT(count_advances_per_call(400, fault_fields), 1.2 * few_calls_count);
}

/// Five talking calls, and 100 uploads from 5 s on, share a link of 2 Mbit/s.
constexpr std::string_view kUploadScenario = R"(
duration_s = 30
measurement = { steady_start_s = 12, fault_s = 20, checks_resume = false }
voice.talk_share = 1
links.lte = { kind = "cellular", delay_ms = [15, 30], rate_mbit_s = 10, nat.symmetric = 1 }
links.uplink = { kind = "wired", delay_ms = 5, rate_mbit_s = 2, queue_ms = 200 }
populations.talker = { count = 5, links = ["lte"] }
populations.sender = { count = 100, links = ["lte"], start_s = [0, 2] }
populations.dispatcher.links = ["uplink"]
calls.talk = { count = 5, from = "talker", to = "dispatcher", start_s = 2 }
transfers.photo = { count = 100, from = "sender", to = "dispatcher", size_mb = 5, start_s = [5, 8] }
)";

Summary run_scenario(std::string_view scenario, const Overrides& overrides = {}) {
  const World world =
      unwrap(build_world(unwrap(parse_scenario(scenario, "dispatcher.toml", {overrides})), 1));
  return analyze_run(world, run_simulation(world, {}).record);
}

TEST(DispatcherTest, UploadsOfManyPeersShareWhatVoiceLeaves) {
  const Summary summary = run_scenario(kUploadScenario);
  EXPECT_GE(summary.find_ratio("on_time_ratio_steady").value_or(0), 0.98);
  EXPECT_GE(summary.find_ratio("file_link_utilization").value_or(0), 0.5);
}

TEST(DispatcherTest, FirstCallsPauseTheUploadsThatFillTheLink) {
  const Summary summary = run_scenario(kUploadScenario, {"calls.talk.start_s=9"});
  EXPECT_GE(summary.find_ratio("on_time_ratio_steady").value_or(0), 0.98);
}

TEST(DispatcherTest, WorkPerCallAfterAnOutageIsIndependentOfTheCallCount) {
  expect_linear_work("type='link_failure', duration_s=5");
}

TEST(DispatcherTest, WorkPerCallAfterAMoveIsIndependentOfTheCallCount) {
  expect_linear_work("type='link_failure', duration_s=0.1, signal_delay_s=0, has_new_address=true");
}

}  // namespace
}  // namespace roamlink::sim
