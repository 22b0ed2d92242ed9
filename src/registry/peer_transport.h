#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <vector>

#include "crypto/sealed_datagram.h"
#include "registry/pool_view.h"
#include "roamlink/status.h"
#include "wire/replication_messages.h"

namespace roamlink {

/// Packs the messages for each server into datagrams under the replication key, and opens those of
/// other servers. Delivery is unreliable and unordered.
class PeerTransport {
 public:
  /// `sender` is the id of this server, or `kOperatorId`.
  PeerTransport(const PoolView& pool, ServerId sender, DatagramSink& sink, RandomSource& random,
                DropCounters& drop_counters);

  /// Queues `message` until `flush_messages` is called. The datagram carries the epoch at the time
  /// of this call, or that of a recipient whose earlier epoch is equivalent.
  /// Precondition: the map has `recipient`.
  void queue_message(ServerId recipient, const ReplicationMessage& message);
  void flush_messages();
  /// Sends `message` at once under the own epoch. Precondition: the map has `recipient`.
  void send_message(ServerId recipient, const ReplicationMessage& message) {
    send_reply(find_route(recipient), recipient, message);
  }
  /// As above, to a sender that may be missing from the map.
  void send_reply(const Route& route, ServerId recipient, const ReplicationMessage& message);

  /// Decrypts `datagram` in place and fills `messages`, which point into it. Returns nothing, and
  /// counts the drop, if any part of it is invalid. A datagram of another wire version has no
  /// messages.
  [[nodiscard]] std::optional<ReplicationHeader> open_datagram(
      MutableByteView datagram, std::vector<ReplicationMessage>& messages);

 private:
  struct Peer {
    explicit Peer(RandomSource& random) : nonces(random) {}

    NonceSequence nonces;
    NonceWindow received_nonces;
    std::uint64_t epoch = 0;  ///< The highest that it has sent.
    Route route;
    Bytes full_datagrams;
    std::optional<SealedDatagramWriter> datagram;
  };

  Peer& get_peer(ServerId id);
  void begin_datagram(SealedDatagramWriter& datagram, ServerId recipient, std::uint64_t epoch);
  [[nodiscard]] Route find_route(ServerId recipient) const;
  /// Pads the datagram to the maximum size, so that the kernel can segment all of a peer's from one
  /// buffer (UDP GSO).
  void seal_full_datagram(Peer& peer);

  const PoolView& pool_;
  ServerId sender_;
  DatagramSink& sink_;
  RandomSource& random_;
  DropCounters& drop_counters_;
  SymmetricKey key_;
  absl::flat_hash_map<ServerId, std::unique_ptr<Peer>> peers_;
  std::vector<Peer*> queued_peers_;
};

}  // namespace roamlink
