#pragma once

#include <list>
#include <optional>

#include "base/recent_values.h"
#include "base/token_bucket.h"
#include "crypto/replay_window.h"
#include "gateway/gateway_context.h"
#include "wire/tunnel_messages.h"

namespace roamlink {

/// Identifies a tunnel within one device. Never reused.
enum class TunnelId : std::uint32_t {};

/// An authenticated association with one neighbor at one address. It does not encrypt.
struct Tunnel {
  TunnelId id{};
  Route route;
  Certificate peer_certificate;
  DeviceId peer{};
  /// The neighbor has proven its key, and that it receives at `route`.
  bool is_established = false;
  /// The time of the neighbor's last fresh packet, or of the creation.
  TimePoint receive_time;
  /// It carries a link to the pool, so tunnels between members cannot displace it.
  bool is_for_uplink = false;
};

/// Opens and accepts tunnels, and authenticates their packets.
class TunnelTable {
 public:
  static constexpr std::size_t kMaxTunnelCount = 32;
  /// Outlasts one lost burst of an idle device.
  static constexpr Duration kLifetime = 60s;

  struct Reception {
    const Tunnel& tunnel;
    std::optional<TunnelMessage> message;  ///< Absent if the datagram completed `open_tunnel`.
  };

  explicit TunnelTable(const GatewayContext& context);

  /// Starts a handshake with a neighbor whose certificate is verified, unless the table is full.
  std::optional<TunnelId> open_tunnel(const Certificate& peer, const Route& route, TimePoint now,
                                      bool is_for_uplink = false);
  /// Returns a tunnel to `peer` at `route` that was heard just now or is opening, or else opens
  /// one.
  std::optional<TunnelId> ensure_tunnel(const Certificate& peer, const Route& route, TimePoint now);
  /// Records that the tunnel no longer carries a link to the pool.
  void release_uplink(TunnelId id);
  /// Returns null after the tunnel has failed or expired.
  [[nodiscard]] const Tunnel* find_tunnel(TunnelId id) const;
  /// Returns the established tunnel on which `peer` was heard last, or null.
  [[nodiscard]] const Tunnel* find_tunnel(DeviceId peer) const;
  /// Removes the tunnels of revoked neighbors and of links or local addresses that no longer exist.
  void remove_invalid_tunnels();

  /// Drops a message that carries media unless the neighbor was heard at its address within 5 s.
  void send_message(TunnelId id, const TunnelMessage& message, TimePoint now);
  [[nodiscard]] std::optional<Reception> handle_datagram(const Route& route, ByteView datagram,
                                                         TimePoint now);
  /// Returns whether it removed a tunnel.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  /// The order in which a full table evicts its entries.
  enum class Importance : std::uint8_t { kUnused, kOpening, kMember, kOpeningUplink, kUplink };

  struct Entry : Tunnel {
    /// The neighbor accepts packets only from this address of the link.
    std::optional<SocketAddress> local_address;
    bool is_initiator = false;
    std::uint64_t initiator_nonce = 0;
    std::uint64_t responder_nonce = 0;
    SymmetricKey pair_key{};
    SymmetricKey send_key{};
    SymmetricKey receive_key{};
    std::uint64_t next_packet_number = 0;
    ReplayWindow replay_window;
    TimePoint retry_time = kNever;
    unsigned hello_count = 0;
  };

  [[nodiscard]] std::optional<SymmetricKey> derive_pair_key(const Certificate& peer) const;
  static void derive_packet_keys(Entry& entry);
  /// Returns the pair key of a tunnel to that certificate, which saves a key agreement.
  [[nodiscard]] std::optional<SymmetricKey> find_pair_key(ByteView encoded_certificate) const;
  [[nodiscard]] std::uint64_t compute_fleet_tag(TunnelHello hello) const;
  [[nodiscard]] std::optional<SocketAddress> find_local_address(const Route& route) const;
  [[nodiscard]] Importance rate_entry(const Entry& entry, TimePoint now) const;
  /// Returns null if the table is full of tunnels that are more important.
  Entry* add_entry(const Certificate& peer, const Route& route, const SymmetricKey& pair_key,
                   bool is_for_uplink, TimePoint now);
  [[nodiscard]] Entry* find_entry(const Route& route, std::uint16_t tunnel_number);
  void send_hello(Entry& entry, TimePoint now);
  void send_datagram(const Route& route, TrafficClass traffic_class, const TunnelDatagram& datagram,
                     const SymmetricKey& key);
  void handle_hello(const Route& route, const TunnelHello& hello, ByteView datagram, TimePoint now);
  [[nodiscard]] Entry* accept_hello(const Route& route, const TunnelHello& hello, ByteView datagram,
                                    TimePoint now);
  [[nodiscard]] Entry* handle_reply(const Route& route, const TunnelHelloReply& reply,
                                    ByteView datagram);
  [[nodiscard]] Entry* authenticate_packet(const Route& route, const TunnelPacket& packet,
                                           ByteView datagram);

  const GatewayContext& context_;
  std::list<Entry> entries_;
  std::uint32_t last_id_ = 0;
  TokenBucket hello_budget_;
  RecentValues<std::uint64_t, 1024> handled_nonces_;
  bool has_evicted_ = false;  ///< Since the last `advance`.
  TimePoint next_timeout_ = kNever;
};

}  // namespace roamlink
