#pragma once

#include "base/token_bucket.h"
#include "crypto/pool_map_download.h"
#include "directory/directory_context.h"

namespace roamlink {

/// Copies the signed pool map between neighbors, so that revocations reach devices that have no
/// route to the pool. Downloads from one neighbor at a time.
class NeighborMapExchange {
 public:
  /// `context` must outlive this object.
  explicit NeighborMapExchange(DirectoryContext& context);

  /// Starts a download if the unrevoked neighbor at `route` has a newer map.
  void handle_neighbor_epoch(const Route& route, std::uint64_t epoch, TimePoint now);
  void handle_request(const Route& route, const PoolMapRequest& request, TimePoint now);
  /// Returns the encoded map, unverified, when it is complete.
  [[nodiscard]] std::optional<Bytes> handle_response(const Route& route,
                                                     const PoolMapResponse& response,
                                                     TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return source_ ? source_->retry_time : kNever;
  }

 private:
  struct Source {
    Route route;
    std::uint64_t epoch = 0;
    PoolMapDownload download;
    TimePoint retry_time = kNever;
    unsigned attempt_count = 0;
  };

  void send_request(Source& source, TimePoint now);

  DirectoryContext& context_;
  std::optional<Source> source_;
  TokenBucket response_budget_;
};

}  // namespace roamlink
