#include "sim/analysis/connection_directory.h"

namespace roamlink::sim {
ConnectionDirectory::ConnectionDirectory(const RunRecord& record) {
  for (Index receiver = 0; receiver < record.phones.size(); ++receiver) {
    std::vector<PathSighting>& sightings =
        sightings_.emplace_back(record.phones[receiver].sightings);
    std::ranges::stable_sort(sightings, {}, &PathSighting::sender);
    for (const PathSighting& sighting : sightings)
      peers_[{sighting.sender, sighting.connection_id}] = receiver;
  }
}

Index ConnectionDirectory::find_peer(Index sender, ConnectionId connection_id) const {
  const auto entry = peers_.find({sender, connection_id});
  return entry == peers_.end() ? kNoIndex : entry->second;
}

std::span<const PathSighting> ConnectionDirectory::get_sightings(Index sender,
                                                                 Index receiver) const {
  const std::vector<PathSighting>& sightings = sightings_[receiver];
  return {std::ranges::lower_bound(sightings, sender, {}, &PathSighting::sender),
          std::ranges::upper_bound(sightings, sender, {}, &PathSighting::sender)};
}

}  // namespace roamlink::sim
