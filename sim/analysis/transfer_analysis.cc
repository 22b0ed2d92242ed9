#include <fmt/format.h>

#include <numeric>
#include <set>

#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

std::uint64_t get_byte_count(const std::vector<ByteCountSample>& samples, RunTime time) {
  const auto next = std::ranges::upper_bound(samples, time, {}, &ByteCountSample::time);
  return next == samples.begin() ? 0 : std::prev(next)->byte_count;
}

/// Sums the capacity that voice leaves on the links of a set of phones, in one bucket of time.
class CapacityMeter {
 public:
  explicit CapacityMeter(const AnalysisContext& context) : context_(context) {}

  double get_spare_bits(const std::set<Index>& phones, Direction direction, std::size_t bucket) {
    const World& world = context_.world;
    const RunTime time = static_cast<int>(bucket) * kBucketLength;
    double bits = 0;
    std::map<Index, double> own_bits_by_shared_link;
    for (const Index phone : phones) {
      double unshared_bits = 0;
      for (Index link = 0; link < world.phones[phone].links.size(); ++link) {
        const LinkEpoch& epoch = world.phones[phone].links[link].get_epoch(time);
        const LinkProfile& profile = world.get_profile(epoch);
        if (!epoch.is_working() || !profile.has_uplink) continue;
        (epoch.shared_link == kNoIndex ? unshared_bits
                                       : own_bits_by_shared_link[epoch.shared_link]) +=
            context_.demand.get_capacity_bits({phone, link, direction}, bucket);
      }
      bits += std::max(0.0, unshared_bits - get_sent_bits(phone, bucket));
    }
    for (const auto& [shared_link, own_bits] : own_bits_by_shared_link) {
      bits += std::clamp(get_shared_spare_bits(shared_link, direction, bucket), 0.0, own_bits);
    }
    return bits;
  }

 private:
  double get_sent_bits(Index phone, std::size_t bucket) {
    const auto [entry, is_new] = sent_bits_.try_emplace(phone);
    if (is_new) {
      for (const TrafficSample& sample : context_.record.phones[phone].traffic) {
        entry->second[sample.bucket] += 8.0 * sample.total_bytes;
      }
    }
    return entry->second[bucket];
  }

  [[nodiscard]] double get_shared_spare_bits(Index index, Direction direction,
                                             std::size_t bucket) const {
    double bits = context_.demand.get_capacity_bits({kNoIndex, index, direction}, bucket);
    const TrafficSeries& series = context_.record.shared_traffic[index][to_underlying(direction)];
    if (bucket < series.size()) {
      const ClassBytes& bytes = series[bucket];
      bits -= 8.0 * static_cast<double>(std::reduce(bytes.begin(), bytes.end()) -
                                        bytes[to_underlying(TrafficClass::kFile)]);
    }
    return bits;
  }

  const AnalysisContext& context_;
  std::map<Index, std::map<std::size_t, double>> sent_bits_;
};

void check_acknowledged_bytes(const AnalysisContext& context, Index index) {
  const Transfer& transfer = context.world.transfers[index];
  const TransferRecord& record = context.record.transfers[index];
  const auto report = [&](RunTime time, std::uint64_t durable, std::uint64_t acknowledged) {
    if (durable >= acknowledged) return false;
    context.summary.violations.add(
        {Check::kAcknowledgedBytesMissing, time, transfer.source, transfer.target,
         fmt::format("transfer {}: {} bytes are acknowledged, but only {} are durable", index,
                     acknowledged, durable)});
    return true;
  };
  for (const ByteCountSample& sample : record.acknowledged) {
    if (report(sample.time, get_byte_count(record.durable, sample.time), sample.byte_count)) return;
  }
  for (const ByteCountSample& sample : record.durable) {
    if (report(sample.time, sample.byte_count, get_byte_count(record.acknowledged, sample.time)))
      return;
  }
}

bool is_always_reachable(const World& world, const Transfer& transfer, Interval interval) {
  return std::ranges::all_of(list_path_periods(world, transfer.source, transfer.target),
                             [&](const PathPeriod& period) {
                               return period.is_reachable || !period.interval.overlaps(interval);
                             });
}

/// Adds the longest time without progress of a transfer that runs at the fault and keeps a path.
void measure_stall(const AnalysisContext& context, Index index) {
  const Transfer& transfer = context.world.transfers[index];
  const TransferRecord& record = context.record.transfers[index];
  Interval window = context.get_fault_window();
  window.end = std::min(window.end, record.completion_time);
  if (window.end <= window.start || get_byte_count(record.acknowledged, window.start) == 0 ||
      !is_always_reachable(context.world, transfer, window)) {
    return;
  }
  std::vector<RunTime> times{window.start};
  for (const ByteCountSample& sample : record.acknowledged) {
    if (window.contains(sample.time)) times.push_back(sample.time);
  }
  times.push_back(window.end);
  Interval longest{window.start, window.start};
  for (std::size_t next = 1; next < times.size(); ++next) {
    if (times[next] - times[next - 1] > longest.end - longest.start)
      longest = {times[next - 1], times[next]};
  }
  context.summary.distributions["file_stall_ms"].add({to_milliseconds(longest.end - longest.start),
                                                      transfer.source, transfer.target,
                                                      longest.start});
}

void check_transfer_liveness(const AnalysisContext& context, Index index, RunTime start) {
  const Transfer& transfer = context.world.transfers[index];
  const TransferRecord& record = context.record.transfers[index];
  const RunTime end = context.world.scenario.duration;
  const bool is_reachable = is_always_reachable(context.world, transfer, {start, end});
  const bool is_finished = record.completion_time < end && record.receive_time < end;
  const std::uint64_t byte_count = get_byte_count(record.acknowledged, end);
  if (transfer.start > start || !is_reachable || is_finished ||
      byte_count > get_byte_count(record.acknowledged, start)) {
    return;
  }
  context.summary.violations.add(
      {Check::kTransferStuck, start, transfer.source, transfer.target,
       fmt::format("transfer {} stays at {} of {} bytes", index, byte_count, transfer.size_bytes)});
}

}  // namespace

void measure_files(const AnalysisContext& context) {
  const World& world = context.world;
  if (world.transfers.empty()) return;
  // A transfer over a LAN does not use the links whose capacity is counted.
  std::vector<Index> transfers;
  for (Index index = 0; index < world.transfers.size(); ++index) {
    const Transfer& transfer = world.transfers[index];
    measure_stall(context, index);
    if (!has_local_path(world, transfer.source, transfer.target, transfer.start))
      transfers.push_back(index);
  }
  CapacityMeter meter(context);
  double goodput_bits = 0;
  double capacity_bits = 0;
  for (RunTime time = context.get_steady_window().start; time < context.get_fault_window().end;
       time += kBucketLength) {
    std::set<Index> senders;
    std::set<Index> receivers;
    for (const Index index : transfers) {
      const TransferRecord& record = context.record.transfers[index];
      if (!Interval{world.transfers[index].start, record.completion_time}.contains(time)) continue;
      senders.insert(world.transfers[index].source);
      receivers.insert(world.transfers[index].target);
      goodput_bits +=
          8 * (static_cast<double>(get_byte_count(record.acknowledged, time + kBucketLength)) -
               static_cast<double>(get_byte_count(record.acknowledged, time)));
    }
    const auto bucket = static_cast<std::size_t>(time / kBucketLength);
    capacity_bits += std::min(meter.get_spare_bits(senders, Direction::kUplink, bucket),
                              meter.get_spare_bits(receivers, Direction::kDownlink, bucket));
  }
  context.summary.set_ratio("file_link_utilization", goodput_bits, capacity_bits);
}

void check_transfers(const AnalysisContext& context) {
  auto& counts = context.summary.counts;
  for (Index index = 0; index < context.world.transfers.size(); ++index) {
    const TransferRecord& record = context.record.transfers[index];
    ++counts["transfers"];
    counts["transfers_completed"] += record.completion_time == kEndOfTime ? 0 : 1;
    counts["transfer_failures"] += record.failure_count;
    counts["transfer_acknowledged_bytes"] += get_byte_count(record.acknowledged, kEndOfTime);
    check_acknowledged_bytes(context, index);
    if (const auto& start = context.world.scenario.measurement.liveness_start) {
      check_transfer_liveness(context, index, *start);
    }
  }
}

}  // namespace roamlink::sim
