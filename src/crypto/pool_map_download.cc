#include "crypto/pool_map_download.h"

#include <algorithm>
#include <utility>

namespace roamlink {

PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, std::uint64_t offset) {
  const ByteView encoded = pool_map.get_encoded();
  const ByteView rest = encoded.subspan(std::min<std::uint64_t>(offset, encoded.size()));
  return {encoded.size(), offset, rest.first(std::min(rest.size(), kMaxPoolMapChunkSize))};
}

bool PoolMapDownload::add_chunk(std::uint64_t epoch, const PoolMapChunk& chunk) {
  if (epoch < epoch_ || chunk.total_size > kMaxPoolMapSize) return false;
  const bool is_restart = epoch > epoch_;
  if (is_restart) {
    epoch_ = epoch;
    total_size_ = chunk.total_size;
    bytes_.clear();
  }
  if (chunk.offset != bytes_.size() || chunk.bytes.empty()) return is_restart;
  bytes_.insert(bytes_.end(), chunk.bytes.begin(), chunk.bytes.end());
  return true;
}

std::optional<Bytes> PoolMapDownload::take_encoded_map() {
  if (bytes_.empty() || bytes_.size() < total_size_) return std::nullopt;
  return std::exchange(*this, {}).bytes_;
}

}  // namespace roamlink
