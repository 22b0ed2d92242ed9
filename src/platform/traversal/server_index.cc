#include "platform/traversal/server_index.h"

#include <algorithm>

namespace roamlink {

ServerIndex::ServerIndex(const PoolMap& pool_map, DeviceId device)
    : servers_(pool_map.get_servers()), home_servers_(pool_map.get_home_servers(device)) {
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    for (const SocketAddress& address : servers_[index].addresses) {
      for (const StreamChannel channel : {StreamChannel::kRegistry, StreamChannel::kRelay}) {
        services_[address.with_port(get_channel_port(servers_[index], channel))] = {index, channel};
      }
    }
  }
}

const ServerIndex::Service* ServerIndex::find_service(const SocketAddress& address) const {
  const auto entry = services_.find(address);
  return entry == services_.end() ? nullptr : &entry->second;
}

bool ServerIndex::is_home_server(ServerId server) const {
  return std::ranges::count(home_servers_, server) > 0;
}

bool has_host_name(const ServerInfo& server) {
  return server.host.find(':') == std::string::npos && !SocketAddress::parse(server.host + ":1");
}

}  // namespace roamlink
