#include "sim/load/endpoints/load_summary.h"

#include <fmt/format.h>

#include "sim/analysis/analysis.h"
#include "sim/load/endpoints/control_analysis.h"
#include "sim/report/json_report.h"
#include "sim/report/report_file.h"

namespace roamlink::load {
namespace {

/// The promise P2.
constexpr double kLongGapMs = 300;
/// A lag can cause an event if it is at most this long before or after the event's start.
constexpr Duration kLagRadius = 300ms;

/// Returns the longest lag, around `time`, of any thread in the shards of two phones.
Duration find_lag(const sim::World& world, const std::vector<ShardAssignment>& shards,
                  const ShardRecord& record, std::array<sim::Index, 2> phones, sim::RunTime time) {
  const Duration elapsed = time - world.scenario.measurement.steady_start;
  const auto first = std::max<std::ptrdiff_t>(0, (elapsed - kLagRadius) / sim::kFrameInterval);
  const std::ptrdiff_t end = (elapsed + kLagRadius) / sim::kFrameInterval + 1;
  Duration lag{};
  for (const GeneratorRecord& generator : record.generators) {
    const auto is_in_shard = [&](sim::Index phone) {
      return std::ranges::binary_search(shards[generator.shard_index].phones, phone);
    };
    if (std::ranges::none_of(phones, is_in_shard)) continue;
    for (auto period = first; period < std::min(end, std::ssize(generator.lags)); ++period) {
      lag = std::max(lag, generator.lags[period]);
    }
  }
  return lag;
}

void count_long_gaps(const sim::World& world, const std::vector<ShardAssignment>& shards,
                     const ShardRecord& record, sim::Summary& summary) {
  std::uint64_t& count = summary.counts["long_gaps"];
  std::uint64_t& lagged_count = summary.counts["long_gaps_during_lag"];
  for (const char* name : {"audio_gap_ms", "audio_gap_not_hit_ms"}) {
    for (const sim::Sample& gap : summary.distributions[name].get_samples()) {
      if (gap.value <= kLongGapMs) continue;
      ++count;
      if (find_lag(world, shards, record, {gap.sender, gap.receiver}, gap.time) > kFrameSlack) {
        ++lagged_count;
      }
    }
  }
}

sim::Summary summarize_run(const sim::World& world, const ShardRecord& record,
                           const ControlAnalysis& control) {
  sim::Summary summary = sim::analyze_run(world, record.run);
  summary.distributions.erase("relay_cores");  // Only modelled servers report these.
  summary.distributions.erase("registry_cores");
  for (const GeneratorRecord& generator : record.generators) {
    generator.add_to_summary(world, summary);
  }
  control.add_to_summary(summary);
  for (auto& [name, distribution] : summary.distributions) distribution.sort();
  for (const sim::PhoneRecord& phone : record.run.phones) {
    summary.counts["acknowledged_updates"] += phone.registrations.size();
  }
  return summary;
}

}  // namespace

Result<Json> analyze_record(const sim::World& world, const std::vector<ShardAssignment>& shards,
                            const ShardRecord& record, const RunOptions& options) {
  ControlAnalysis control(world.scenario);
  for (const GeneratorRecord& generator : record.generators) control.add_record(generator.control);
  if (!options.delay_trace_directory.empty()) {
    const Result<void> written = control.write_delay_traces(options.delay_trace_directory);
    if (!written) return tl::unexpected(written.error());
  }
  sim::Summary summary = summarize_run(world, record, control);
  count_long_gaps(world, shards, record, summary);
  Json lines = Json::array();
  for (sim::Violation violation : summary.violations.get_examples()) {
    const Duration lag = find_lag(world, shards, record,
                                  {violation.first_phone, violation.second_phone}, violation.time);
    violation.detail += fmt::format(" (generator lag: {:.0f} ms)", to_milliseconds(lag));
    lines.push_back(sim::format_violation_json(world, violation));
  }
  lines.push_back(sim::format_summary_json(world, summary));
  if (options.report_path.empty()) return lines;
  return sim::write_report(options.report_path, world, record.run, summary, "Real sockets")
      .map([&] { return lines; });
}

}  // namespace roamlink::load
