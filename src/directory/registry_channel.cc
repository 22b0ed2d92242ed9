#include "directory/registry_channel.h"

#include <absl/algorithm/container.h>

#include <cassert>

namespace roamlink {

RegistryChannel::Servers RegistryChannel::get_home_servers(DeviceId device) const {
  Servers servers;
  for (const ServerId id : pool_map->get_home_servers(device)) {
    const ServerInfo* server = pool_map->find_server(id);
    if (server->state != ServerState::kLost) servers.push_back(server);
  }
  return servers;
}

RegistryChannel::Servers RegistryChannel::get_all_servers() const {
  const Servers homes = get_home_servers(identity.device_id);
  Servers servers = homes;
  for (const ServerInfo& server : pool_map->get_servers()) {
    if (server.state != ServerState::kLost && server.state != ServerState::kPending &&
        !absl::c_linear_search(homes, &server)) {
      servers.push_back(&server);
    }
  }
  for (const ServerInfo& server : pool_map->get_servers()) {
    if (server.state == ServerState::kPending) servers.push_back(&server);
  }
  return servers;
}

void RegistryChannel::send_request(RetryState& state, const Servers& servers,
                                   const RegistryRequest& request, bool is_urgent, TimePoint now) {
  assert(keys);
  for (RequestAttempt& attempt : scheduler.start_attempts(state, servers, now)) {
    const AeadNonce nonce = nonces.generate_nonce();
    attempt.request_id = nonce.counter;
    SealedDatagramWriter datagram;
    encode_request_header(
        {is_urgent, attempt.server->id, identity.certificate.serial, identity.device_id},
        datagram.get_writer());
    datagram.begin_plaintext(nonce);
    encode_registry_request(request, datagram.get_writer());
    sink.send_datagram(attempt.route, TrafficClass::kRegistration,
                       datagram.seal_datagram(keys.value().registry_key));
  }
}

}  // namespace roamlink
