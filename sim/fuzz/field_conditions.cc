#include "sim/fuzz/field_conditions.h"

#include "sim/fuzz/registry_schedules.h"

namespace roamlink::sim {
namespace {

/// Writes about 3 s of rates from 0.5 to 4 Mbit/s, with pauses between some of them.
void write_delivery_trace(ScenarioWriter& writer, std::string_view key) {
  constexpr int kPeriodMs = 3000;
  std::vector<int> times_ms;
  for (int time_ms = 0; time_ms < kPeriodMs; time_ms += writer.choose({0, 0, 0, 0, 40, 80, 250})) {
    const int interval_ms = writer.choose({3, 6, 12, 24});
    for (const int end_ms = time_ms + writer.choose({100, 400}); time_ms < end_ms;) {
      times_ms.push_back(time_ms += interval_ms);
    }
  }
  writer.write("{} = [{}]", key, fmt::join(times_ms, ", "));
}

}  // namespace

void write_link_service(ScenarioWriter& writer, bool is_harsh) {
  if (writer.draw_bool(0.3))
    writer.write("uplink_rate_mbit_s = {}", writer.choose({0.3, 1.0, 3.0}));
  if (writer.draw_bool(0.2)) {
    writer.write("policer_mbit_s = {}", writer.choose({0.128, 0.6, 2.0}));
    writer.write("policer_burst_kb = {}", writer.choose({8, 50, 300}));
  }
  if (writer.draw_bool(0.5)) {
    // One stream of 80-byte frames fills these from 130% down to 1%.
    writer.write("shared_rate_mbit_s = {}", writer.choose({0.05, 0.1, 0.2, 0.5, 2.0, 6.0}));
    writer.write("shared_uplink_ratio = {}", writer.choose({1.0, 1.0, 0.4}));
    writer.write("shared_queue = '{}'", writer.choose({"fifo", "fair"}));
  }
  if (!is_harsh) return;
  if (writer.draw_bool(0.4)) {
    writer.write("tail_jitter_ms = {}", writer.choose({1, 3}));
    writer.write("tail_jitter_shape = {}\nmax_tail_jitter_ms = 300", writer.choose({1.3, 2.0}));
  }
  if (writer.draw_bool(0.3)) {
    write_delivery_trace(writer, "uplink_trace");
    write_delivery_trace(writer, "downlink_trace");
    writer.write("trace_offset_s = [0, 3]");
  }
}

void write_server_distances(ScenarioWriter& writer) {
  std::vector<int> delays_ms(3);
  for (int& delay_ms : delays_ms) delay_ms = writer.choose({1, 1, 5, 15, 35});
  writer.write("server_delays_ms = [{}]", fmt::join(delays_ms, ", "));
}

double write_shared_rate_changes(ScenarioWriter& writer, double start_s) {
  const double period_s = writer.choose({0.2, 1.0, 3.0});
  const int repeat_count = writer.choose({1, 4});
  writer.write("[faults.rate]\ntype = 'shared_rate_change'\nfactor = [0.05, {}]",
               writer.choose({0.5, 1.5}));
  writer.write("direction = '{}'", writer.choose({"both", "both", "uplink", "downlink"}));
  writer.write("start_s = {0:.3f}\nduration_s = {1}\nperiod_s = {1}\nrepeat_count = {2}", start_s,
               period_s, repeat_count);
  return start_s + repeat_count * period_s;
}

double write_core_partition(ScenarioWriter& writer, std::size_t server_count, double start_s) {
  const double end_s = start_s + writer.draw(3, 8);
  writer.write("[faults.core]\ntype = 'partition'\nstart_s = {:.3f}\nduration_s = {:.3f}", start_s,
               end_s - start_s);
  writer.write("count = {}", writer.draw(Range<std::size_t>{1, server_count - 1}));
  writer.write("phones = {{ population = 'phone', count = {} }}", writer.choose({1, 2}));
  writer.write_flag("is_one_way", 0.25);
  write_address_changes(writer, "core_move", start_s);
  write_lookups(writer, "core", start_s + 1, end_s + 2);
  return end_s;
}

}  // namespace roamlink::sim
