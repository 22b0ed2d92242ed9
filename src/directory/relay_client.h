#pragma once

#include <array>
#include <memory>

#include "directory/link_bindings.h"
#include "directory/replay_memory.h"

namespace roamlink {

/// A device's client of the relays: bindings on every link, routes, forwarding and certificate
/// requests. Methods without a comment are those of DirectoryClient.
class RelayClient {
 public:
  /// `context` must outlive the client.
  explicit RelayClient(DirectoryContext& context);

  /// Nothing is sent before this call.
  void set_pool_keys(const PoolKeys& keys, TimePoint now);
  void handle_pool_map_change(TimePoint now);
  /// Returns the highest pool map epoch that a relay has reported since the last call, or 0.
  [[nodiscard]] std::uint64_t poll_reported_epoch() { return std::exchange(reported_epoch_, 0); }
  /// Returns whether a relay's epoch has decreased since the last call, as after a redeployment.
  [[nodiscard]] bool poll_epoch_decrease();
  /// Returns whether most home servers may have restarted since the last true result. Only then can
  /// every copy of the device's record have been erased, or replaced by a backup.
  [[nodiscard]] bool poll_quorum_restart();

  [[nodiscard]] PoolMapStatus get_pool_map_status() const;
  void request_pool_map_confirmation(TimePoint now);
  void keep_existing_certificate() { pool_.keeps_existing_certificate = true; }

  void add_link(LinkId link, const LinkConfig& config, TimePoint now);
  void remove_link(LinkId link);
  void set_link_rank(LinkId link, std::uint8_t rank) {
    pool_.link_ranks.at(to_underlying(link)) = rank;
  }
  void set_link_queue_delay(LinkId link, Duration queue_delay) {
    pool_.link_queue_delays.at(to_underlying(link)) = queue_delay;
  }
  /// Sends the periodic proofs of all links.
  void send_burst(TimePoint now);
  /// Returns the longest interval between bursts that keeps the NAT mappings of every link.
  [[nodiscard]] Duration get_keepalive_interval() const;
  void refresh_bindings(LinkId link, TimePoint now);
  void handle_link_return(LinkId link, TimePoint now);
  void poll_relay(LinkId link, TimePoint now);
  void record_flow_report(LinkId link, TimePoint send_time);
  void record_flow_timeout(LinkId link, TimePoint send_time);
  void refresh_all_bindings(TimePoint now);
  void handle_clock_discontinuity(TimePoint now);
  [[nodiscard]] const LinkReachability& get_reachability(LinkId link) const;
  /// Returns whether some relay answered the last request that it was sent on `link`.
  [[nodiscard]] bool has_answering_relay(LinkId link) const;

  void add_route(ConnectionId connection, RouteSecret secret, TimePoint now);
  void remove_route(ConnectionId connection);
  void record_route_use(ConnectionId connection, TimePoint now);

  void request_certificate(DeviceId peer, bool uses_gateways);
  void withdraw_certificate();
  bool forward_packet(LinkId link, ServerId server, ForwardRequest request);
  void send_fan_out(LinkId link, FanOutRequest request);
  bool send_to_device(LinkId link, DeviceId peer, std::size_t home_index,
                      TrafficClass traffic_class, ByteView packet);
  [[nodiscard]] std::optional<SocketAddress> find_relay_address(LinkId link, ServerId server) const;
  [[nodiscard]] TimePoint get_proof_time(ServerId server) {
    const HomeRelay* relay = pool_.find_relay(server);
    return relay != nullptr ? relay->epoch_time : kDistantPast;
  }
  [[nodiscard]] const SymmetricKey* find_hop_key(ServerId server);
  void send_link_report(LinkId link, LinkId sending_link, ServerId server, LinkReport report);

  /// Processes a datagram of DatagramProtocol::kRelay. Returns whether it was an authentic
  /// message about a binding of this device.
  bool handle_datagram(const Route& route, ByteView datagram, TimePoint now);
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  /// Returns null if the link was not added.
  [[nodiscard]] LinkBindings* find_link(LinkId link) const {
    return links_.at(to_underlying(link)).get();
  }
  /// Sends `message` under the forwarding key.
  bool send_message(LinkId link, ServerId server, TrafficClass traffic_class,
                    const RelayMessage& message);
  void handle_message(const RelayMessage& message, const Route& route, TimePoint now);
  /// Sends the routes that wait for an update, on every link.
  void register_routes(TimePoint now);

  DirectoryContext& context_;
  RouteMap routes_;
  RouteUseTimes route_use_times_;
  PoolAccess pool_;
  std::array<std::unique_ptr<LinkBindings>, kMaxLinkCount> links_;
  ReplayMemory proof_request_cookies_;
  std::size_t certificate_request_count_ = 0;
  std::uint64_t reported_epoch_ = 0;
  TimePoint discontinuity_time_ = kDistantPast;
  /// Until then, each later confirmation raises PoolMapConfirmed.
  TimePoint confirmation_request_end_ = kDistantPast;
};

}  // namespace roamlink
