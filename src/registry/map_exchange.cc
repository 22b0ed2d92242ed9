#include "registry/map_exchange.h"

#include <algorithm>

namespace roamlink {
namespace {

constexpr Duration kChunkTimeout = 50ms;
constexpr Duration kRefusalBackoff = 1s;
constexpr Duration kPollInterval = 1s;
constexpr std::size_t kMaxDownloadCount = 4;
/// A server with an old map may send thousands of datagrams before it has the new one.
constexpr double kNoticesPerSecond = 200;
constexpr double kNoticeBurstCount = 64;

replication::MapReply build_map_reply(const PoolView& pool, const PoolMapRange& range) {
  if (!is_map_selector(range.base_fingerprint)) return {pool.get_map_chunk(range)};
  const PoolMap* map = pool.get_map()->find_other_map(range.base_fingerprint);
  if (map == nullptr) return {.other_map_fingerprint = 0};
  return {get_pool_map_chunk(*map, range), map->get_fingerprint()};
}

}  // namespace

MapExchange::MapExchange(const PoolView& pool, PeerTransport& transport)
    : pool_(pool), transport_(transport), notice_budget_(kNoticesPerSecond, kNoticeBurstCount) {}

std::shared_ptr<const PoolMap> MapExchange::handle_datagram(
    const Route& route, const ReplicationHeader& header,
    const std::vector<ReplicationMessage>& messages, TimePoint now) {
  if (messages.empty()) return nullptr;
  // Map requests and replies travel alone.
  if (const auto* request = std::get_if<replication::MapRequest>(&messages.front())) {
    transport_.send_reply(route, header.sender, build_map_reply(pool_, request->range));
    return nullptr;
  }
  if (header.epoch < pool_.get_epoch() && notice_budget_.try_consume(1, now)) {
    transport_.send_reply(route, header.sender, make_epoch_notice());
  }
  const auto* reply = std::get_if<replication::MapReply>(&messages.front());
  if (reply != nullptr && reply->other_map_fingerprint) {
    return download_other_map(route, header, *reply->other_map_fingerprint, reply, now);
  }
  // The sender's own map comes first, or a server that lags might adopt the conflicting one.
  if (const auto* notice = std::get_if<replication::EpochNotice>(&messages.front());
      notice != nullptr && notice->other_map_fingerprint && is_known_map(notice->map_fingerprint)) {
    return download_other_map(route, header, *notice->other_map_fingerprint, nullptr, now);
  }
  if ((header.epoch < pool_.get_epoch() && !pool_.is_peer(header.sender)) ||
      (header.epoch <= pool_.get_epoch() &&
       !(reply != nullptr ? downloads_.contains(header.epoch) : has_unknown_map(messages)))) {
    return nullptr;
  }
  auto& [download, next_request_time] = find_or_add_download(header.epoch);
  const bool has_advanced = reply != nullptr && download.add_chunk(header.epoch, reply->chunk);
  if (const std::optional<Bytes> encoded = download.take_encoded_map(pool_.get_map().get())) {
    downloads_.erase(header.epoch);
    auto map = PoolMap::decode(*encoded, pool_.get_identity().authority_key);
    if (!map && map.error().code == ErrorCode::kUnsupportedVersion) {
      refuse_map({header.epoch, 0, map.error().message}, now);
    }
    return map.value_or(nullptr);
  }
  if (has_advanced || now >= next_request_time) {
    next_request_time = now + kChunkTimeout;
    transport_.send_reply(
        route, header.sender,
        replication::MapRequest{download.start_request(now, pool_.get_map().get())});
  }
  return nullptr;
}

std::shared_ptr<const PoolMap> MapExchange::download_other_map(const Route& route,
                                                               const ReplicationHeader& header,
                                                               std::uint64_t fingerprint,
                                                               const replication::MapReply* reply,
                                                               TimePoint now) {
  if (fingerprint == 0 || is_known_map(fingerprint) || !pool_.is_peer(header.sender))
    return nullptr;
  auto& [download, next_request_time] = other_map_downloads_[fingerprint];
  const bool has_advanced = reply != nullptr && download.add_chunk(/*epoch=*/0, reply->chunk);
  if (const std::optional<Bytes> encoded = download.take_encoded_map()) {
    other_map_downloads_.erase(fingerprint);
    return PoolMap::decode(*encoded, pool_.get_identity().authority_key).value_or(nullptr);
  }
  if (has_advanced || now >= next_request_time) {
    next_request_time = now + kChunkTimeout;
    PoolMapRange range = download.start_request(now);
    range.base_fingerprint = fingerprint - 1;
    transport_.send_reply(route, header.sender, replication::MapRequest{range});
  }
  return nullptr;
}

void MapExchange::announce_map(TimePoint now) {
  downloads_.erase(downloads_.begin(), downloads_.upper_bound(pool_.get_epoch()));
  poll_time_ = now;
  advance(now);
}

void MapExchange::advance(TimePoint now) {
  if (now < get_next_timeout()) return;
  poll_time_ = now + kPollInterval;
  for (const ServerInfo& server : pool_.get_map()->get_servers()) {
    if (server.state != ServerState::kLost && server.id != pool_.get_own_id()) {
      replication::EpochNotice notice = make_epoch_notice();
      transport_.send_message(server.id, notice);
      for (const auto& [fingerprint, map] : pool_.get_map()->get_other_maps()) {
        notice.other_map_fingerprint = fingerprint;
        transport_.send_message(server.id, notice);
      }
    }
  }
}

replication::EpochNotice MapExchange::make_epoch_notice() const {
  return {pool_.get_map()->get_fingerprint()};
}

bool MapExchange::is_known_map(std::uint64_t fingerprint) const {
  return fingerprint == pool_.get_map()->get_fingerprint() ||
         merged_fingerprints_.contains(fingerprint);
}

bool MapExchange::has_unknown_map(const std::vector<ReplicationMessage>& messages) const {
  return std::ranges::any_of(messages, [&](const ReplicationMessage& message) {
    const auto* notice = std::get_if<replication::EpochNotice>(&message);
    return notice != nullptr && !is_known_map(notice->map_fingerprint);
  });
}

void MapExchange::refuse_map(RefusedMap map, TimePoint now) {
  if (map.epoch > pool_.get_epoch()) {
    find_or_add_download(map.epoch).next_request_time = now + kRefusalBackoff;
  }
  refused_map_ = std::move(map);
}

MapExchange::Download& MapExchange::find_or_add_download(std::uint64_t epoch) {
  if (downloads_.size() == kMaxDownloadCount && !downloads_.contains(epoch)) {
    downloads_.erase(downloads_.begin());
  }
  return downloads_[epoch];
}

}  // namespace roamlink
