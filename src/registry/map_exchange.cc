#include "registry/map_exchange.h"

namespace roamlink {
namespace {

constexpr Duration kChunkTimeout = 50ms;
constexpr Duration kRefusalBackoff = 1s;
/// A server with an old map may send thousands of datagrams before it has the new one.
constexpr double kNoticesPerSecond = 200;
constexpr double kNoticeBurstCount = 64;

}  // namespace

MapExchange::MapExchange(const PoolView& pool, PeerTransport& transport)
    : pool_(pool), transport_(transport), notice_budget_(kNoticesPerSecond, kNoticeBurstCount) {}

std::shared_ptr<const PoolMap> MapExchange::handle_datagram(
    const Route& route, const ReplicationHeader& header,
    const std::vector<ReplicationMessage>& messages, TimePoint now) {
  if (messages.empty()) return nullptr;
  // Map requests and replies travel alone.
  if (const auto* request = std::get_if<replication::MapRequest>(&messages.front())) {
    transport_.send_reply(
        route, header.sender,
        replication::MapReply{get_pool_map_chunk(*pool_.get_map(), request->offset)});
    return nullptr;
  }
  if (header.epoch < pool_.get_epoch() && notice_budget_.try_consume(1, now)) {
    transport_.send_reply(route, header.sender, replication::EpochNotice{});
  }
  if (header.epoch <= pool_.get_epoch()) return nullptr;
  const auto* reply = std::get_if<replication::MapReply>(&messages.front());
  const bool has_advanced = reply != nullptr && download_.add_chunk(header.epoch, reply->chunk);
  if (const std::optional<Bytes> encoded = download_.take_encoded_map()) {
    auto map = PoolMap::decode(*encoded, pool_.get_identity().authority_key);
    if (!map && map.error().code == ErrorCode::kUnsupportedVersion) {
      refuse_map({header.epoch, 0, map.error().message}, now);
    }
    return map.value_or(nullptr);
  }
  if (has_advanced || now >= next_request_time_) {
    next_request_time_ = now + kChunkTimeout;
    transport_.send_reply(route, header.sender, replication::MapRequest{download_.get_offset()});
  }
  return nullptr;
}

void MapExchange::refuse_map(RefusedMap map, TimePoint now) {
  refused_map_ = std::move(map);
  next_request_time_ = now + kRefusalBackoff;
}

}  // namespace roamlink
