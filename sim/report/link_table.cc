#include "sim/report/link_table.h"

#include <fmt/format.h>

#include <numeric>

namespace roamlink::sim {
namespace {

constexpr Duration kRowLength = 500ms;

std::string format_loads(const TrafficSeries& series, RunTime start, const SharedLink& link,
                         Direction direction) {
  const double capacity_bits = link.get_capacity_bits(direction, {start, start + kRowLength});
  std::array<double, kTrafficClassNames.size()> percentages{};
  const auto end = std::min<std::size_t>((start + kRowLength) / kBucketLength, series.size());
  for (std::size_t bucket = start / kBucketLength; bucket < end; ++bucket) {
    for (std::size_t index = 0; index < percentages.size(); ++index) {
      percentages[index] += 100 * 8 * static_cast<double>(series[bucket][index]) / capacity_bits;
    }
  }
  return fmt::format("{:6.0f}{:6.0f}", fmt::join(percentages, ""),
                     std::reduce(percentages.begin(), percentages.end()));
}

}  // namespace

std::vector<std::string> format_link_loads(const World& world, const RunRecord& record) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < world.shared_links.size(); ++index) {
    const SharedLink& link = world.shared_links[index];
    const auto& [uplink, downlink] = record.shared_traffic[index];
    lines.push_back(fmt::format(
        "{} of region {}: percent of its rate, nominally {:.2f} Mbit/s, uplink | downlink",
        world.scenario.link_profiles[link.profile].name, link.region, link.bits_per_second / 1e6));
    lines.push_back(fmt::format("{0:>7}{1}{2:>6} |{1}{2:>6}", "s",
                                fmt::format("{:>6.5}", fmt::join(kTrafficClassNames, "")), "all"));
    for (RunTime time = world.scenario.measurement.steady_start;
         time + kRowLength <= world.scenario.duration; time += kRowLength) {
      lines.push_back(fmt::format("{:7.1f}{} |{}", to_seconds(time),
                                  format_loads(uplink, time, link, Direction::kUplink),
                                  format_loads(downlink, time, link, Direction::kDownlink)));
    }
  }
  return lines;
}

}  // namespace roamlink::sim
