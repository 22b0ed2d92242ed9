#include "directory/neighbor_map_exchange.h"

#include <algorithm>

namespace roamlink {
namespace {

// About 200 kbit/s, which leaves a slow mesh to the calls. A map without revocations is 3 chunks
// for 30 servers, and the largest takes less than a minute.
constexpr double kChunksPerSecond = 25;
constexpr double kChunkBurstCount = 25;
constexpr Duration kRetryInterval = 200ms;
// The next beacon with a newer epoch starts another download.
constexpr unsigned kMaxAttemptCount = 10;
constexpr Duration kTurnDuration = 1s;
constexpr std::size_t kMaxSourceCount = 8;
constexpr std::size_t kMaxCompletedDownloadCount = 64;

}  // namespace

NeighborMapExchange::NeighborMapExchange(DirectoryContext& context)
    : context_(context), response_budget_(kChunksPerSecond, kChunkBurstCount) {}

void NeighborMapExchange::handle_neighbor_epoch(const Route& route, std::uint64_t epoch,
                                                TimePoint now) {
  if (epoch > context_.get_pool_map().get_epoch()) add_source({route, epoch}, now);
}

void NeighborMapExchange::handle_unknown_map(const Route& route, const Beacon& beacon,
                                             std::uint64_t fingerprint, TimePoint now) {
  add_source(
      {.route = route,
       .fingerprint = fingerprint,
       .base_fingerprint = fingerprint == beacon.map_fingerprint ? 0 : beacon.map_fingerprint},
      now);
}

void NeighborMapExchange::add_source(Source source, TimePoint now) {
  const std::pair download(source.route,
                           source.fingerprint != 0 ? source.fingerprint : source.epoch);
  if (std::ranges::find(sources_, source.route, &Source::route) != sources_.end() ||
      std::ranges::count(completed_downloads_, download) > 0) {
    return;
  }
  if (sources_.size() == kMaxSourceCount) remove_slowest_source();
  if (sources_.size() == kMaxSourceCount) return;
  sources_.push_back(std::move(source));
  if (sources_.size() == 1) start_turn(now);
}

void NeighborMapExchange::remove_slowest_source() {
  const auto slowest =
      std::ranges::min_element(sources_.begin() + 1, sources_.end(), {}, [](const Source& source) {
        return source.turn_count == 0 ? UINT64_MAX
                                      : source.download.get_offset() / source.turn_count;
      });
  if (slowest->turn_count > 0) sources_.erase(slowest);
}

void NeighborMapExchange::start_turn(TimePoint now) {
  ++sources_.front().turn_count;
  turn_end_ = now + kTurnDuration;
  send_request(now);
}

void NeighborMapExchange::send_request(TimePoint now) {
  Source& source = sources_.front();
  ++source.unanswered_count;
  retry_time_ = now + kRetryInterval;
  PoolMapRange range = source.download.start_request(now);
  range.base_fingerprint = source.base_fingerprint;
  context_.send_local_message(source.route, PoolMapRequest{range});
}

void NeighborMapExchange::handle_request(const Route& route, const PoolMapRequest& request,
                                         TimePoint now) {
  if (!response_budget_.try_consume(1, now)) {
    ++context_.get_drop_counters().rate_limited_count;
    return;
  }
  const PoolMap& own_map = context_.get_pool_map();
  const bool selects_other_map = own_map.get_other_map() != nullptr &&
                                 request.range.base_fingerprint == own_map.get_fingerprint();
  const PoolMap& pool_map = selects_other_map ? *own_map.get_other_map() : own_map;
  context_.send_local_message(
      route, PoolMapResponse{pool_map.get_epoch(), get_pool_map_chunk(pool_map, request.range)});
}

std::optional<Bytes> NeighborMapExchange::handle_response(const Route& route,
                                                          const PoolMapResponse& response,
                                                          TimePoint now) {
  const auto source = std::ranges::find(sources_, route, &Source::route);
  if (source == sources_.end() || !source->download.add_chunk(response.epoch, response.chunk)) {
    return std::nullopt;
  }
  source->unanswered_count = 0;
  const bool has_turn = source == sources_.begin();
  std::optional<Bytes> encoded = source->download.take_encoded_map();
  if (encoded) {
    // The next `advance` ends the turn, after the caller has had its chance to adopt the map.
    source->epoch = 0;
    const std::uint64_t fingerprint = std::exchange(source->fingerprint, 0);
    if (completed_downloads_.size() == kMaxCompletedDownloadCount) {
      completed_downloads_.erase(completed_downloads_.begin());
    }
    completed_downloads_.emplace_back(route, fingerprint != 0 ? fingerprint : response.epoch);
    if (has_turn) turn_end_ = now;
  } else if (has_turn) {
    send_request(now);
  }
  return encoded;
}

void NeighborMapExchange::advance(TimePoint now) {
  if (now < get_next_timeout()) return;
  const auto is_finished = [&](const Source& source) {
    const PoolMap& map = context_.get_pool_map();
    return source.unanswered_count >= kMaxAttemptCount ||
           (source.fingerprint != 0 ? map.has_fingerprint(source.fingerprint)
                                    : source.epoch <= map.get_epoch());
  };
  if (now < turn_end_ && !is_finished(sources_.front())) return send_request(now);
  std::ranges::rotate(sources_, sources_.begin() + 1);
  std::erase_if(sources_, is_finished);
  if (!sources_.empty()) start_turn(now);
}

}  // namespace roamlink
