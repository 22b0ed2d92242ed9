#include "platform/registry_service/pool_query.h"

#include <algorithm>

#include "base/random.h"
#include "crypto/random_sources.h"
#include "platform/registry_service/port_sockets.h"
#include "platform/registry_service/wait_for_input.h"
#include "registry/map_exchange.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 50ms;

/// Returns the wildcard address of each family that the pool uses.
std::vector<SocketAddress> list_local_addresses(const PoolMap& pool_map) {
  std::vector<SocketAddress> addresses;
  for (const ServerInfo& server : pool_map.get_servers()) {
    const SocketAddress wildcard = make_wildcard_address(server.addresses.front().get_family(), 0);
    if (std::ranges::count(addresses, wildcard) == 0) addresses.push_back(wildcard);
  }
  return addresses;
}

class PoolQuery {
 public:
  PoolQuery(const ServerIdentity& identity, PortSockets sockets)
      : sockets_(std::move(sockets)),
        pool_(std::make_shared<const ServerIdentity>(identity)),
        transport_(pool_, kOperatorId, sockets_, random_, drop_counters_),
        map_exchange_(pool_, transport_),
        request_id_(generate_random<std::uint64_t>(random_)),
        statuses_(get_servers().size()) {}

  std::vector<std::optional<RegistryStatus>> collect_statuses(TimePoint deadline) {
    for (TimePoint retry_time = read_clock(); read_clock() < deadline && !is_complete();) {
      if (read_clock() >= retry_time) {
        send_requests();
        retry_time = read_clock() + kRetryInterval;
      }
      sockets_.flush_datagrams();
      wait_for_input(sockets_.get_descriptors(), std::min(retry_time, deadline));
      sockets_.receive_datagrams(batch_, [&](const Route& route, MutableByteView payload,
                                             Duration) { handle_datagram(route, payload); });
    }
    return statuses_;
  }

 private:
  [[nodiscard]] const std::vector<ServerInfo>& get_servers() const {
    return pool_.get_map()->get_servers();
  }

  [[nodiscard]] bool is_current(const std::optional<RegistryStatus>& status) const {
    return status && status->epoch >= pool_.get_epoch();
  }

  [[nodiscard]] bool is_complete() const {
    return std::ranges::all_of(statuses_, [&](const auto& status) { return is_current(status); });
  }

  void send_requests() {
    for (std::size_t index = 0; index < statuses_.size(); ++index) {
      if (is_current(statuses_[index])) continue;
      const ServerInfo& server = get_servers()[index];
      transport_.send_reply({.remote = server.get_address(ServerPort::kReplication)}, server.id,
                            replication::StatusRequest{request_id_});
    }
  }

  void handle_datagram(const Route& route, MutableByteView payload) {
    std::vector<ReplicationMessage> messages;
    const std::optional<ReplicationHeader> header = transport_.open_datagram(payload, messages);
    const ServerInfo* server = header ? pool_.get_map()->find_server(header->sender) : nullptr;
    if (server == nullptr || messages.empty()) return;
    if (const auto* reply = std::get_if<replication::StatusReply>(&messages.front())) {
      if (reply->request_id != request_id_) return;
      statuses_[server - get_servers().data()] = decode_registry_status(reply->status);
    } else if (header->epoch < pool_.get_epoch()) {
      std::ignore = map_exchange_.handle_datagram(route, *header, messages, read_clock());
    }
  }

  SystemRandom random_;
  DropCounters drop_counters_;
  PortSockets sockets_;
  PoolView pool_;
  PeerTransport transport_;
  MapExchange map_exchange_;
  ReceiveBatch batch_;
  std::uint64_t request_id_;
  std::vector<std::optional<RegistryStatus>> statuses_;
};

}  // namespace

Result<std::vector<std::optional<RegistryStatus>>> query_pool_status(const ServerIdentity& identity,
                                                                     Duration timeout) {
  return PortSockets::open(list_local_addresses(*identity.pool_map), 0)
      .map([&](PortSockets sockets) {
        return PoolQuery(identity, std::move(sockets)).collect_statuses(read_clock() + timeout);
      });
}

}  // namespace roamlink
