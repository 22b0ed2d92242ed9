#include "crypto/pool_map_download.h"

#include <algorithm>
#include <utility>

#include "crypto/pool_map_codec.h"

namespace roamlink {
namespace {

/// Fits an MTU of 576 with the headers of IPv6 and of a gateway's tunnel.
constexpr std::uint64_t kSmallChunkSize = 400;
constexpr unsigned kMaxUnansweredCount = 2;
constexpr Duration kLargeChunkTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxBaseCount = 8;

PoolMapChunk select_chunk(ByteView encoded, const PoolMapRange& range) {
  const ByteView rest = encoded.subspan(std::min<std::uint64_t>(range.offset, encoded.size()));
  return {encoded.size(), range.offset,
          rest.first(std::min<std::uint64_t>({rest.size(), range.max_size, kMaxPoolMapChunkSize}))};
}

}  // namespace

PoolMapChunk get_pool_map_chunk(const PoolMap& pool_map, const PoolMapRange& range) {
  return select_chunk(pool_map.get_encoded(), range);
}

void PoolMapSource::set_map(std::shared_ptr<const PoolMap> map) {
  if (!maps_.empty() && maps_.back()->get_fingerprint() == map->get_fingerprint()) return;
  if (maps_.size() > kMaxBaseCount) maps_.pop_front();
  deltas_.clear();
  const ByteView signature = map->get_encoded().last(sizeof(Signature));
  for (const std::shared_ptr<const PoolMap>& base : maps_) {
    Bytes delta = encode_pool_map_delta(base->get_contents(), map->get_contents());
    delta.insert(delta.end(), signature.begin(), signature.end());
    if (delta.size() <= std::max(kMaxPoolMapChunkSize, map->get_encoded().size() - 1)) {
      deltas_[base->get_fingerprint()] = std::move(delta);
    }
  }
  maps_.push_back(std::move(map));
}

PoolMapChunk PoolMapSource::get_chunk(const PoolMapRange& range, bool splits_delta) const {
  const auto delta = deltas_.find(range.base_fingerprint);
  if (delta == deltas_.end()) return get_pool_map_chunk(*maps_.back(), range);
  if (splits_delta) return select_chunk(delta->second, range);
  const PoolMapChunk chunk = select_chunk(delta->second, {.max_size = range.max_size});
  return chunk.bytes.size() == chunk.total_size ? chunk : get_pool_map_chunk(*maps_.back(), range);
}

PoolMapRange PoolMapDownload::start_request(TimePoint now, const PoolMap* base) {
  if (unanswered_count_ == 0) first_unanswered_time_ = now;
  if (unanswered_count_++ >= kMaxUnansweredCount &&
      now - first_unanswered_time_ >= kLargeChunkTimeout) {
    chunk_size_ = kSmallChunkSize;
  }
  return {get_offset(), chunk_size_, base != nullptr ? base->get_fingerprint() : 0};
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
  // On a path that has just carried a large chunk, a timeout is more likely loss than a small MTU.
  if (is_next_chunk && std::exchange(was_chunk_large_, chunk.bytes.size() > kSmallChunkSize)) {
    chunk_size_ = kMaxPoolMapChunkSize;
  }
  return is_restart || is_next_chunk;
}

std::optional<Bytes> PoolMapDownload::take_encoded_map(const PoolMap* base) {
  if (bytes_.empty() || bytes_.size() < total_size_) return std::nullopt;
  Bytes encoded = std::exchange(*this, {}).bytes_;
  if (base == nullptr || encoded.size() < sizeof(Signature)) return encoded;
  const ByteView signature = ByteView(encoded).last(sizeof(Signature));
  const std::optional<PoolMapContents> contents = apply_pool_map_delta(
      base->get_contents(), ByteView(encoded).first(encoded.size() - signature.size()));
  if (!contents) return encoded;
  Bytes result = encode_pool_map_contents(*contents);
  result.insert(result.end(), signature.begin(), signature.end());
  return result;
}

}  // namespace roamlink
