#include "sim/analysis/connection_directory.h"

#include <map>

namespace roamlink::sim {
namespace {

/// A challenge may reach the wrong phone, so media counts for more than any number of them.
constexpr std::size_t kMediaWeight = 1000;

}  // namespace

ConnectionDirectory::ConnectionDirectory(const RunRecord& record) {
  for (Index receiver = 0; receiver < record.phones.size(); ++receiver) {
    std::vector<PathSighting>& sightings =
        sightings_.emplace_back(record.phones[receiver].sightings);
    std::ranges::stable_sort(sightings, {}, &PathSighting::sender);
    std::map<std::pair<Index, ConnectionId>, std::size_t> weights;
    for (const PathSighting& sighting : sightings) {
      weights[{sighting.sender, sighting.connection_id}] += sighting.has_media ? kMediaWeight : 1;
    }
    for (const auto& [key, weight] : weights) {
      Candidate& candidate = peers_[key];
      if (weight > candidate.weight) candidate = {receiver, weight};
    }
  }
}

Index ConnectionDirectory::find_peer(Index sender, ConnectionId connection_id) const {
  const auto entry = peers_.find({sender, connection_id});
  return entry == peers_.end() ? kNoIndex : entry->second.peer;
}

std::span<const PathSighting> ConnectionDirectory::get_sightings(Index sender,
                                                                 Index receiver) const {
  const std::vector<PathSighting>& sightings = sightings_[receiver];
  return {std::ranges::lower_bound(sightings, sender, {}, &PathSighting::sender),
          std::ranges::upper_bound(sightings, sender, {}, &PathSighting::sender)};
}

}  // namespace roamlink::sim
