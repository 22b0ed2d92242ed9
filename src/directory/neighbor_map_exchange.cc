#include "directory/neighbor_map_exchange.h"

namespace roamlink {
namespace {

// About 200 kbit/s, which leaves a slow mesh to the calls. A map without revocations is 3 chunks
// for 30 servers, and the largest takes less than a minute.
constexpr double kChunksPerSecond = 25;
constexpr double kChunkBurstCount = 25;
constexpr Duration kRetryInterval = 200ms;
// The next beacon with a newer epoch starts another download.
constexpr unsigned kMaxAttemptCount = 10;

}  // namespace

NeighborMapExchange::NeighborMapExchange(DirectoryContext& context)
    : context_(context), response_budget_(kChunksPerSecond, kChunkBurstCount) {}

void NeighborMapExchange::handle_neighbor_epoch(const Route& route, std::uint64_t epoch,
                                                TimePoint now) {
  if (source_ || epoch <= context_.get_pool_map().get_epoch()) return;
  source_ = Source{route, epoch};
  send_request(*source_, now);
}

void NeighborMapExchange::send_request(Source& source, TimePoint now) {
  ++source.attempt_count;
  source.retry_time = now + kRetryInterval;
  context_.send_local_message(source.route, PoolMapRequest{source.download.get_offset()});
}

void NeighborMapExchange::handle_request(const Route& route, const PoolMapRequest& request,
                                         TimePoint now) {
  if (!response_budget_.try_consume(1, now)) {
    ++context_.get_drop_counters().rate_limited_count;
    return;
  }
  const PoolMap& pool_map = context_.get_pool_map();
  context_.send_local_message(
      route, PoolMapResponse{pool_map.get_epoch(), get_pool_map_chunk(pool_map, request.offset)});
}

std::optional<Bytes> NeighborMapExchange::handle_response(const Route& route,
                                                          const PoolMapResponse& response,
                                                          TimePoint now) {
  if (!source_ || route != source_->route ||
      !source_->download.add_chunk(response.epoch, response.chunk)) {
    return std::nullopt;
  }
  std::optional<Bytes> encoded = source_->download.take_encoded_map();
  if (encoded) {
    source_.reset();
  } else {
    source_->attempt_count = 0;
    send_request(*source_, now);
  }
  return encoded;
}

void NeighborMapExchange::advance(TimePoint now) {
  if (!source_ || now < source_->retry_time) return;
  if (source_->attempt_count == kMaxAttemptCount ||
      source_->epoch <= context_.get_pool_map().get_epoch()) {
    source_.reset();
  } else {
    send_request(*source_, now);
  }
}

}  // namespace roamlink
