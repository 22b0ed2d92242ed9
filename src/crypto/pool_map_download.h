#pragma once

#include <cstdint>
#include <optional>

#include "crypto/pool_map.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// Returns the chunk of `pool_map` in `range`. It is empty if the offset is past the end.
[[nodiscard]] PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, const PoolMapRange& range);

/// Joins the chunks of one pool map, which are requested one at a time from any servers.
class PoolMapDownload {
 public:
  [[nodiscard]] std::uint64_t get_offset() const { return bytes_.size(); }
  /// Returns the range to request now. After requests went unanswered for a second, the remaining
  /// chunks fit the smallest supported MTU.
  [[nodiscard]] PoolMapRange start_request(TimePoint now);
  /// Returns whether the download advanced. A chunk of another map restarts it.
  bool add_chunk(std::uint64_t epoch, const PoolMapChunk& chunk);
  /// Returns the encoded map, unverified, if it is complete, and restarts the download.
  [[nodiscard]] std::optional<Bytes> take_encoded_map();

 private:
  std::uint64_t epoch_ = 0;
  std::uint64_t total_size_ = 0;
  Bytes bytes_;
  std::uint64_t chunk_size_ = kMaxPoolMapChunkSize;
  unsigned unanswered_count_ = 0;
  TimePoint first_unanswered_time_;
};

}  // namespace roamlink
