#include "server/stream_service/eviction_order.h"

#include <algorithm>

#include "roamlink/types.h"

namespace roamlink {
namespace {

constexpr std::size_t kHostPrefixSize = 8;

SocketAddress get_host_key(const SocketAddress& source) {
  Bytes ip(source.get_ip().size());
  std::copy_n(source.get_ip().begin(), std::min(ip.size(), kHostPrefixSize), ip.begin());
  return {ip, 0};
}

}  // namespace

template <typename Update>
void EvictionOrder::update_host(const SocketAddress& source, Update update) {
  const auto host = hosts_.try_emplace(get_host_key(source)).first;
  Connections& connections = host->second;
  const auto get_rank = [&] { return Rank(-std::ssize(connections), *connections.begin()); };
  if (!connections.empty()) ranks_.erase(get_rank());
  update(connections);
  if (connections.empty()) {
    hosts_.erase(host);
  } else {
    ranks_.insert(get_rank());
  }
}

void EvictionOrder::add_connection(const SocketAddress& source, ConnectionId id) {
  update_host(source, [id](Connections& connections) { connections.insert(id); });
}

void EvictionOrder::remove_connection(const SocketAddress& source, ConnectionId id) {
  update_host(source, [id](Connections& connections) { connections.erase(id); });
}

std::optional<EvictionOrder::ConnectionId> EvictionOrder::select_connection() const {
  return ranks_.empty() ? std::nullopt : std::optional(ranks_.begin()->second);
}

}  // namespace roamlink
