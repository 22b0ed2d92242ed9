#include "crypto/pool_map_download.h"

#include <algorithm>
#include <utility>

namespace roamlink {
namespace {

/// Fits an MTU of 576 with the headers of IPv6 and of a gateway's tunnel.
constexpr std::uint64_t kSmallChunkSize = 400;
constexpr unsigned kMaxUnansweredCount = 2;
constexpr Duration kLargeChunkTimeout = std::chrono::seconds(1);

}  // namespace

PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, const PoolMapRange& range) {
  const ByteView encoded = pool_map.get_encoded();
  const ByteView rest = encoded.subspan(std::min<std::uint64_t>(range.offset, encoded.size()));
  return {encoded.size(), range.offset,
          rest.first(std::min<std::uint64_t>({rest.size(), range.max_size, kMaxPoolMapChunkSize}))};
}

PoolMapRange PoolMapDownload::start_request(TimePoint now) {
  if (unanswered_count_ == 0) first_unanswered_time_ = now;
  if (unanswered_count_++ >= kMaxUnansweredCount &&
      now - first_unanswered_time_ >= kLargeChunkTimeout) {
    chunk_size_ = kSmallChunkSize;
  }
  return {get_offset(), chunk_size_};
}

bool PoolMapDownload::add_chunk(std::uint64_t epoch, const PoolMapChunk& chunk) {
  if (chunk.total_size > kMaxPoolMapSize) return false;
  const bool is_restart = epoch != epoch_ || chunk.total_size != total_size_;
  if (is_restart) {
    epoch_ = epoch;
    total_size_ = chunk.total_size;
    bytes_.clear();
  }
  const bool is_next_chunk = chunk.offset == bytes_.size() && !chunk.bytes.empty();
  if (is_next_chunk) bytes_.insert(bytes_.end(), chunk.bytes.begin(), chunk.bytes.end());
  if (is_restart || is_next_chunk) unanswered_count_ = 0;
  return is_restart || is_next_chunk;
}

std::optional<Bytes> PoolMapDownload::take_encoded_map() {
  if (bytes_.empty() || bytes_.size() < total_size_) return std::nullopt;
  return std::exchange(*this, {}).bytes_;
}

}  // namespace roamlink
