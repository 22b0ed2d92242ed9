#pragma once

#include <utility>
#include <vector>

#include "base/token_bucket.h"
#include "crypto/pool_map_download.h"
#include "directory/directory_context.h"

namespace roamlink {

/// Copies the signed pool maps between neighbors, so that revocations reach devices that have no
/// route to the pool. Nothing proves that a neighbor will deliver the map that it announces, so the
/// sources take turns, each with a download of its own.
class NeighborMapExchange {
 public:
  /// `context` must outlive this object.
  explicit NeighborMapExchange(DirectoryContext& context);

  /// Makes the neighbor at `route` a source if it has a newer map.
  void handle_neighbor_epoch(const Route& route, std::uint64_t epoch, TimePoint now);
  /// Makes it a source of the maps with `fingerprints`, which it has announced.
  void handle_unknown_maps(const Route& route, std::vector<std::uint64_t> fingerprints,
                           TimePoint now);
  void handle_request(const Route& route, const PoolMapRequest& request, TimePoint now);
  /// Returns the encoded map, unverified, when it is complete.
  [[nodiscard]] std::optional<Bytes> handle_response(const Route& route,
                                                     const PoolMapResponse& response,
                                                     TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return sources_.empty() ? kNever : std::min(retry_time_, turn_end_);
  }

 private:
  struct Source {
    Route route;
    std::uint64_t epoch = 0;
    /// Replaces `epoch` for maps that need not be newer. The download is that of the first.
    std::vector<std::uint64_t> fingerprints;
    PoolMapDownload download;
    unsigned turn_count = 0;
    unsigned unanswered_count = 0;
  };

  [[nodiscard]] bool was_downloaded(const Route& route, std::uint64_t epoch_or_fingerprint) const;
  void add_source(Source source, TimePoint now);
  /// Removes the source that has delivered least per turn, if any has had one.
  void remove_slowest_source();
  void start_turn(TimePoint now);
  void send_request(TimePoint now);

  DirectoryContext& context_;
  std::vector<Source> sources_;  ///< In the order of their turns, from the current one.
  /// Sources with an epoch or a fingerprint, oldest first. A neighbor keeps announcing a map that
  /// was not adopted.
  std::vector<std::pair<Route, std::uint64_t>> completed_downloads_;
  TimePoint turn_end_ = kDistantPast;
  TimePoint retry_time_ = kNever;
  TokenBucket response_budget_;
};

}  // namespace roamlink
