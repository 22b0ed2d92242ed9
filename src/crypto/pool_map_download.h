#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "crypto/pool_map.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// Returns the chunk of `pool_map` in `range`. It is empty if the offset is past the end.
[[nodiscard]] PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, const PoolMapRange& range);

/// Serves a map, as a delta to those who have one of the maps before it.
class PoolMapSource {
 public:
  void set_map(std::shared_ptr<const PoolMap> map);
  /// Returns a chunk of the delta from the base of `range`, or of the map if there is none. Without
  /// `splits_delta`, a delta is returned only if it fits, and whatever the offset. Precondition: a
  /// map was set.
  [[nodiscard]] PoolMapChunk get_chunk(const PoolMapRange& range, bool splits_delta) const;

 private:
  std::deque<std::shared_ptr<const PoolMap>> maps_;  ///< Oldest first.
  std::map<std::uint64_t, Bytes> deltas_;            ///< By the fingerprint of their base.
};

/// Joins the chunks of one pool map, which are requested one at a time from any servers.
class PoolMapDownload {
 public:
  [[nodiscard]] std::uint64_t get_offset() const { return bytes_.size(); }
  /// Returns the range to request now. After requests went unanswered for a second, chunks fit the
  /// smallest supported MTU: only the next one if the last was large, and otherwise all that
  /// remain. A delta from `base` is accepted unless that is null.
  [[nodiscard]] PoolMapRange start_request(TimePoint now, const PoolMap* base = nullptr);
  /// Returns whether the download advanced. A chunk of another map restarts it.
  bool add_chunk(std::uint64_t epoch, const PoolMapChunk& chunk);
  /// Returns the encoded map, unverified, if it is complete, and restarts the download. A delta is
  /// applied to `base`.
  [[nodiscard]] std::optional<Bytes> take_encoded_map(const PoolMap* base = nullptr);

 private:
  std::uint64_t epoch_ = 0;
  std::uint64_t total_size_ = 0;
  Bytes bytes_;
  std::uint64_t chunk_size_ = kMaxPoolMapChunkSize;
  bool was_chunk_large_ = false;
  unsigned unanswered_count_ = 0;
  TimePoint first_unanswered_time_;
};

}  // namespace roamlink
