#pragma once

#include <map>
#include <vector>

#include "gateway/forwarding_limiter.h"
#include "gateway/tunnel_table.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// Forwards datagrams between neighbors and the pool's servers, and to no other address.
///
/// All clients share the gateway's socket. Relays echo a channel number that names the client. A
/// registry's reply is sealed, so each client that has just asked that registry gets a copy.
class UplinkForwarder {
 public:
  static constexpr std::size_t kMaxClientCount = 16;

  UplinkForwarder(const GatewayContext& context, TunnelTable& tunnels);

  /// Applies a change of the device's links or its tunnels.
  void set_uplinks(const Uplinks& uplinks, TimePoint now);
  /// Records a datagram that the gateway sends for itself on a physical link.
  void record_own_datagram(const Route& route, TrafficClass traffic_class, TimePoint now);

  void handle_request(const Tunnel& tunnel, const tunnel::UplinkRequest& request, TimePoint now);
  /// Frees the slot of a client that has released the gateway. `set_uplinks` offers it again.
  void remove_client(TunnelId tunnel);
  void forward_to_server(const Tunnel& tunnel, const tunnel::ServerDatagram& carried,
                         TimePoint now);
  void forward_from_relay(const Route& route, const GatewayEnvelope& envelope, TimePoint now);
  /// Returns whether the reply is only for clients, and not for the gateway itself.
  bool forward_from_registry(const Route& route, ByteView reply, TimePoint now);

  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout(TimePoint now) const;

 private:
  struct Client {
    TunnelId tunnel{};
    std::uint16_t channel = 0;
    UplinkOffer preferred;
    tunnel::UplinkPurpose purpose{};
    std::optional<Uplink> uplink;
    std::uint8_t generation = 0;
    /// These keep one client from taking all of the voice. Transfers share by themselves.
    ForwardingLimiter outbound_limiter;
    ForwardingLimiter inbound_limiter;
    /// The time of the first bind request since the last datagram from a relay.
    TimePoint unanswered_time = kNever;
    TimePoint voice_time = kDistantPast;  ///< Of its last frame, feedback or call state.
    bool has_voice = false;
    /// Whether it avoids an unmetered uplink only because that is too slow for voice.
    bool is_metered_for_voice = false;
    std::map<ServerId, TimePoint> registry_request_times;

    [[nodiscard]] bool is_spare() const { return purpose == tunnel::UplinkPurpose::kSpare; }
  };

  [[nodiscard]] Client* find_client(TunnelId tunnel);
  [[nodiscard]] std::uint16_t generate_channel() const;
  /// Returns the uplinks that a neighbor on `link` cannot use by itself.
  [[nodiscard]] Uplinks list_usable_uplinks(LinkId link) const;
  /// Frees the slot of a spare link, if there is one.
  void evict_spare_client(TimePoint now);
  void publish_offers(TimePoint now);
  /// Returns whether the client's status changed.
  bool assign_uplink(Client& client, const Tunnel& tunnel, TimePoint now);
  void send_status(const Client& client, TimePoint now);
  void protect_own_voice(LinkId uplink, TimePoint now);
  /// An idle gateway would otherwise notice a slower or failed uplink only at its next bursts.
  void measure_uplinks(const Tunnel& tunnel, TimePoint now);
  void watch_bind_request(Client& client, LinkId uplink, TimePoint now);
  void send_to_relay(const Route& route, TrafficClass traffic_class,
                     const GatewayEnvelope& envelope);
  void send_to_client(Client& client, const tunnel::ServerDatagram& carried, TimePoint now);

  const GatewayContext& context_;
  TunnelTable& tunnels_;
  Uplinks uplinks_;
  /// Of the uplinks that have failed. `kNever` until one returns.
  std::map<LinkId, TimePoint> probation_end_times_;
  std::vector<Client> clients_;
  ForwardingLimiter outbound_limiter_;
  ForwardingLimiter inbound_limiter_;
  TimePoint own_voice_time_ = kDistantPast;
  TimePoint own_registration_time_ = kDistantPast;
  TimePoint adaptation_time_ = kDistantPast;
  TimePoint measurement_time_ = kDistantPast;
};

}  // namespace roamlink
