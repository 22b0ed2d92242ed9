#pragma once

#include <list>
#include <optional>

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
  std::optional<TunnelId> open_tunnel(const Certificate& peer, const Route& route, TimePoint now);
  /// Returns null after the tunnel has failed or expired.
  [[nodiscard]] const Tunnel* find_tunnel(TunnelId id) const;
  /// Returns the established tunnel on which `peer` was heard last, or null.
  [[nodiscard]] const Tunnel* find_tunnel(DeviceId peer) const;
  /// Removes the tunnels of revoked neighbors and of links that no longer exist.
  void remove_invalid_tunnels();

  /// Drops a message that carries media unless the neighbor was heard at its address within 5 s.
  void send_message(TunnelId id, const TunnelMessage& message, TimePoint now);
  [[nodiscard]] std::optional<Reception> handle_datagram(const Route& route, ByteView datagram,
                                                         TimePoint now);
  /// Returns whether it removed a tunnel.
  bool advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  struct Entry : Tunnel {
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
  /// Returns null if the table is full of tunnels that are in use.
  Entry* add_entry(const Certificate& peer, const Route& route, const SymmetricKey& pair_key,
                   TimePoint now);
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
  TimePoint next_timeout_ = kNever;
};

}  // namespace roamlink
