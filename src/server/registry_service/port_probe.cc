#include "server/registry_service/port_probe.h"

#include <algorithm>

#include "base/random.h"
#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "server/registry_service/port_sockets.h"
#include "server/registry_service/wait_for_input.h"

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

Result<std::vector<SocketAddress>> find_silent_ports(std::span<const ServerInfo> servers,
                                                     Duration timeout) {
  if (servers.empty()) return {};
  Result<PortSockets> sockets = open_client_sockets(servers);
  if (!sockets) return tl::unexpected(sockets.error());
  std::vector<SocketAddress> addresses;
  for (const ServerInfo& server : servers) {
    for (const ServerPort port : kDevicePorts) {
      for (const SocketAddress& address : server.addresses) {
        addresses.push_back(address.with_port(server.get_port(port)));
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
      for (const SocketAddress& address : addresses) {
        sockets->send_datagram({.remote = address}, TrafficClass::kCheck, request);
      }
      sockets->flush_datagrams();
      retry_time = read_clock() + kRetryInterval;
    }
    wait_for_input(sockets->get_descriptors(), std::min(retry_time, deadline));
    sockets->receive_datagrams(batch, [&](const Route& route, MutableByteView payload, Duration) {
      if (is_binding_response(payload, id)) std::erase(addresses, route.remote);
    });
  }
  return addresses;
}

}  // namespace roamlink
