#include "sim/report/run_charts.h"

#include <fmt/format.h>

namespace roamlink::sim {
namespace {

constexpr std::size_t kMaxPointCount = 500;

/// The share of the samples that are at least as large as each value.
Chart make_tail_chart(const Summary& summary, std::string title,
                      std::initializer_list<std::string_view> names, std::optional<double> target) {
  Chart chart{.title = std::move(title),
              .x_label = target
                             ? fmt::format("ms (dashed: the target for p99 of {})", *names.begin())
                             : "ms",
              .is_logarithmic = true,
              .marker_x = target};
  for (const std::string_view name : names) {
    const auto entry = summary.distributions.find(name);
    if (entry == summary.distributions.end() || entry->second.get_count() == 0) continue;
    const std::vector<Sample>& samples = entry->second.get_samples();
    ChartSeries& series =
        chart.series.emplace_back(ChartSeries{fmt::format("{} ({})", name, samples.size())});
    const double resolution = samples.back().value / kMaxPointCount;
    const auto get_share = [&](std::size_t index) {
      return 100.0 * static_cast<double>(samples.size() - index) /
             static_cast<double>(samples.size());
    };
    series.points.push_back({0, 100});
    for (std::size_t index = 0; index < samples.size(); ++index) {
      if (samples[index].value <= series.points.back().x + resolution) continue;
      series.points.push_back({series.points.back().x, get_share(index)});
      series.points.push_back({samples[index].value, get_share(index)});
    }
    series.points.push_back({series.points.back().x, 0});
  }
  return chart;
}

/// Sums amounts over time and turns them into a rate per second.
class RateSeries {
 public:
  explicit RateSeries(Duration duration)
      : bin_length_(kBucketLength *
                    (1 + static_cast<int>(duration / kBucketLength / kMaxPointCount))),
        bins_(static_cast<std::size_t>(duration / bin_length_)) {}

  void add(RunTime time, double amount) {
    const auto bin = static_cast<std::size_t>(time / bin_length_);
    if (bin < bins_.size()) bins_[bin] += amount;
  }
  void add_bucket(std::size_t bucket, double amount) {
    add(static_cast<int>(bucket) * kBucketLength, amount);
  }

  [[nodiscard]] ChartSeries get_series(std::string_view name) const {
    ChartSeries series{std::string(name)};
    for (std::size_t bin = 0; bin < bins_.size(); ++bin) {
      series.points.push_back({static_cast<double>(bin) * to_seconds(bin_length_),
                               bins_[bin] / to_seconds(bin_length_)});
    }
    return series;
  }

 private:
  Duration bin_length_;
  std::vector<double> bins_;
};

Chart make_time_chart(const World& world, std::string title, std::vector<ChartSeries> series) {
  return {.title = std::move(title),
          .x_label = "seconds (dashed: the fault)",
          .series = std::move(series),
          .marker_x = to_seconds(world.scenario.measurement.fault_time)};
}

Chart make_frame_chart(const World& world, const RunRecord& record) {
  // The last frames of a run are still in flight at its end.
  const Duration duration =
      std::max(world.scenario.duration - world.scenario.voice.deadline, Duration::zero());
  RateSeries submitted(duration);
  RateSeries on_time(duration);
  for (Index stream = 0; stream < world.get_stream_count(); ++stream) {
    const std::vector<RunTime>& submit_times = record.call_ends[stream].submit_times;
    for (const RunTime time : submit_times) submitted.add(time, 1e-3);
    for (const DeliveredFrame& frame : record.call_ends[stream ^ 1U].deliveries) {
      if (frame.delay <= world.scenario.voice.deadline)
        on_time.add(submit_times[frame.index], 1e-3);
    }
  }
  return make_time_chart(
      world, "Thousands of frames per second",
      {submitted.get_series("submitted"), on_time.get_series("delivered on time")});
}

Chart make_traffic_chart(const World& world, const RunRecord& record) {
  std::vector<ChartSeries> series;
  for (std::size_t index = 0; index < kTrafficClassNames.size(); ++index) {
    RateSeries rate(world.scenario.duration);
    for (const ObserverRecord& observer : record.observers) {
      for (std::size_t bucket = 0; bucket < observer.sent_traffic.size(); ++bucket) {
        rate.add_bucket(bucket, 8e-6 * static_cast<double>(observer.sent_traffic[bucket][index]));
      }
    }
    series.push_back(rate.get_series(kTrafficClassNames[index]));
  }
  return make_time_chart(world, "Mbit/s that phones send", series);
}

Chart make_storm_chart(const World& world, const RunRecord& record) {
  RateSeries updates(world.scenario.duration);
  RateSeries connections(world.scenario.duration);
  for (const PhoneRecord& phone : record.phones) {
    for (const Registration& registration : phone.registrations) updates.add(registration.time, 1);
  }
  for (Index stream = 0; stream < world.get_stream_count(); stream += 2) {
    for (const RunTime time : record.call_ends[stream].connect_times) connections.add(time, 1);
  }
  return make_time_chart(
      world, "The storm, per second",
      {updates.get_series("acknowledged updates"), connections.get_series("connected calls")});
}

Chart make_cpu_chart(const World& world, const RunRecord& record) {
  const auto sum_cores = [&](std::vector<Duration> ServerRecord::*cpu_times,
                             std::string_view name) {
    RateSeries cores(world.scenario.duration);
    for (const ServerRecord& server : record.servers) {
      for (std::size_t bucket = 0; bucket < (server.*cpu_times).size(); ++bucket) {
        cores.add_bucket(bucket, to_seconds((server.*cpu_times)[bucket]));
      }
    }
    return cores.get_series(name);
  };
  return make_time_chart(world, "Busy cores of the whole pool",
                         {sum_cores(&ServerRecord::relay_cpu, "relay"),
                          sum_cores(&ServerRecord::registry_cpu, "registry")});
}

}  // namespace

std::vector<Chart> make_run_charts(const World& world, const RunRecord& record,
                                   const Summary& summary) {
  std::vector<Chart> charts = {
      make_tail_chart(summary, "Percent of streams with at least this audio gap",
                      {"audio_gap_talking_ms", "audio_gap_starting_ms", "audio_gap_not_hit_ms"},
                      100),
      make_tail_chart(summary, "Percent of recoveries that take at least this long",
                      {"reattach_ms", "call_setup_ms", "registration_ms"}, 450),
      make_frame_chart(world, record), make_storm_chart(world, record),
      make_traffic_chart(world, record)};
  // A run has either modelled servers or a generator on real sockets.
  if (summary.distributions.contains("relay_cores")) {
    charts.push_back(make_cpu_chart(world, record));
  } else {
    charts.push_back(
        make_tail_chart(summary, "Percent of the generator's delays that are at least this long",
                        {"generator_lag_ms", "relay_transit_ms", "direct_lag_ms"}, std::nullopt));
  }
  return charts;
}

}  // namespace roamlink::sim
