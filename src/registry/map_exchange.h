#pragma once

#include <memory>

#include "base/token_bucket.h"
#include "crypto/pool_map_download.h"
#include "registry/peer_transport.h"
#include "registry/registry_status.h"

namespace roamlink {

/// Brings two senders whose epochs differ to the newer pool map: the one with the older map
/// downloads it from the other. Needs no timer, because periodic merges reveal every difference.
class MapExchange {
 public:
  MapExchange(const PoolView& pool, PeerTransport& transport);

  /// Handles the messages of one datagram as far as they concern the map. Returns a verified map
  /// if they complete one that is newer, and null otherwise. Any sender may request the map.
  [[nodiscard]] std::shared_ptr<const PoolMap> handle_datagram(
      const Route& route, const ReplicationHeader& header,
      const std::vector<ReplicationMessage>& messages, TimePoint now);

  /// Records why a map is not adopted, and pauses downloads, because it will be offered again.
  void refuse_map(RefusedMap map, TimePoint now);
  [[nodiscard]] const RefusedMap& get_refused_map() const { return refused_map_; }

 private:
  const PoolView& pool_;
  PeerTransport& transport_;
  PoolMapDownload download_;
  RefusedMap refused_map_;
  TimePoint next_request_time_ = kDistantPast;
  TokenBucket notice_budget_;
};

}  // namespace roamlink
