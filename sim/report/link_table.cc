#include "sim/report/link_table.h"

#include <fmt/format.h>

#include <numeric>
#include <span>

namespace roamlink::sim {
namespace {

constexpr Duration kRowLength = 500ms;
static_assert(kTrafficClassNames.front() == "voice");

std::array<double, kTrafficClassNames.size()> sum_percentages(const TrafficSeries& series,
                                                              RunTime start, double capacity_bits) {
  std::array<double, kTrafficClassNames.size()> percentages{};
  const auto end = std::min<std::size_t>((start + kRowLength) / kBucketLength, series.size());
  for (std::size_t bucket = start / kBucketLength; bucket < end; ++bucket) {
    for (std::size_t index = 0; index < percentages.size(); ++index) {
      percentages[index] += 100 * 8 * static_cast<double>(series[bucket][index]) / capacity_bits;
    }
  }
  return percentages;
}

std::string format_loads(const World& world, const RunRecord& record, std::size_t link,
                         Direction direction, RunTime start) {
  const double capacity_bits =
      world.shared_links[link].get_capacity_bits(direction, {start, start + kRowLength});
  const auto index = to_underlying(direction);
  const auto loads = sum_percentages(record.shared_traffic[link][index], start, capacity_bits);
  const double copy_load =
      sum_percentages(record.shared_copy_traffic[link][index], start, capacity_bits).front();
  return fmt::format("{:6.0f}{:6.0f}{:6.0f}{:6.0f}", loads.front() - copy_load, copy_load,
                     fmt::join(std::span(loads).subspan(1), ""),
                     std::reduce(loads.begin(), loads.end()));
}

}  // namespace

std::vector<std::string> format_link_loads(const World& world, const RunRecord& record) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < world.shared_links.size(); ++index) {
    const SharedLink& link = world.shared_links[index];
    lines.push_back(fmt::format(
        "{} of region {}: percent of its rate, nominally {:.2f} Mbit/s, uplink | downlink",
        world.scenario.link_profiles[link.profile].name, link.region, link.bits_per_second / 1e6));
    lines.push_back(fmt::format(
        "{0:>7}{1}{2:>6} |{1}{2:>6}", "s",
        fmt::format(" voice  copy{:>6.5}", fmt::join(std::span(kTrafficClassNames).subspan(1), "")),
        "all"));
    for (RunTime time = world.scenario.measurement.steady_start;
         time + kRowLength <= world.scenario.duration; time += kRowLength) {
      lines.push_back(fmt::format("{:7.1f}{} |{}", to_seconds(time),
                                  format_loads(world, record, index, Direction::kUplink, time),
                                  format_loads(world, record, index, Direction::kDownlink, time)));
    }
  }
  return lines;
}

}  // namespace roamlink::sim
