#pragma once

#include <cstdint>
#include <optional>

#include "crypto/pool_map.h"
#include "wire/registry_messages.h"

namespace roamlink {

/// Returns the chunk of `pool_map` at `offset`. It is empty if `offset` is past the end.
[[nodiscard]] PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, std::uint64_t offset);

/// Joins the chunks of one pool map, which are requested one at a time from any servers.
class PoolMapDownload {
 public:
  /// Returns the offset to request next.
  [[nodiscard]] std::uint64_t get_offset() const { return bytes_.size(); }
  /// Returns whether the download advanced. A chunk of a later epoch restarts it.
  bool add_chunk(std::uint64_t epoch, const PoolMapChunk& chunk);
  /// Returns the encoded map, unverified, if it is complete, and restarts the download.
  [[nodiscard]] std::optional<Bytes> take_encoded_map();

 private:
  std::uint64_t epoch_ = 0;
  std::uint64_t total_size_ = 0;
  Bytes bytes_;
};

}  // namespace roamlink
