#include "sim/record/traffic_recorder.h"

namespace roamlink::sim {

TrafficRecorder::TrafficRecorder(const World& world, RunRecord& record,
                                 ObserverRecord& observer_record)
    : record_(record),
      observer_record_(observer_record),
      sampled_interval_{world.scenario.measurement.steady_start,
                        world.scenario.measurement.fault_time + world.scenario.measurement.window} {
}

void TrafficRecorder::observe_send(const Datagram& datagram) {
  const DatagramOrigin& origin = datagram.origin;
  ++observer_record_.sent_datagram_count;
  add_traffic(observer_record_.sent_traffic, datagram, origin.send_time);
  if (origin.traffic_class == TrafficClass::kFile ||
      !sampled_interval_.contains(origin.send_time)) {
    return;
  }
  std::vector<TrafficSample>& samples = record_.phones[origin.phone].traffic;
  const auto bucket = static_cast<std::uint32_t>(origin.send_time / kBucketLength);
  const auto [entry, is_new] = sample_indexes_.try_emplace({origin.phone, origin.connection_id});
  if (is_new || samples[entry->second].bucket != bucket) {
    entry->second = static_cast<std::uint32_t>(samples.size());
    samples.push_back({origin.connection_id, bucket});
  }
  TrafficSample& sample = samples[entry->second];
  const auto size = static_cast<std::uint32_t>(datagram.get_ip_size());
  sample.total_bytes += size;
  if (origin.hop_role == HopRole::kLinkReport) sample.link_report_bytes += size;
  if (origin.traffic_class == TrafficClass::kCheck) sample.check_bytes += size;
  if (origin.traffic_class != TrafficClass::kVoice &&
      origin.traffic_class != TrafficClass::kFeedback)
    sample.control_bytes += size;
}

}  // namespace roamlink::sim
