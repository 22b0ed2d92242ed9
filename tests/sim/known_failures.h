#pragma once

#include <absl/strings/str_split.h>

#include <fstream>

#include "sim/test_scenario.h"

namespace roamlink::sim {

inline std::string get_test_name() {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  return std::string(test.test_suite_name()) + "." + test.name();
}

/// Returns the violations of the checks that known_failures.txt does not list for `run_name`.
inline std::vector<std::string> list_new_violations(const World& world, const Summary& summary,
                                                    const std::string& run_name = get_test_name()) {
  std::ifstream file(ROAMLINK_SIM_TEST_DIRECTORY "/known_failures.txt");
  EXPECT_TRUE(file.is_open());
  std::vector<std::string> known_checks;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(run_name + " ")) known_checks = absl::StrSplit(line, ' ');
  }
  std::vector<std::string> violations;
  for (const Violation& violation : summary.violations.get_examples()) {
    if (std::ranges::count(known_checks, kChecks[to_underlying(violation.check)].name) == 0) {
      violations.push_back(format_violation_json(world, violation).dump());
    }
  }
  return violations;
}

}  // namespace roamlink::sim
