#include <fmt/format.h>

#include <sstream>

#include "common/core_count.h"
#include "common/program.h"
#include "sim/load/endpoints/endpoint_load.h"
#include "sim/load/pool/pool_load.h"
#include "sim/report/report_file.h"
#include "sim/report/text_report.h"
#include "sim/scenario/scenario_loader.h"
#include "sim/world/world_builder.h"

namespace roamlink::load {
namespace {

constexpr int kMaxThreadCount = 256;
/// Shard 0 has a thread and a connection for each.
constexpr std::size_t kMaxShardCount = 1000;

struct RunArguments {
  std::string scenario_path;
  std::uint64_t seed = 1;
  sim::LoadOptions load_options;
  std::string shard = "0/1";
  std::optional<int> thread_count;
  RunOptions options;
};

Result<void> parse_shard(const std::string& text, RunOptions& options) {
  std::istringstream stream(text);
  char separator = 0;
  stream >> options.shard_index >> separator >> options.shard_count;
  if (stream.fail() || !stream.eof() || separator != '/' || text.find('-') != std::string::npos ||
      options.shard_index >= options.shard_count || options.shard_count > kMaxShardCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("--shard {}: expected INDEX/COUNT with 0 <= INDEX < COUNT <= {}, such as 0/4",
                    text, kMaxShardCount));
  }
  if (options.shard_count > 1 && options.fleet_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--shard needs --fleet-dir, so that all shards use one pool");
  }
  return {};
}

/// Returns a hint if the generator's lag coincides with long gaps, and otherwise an empty string.
std::string describe_lag(const Json& summary) {
  const Json& counts = summary["counts"];
  if (counts.value("long_gaps_during_lag", 0) == 0) return {};
  return fmt::format(
      "; the generator was overloaded during {} of {} long gaps, so lower --scale or use more "
      "shards",
      counts["long_gaps_during_lag"].dump(), counts["long_gaps"].dump());
}

Result<void> report_summary(const Json& summary, bool is_json) {
  if (is_json) {
    print_line(format_json(summary));
  } else {
    for (const std::string& line : sim::format_summary_text(summary)) print_line(escape_text(line));
  }
  for (const auto& [invariant, count] : summary["violations"].items()) {
    if (count == 0) continue;
    return make_error(ErrorCode::kCorruptData,
                      fmt::format("promise {} was violated{}", invariant, describe_lag(summary)));
  }
  if (summary["counts"]["acknowledged_updates"] == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "no update was acknowledged; check the pool with 'roamlink pool status'");
  }
  return {};
}

Result<Json> run_world(RunArguments& arguments, sim::World world) {
  RunOptions& options = arguments.options;
  if (world.scenario.pool.site_delay > Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument, "only roamlink-sim models pool.site_delay_ms");
  }
  world.scenario.phone_cpu.reset();  // These phones take real CPU time.
  const bool is_pool_load = world.calls.empty() && world.transfers.empty();
  // The rest of the cores is for the servers, which take a larger part of a registry load.
  const auto core_count = static_cast<int>(count_usable_cores());
  options.thread_count = arguments.thread_count.value_or(
      std::max(1, is_pool_load ? core_count / 2 : core_count * 3 / 4));
  if (is_pool_load && (!options.report_path.empty() || !options.delay_trace_directory.empty() ||
                       options.first_port != 0)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--report, --delay-traces and --first-port need a scenario with calls or transfers");
  }
  if (is_pool_load) return run_pool_load(world, options);
  if (options.ends_with_input) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--end-with-stdin needs a scenario without calls and transfers");
  }
  options.workload_description = fmt::format(
      "{} with seed {}, {} phones, {} calls and overrides [{}]", world.scenario.name, world.seed,
      world.phones.size(), world.calls.size(), fmt::join(arguments.load_options.overrides, ", "));
  return run_endpoint_load(std::move(world), options);
}

Result<void> run_scenario(RunArguments& arguments) {
  return parse_shard(arguments.shard, arguments.options)
      .and_then([&] { return sim::load_scenario(arguments.scenario_path, arguments.load_options); })
      .and_then([&](const auto& scenario) { return sim::build_world(scenario, arguments.seed); })
      .and_then([&](sim::World world) { return run_world(arguments, std::move(world)); })
      .and_then(
          [&](const Json& summary) { return report_summary(summary, arguments.options.is_json); });
}

void add_run_command(CLI::App& program, RunArguments& arguments) {
  CLI::App& command = add_command(
      program,
      {"run", "Runs a scenario and prints its metrics. Exits with 1 if a promise was violated.",
       "roamlink-load run scenarios/registry_storm.toml\n"
       "roamlink-load run scenarios/registry_storm.toml --fleet-dir fleet --shard 0/4"});
  RunOptions& options = arguments.options;
  command.add_option("SCENARIO", arguments.scenario_path, "The scenario file")->required();
  command
      .add_option("--fleet-dir", options.fleet_directory,
                  "Use this fleet's running pool, which keeps the records, instead of starting one")
      ->type_name("DIR");
  command.add_option("--shard", arguments.shard, "Run one part of the phones")
      ->type_name("INDEX/COUNT");
  command.add_option("--start-at", options.start_unix_time, "The common start of all shards")
      ->type_name("UNIX_SECONDS")
      ->check(CLI::Range(0.0, 4e9));
  command
      .add_option("--scale", arguments.load_options.scale,
                  "Multiplies the numbers of phones and sessions")
      ->check(CLI::Range(1e-4, 50.0));
  command.add_option("--seed", arguments.seed, "Selects the workload")->capture_default_str();
  command
      .add_option("--set", arguments.load_options.overrides,
                  "Overrides a key of the scenario, such as pool.server_count=30")
      ->allow_extra_args(false);
  command
      .add_option("--threads", arguments.thread_count,
                  "Threads for the phones (default: 3/4 of the cores; 1/2 without sessions)")
      ->check(CLI::Range(1, kMaxThreadCount));
  command
      .add_option("--first-port", options.first_port,
                  "Listen on consecutive ports from this one, instead of on any")
      ->check(CLI::Range(1, UINT16_MAX));
  command
      .add_option("--delay-traces", options.delay_trace_directory,
                  "Write the delays of the control streams there, for roamlink-sim")
      ->type_name("DIR");
  command.add_flag("--end-with-stdin", options.ends_with_input,
                   "End the scenario early, and report as usual, when the pipe on stdin is closed");
  sim::add_report_option(command, options.report_path);
  add_json_flag(command, options.is_json);
  set_action(command, [&] { return run_scenario(arguments); });
}

}  // namespace
}  // namespace roamlink::load

int main(int argument_count, char** arguments) {
  roamlink::load::RunArguments run_arguments;
  return roamlink::run_program(
      {.name = "roamlink-load",
       .description = "Loads real servers over UDP sockets and checks Roamlink's promises.",
       .example = "roamlink-load run scenarios/registry_storm.toml"},
      argument_count, arguments,
      [&](CLI::App& program) { roamlink::load::add_run_command(program, run_arguments); });
}
