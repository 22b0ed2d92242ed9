#include <fmt/format.h>
#include <unistd.h>

#include "platform/fleet/file_io.h"
#include "sim/analysis/analysis.h"
#include "sim/app/commands.h"
#include "sim/engine/simulation.h"
#include "sim/report/html_report.h"
#include "sim/report/json_report.h"
#include "sim/report/text_report.h"
#include "sim/scenario/scenario_loader.h"
#include "sim/world/sampler.h"
#include "sim/world/world_builder.h"

namespace roamlink::sim {
namespace {

struct RunArguments {
  std::string scenario_path;
  std::uint64_t seed = 1;
  LoadOptions load_options;
  bool is_json = false;
  std::string report_path;
  std::size_t thread_count = 1;
  std::size_t worst_count = 0;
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

Result<void> print_results(const World& world, const RunRecord& record,
                           const RunArguments& arguments, const Json& run_facts) {
  const Summary summary = analyze_run(world, record);
  print_lines(format_worst_samples(world, summary, arguments.worst_count), arguments, "worst");
  for (const Violation& violation : summary.violations.get_examples()) {
    const Json json = format_violation_json(world, violation);
    print_record(arguments.is_json, json, format_violation_text(json));
  }
  Json summary_json = format_summary_json(world, record, summary);
  summary_json["run"] = run_facts;
  if (arguments.is_json) {
    print_line(format_json(summary_json));
  } else {
    for (const std::string& line : format_summary_text(summary_json)) print_line(escape_text(line));
  }
  if (!arguments.report_path.empty()) {
    const std::string page = format_html_report(world, record, summary, summary_json);
    const Bytes content(page.begin(), page.end());
    if (auto result = write_file_atomically(arguments.report_path, content, kPublicFileMode);
        !result) {
      return make_error(ErrorCode::kIo, result.error().message);
    }
  }
  if (const std::uint64_t count = summary.violations.get_total_count(); count > 0) {
    return make_error(ErrorCode::kCorruptData,
                      fmt::format("{} violations; repeat the run with --trace PHONE,PHONE to see "
                                  "the datagrams around one",
                                  count));
  }
  return {};
}

Result<void> run_scenario(const RunArguments& arguments) {
  const auto start_time = std::chrono::steady_clock::now();
  const Result<World> world = load_scenario(arguments.scenario_path, arguments.load_options)
                                  .and_then([&](const Scenario& scenario) {
                                    return build_world(scenario, arguments.seed);
                                  });
  if (!world) return tl::unexpected(world.error());
  const Result<TraceOptions> trace_options = resolve_trace_options(*world, arguments);
  if (!trace_options) return tl::unexpected(trace_options.error());

  SimulationOptions options{
      .thread_count = arguments.thread_count, .trace = *trace_options, .measures_memory = true};
  const bool shows_progress = !arguments.is_json && isatty(STDERR_FILENO) == 1;
  if (shows_progress) {
    options.report_progress = [&](RunTime time) {
      fmt::print(stderr, "\rsimulated {:.0f} of {:.0f} s", to_seconds(time),
                 to_seconds(world->scenario.duration));
    };
  }
  SimulationResult result = run_simulation(*world, options);
  if (shows_progress) fmt::print(stderr, "\n");
  if (!options.trace.phones.empty()) {
    print_lines(format_trace(*world, result.record, options.trace, std::move(result.trace)),
                arguments, "trace");
  }
  return print_results(
      *world, result.record, arguments,
      {{"scale", arguments.load_options.scale},
       {"events", result.event_count},
       {"wall_time_s", to_seconds(std::chrono::steady_clock::now() - start_time)}});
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
  command.add_option("--report", arguments->report_path,
                     "Writes a self-contained HTML report to this file");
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
  set_action(command, [arguments] { return run_scenario(*arguments); });
}

}  // namespace roamlink::sim
