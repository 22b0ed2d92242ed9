#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "sim/record/run_record.h"

namespace roamlink::sim {

/// Which peer each connection id belongs to, inferred from where its packets arrived.
class ConnectionDirectory {
 public:
  explicit ConnectionDirectory(const RunRecord& record);

  /// Returns kNoIndex if no packet with this id reached a peer of `sender`.
  [[nodiscard]] Index find_peer(Index sender, ConnectionId connection_id) const;
  /// Returns the sightings of `sender`'s packets at `receiver`, in time order.
  [[nodiscard]] std::span<const PathSighting> get_sightings(Index sender, Index receiver) const;

 private:
  std::vector<std::vector<PathSighting>> sightings_;  ///< By receiver, in order of sender.
  absl::flat_hash_map<std::pair<Index, ConnectionId>, Index> peers_;
};

}  // namespace roamlink::sim
