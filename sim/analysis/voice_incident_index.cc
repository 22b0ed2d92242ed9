#include "sim/analysis/voice_incident_index.h"

namespace roamlink::sim {

VoiceIncidentIndex::VoiceIncidentIndex(const RunRecord& record,
                                       const ConnectionDirectory& connections) {
  for (const ObserverRecord& observer : record.observers) {
    for (const VoiceDrop& drop : observer.voice_drops) {
      const Index receiver = connections.find_peer(drop.sender, drop.connection_id);
      incidents_[{drop.sender, receiver}].push_back({drop.send_time, drop.cause});
    }
  }
  for (Index receiver = 0; receiver < record.phones.size(); ++receiver) {
    for (const SlowArrival& arrival : record.phones[receiver].slow_arrivals) {
      incidents_[{arrival.sender, receiver}].push_back({arrival.send_time, {}, arrival.delay});
    }
  }
  for (auto& [phones, incidents] : incidents_)
    std::ranges::sort(incidents, {}, &VoiceIncident::send_time);
}

std::span<const VoiceIncident> VoiceIncidentIndex::list_incidents(
    Index sender, Index receiver, const Interval& send_times) const {
  const auto entry = incidents_.find({sender, receiver});
  if (entry == incidents_.end()) return {};
  return {std::ranges::lower_bound(entry->second, send_times.start, {}, &VoiceIncident::send_time),
          std::ranges::upper_bound(entry->second, send_times.end, {}, &VoiceIncident::send_time)};
}

}  // namespace roamlink::sim
