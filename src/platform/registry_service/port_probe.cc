#include "platform/registry_service/port_probe.h"

#include <algorithm>
#include <map>

#include "base/random.h"
#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "platform/registry_service/port_sockets.h"
#include "platform/registry_service/wait_for_input.h"

namespace roamlink {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr std::size_t kMaxBatchSize = 16;
// RFC 8489, section 5: the type, the length of the attributes, the cookie and the transaction id.
constexpr std::size_t kStunHeaderSize = 20;
constexpr std::uint16_t kBindingRequest = 0x0001;
constexpr std::uint16_t kBindingResponse = 0x0101;
constexpr std::uint32_t kMagicCookie = 0x2112'a442;
using TransactionId = std::array<std::uint8_t, 12>;

Bytes encode_binding_request(const TransactionId& id) {
  Bytes request(kStunHeaderSize);
  ByteWriter writer(request);
  writer.write(kBindingRequest);
  writer.write(std::uint16_t{0});
  writer.write(kMagicCookie);
  writer.write_bytes(id);
  return request;
}

bool is_binding_response(ByteView datagram, const TransactionId& id) {
  return datagram.size() >= kStunHeaderSize &&
         ByteReader(datagram).read<std::uint16_t>() == kBindingResponse &&
         std::ranges::equal(datagram.first(kStunHeaderSize).last(id.size()), id);
}

}  // namespace

Result<std::vector<SocketAddress>> find_silent_ports(const PoolMap& pool_map,
                                                     std::span<const ServerInfo* const> servers,
                                                     Duration timeout) {
  if (servers.empty()) return {};
  Result<PortSockets> sockets = open_client_sockets(pool_map.get_servers());
  if (!sockets) return tl::unexpected(sockets.error());
  std::vector<SocketAddress> addresses;
  std::map<SocketAddress, SocketAddress> first_addresses;  // By each address of the same port.
  for (const ServerInfo* server : servers) {
    for (const ServerPort port : kDevicePorts) {
      addresses.push_back(server->get_address(port));
      for (const SocketAddress& address : server->addresses) {
        first_addresses.emplace(address.with_port(server->get_port(port)), addresses.back());
      }
    }
  }
  SystemRandom random;
  const auto id = generate_random<TransactionId>(random);
  const Bytes request = encode_binding_request(id);
  ReceiveBatch batch(std::min<std::size_t>(addresses.size(), kMaxBatchSize));
  const TimePoint deadline = read_clock() + timeout;
  for (TimePoint retry_time = read_clock(); !addresses.empty() && read_clock() < deadline;) {
    if (read_clock() >= retry_time) {
      for (const auto& [address, first_address] : first_addresses) {
        if (std::ranges::count(addresses, first_address) == 0) continue;
        sockets->send_datagram({.remote = address}, TrafficClass::kCheck, request);
      }
      sockets->flush_datagrams();
      retry_time = read_clock() + kRetryInterval;
    }
    wait_for_input(sockets->get_descriptors(), std::min(retry_time, deadline));
    sockets->receive_datagrams(batch, [&](const Route& route, MutableByteView payload, Duration) {
      const auto entry = first_addresses.find(route.remote);
      if (entry != first_addresses.end() && is_binding_response(payload, id)) {
        std::erase(addresses, entry->second);
      }
    });
  }
  return addresses;
}

}  // namespace roamlink
