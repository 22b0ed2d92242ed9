// Measures the rate control of files in virtual time. Prints a Markdown table with the worst
// result of several seeds. The optional argument selects the cases whose name contains it.

#include <fmt/format.h>

#include <algorithm>
#include <future>

#include "transfer/testbed/congestion_cases.h"

namespace roamlink::test {
namespace {

constexpr std::uint64_t kSeedCount = 8;

std::string summarize_case(const CongestionCase& scenario) {
  std::vector<std::future<CongestionResult>> runs;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    runs.push_back(std::async(std::launch::async, run_congestion_case, scenario, seed));
  }
  CongestionResult worst{.utilization = 1, .min_share = 1};
  for (auto& run : runs) {
    const CongestionResult result = run.get();
    worst = {std::min(worst.utilization, result.utilization),
             std::min(worst.min_share, result.min_share),
             std::max(worst.median_voice_delay, result.median_voice_delay),
             std::max(worst.p99_voice_delay, result.p99_voice_delay),
             std::max(worst.voice_loss_ratio, result.voice_loss_ratio)};
  }
  return fmt::format("{:.2f} | {:.2f} | {:3.0f} / {:3.0f} | {:4.1f}%", worst.utilization,
                     worst.min_share, to_milliseconds(worst.median_voice_delay),
                     to_milliseconds(worst.p99_voice_delay), 100 * worst.voice_loss_ratio);
}

void print_comparison(std::string_view filter) {
  fmt::print(
      "| Case | Utilization | Smallest share | Added voice delay, p50 / p99 ms | Voice loss |\n"
      "|---|---|---|---|---|\n");
  for (const CongestionCase& scenario : list_congestion_cases()) {
    if (scenario.name.find(filter) == std::string_view::npos) continue;
    fmt::print("| {:32} | {} |\n", scenario.name, summarize_case(scenario));
  }
}

}  // namespace
}  // namespace roamlink::test

int main(int argc, char** argv) { roamlink::test::print_comparison(argc > 1 ? argv[1] : ""); }
