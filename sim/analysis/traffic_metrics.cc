#include <numeric>
#include <set>

#include "sim/analysis/analysis_steps.h"

namespace roamlink::sim {
namespace {

/// The feedback and rescues that follow a frame belong to its talkspurt.
constexpr Duration kTalkTail = 200ms;
constexpr std::size_t kBucketsPerSecond = 1s / kBucketLength;

/// For each peer of one phone, the buckets of time in which a call with it talks in either
/// direction.
class TalkMap {
 public:
  TalkMap(const AnalysisContext& context, Index phone)
      : first_bucket_(get_bucket(context.get_steady_window().start)),
        talking_counts_(get_bucket(context.get_fault_window().end) + 1 - first_bucket_) {
    const Phone& phone_data = context.world.phones[phone];
    for (const Index transfer : phone_data.transfers)
      add_peer(context.world.transfers[transfer], phone);
    for (const Index call : phone_data.calls) {
      std::vector<bool>& is_talking = add_peer(context.world.calls[call], phone);
      for (const Index stream : {2 * call, 2 * call + 1}) {
        for (const RunTime time : context.record.call_ends[stream].submit_times)
          mark_frame(is_talking, time);
      }
    }
  }

  [[nodiscard]] bool is_talking(Index peer, std::size_t bucket) const {
    const auto entry = is_talking_by_peer_.find(peer);
    return entry != is_talking_by_peer_.end() && entry->second[bucket - first_bucket_];
  }
  [[nodiscard]] double get_talking_share(std::size_t bucket) const {
    return talking_counts_[bucket - first_bucket_] /
           static_cast<double>(std::max<std::size_t>(1, is_talking_by_peer_.size()));
  }

 private:
  std::vector<bool>& add_peer(const Session& session, Index phone) {
    const Index peer = session.source == phone ? session.target : session.source;
    return is_talking_by_peer_.try_emplace(peer, talking_counts_.size()).first->second;
  }

  void mark_frame(std::vector<bool>& is_talking, RunTime time) {
    const std::size_t end =
        std::min(get_bucket(time + kTalkTail) + 1, first_bucket_ + is_talking.size());
    for (std::size_t bucket = std::max(get_bucket(time), first_bucket_); bucket < end; ++bucket) {
      if (!is_talking[bucket - first_bucket_]) ++talking_counts_[bucket - first_bucket_];
      is_talking[bucket - first_bucket_] = true;
    }
  }

  std::size_t first_bucket_;
  std::vector<std::uint32_t> talking_counts_;
  absl::flat_hash_map<Index, std::vector<bool>> is_talking_by_peer_;
};

/// Returns the pairs of phones that have a session throughout `interval`.
std::size_t count_connections(const AnalysisContext& context, const Interval& interval) {
  std::set<std::pair<Index, Index>> pairs;
  for (const Call& call : context.world.calls) {
    if (call.start <= interval.start && call.end >= interval.end)
      pairs.insert(std::minmax(call.source, call.target));
  }
  for (std::size_t index = 0; index < context.world.transfers.size(); ++index) {
    const Transfer& transfer = context.world.transfers[index];
    if (transfer.start <= interval.start &&
        context.record.transfers[index].completion_time >= interval.end) {
      pairs.insert(std::minmax(transfer.source, transfer.target));
    }
  }
  return pairs.size();
}

/// Returns the largest sum of `get_value` over one second that starts at or after `first_bucket`.
template <typename Series, typename Function>
double find_worst_second(const Series& series, std::size_t first_bucket,
                         const Function& get_value) {
  double worst = 0;
  for (std::size_t start = first_bucket; start < series.size(); ++start) {
    double sum = 0;
    for (std::size_t bucket = start; bucket < std::min(series.size(), start + kBucketsPerSecond);
         ++bucket) {
      sum += get_value(series[bucket]);
    }
    worst = std::max(worst, sum);
  }
  return worst;
}

double get_bits(const ClassBytes& bytes, std::initializer_list<TrafficClass> classes) {
  double bits = 0;
  for (const TrafficClass traffic_class : classes) {
    bits += 8 * static_cast<double>(bytes[to_underlying(traffic_class)]);
  }
  return bits;
}

}  // namespace

void measure_phone_traffic(const AnalysisContext& context, const FrameTotals& totals) {
  const Interval steady_window = context.get_steady_window();
  const std::size_t fault_bucket = get_bucket(steady_window.end);
  double check_bytes = 0;
  double steady_talk_bytes = 0;
  double talk_bytes = 0;
  double all_bytes = 0;
  for (Index phone = 0; phone < context.world.phones.size(); ++phone) {
    const TalkMap talk_map(context, phone);
    for (const TrafficSample& sample : context.record.phones[phone].traffic) {
      // Bytes that belong to no connection are divided equally among the phone's connections.
      double talking_share = talk_map.get_talking_share(sample.bucket);
      if (sample.connection_id) {
        const Index peer = context.connections.find_peer(phone, *sample.connection_id);
        talking_share = talk_map.is_talking(peer, sample.bucket) ? 1 : 0;
      }
      // A phone's link reports are caused by those of its calls that talk.
      const double report_bytes = talking_share > 0 ? sample.link_report_bytes : 0;
      const double sample_talk_bytes =
          report_bytes + talking_share * (sample.total_bytes - report_bytes);
      if (sample.bucket >= fault_bucket) {
        all_bytes += sample.total_bytes;
        talk_bytes += sample_talk_bytes;
      } else {
        steady_talk_bytes += sample_talk_bytes;
        const bool is_silent_connection = sample.connection_id && talking_share == 0;
        check_bytes += is_silent_connection ? sample.total_bytes : sample.check_bytes;
      }
    }
  }
  Summary& summary = context.summary;
  summary.set_ratio("air_byte_ratio", talk_bytes, totals.srtp_bytes);
  summary.set_ratio("air_byte_ratio_steady", steady_talk_bytes, totals.steady_srtp_bytes);
  summary.set_ratio("air_byte_ratio_with_silent_calls", all_bytes, totals.srtp_bytes);
  double received_bytes = 0;
  for (const ObserverRecord& observer : context.record.observers)
    received_bytes += static_cast<double>(observer.received_byte_count);
  summary.set_ratio("received_byte_ratio", received_bytes, totals.srtp_bytes);
  const auto end_count = static_cast<double>(2 * count_connections(context, steady_window));
  summary.set_ratio("check_bits_per_s", 8 * check_bytes,
                    end_count * to_seconds(steady_window.get_length()));
}

void measure_shared_links(const AnalysisContext& context) {
  using enum TrafficClass;
  const std::size_t first_bucket = get_bucket(context.get_steady_window().start);
  for (Index index = 0; index < context.world.shared_links.size(); ++index) {
    const std::array<TrafficSeries, 2>& traffic = context.record.shared_traffic[index];
    if (traffic[0].empty() && traffic[1].empty()) continue;
    const auto add_sample = [&](const std::string& name,
                                std::initializer_list<TrafficClass> classes) {
      double worst_share = 0;
      for (const Direction direction : kDirections) {
        const TrafficSeries& series = traffic[to_underlying(direction)];
        std::vector<double> shares(series.size());
        for (std::size_t bucket = first_bucket; bucket < series.size(); ++bucket) {
          shares[bucket] = get_bits(series[bucket], classes) / kBucketsPerSecond /
                           context.demand.get_capacity_bits({kNoIndex, index, direction}, bucket);
        }
        worst_share =
            std::max(worst_share, find_worst_second(shares, first_bucket, std::identity()));
      }
      context.summary.distributions[name].add({worst_share});
    };
    add_sample("check_link_share", {kCheck, kRegistration});
    add_sample("shared_link_load", {kVoice, kFeedback, kCheck, kHandshake, kRegistration});
  }
}

void measure_resources(const AnalysisContext& context) {
  Summary& summary = context.summary;
  const std::size_t first_bucket = get_bucket(context.get_steady_window().start);
  for (const ServerRecord& server : context.record.servers) {
    summary.distributions["relay_cores"].add(
        {find_worst_second(server.relay_cpu, first_bucket, to_seconds)});
    summary.distributions["registry_cores"].add(
        {find_worst_second(server.registry_cpu, first_bucket, to_seconds)});
  }
  double relayed_count = 0;
  double arrived_count = 0;
  for (const ObserverRecord& observer : context.record.observers) {
    relayed_count += static_cast<double>(observer.relayed_media_count);
    arrived_count += static_cast<double>(observer.arrived_media_count);
    summary.counts["sent_datagrams"] += observer.sent_datagram_count;
  }
  summary.set_ratio("relayed_media_share", relayed_count, arrived_count);

  const RunTime end = context.world.scenario.duration;
  const std::size_t connection_count = count_connections(context, {end, end});
  summary.counts["phones"] = context.world.phones.size();
  for (const PhoneRecord& phone : context.record.phones) {
    summary.counts["call_holds"] += phone.call_hold_count;
  }
  summary.counts["connections_at_end"] = connection_count;
  if (context.record.endpoint_heap_bytes > 0) {
    const auto heap_bytes = static_cast<double>(context.record.endpoint_heap_bytes);
    summary.set_ratio("memory_bytes_per_connection", heap_bytes,
                      static_cast<double>(2 * connection_count));
    summary.set_ratio("memory_bytes_per_phone", heap_bytes,
                      static_cast<double>(context.world.phones.size()));
  }
}

}  // namespace roamlink::sim
