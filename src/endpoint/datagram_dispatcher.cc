#include "endpoint/datagram_dispatcher.h"

#include "base/overloaded.h"
#include "base/random.h"
#include "call/frame_packet.h"
#include "call/shared_packet_opener.h"
#include "crypto/relay_authentication.h"

namespace roamlink {
namespace {

std::size_t get_min_packet_size(const PacketHeader& header) {
  return header.is_frame_packet ? kFramePacketOverhead
                                : get_packet_header_size(header.space) + kAeadTagSize;
}

}  // namespace

void DatagramDispatcher::handle_datagram(const Route& route, MutableByteView datagram,
                                         TimePoint now) {
  if (context_.paths.links.find_link(route.link) == nullptr || datagram.empty() ||
      datagram.size() > kMaxDatagramSize) {
    ++context_.drops.malformed_count;
    return;
  }
  DirectoryClient& directory = context_.paths.directory;
  const Source source{route, directory.find_relay(route.remote)};
  if (source.relay) {
    datagram = context_.paths.links.handle_relay_datagram(route, *source.relay, datagram, now);
    if (datagram.empty()) return;
  }
  switch (classify_datagram(datagram.front())) {
    case DatagramProtocol::kConnection:
      return handle_packet(source, datagram, now);
    case DatagramProtocol::kPeer:
      return handle_peer_datagram(source, datagram, now);
    case DatagramProtocol::kStun:
      ++context_.drops.malformed_count;
      return;
    default:
      if (directory.handle_datagram(route, datagram, now))
        context_.paths.links.record_reception(route.link, now);
  }
}

void DatagramDispatcher::handle_peer_datagram(Source source, MutableByteView datagram,
                                              TimePoint now) {
  const std::optional<PeerDatagram> decoded = decode_peer_datagram(datagram);
  if (!decoded) {
    ++context_.drops.malformed_count;
    return;
  }
  std::visit(
      Overloaded{[&](const HandshakeInitiation& initiation) {
                   handle_initiation(source, initiation, now);
                 },
                 [&](const HandshakeResponse& response) { handle_response(source, response, now); },
                 [&](const StatelessReset& reset) { handle_reset(reset, now); },
                 [&](const MtuProbe& probe) {
                   if (!mtu_prober_.handle_probe(source.route.link, probe)) {
                     ++context_.drops.unauthenticated_count;
                   }
                 },
                 [&](const AddressedPacket& addressed) {
                   source.claimed_sender = addressed.sender;
                   handle_packet(source, datagram.last(addressed.packet.size()), now);
                 }},
      *decoded);
}

void DatagramDispatcher::handle_initiation(const Source& source,
                                           const HandshakeInitiation& initiation, TimePoint now) {
  const auto allocate_id = [this] {
    ConnectionId id = context_.table.generate_id();
    while (responder_.find_handshake(id) != nullptr) id = context_.table.generate_id();
    return id;
  };
  const auto has_precedence = [this](DeviceId peer, const HandshakePayload& payload) {
    const Connection* connection = context_.table.find_by_peer(peer);
    // The relays give the initiation to the device's real process too, which should answer it.
    if (connection == nullptr) return context_.keys.may_be_copy();
    // A copy must not end the calls of the peer's real process while that still answers.
    const Channel* channel = connection->get_channel();
    if (payload.may_be_copy && payload.instance != connection->get_peer_instance() &&
        connection->has_calls() && channel != nullptr && channel->has_confirmed_path()) {
      return true;
    }
    // When both ends initiate and both get a response, the keys of the lower DeviceId are kept.
    return context_.paths.own_id < peer && connection->awaits_confirmation();
  };
  responder_.handle_initiation(source.route, initiation, {allocate_id, has_precedence}, now);
}

void DatagramDispatcher::handle_response(const Source& source, const HandshakeResponse& response,
                                         TimePoint now) {
  Connection* connection = context_.table.find_by_id(response.initiator_connection_id);
  if (connection != nullptr && connection->get_channel() != nullptr) {
    ++context_.drops.replayed_count;
    return;
  }
  const auto direct_route = source.relay ? std::nullopt : std::optional(source.route);
  if (connection == nullptr ||
      !connection->handle_response(response.noise_message, direct_route, now)) {
    ++context_.drops.unauthenticated_count;
    return;
  }
  if (context_.paths.own_id < connection->get_peer()) {
    responder_.discard_handshakes(connection->get_peer());
  }
  context_.table.request_advance(*connection);
}

void DatagramDispatcher::handle_reset(const StatelessReset& reset, TimePoint now) {
  Connection* connection = context_.table.find_by_reset_token(reset.token);
  if (connection == nullptr) {
    ++context_.drops.unauthenticated_count;
    return;
  }
  connection->handle_reset(connection->get_reset_reason(reset.instance), now);
  context_.table.request_advance(*connection);
}

void DatagramDispatcher::handle_packet(const Source& source, MutableByteView packet,
                                       TimePoint now) {
  const std::optional<PacketHeader> header = decode_packet_header(packet);
  if (!header || packet.size() < get_min_packet_size(*header)) {
    ++context_.drops.malformed_count;
    return;
  }
  Connection* connection = context_.table.find_by_id(header->connection_id);
  PacketProtector* protector = nullptr;
  if (connection != nullptr) {
    if (Channel* channel = connection->get_channel()) {
      // The state arrives while the packet is decrypted.
      if (header->space == PacketSpace::kRealtime) channel->prefetch_state();
      protector = &channel->get_protector();
    }
  } else if (CompletedHandshake* handshake = responder_.find_handshake(header->connection_id)) {
    protector = &handshake->protector;
  } else {
    send_reset(source, header->connection_id, now);
  }
  DatagramBuffer buffer;
  tl::expected<OpenedPacket, OpenError> opened = tl::unexpected(OpenError::kUnauthenticated);
  if (protector != nullptr && !header->is_shared && !header->is_frame_packet) {
    opened = protector->open_packet(*header, packet, now);
  } else if (protector != nullptr && connection != nullptr) {
    const CallTable& calls = connection->get_calls();
    opened = header->is_shared ? open_shared_packet(*header, packet, calls, *protector, buffer, now)
                               : open_frame_packet(*header, packet, calls, *protector, buffer, now);
  }
  if (!opened) {
    const bool is_replay = opened.error() == OpenError::kReplayed;
    // A relay copies a packet with a trailer, or an addressed one, to several links: no replay.
    if (is_replay && source.relay && context_.paths.links.accept_trailer(*header, now)) return;
    if (is_replay && source.claimed_sender)
      return context_.paths.links.record_reception(source.route.link, now);
    ++(is_replay ? context_.drops.replayed_count : context_.drops.unauthenticated_count);
    return;
  }
  if (connection == nullptr) connection = confirm_handshake(header->connection_id, now);
  if (connection == nullptr) return context_.paths.directory.remove_route(header->connection_id);
  context_.paths.links.record_reception(source.route.link, now);
  if (source.relay) context_.paths.links.accept_trailer(*header, now);
  // Transfers ask for an advance themselves, when a packet changes a path.
  if (header->space == PacketSpace::kRealtime) context_.table.request_advance(*connection);
  const auto direct_source = source.relay ? std::nullopt : std::optional(source.route.remote);
  connection->handle_packet({source.route.link, direct_source, *header, *opened, source.relay},
                            now);
}

Connection* DatagramDispatcher::confirm_handshake(ConnectionId id, TimePoint now) {
  CompletedHandshake handshake = responder_.confirm_handshake(id);
  handshake.is_responder = true;
  if (context_.paths.directory.get_pool_map().is_revoked(handshake.peer_certificate))
    return nullptr;
  const Result<Connection*> connection =
      context_.table.ensure_connection(context_, handshake.peer_certificate.name);
  if (!connection) {
    ++context_.drops.rate_limited_count;
    return nullptr;
  }
  (*connection)->establish_channel(std::move(handshake), now);
  return *connection;
}

void DatagramDispatcher::send_reset(const Source& source, ConnectionId id, TimePoint now) {
  // A peer that has not yet received the revocation would report a reset as a restart.
  if (context_.paths.directory.is_revoked() || context_.table.is_revoked_id(id)) return;
  if (context_.keys.may_be_copy())
    return;  // The connection may be one of the device's real process.
  if (context_.paths.input_clock.is_request_expired()) return;
  if ((source.relay && !source.claimed_sender) || !reset_budget_.try_consume(1, now)) return;
  const Bytes reset = encode_peer_datagram(
      StatelessReset{id, context_.keys.compute_reset_token(id), context_.keys.get_instance()});
  if (source.relay) {
    const auto home_index = generate_random<std::uint8_t>(context_.paths.random);
    context_.paths.directory.send_to_device(source.route.link, *source.claimed_sender, home_index,
                                            TrafficClass::kCheck, reset, now);
  } else {
    context_.paths.links.get_sink().send_datagram(source.route, TrafficClass::kCheck, reset);
  }
}

}  // namespace roamlink
