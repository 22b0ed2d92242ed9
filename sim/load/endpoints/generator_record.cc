#include "sim/load/endpoints/generator_record.h"

namespace roamlink::load {

void GeneratorRecord::add_to_summary(const sim::World& world, sim::Summary& summary) const {
  for (const auto& [name, samples] :
       {std::pair("generator_lag_ms", &lags), std::pair("direct_lag_ms", &direct_lags),
        std::pair("relay_transit_ms", &relay_transit_times),
        std::pair("clock_error_ms", &clock_errors)}) {
    sim::Distribution& distribution = summary.distributions[name];
    for (const Duration sample : *samples) distribution.add({to_milliseconds(sample)});
  }
  summary.counts["sockets"] += socket_count;
  summary.counts["direct_datagrams_sent"] += sent_direct_count;
  summary.counts["direct_datagrams_received"] += received_direct_count;
  summary.counts["socket_send_failures"] += send_failure_count;

  const sim::MeasurementSettings& measurement = world.scenario.measurement;
  const auto add_rate = [&](const std::string& name, double amount) {
    summary.ratios[name].numerator += amount;
    summary.ratios[name].denominator =
        to_seconds(std::min(measurement.window, world.scenario.duration - measurement.fault_time));
  };
  for (std::size_t index = 0; index < relayed_packet_counts.size(); ++index) {
    const std::string prefix =
        index == to_underlying(TrafficClass::kFile) ? "relayed_file" : "relayed_call";
    add_rate(prefix + "_packets_per_s", static_cast<double>(relayed_packet_counts[index]));
    add_rate(prefix + "_mbit_s", 8e-6 * static_cast<double>(relayed_byte_counts[index]));
  }
}

}  // namespace roamlink::load
