#include <numeric>

#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

/// Returns the sum of the elements of `series` from `first` up to but not including `end`.
template <typename Value>
Value sum_elements(const std::vector<Value>& series, std::size_t first, std::size_t end) {
  return std::reduce(series.data() + std::min(first, series.size()),
                     series.data() + std::min(end, series.size()));
}

void measure_relay_costs(const AnalysisContext& context) {
  const Interval window = context.get_fault_window();
  const std::size_t first = get_bucket(window.start);
  const std::size_t end = get_bucket(window.end);
  double cpu_seconds = 0;
  double bits = 0;
  for (const ServerRecord& server : context.record.servers) {
    cpu_seconds += to_seconds(sum_elements(server.relay_cpu, first, end));
    bits += 8 * static_cast<double>(sum_elements(server.relay_bytes, first, end));
  }
  if (cpu_seconds == 0) return;  // Real servers are not charged.
  context.summary.set_ratio("pool_relay_cores", cpu_seconds, to_seconds(window.get_length()));
  context.summary.set_ratio("pool_relay_mbit_s", bits / 1e6, to_seconds(window.get_length()));
}

void measure_phone_costs(const AnalysisContext& context) {
  const Interval steady_window = context.get_steady_window();
  const auto first = static_cast<std::size_t>(steady_window.start / 1s);
  const auto end = static_cast<std::size_t>(steady_window.end / 1s);
  Summary& summary = context.summary;
  for (Index phone = 0; phone < context.record.phone_cpus.size(); ++phone) {
    const auto& [busy_times, socket_drop_count] = context.record.phone_cpus[phone];
    summary.counts["phone_socket_drops"] += socket_drop_count;
    if (busy_times.size() <= first) continue;
    const auto worst =
        std::max_element(busy_times.begin() + static_cast<std::ptrdiff_t>(first), busy_times.end());
    summary.distributions["phone_cores"].add(
        {to_seconds(*worst), phone, kNoIndex, std::chrono::seconds(worst - busy_times.begin())});
    if (first == end) continue;
    summary.distributions["phone_cores_steady"].add(
        {to_seconds(sum_elements(busy_times, first, end)) / static_cast<double>(end - first), phone,
         kNoIndex, steady_window.start});
  }
}

}  // namespace

void measure_costs(const AnalysisContext& context) {
  measure_relay_costs(context);
  measure_phone_costs(context);
}

}  // namespace roamlink::sim
