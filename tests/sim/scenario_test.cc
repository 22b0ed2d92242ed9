#include <fstream>

#include "sim/test_scenario.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace roamlink::sim {
namespace {

auto is_usage_error(const std::string& substring) {
  return test::IsError(ErrorCode::kInvalidArgument, substring);
}

/// The first appended line is line 9.
Result<Scenario> parse_with_lines(const std::string& lines) {
  return parse_scenario(std::string(kPairScenario) + lines, "test.toml");
}

TEST(ScenarioTest, ErrorsNameTheLineAndTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[pool]\nservers = 3", "test.toml:10: pool.servers: unknown key; expected one of: commit"},
      {"speed = 1", "test.toml:9: speed: unknown key"},
      {"[pool]\n\nserver_count = 0",
       "test.toml:11: pool.server_count: 0 is outside the range 1 to"},
      {"pool.server_count = 2.5", "test.toml:9: pool.server_count: expected an integer"},
      {"pool.fsync_ms = nan", "test.toml:9: pool.fsync_ms: nan is outside"},
      {"pool.has_ipv6 = 1", "test.toml:9: pool.has_ipv6: expected true or false"},
      {"pool = 3", "test.toml:9: pool: expected a table"},
      {"[links.x]\nkind = 'laser'", "test.toml:10: links.x.kind: unknown value \"laser\""},
      {"[links.x]\ndelay_ms = 1", "test.toml:9: links.x.kind: this key is required"},
      {"[links.x]\nlike = 'lte'\ndelay_ms = [9, 1]",
       "test.toml:11: links.x.delay_ms: expected a number or [LOW"},
      {"[links.x]\nlike = 'lte'\nlag = 1", "test.toml:11: links.x.lag: unknown key"},
      {"[links.x]\nlike = 'lte'\nnat.symmetric = 0.4",
       "test.toml:11: links.x.nat: the shares add up to 0.4"},
      {"[faults.x]\ntype = 'suspend'\nstart_s = 1\npopulation = 'cars'",
       "test.toml:12: faults.x.population: unknown value"},
      {"[faults.x]\ntype = 'server_crash'\nstart_s = 1\nindexes = [3]",
       "test.toml:12: faults.x.indexes: 3 is outside"},
      {"[faults.x]\ntype = 'server_pause'\nstart_s = 1\ndisk = 'old'",
       "test.toml:12: faults.x.disk: unknown key"},
      {"[pool", "test.toml:9: "},
  };
  for (const auto& [lines, expected_message] : cases) {
    EXPECT_THAT(parse_with_lines(lines), is_usage_error(expected_message)) << lines;
  }
}

TEST(ScenarioTest, OverridesReplaceSingleKeys) {
  const Scenario scenario = unwrap(parse_scenario(
      kPairScenario, "test.toml",
      {.overrides = {"links.lte.delay_ms=[30, 40]", "tuning.redundancy_mode=single_path",
                     "calls.pair.enabled=false"}}));
  EXPECT_EQ(scenario.link_profiles[0].delay.high, 40ms);
  EXPECT_EQ(scenario.link_profiles[0].rate_mbit_s, 10);
  EXPECT_EQ(scenario.tuning.redundancy_mode, RedundancyMode::kSinglePath);
  EXPECT_TRUE(scenario.call_groups.empty());
  EXPECT_THAT(parse_scenario(kPairScenario, "test.toml", {.overrides = {"voice.share=1"}}),
              is_usage_error("--set:1: voice.share: unknown key"));
  EXPECT_THAT(parse_scenario(kPairScenario, "test.toml", {.overrides = {"voice"}}),
              is_usage_error("expected KEY=VALUE"));
}

TEST(ScenarioTest, ErrorsInExtendedFilesNameTheirOwnFile) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path variant = directory.get_path() / "variant.toml";
  std::ofstream(directory.get_path() / "base.toml") << kPairScenario << "pool.zone_count = 0\n";
  EXPECT_THAT(parse_scenario("extends = 'base.toml'", variant),
              is_usage_error("base.toml:9: pool.zone_count"));
  EXPECT_THAT(parse_scenario("extends = 'base.toml'\npool.zone_count = -1", variant),
              is_usage_error("variant.toml:2: pool.zone_count"));
  EXPECT_THAT(parse_scenario("extends = 'missing.toml'", variant),
              is_usage_error("missing.toml: no such scenario file"));
  std::ofstream(variant) << "extends = 'variant.toml'";
  EXPECT_THAT(load_scenario(variant), is_usage_error("more than 8 levels"));
}

TEST(ScenarioTest, EveryShippedScenarioBuilds) {
  std::size_t scenario_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(ROAMLINK_SCENARIO_DIRECTORY)) {
    const std::string name = entry.path().stem().string();
    const double scale =
        unwrap(load_scenario(entry.path())).populations.at(0).count > 1000 ? 0.01 : 1;
    EXPECT_FALSE(build_shipped_world(name, {.scale = scale}).phones.empty()) << name;
    ++scenario_count;
  }
  EXPECT_GE(scenario_count, 7U);
}

TEST(ScenarioTest, RefusesMoreLastingCallsThanPairs) {
  const Scenario scenario =
      unwrap(parse_scenario(kPairScenario, "test.toml", {{"calls.pair.count=2"}}));
  EXPECT_THAT(build_world(scenario, 1), is_usage_error("fewer unused pairs"));
}

}  // namespace
}  // namespace roamlink::sim
