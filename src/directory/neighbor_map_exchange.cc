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
  if (epoch > context_.get_pool_map().get_epoch() && !was_downloaded(route, epoch))
    add_source({route, epoch}, now);
}

void NeighborMapExchange::handle_unknown_maps(const Route& route,
                                              std::vector<std::uint64_t> fingerprints,
                                              TimePoint now) {
  std::erase_if(fingerprints, [&](std::uint64_t each) { return was_downloaded(route, each); });
  if (!fingerprints.empty())
    add_source({.route = route, .fingerprints = std::move(fingerprints)}, now);
}

bool NeighborMapExchange::was_downloaded(const Route& route,
                                         std::uint64_t epoch_or_fingerprint) const {
  return std::ranges::count(completed_downloads_, std::pair(route, epoch_or_fingerprint)) > 0;
}

void NeighborMapExchange::add_source(Source source, TimePoint now) {
  if (std::ranges::find(sources_, source.route, &Source::route) != sources_.end()) return;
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
  if (!source.fingerprints.empty()) range.base_fingerprint = source.fingerprints.front();
  context_.send_local_message(source.route, PoolMapRequest{range});
}

void NeighborMapExchange::handle_request(const Route& route, const PoolMapRequest& request,
                                         TimePoint now) {
  if (!response_budget_.try_consume(1, now)) {
    ++context_.get_drop_counters().rate_limited_count;
    return;
  }
  const PoolMap& own_map = context_.get_pool_map();
  const auto other = own_map.get_other_maps().find(request.range.base_fingerprint);
  const PoolMap& pool_map = other != own_map.get_other_maps().end() ? *other->second : own_map;
  context_.send_local_message(
      route, PoolMapResponse{pool_map.get_epoch(), get_pool_map_chunk(pool_map, request.range),
                             pool_map.get_fingerprint()});
}

std::optional<Bytes> NeighborMapExchange::handle_response(const Route& route,
                                                          const PoolMapResponse& response,
                                                          TimePoint now) {
  const auto source = std::ranges::find(sources_, route, &Source::route);
  if (source == sources_.end() ||
      (!source->fingerprints.empty() && source->fingerprints.front() != response.fingerprint) ||
      !source->download.add_chunk(response.epoch, response.chunk)) {
    return std::nullopt;
  }
  source->unanswered_count = 0;
  const bool has_turn = source == sources_.begin();
  std::optional<Bytes> encoded = source->download.take_encoded_map();
  if (encoded) {
    // The next `advance` ends the turn, after the caller has had its chance to adopt the map.
    source->epoch = 0;
    const bool has_fingerprint = std::erase(source->fingerprints, response.fingerprint) > 0;
    if (completed_downloads_.size() == kMaxCompletedDownloadCount) {
      completed_downloads_.erase(completed_downloads_.begin());
    }
    completed_downloads_.emplace_back(route,
                                      has_fingerprint ? response.fingerprint : response.epoch);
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
           (source.epoch <= map.get_epoch() &&
            std::ranges::all_of(source.fingerprints,
                                [&](std::uint64_t each) { return map.has_fingerprint(each); }));
  };
  if (now < turn_end_ && !is_finished(sources_.front())) return send_request(now);
  std::ranges::rotate(sources_, sources_.begin() + 1);
  std::erase_if(sources_, is_finished);
  if (!sources_.empty()) start_turn(now);
}

}  // namespace roamlink
