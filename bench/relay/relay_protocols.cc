#include "relay_protocols.h"

#include <poll.h>

#include <atomic>
#include <stdexcept>

#include "crypto/random_sources.h"
#include "crypto/route_key.h"
#include "platform/io/clock.h"

namespace roamlink {
namespace {

constexpr int kResponseTimeoutMs = 5000;

Bytes exchange_datagram(UdpSocket& socket, const SocketAddress& relay, ByteView request) {
  socket.send_datagram(relay, request);
  pollfd readiness{.fd = socket.get_descriptor(), .events = POLLIN};
  if (poll(&readiness, 1, kResponseTimeoutMs) != 1)
    throw std::runtime_error("no response from " + relay.to_string());
  Bytes response(kMaxDatagramSize);
  response.resize(std::max<ssize_t>(recv(readiness.fd, response.data(), response.size(), 0), 0));
  return response;
}

class RoamlinkProtocol : public RelayProtocol {
 public:
  RoamlinkProtocol(const SocketAddress& relay, const SymmetricKey& pool_secret)
      : relay_(relay), pool_secret_(pool_secret) {}

  void open_flow(Flow& flow, std::uint32_t index) override {
    const DeviceId device{mix_bits(index)};
    flow.binding = {.device = device, .serial = index + 1, .features = kSupportedFeatures};
    flow.keys = derive_pool_keys(pool_secret_, flow.binding.serial, device);
    const Bytes challenge = exchange_datagram(flow.receiver, relay_, create_request(flow));
    const std::optional<RelayMessage> message = decode_relay_message(challenge);
    if (!message) throw std::runtime_error("the relay sent a malformed challenge");
    flow.binding.cookie = std::get<BindResponse>(*message).cookie;
    const RouteTableId table{index};
    const SymmetricKey table_key = derive_route_table_key(flow.keys.binding_key, table);
    const SealedRouteUpdate update =
        seal_route_update(table_key, table, {.added = {{.connection = ConnectionId{index}}}});
    flow.hop_key = derive_hop_key(table_key);
    flow.route_key = update.next_key;
    flow.binding.route_update = update.sealed;
    exchange_datagram(flow.receiver, relay_, create_request(flow));
    flow.binding.route_update = {};
  }

  void renew_flow(Flow& flow) override {
    flow.receiver.send_datagram(relay_, create_request(flow));
  }

  ByteView wrap_packet(Flow& flow, ByteView packet, DatagramBuffer& buffer) const override {
    return seal_relay_message(
        ForwardRequest{TrafficClass::kVoice,
                       make_binding_id(flow.binding.device, flow.binding.link), flow.binding.serial,
                       packet},
        flow.keys.forwarding_key, buffer);
  }

  ByteView unwrap_packet(Flow& flow, ByteView datagram) const override {
    const std::optional<HopTrailer> trailer =
        open_hop_trailer(datagram, flow.hop_key, flow.binding.link);
    if (!trailer) return datagram;
    if (trailer->fields.requests_report) {
      DatagramBuffer buffer;
      const LinkReport report{.binding = make_binding_id(flow.binding.device, flow.binding.link),
                              .echo = trailer->fields.time,
                              .status = {.level = 1},
                              .bind_sequence = std::atomic_ref(flow.binding.sequence)};
      flow.receiver.send_datagram(relay_, seal_link_report(report, flow.hop_key, buffer));
    }
    return datagram.first(datagram.size() - kHopTrailerSize);
  }

 private:
  ByteView create_request(Flow& flow) {
    ++std::atomic_ref(flow.binding.sequence);
    flow.binding.route_proof = compute_route_proof(flow.route_key, flow.binding);
    return seal_relay_message(flow.binding, flow.keys.binding_key, buffer_);
  }

  SocketAddress relay_;
  SymmetricKey pool_secret_;
  DatagramBuffer buffer_{};
};

class HopProtocol final : public RoamlinkProtocol {
 public:
  HopProtocol(const SocketAddress& relay, const SymmetricKey& pool_secret, Duration packet_interval)
      : RoamlinkProtocol(relay, pool_secret), packet_interval_(packet_interval) {}

  ByteView wrap_packet(Flow& flow, ByteView packet, DatagramBuffer& buffer) const override {
    if (!flow.id) {
      const ssize_t size =
          recv(flow.sender.get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (const auto report =
              decode_flow_report(ByteView(buffer).first(std::max<ssize_t>(size, 0))))
        flow.id = report->flow;
    }
    flow.requests_report = !flow.requests_report;
    const HopFields fields{flow.requests_report, packet_interval_};
    const SymmetricKey& key = flow.keys.forwarding_key;
    if (flow.id)
      return seal_short_flow_packet(flow.binding.device, *flow.id, fields, packet, key, buffer,
                                    read_clock());
    return seal_long_flow_packet({.listener = flow.binding.device,
                                  .sender_serial = flow.binding.serial,
                                  .fields = fields,
                                  .packet = packet},
                                 key, buffer, read_clock());
  }

 private:
  Duration packet_interval_;
};

class TurnProtocol final : public RelayProtocol {
 public:
  explicit TurnProtocol(const SocketAddress& relay) : relay_(relay) {}

  void open_flow(Flow& flow, std::uint32_t /*index*/) override {
    constexpr std::uint16_t kAllocate = 0x0003;
    constexpr std::uint16_t kChannelBind = 0x0009;
    constexpr std::uint32_t kRequestedTransportHeader = 0x0019'0004;
    constexpr std::uint32_t kChannelNumberHeader = 0x000c'0004;
    constexpr std::uint32_t kXorPeerAddressHeader = 0x0012'0008;
    constexpr std::uint32_t kIpv4Family = 1 << 16;
    const SocketAddress& peer = flow.receiver.get_local_address();
    send_request(flow, kAllocate, {kRequestedTransportHeader, IPPROTO_UDP << 24});
    send_request(flow, kChannelBind,
                 {kChannelNumberHeader, kChannel << 16, kXorPeerAddressHeader,
                  kIpv4Family | (peer.get_port() ^ (kMagicCookie >> 16)),
                  ByteReader(peer.get_ip()).read<std::uint32_t>() ^ kMagicCookie});
  }

  void renew_flow(Flow& /*flow*/) override {}

  ByteView wrap_packet(Flow& /*flow*/, ByteView packet, DatagramBuffer& buffer) const override {
    ByteWriter writer(buffer);
    writer.write(kChannel, 2);
    writer.write(packet.size(), 2);
    writer.write_bytes(packet);
    return writer.get_written();
  }

 private:
  static constexpr std::uint32_t kMagicCookie = 0x2112'a442;
  static constexpr std::uint32_t kChannel = 0x4000;
  static constexpr std::uint16_t kSuccessBit = 0x0100;

  void send_request(Flow& flow, std::uint16_t method,
                    std::initializer_list<std::uint32_t> attribute_words) {
    DatagramBuffer buffer{};
    ByteWriter writer(buffer);
    writer.write(method);
    writer.write(sizeof(std::uint32_t) * attribute_words.size(), 2);
    writer.write(kMagicCookie);
    writer.write(std::uint32_t{0});
    writer.write(++transaction_count_);
    for (const std::uint32_t word : attribute_words) writer.write(word);
    const Bytes response = exchange_datagram(flow.sender, relay_, writer.get_written());
    if (ByteReader(response).read<std::uint16_t>() != (method | kSuccessBit)) {
      throw std::runtime_error("the TURN server refused method " + std::to_string(method));
    }
  }

  SocketAddress relay_;
  std::uint64_t transaction_count_ = 0;
};

}  // namespace

std::unique_ptr<RelayProtocol> create_roamlink_protocol(const SocketAddress& relay,
                                                        const SymmetricKey& pool_secret) {
  return std::make_unique<RoamlinkProtocol>(relay, pool_secret);
}

std::unique_ptr<RelayProtocol> create_hop_protocol(const SocketAddress& relay,
                                                   const SymmetricKey& pool_secret,
                                                   Duration packet_interval) {
  return std::make_unique<HopProtocol>(relay, pool_secret, packet_interval);
}

std::unique_ptr<RelayProtocol> create_turn_protocol(const SocketAddress& relay) {
  return std::make_unique<TurnProtocol>(relay);
}

}  // namespace roamlink
