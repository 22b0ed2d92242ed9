#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/token_bucket.h"
#include "crypto/pool_map_download.h"
#include "registry/peer_transport.h"
#include "registry/registry_status.h"

namespace roamlink {

/// Brings two senders whose epochs differ to the newer pool map: the one with the older map
/// downloads it from the other. A server also downloads a peer's unknown map of the same or a lower
/// epoch, and the conflicting maps that the peer holds, for their revocations.
class MapExchange {
 public:
  MapExchange(const PoolView& pool, PeerTransport& transport);

  /// Handles the messages of one datagram as far as they concern the map. Returns a verified map
  /// if they complete one, and null otherwise. Any sender may request the map.
  [[nodiscard]] std::shared_ptr<const PoolMap> handle_datagram(
      const Route& route, const ReplicationHeader& header,
      const std::vector<ReplicationMessage>& messages, TimePoint now);

  /// Tells the other servers of a map that was just adopted.
  void announce_map(TimePoint now);
  /// Repeats the announcement, because a removed server runs no merges, and merges do not reveal
  /// another map of the same epoch. Epoch 1 has neither.
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return pool_.get_epoch() == 1 ? kNever : poll_time_;
  }

  /// Ends the downloads of a map, unless it is newer, whose revocations the server has taken.
  void record_merged_map(std::uint64_t fingerprint) { merged_fingerprints_.insert(fingerprint); }
  /// Records why a map is not adopted, and pauses its download, because it will be offered again.
  void refuse_map(RefusedMap map, TimePoint now);
  [[nodiscard]] const RefusedMap& get_refused_map() const { return refused_map_; }

 private:
  struct Download {
    PoolMapDownload chunks;
    TimePoint next_request_time = kDistantPast;
  };

  /// Continues the download of the sender's other map with `fingerprint`. `reply` may be null.
  [[nodiscard]] std::shared_ptr<const PoolMap> download_other_map(
      const Route& route, const ReplicationHeader& header, std::uint64_t fingerprint,
      const replication::MapReply* reply, TimePoint now);
  [[nodiscard]] bool is_known_map(std::uint64_t fingerprint) const;
  [[nodiscard]] replication::EpochNotice make_epoch_notice() const;
  [[nodiscard]] bool has_unknown_map(const std::vector<ReplicationMessage>& messages) const;
  Download& find_or_add_download(std::uint64_t epoch);

  const PoolView& pool_;
  PeerTransport& transport_;
  /// By epoch, so that a sender that stops, or whose map is refused, blocks no other.
  std::map<std::uint64_t, Download> downloads_;
  std::map<std::uint64_t, Download> other_map_downloads_;  ///< By fingerprint.
  std::set<std::uint64_t> merged_fingerprints_;
  RefusedMap refused_map_;
  TimePoint poll_time_ = kDistantPast;
  TokenBucket notice_budget_;
};

}  // namespace roamlink
