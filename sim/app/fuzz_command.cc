#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <mutex>
#include <set>

#include "sim/app/commands.h"
#include "sim/fuzz/fuzz_case.h"
#include "sim/fuzz/scenario_generator.h"
#include "sim/report/json_report.h"
#include "sim/report/text_report.h"

namespace roamlink::sim {
namespace {

constexpr std::uint64_t kMaxSeed = std::uint64_t{1} << 62;

struct FuzzArguments {
  std::string seeds;
  bool is_json = false;
  bool prints_scenario = false;
  bool lists_failures = false;
  std::size_t thread_count = 1;
  std::vector<std::string> overrides;
  FuzzVariant variant;
};

Result<Range<std::uint64_t>> parse_seed_range(const std::string& text) {
  const std::vector<std::string> ends = absl::StrSplit(text, "..");
  Range<std::uint64_t> seeds;
  if (ends.size() > 2 || !absl::SimpleAtoi(ends.front(), &seeds.low) ||
      !absl::SimpleAtoi(ends.back(), &seeds.high) || seeds.low > seeds.high ||
      seeds.high > kMaxSeed) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("--seeds {}: expected SEED or FIRST..LAST with FIRST <= LAST <= {}", text,
                    kMaxSeed));
  }
  return seeds;
}

/// Sums the results of seeds and prints their violations. Thread-safe.
class FuzzTotals {
 public:
  explicit FuzzTotals(const FuzzArguments& arguments)
      : is_json_(arguments.is_json), lists_failures_(arguments.lists_failures) {}

  void add_result(const FuzzResult& result) {
    const std::scoped_lock lock(mutex_);
    ++counts_["seeds"];
    counts_["failed_seeds"] += result.summary.violations.get_total_count() > 0 ? 1 : 0;
    counts_["simulated_s"] += result.world.scenario.duration / 1s;
    for (const auto& [name, count] : result.summary.counts) counts_[name] += count;
    violations_.merge(result.summary.violations);
    for (const Violation& violation : result.summary.violations.get_examples()) {
      const std::string_view name = kChecks[to_underlying(violation.check)].name;
      if (!failed_checks_[result.world.seed].insert(name).second || lists_failures_) continue;
      const Json json = format_violation_json(result.world, violation);
      print_record(is_json_, json, format_violation_text(json));
    }
  }

  [[nodiscard]] Result<void> print_summary() const {
    if (lists_failures_) {
      for (const auto& [seed, names] : failed_checks_)
        print_line(fmt::format("{} {}", seed, fmt::join(names, " ")));
      return {};
    }
    Json json = {{"event", "summary"}, {"counts", counts_}};
    json.update(format_violation_counts(violations_));
    print_record(is_json_, json,
                 fmt::format("{} seeds, {} with violations: {}", counts_.at("seeds"),
                             counts_.at("failed_seeds"), json["violations_by_check"].dump()));
    if (violations_.get_total_count() == 0) return {};
    return make_error(
        ErrorCode::kCorruptData,
        "a promise was violated; to examine seed N, save the output of `fuzz --seeds N "
        "--print-scenario` and pass it to `run --seed N --trace PHONE,PHONE`");
  }

 private:
  bool is_json_;
  bool lists_failures_;
  std::mutex mutex_;
  std::map<std::string, std::uint64_t> counts_;
  ViolationLog violations_;
  std::map<std::uint64_t, std::set<std::string_view>> failed_checks_;  ///< By seed.
};

Result<void> run_fuzzer(const FuzzArguments& arguments) {
  const Result<Range<std::uint64_t>> seeds = parse_seed_range(arguments.seeds);
  if (!seeds) return tl::unexpected(seeds.error());
  if (arguments.prints_scenario) {
    print_line(generate_scenario(seeds->low, arguments.variant));
    return {};
  }
  FuzzTotals totals(arguments);
  Result<void> outcome = run_in_parallel(
      seeds->high - seeds->low + 1, arguments.thread_count, [&](std::uint64_t index) {
        return run_fuzz_case(seeds->low + index, arguments.overrides, arguments.variant)
            .map([&](const FuzzResult& result) { totals.add_result(result); });
      });
  if (!outcome) return outcome;
  return totals.print_summary();
}

}  // namespace

void add_fuzz_command(CLI::App& program) {
  CLI::App& command = add_command(
      program, {.name = "fuzz",
                .description =
                    "Runs a random topology and schedule of faults for each seed, and checks every "
                    "promise and liveness. Exits with 1 on a violation.",
                .example = "roamlink-sim fuzz --seeds 1..1000"});
  const auto arguments = std::make_shared<FuzzArguments>();
  command.add_option("--seeds", arguments->seeds, "FIRST..LAST, both included, or one seed")
      ->required();
  add_json_flag(command, arguments->is_json);
  add_threads_option(command, arguments->thread_count);
  command
      .add_option("--set", arguments->overrides,
                  "Overrides a key of every scenario, such as tuning.skips_leases=true")
      ->allow_extra_args(false);
  command.add_flag(
      "--hidden-clock-steps", arguments->variant.has_hidden_clock_steps,
      "Hides every clock step from its phone, and adds one to a scenario that has none");
  command.add_flag("--time-references", arguments->variant.has_time_references,
                   "Gives every phone a time reference, and synchronizes the servers");
  command.add_flag("--print-scenario", arguments->prints_scenario,
                   "Prints the scenario of the first seed instead of running it");
  command
      .add_flag("--list-failures", arguments->lists_failures,
                "Prints only each failing seed with its checks, in order, and exits with 0")
      ->excludes("--json");
  set_action(command, [arguments] { return run_fuzzer(*arguments); });
}

}  // namespace roamlink::sim
