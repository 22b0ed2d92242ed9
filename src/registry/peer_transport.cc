#include "registry/peer_transport.h"

#include <algorithm>
#include <array>

namespace roamlink {

PeerTransport::PeerTransport(const PoolView& pool, ServerId sender, DatagramSink& sink,
                             RandomSource& random, DropCounters& drop_counters)
    : pool_(pool),
      sender_(sender),
      sink_(sink),
      random_(random),
      drop_counters_(drop_counters),
      key_(derive_key(pool.get_identity().pool_secret, "replication")) {}

void PeerTransport::queue_message(ServerId recipient, const ReplicationMessage& message) {
  std::array<std::uint8_t, kMaxReplicationDatagramSize> buffer;  // NOLINT(*-member-init)
  ByteWriter encoded(buffer);
  encode_replication_message(message, encoded);

  Peer& peer = get_peer(recipient);
  if (!peer.datagram) {
    queued_peers_.push_back(&peer);
    peer.route = find_route(recipient);
  } else if (peer.datagram->get_writer().get_size() + encoded.get_size() + kAeadTagSize >
             kMaxReplicationDatagramSize) {
    seal_full_datagram(peer);
  }
  if (!peer.datagram) {
    begin_datagram(peer.datagram.emplace(), recipient,
                   pool_.is_equivalent_epoch(peer.epoch) ? peer.epoch : pool_.get_epoch());
  }
  peer.datagram->get_writer().write_bytes(encoded.get_written());
}

void PeerTransport::flush_messages() {
  for (Peer* peer : queued_peers_) {
    ByteReader full_datagrams(peer->full_datagrams);
    while (full_datagrams.get_remaining_size() > 0) {
      sink_.send_datagram(peer->route, TrafficClass::kRegistration,
                          full_datagrams.read_bytes(kMaxReplicationDatagramSize));
    }
    sink_.send_datagram(peer->route, TrafficClass::kRegistration,
                        peer->datagram->seal_datagram(key_));
    peer->full_datagrams.clear();
    peer->datagram.reset();
  }
  queued_peers_.clear();
}

void PeerTransport::send_reply(const Route& route, ServerId recipient,
                               const ReplicationMessage& message) {
  SealedDatagramWriter datagram;
  begin_datagram(datagram, recipient, pool_.get_epoch());
  encode_replication_message(message, datagram.get_writer());
  sink_.send_datagram(route, TrafficClass::kRegistration, datagram.seal_datagram(key_));
}

std::optional<ReplicationHeader> PeerTransport::open_datagram(
    MutableByteView datagram, std::vector<ReplicationMessage>& messages) {
  const auto drop_datagram = [](std::uint64_t& counter) {
    ++counter;
    return std::nullopt;
  };
  const std::optional<ReplicationHeader> header = decode_replication_header(datagram);
  const std::optional<AeadNonce> nonce = read_sealed_nonce(datagram, kReplicationHeaderSize);
  if (!header || !nonce) return drop_datagram(drop_counters_.malformed_count);
  const std::optional<ByteView> plaintext =
      open_sealed_datagram(key_, datagram, kReplicationHeaderSize);
  const bool is_addressed = header->recipient == sender_;
  if (!plaintext ||
      (!is_addressed && (header->recipient != kAnyServerId || header->sender != kOperatorId))) {
    return drop_datagram(drop_counters_.unauthenticated_count);
  }
  Peer& peer = get_peer(header->sender);
  if (!peer.received_nonces.accept_nonce(*nonce))
    return drop_datagram(drop_counters_.replayed_count);
  peer.epoch = std::max(peer.epoch, header->epoch);
  if (header->wire_version != kWireVersion) {
    messages.clear();
  } else if (!decode_replication_messages(*plaintext, messages)) {
    return drop_datagram(drop_counters_.malformed_count);
  }
  const auto is_map_request = [](const ReplicationMessage& message) {
    return std::holds_alternative<replication::MapRequest>(message);
  };
  if (!is_addressed && !std::ranges::all_of(messages, is_map_request)) {
    return drop_datagram(drop_counters_.unauthenticated_count);
  }
  return header;
}

PeerTransport::Peer& PeerTransport::get_peer(ServerId id) {
  std::unique_ptr<Peer>& peer = peers_[id];
  if (!peer) peer = std::make_unique<Peer>(random_);
  return *peer;
}

void PeerTransport::begin_datagram(SealedDatagramWriter& datagram, ServerId recipient,
                                   std::uint64_t epoch) {
  encode_replication_header({sender_, recipient, epoch}, datagram.get_writer());
  datagram.begin_plaintext(get_peer(recipient).nonces.generate_nonce());
}

Route PeerTransport::find_route(ServerId recipient) const {
  const ServerInfo& server = *pool_.get_map()->find_server(recipient);
  if (const ServerInfo* own_info = pool_.get_map()->find_server(pool_.get_own_id())) {
    for (const SocketAddress& own_address : own_info->addresses) {
      const auto address = server.find_address(own_address.get_family(), ServerPort::kReplication);
      if (address) return {.remote = *address};
    }
  }
  return {.remote = server.get_address(ServerPort::kReplication)};
}

void PeerTransport::seal_full_datagram(Peer& peer) {
  ByteWriter& writer = peer.datagram->get_writer();
  std::ranges::fill(
      writer.reserve_bytes(kMaxReplicationDatagramSize - kAeadTagSize - writer.get_size()),
      kReplicationPadding);
  const ByteView datagram = peer.datagram->seal_datagram(key_);
  peer.full_datagrams.insert(peer.full_datagrams.end(), datagram.begin(), datagram.end());
  peer.datagram.reset();
}

}  // namespace roamlink
