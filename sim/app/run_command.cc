#include <fmt/format.h>
#include <unistd.h>

#include "sim/analysis/analysis.h"
#include "sim/app/commands.h"
#include "sim/engine/simulation.h"
#include "sim/report/json_report.h"
#include "sim/report/link_table.h"
#include "sim/report/report_file.h"
#include "sim/report/text_report.h"
#include "sim/scenario/scenario_loader.h"
#include "sim/world/sampler.h"
#include "sim/world/world_builder.h"

namespace roamlink::sim {
namespace {

struct RunArguments {
  std::string scenario_path;
  std::uint64_t seed = 1;
  std::size_t run_count = 1;
  LoadOptions load_options;
  bool is_json = false;
  std::string report_path;
  std::size_t thread_count = 1;
  std::size_t worst_count = 0;
  bool prints_link_loads = false;
  std::vector<std::string> traced_phones;
  double trace_start_seconds = 0;
  double trace_end_seconds = 1e6;
};

Result<TraceOptions> resolve_trace_options(const World& world, const RunArguments& arguments) {
  TraceOptions options{.interval = {scale_duration(1s, arguments.trace_start_seconds),
                                    scale_duration(1s, arguments.trace_end_seconds)}};
  for (const std::string& name : arguments.traced_phones) {
    const std::optional<Index> phone = world.find_phone(name);
    if (!phone) {
      return make_error(ErrorCode::kInvalidArgument,
                        fmt::format("--trace: no phone is named \"{}\"; names look like \"{}\"",
                                    name, world.phones.empty() ? "" : world.phones.front().name));
    }
    options.phones.push_back(*phone);
  }
  return options;
}

void print_lines(const std::vector<std::string>& lines, const RunArguments& arguments,
                 std::string_view event) {
  for (const std::string& line : lines) {
    print_line(arguments.is_json ? format_json({{"event", event}, {"text", line}}) : line);
  }
}

/// Runs `world`, prints its trace and writes its report.
Result<Summary> run_world(const World& world, const RunArguments& arguments) {
  const Result<TraceOptions> trace_options = resolve_trace_options(world, arguments);
  if (!trace_options) return tl::unexpected(trace_options.error());
  const bool is_only_run = arguments.run_count == 1;
  SimulationOptions options{
      .thread_count = std::max<std::size_t>(1, arguments.thread_count / arguments.run_count),
      .trace = *trace_options,
      .measures_memory = is_only_run};
  const bool shows_progress = is_only_run && !arguments.is_json && isatty(STDERR_FILENO) == 1;
  if (shows_progress) {
    options.report_progress = [&](RunTime time) {
      fmt::print(stderr, "\rsimulated {:.0f} of {:.0f} s", to_seconds(time),
                 to_seconds(world.scenario.duration));
    };
  }
  SimulationResult result = run_simulation(world, options);
  if (shows_progress) fmt::print(stderr, "\n");
  if (!options.trace.phones.empty()) {
    print_lines(format_trace(world, result.record, options.trace, std::move(result.trace)),
                arguments, "trace");
  }
  if (arguments.prints_link_loads)
    print_lines(format_link_loads(world, result.record), arguments, "link_load");
  Summary summary = analyze_run(world, result.record);
  summary.counts["events"] = result.event_count;
  if (!arguments.report_path.empty()) {
    const Result<void> written =
        write_report(arguments.report_path, world, result.record, summary, "Simulated");
    if (!written) return tl::unexpected(written.error());
  }
  return summary;
}

Result<void> print_results(std::span<const World> worlds, std::span<const Summary> summaries,
                           const RunArguments& arguments, Duration wall_time) {
  Summary summary;
  for (const Summary& run_summary : summaries) summary.merge(run_summary);
  print_lines(format_worst_samples(worlds, summary, arguments.worst_count), arguments, "worst");
  for (std::size_t run = 0; run < worlds.size(); ++run) {
    for (const Violation& violation : summaries[run].violations.get_examples()) {
      const Json json = format_violation_json(worlds[run], violation);
      print_record(arguments.is_json, json, format_violation_text(json));
    }
  }
  Json json = format_summary_json(worlds.front(), summary);
  json["run"] = {{"scale", arguments.load_options.scale},
                 {"run_count", summary.run_count},
                 {"wall_time_s", to_seconds(wall_time)}};
  if (arguments.is_json) {
    print_line(format_json(json));
  } else {
    for (const std::string& line : format_summary_text(json)) print_line(escape_text(line));
  }
  const std::uint64_t violation_count = summary.violations.get_total_count();
  if (violation_count == 0) return {};
  return make_error(
      ErrorCode::kCorruptData,
      fmt::format(
          "{} violations; repeat the run with --trace PHONE,PHONE to see the datagrams around one",
          violation_count));
}

Result<void> run_scenario(const RunArguments& arguments) {
  const auto start_time = std::chrono::steady_clock::now();
  const Result<Scenario> scenario = load_scenario(arguments.scenario_path, arguments.load_options);
  if (!scenario) return tl::unexpected(scenario.error());
  std::vector<World> worlds(arguments.run_count);
  std::vector<Summary> summaries(arguments.run_count);
  return run_in_parallel(arguments.run_count, arguments.thread_count,
                         [&](std::uint64_t run) {
                           return build_world(*scenario, arguments.seed + run)
                               .and_then([&](World world) {
                                 worlds[run] = std::move(world);
                                 return run_world(worlds[run], arguments);
                               })
                               .map([&](Summary summary) { summaries[run] = std::move(summary); });
                         })
      .and_then([&] {
        return print_results(worlds, summaries, arguments,
                             std::chrono::steady_clock::now() - start_time);
      });
}

}  // namespace

void add_run_command(CLI::App& program) {
  CLI::App& command = add_command(
      program,
      {.name = "run",
       .description =
           "Runs a scenario and prints its metrics. Exits with 1 if a promise was violated.",
       .example = "roamlink-sim run scenarios/peak_tower_failure.toml --scale 0.05 --worst 3\n"
                  "roamlink-sim run scenarios/peak_tower_failure.toml --scale 0.05 "
                  "--trace crew-7,crew-9 --trace-start 30 --trace-end 33"});
  const auto arguments = std::make_shared<RunArguments>();
  command.add_option("SCENARIO", arguments->scenario_path, "The scenario file")->required();
  command.add_option("--seed", arguments->seed, "Selects every random choice")
      ->capture_default_str();
  command
      .add_option("--scale", arguments->load_options.scale,
                  "Multiplies the numbers of phones and sessions")
      ->check(CLI::Range(1e-4, 50.0));
  add_json_flag(command, arguments->is_json);
  add_report_option(command, arguments->report_path);
  add_threads_option(command, arguments->thread_count);
  command
      .add_option("--set", arguments->load_options.overrides,
                  "Overrides a key of the scenario, such as tuning.redundancy_mode=single_path")
      ->allow_extra_args(false);
  command.add_option("--worst", arguments->worst_count,
                     "Lists this many worst samples of each metric");
  command
      .add_option("--trace", arguments->traced_phones,
                  "Prints the datagrams, frames and faults of one phone, or those between two")
      ->delimiter(',')
      ->expected(1, 2);
  command
      .add_option("--trace-start", arguments->trace_start_seconds,
                  "The start of the trace, in seconds")
      ->check(CLI::Range(0.0, 1e6));
  command
      .add_option("--trace-end", arguments->trace_end_seconds, "The end of the trace, in seconds")
      ->check(CLI::Range(0.0, 1e6));
  command.add_flag("--link-loads", arguments->prints_link_loads,
                   "Prints the load of each shared link over time, by traffic class");
  command
      .add_option("--runs", arguments->run_count,
                  "Runs this many consecutive seeds side by side and pools their samples")
      ->check(CLI::Range(1, 1000))
      ->excludes("--report", "--trace", "--link-loads");
  set_action(command, [arguments] { return run_scenario(*arguments); });
}

}  // namespace roamlink::sim
