#include "endpoint/local_pool.h"

namespace roamlink::test {

LocalPool::LocalPool(const FleetAuthority& fleet, RandomSource& random, SendFunction send,
                     TimePoint now)
    : send_(std::move(send)) {
  for (const ServerInfo& info : fleet.get_pool_map()->get_servers()) {
    const auto identity = std::make_shared<ServerIdentity>(fleet.get_server_identity(info.id));
    Server& server = servers_.emplace_back();
    server.info = info;
    server.registry.emplace(identity, server.disk, server.client_sink, server.replication_sink,
                            random, RegistryOptions{}, now);
    server.relay.emplace(*identity, random);
  }
}

bool LocalPool::handle_datagram(const SocketAddress& source, const SocketAddress& destination,
                                Bytes payload, TimePoint now) {
  const AddressFamily family = destination.get_family();
  for (Server& server : servers_) {
    if (destination == server.info.find_address(family, ServerPort::kRelay)) {
      server.relay->handle_datagram({source, destination}, payload, now);
    } else if (destination == server.info.find_address(family, ServerPort::kRegistry)) {
      server.registry->handle_client_datagram({LinkId{}, source}, payload, {}, now);
    } else if (destination == server.info.find_address(family, ServerPort::kReplication)) {
      server.registry->handle_replication_datagram({LinkId{}, source}, payload, now);
    } else {
      continue;
    }
    return true;
  }
  return false;
}

void LocalPool::set_pool_map(const std::shared_ptr<const PoolMap>& pool_map, TimePoint now) {
  for (Server& server : servers_) {
    server.registry->adopt_pool_map(pool_map, now);
    server.relay->set_pool_map(pool_map, now);
  }
}

TimePoint LocalPool::advance(TimePoint now) {
  TimePoint timeout = kNever;
  for (Server& server : servers_) {
    const auto send = [&](ServerPort port, const SocketAddress& destination, const Bytes& payload) {
      const SocketAddress source = server.info.find_address(destination.get_family(), port).value();
      if (!handle_datagram(source, destination, payload, now))
        return send_(source, destination, payload);
      timeout = now;
    };
    server.registry->advance(now);
    server.relay->advance(now);
    for (const RecordedDatagram& sent : server.client_sink.take_datagrams())
      send(ServerPort::kRegistry, sent.route.remote, sent.payload);
    for (const RecordedDatagram& sent : server.replication_sink.take_datagrams())
      send(ServerPort::kReplication, sent.route.remote, sent.payload);
    while (const std::optional<RelayOutput> output = server.relay->poll_datagram(now))
      send(ServerPort::kRelay, output->flow.remote,
           {output->payload.begin(), output->payload.end()});
    timeout =
        std::min({timeout, server.registry->get_next_timeout(), server.relay->get_next_timeout()});
  }
  return timeout;
}

}  // namespace roamlink::test
