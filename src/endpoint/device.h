#pragma once

#include <memory>

#include "endpoint/candidate_publisher.h"
#include "endpoint/datagram_dispatcher.h"
#include "endpoint/group_table.h"
#include "roamlink/endpoint_core.h"

namespace roamlink {

/// Composes the components of one device and routes the events between them. EndpointCore is its
/// public face.
class Device : private PeerConnector, private GatewayHost {
 public:
  Device(const std::shared_ptr<const DeviceIdentity>& identity,
         const EndpointEnvironment& environment, const EndpointSettings& settings, TimePoint now);

  [[nodiscard]] ConnectionTable& get_connections() { return connections_; }
  [[nodiscard]] GroupTable& get_groups() { return groups_; }
  [[nodiscard]] PeerDirectory& get_peers() { return peers_; }
  [[nodiscard]] MtuProber& get_mtu_prober() { return dispatcher_.get_mtu_prober(); }
  [[nodiscard]] TransferManager& get_transfers() { return transfers_; }
  [[nodiscard]] const Certificate& get_certificate() const {
    return keys_.get_identity().certificate;
  }
  [[nodiscard]] const PoolMap& get_pool_map() const { return directory_.get_pool_map(); }
  [[nodiscard]] DeviceClock& get_clock() const { return directory_.get_clock(); }
  [[nodiscard]] std::string_view get_pool_error() const { return directory_.get_pool_error(); }
  [[nodiscard]] std::string_view get_peer_version_error() const { return peer_version_error_; }
  [[nodiscard]] bool is_link_lossy(LinkId id) const {
    return links_.find_link(id) != nullptr && links_.get_feedback(id).is_lossy;
  }
  [[nodiscard]] EndpointStatus get_status(TimePoint now) const;
  [[nodiscard]] Result<void> validate_peer_name(std::string_view name) const override;
  /// Returns the connection to `peer`, creating it if necessary.
  [[nodiscard]] Result<Connection*> ensure_connection(std::string_view peer);

  /// Precondition: `id` and `config` are valid.
  void add_link(LinkId id, const LinkConfig& config, TimePoint now) override;
  void remove_link(LinkId id, TimePoint now) override;
  void handle_datagram(const Route& route, MutableByteView datagram, TimePoint arrival_time,
                       TimePoint now) {
    input_clock_.begin_datagram(arrival_time, now);
    if (const auto delivery = gateway_.handle_datagram(route, datagram, now)) {
      dispatcher_.handle_datagram(delivery->route, delivery->datagram, now);
    }
    input_clock_.end_datagram();
  }

  void handle_clock_discontinuity(TimePoint now);
  /// Tells the relays and the gateway's clients that the device stops.
  void announce_stop(TimePoint now) {
    directory_.withdraw_certificate();
    gateway_.stop_forwarding(now);
  }
  void advance(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] std::optional<Event> poll_event();

 private:
  Result<void> retain_peer(std::string_view peer, bool is_retry, TimePoint now) override;
  void release_peer(DeviceId peer, TimePoint now) override;
  [[nodiscard]] LinkLoad get_link_load() const override {
    return {connections_.has_calls(), links_.get_max_backlog()};
  }
  [[nodiscard]] bool needs_path(DeviceId peer, TimePoint now) const override;
  void handle_certificate(const Certificate& certificate, const std::optional<Route>& route,
                          TimePoint now) override;

  /// Returns whether the directory client had any event.
  bool process_directory_events(TimePoint now);
  [[nodiscard]] TimePoint find_earliest_timeout() const;
  void process_candidate_change(TimePoint now);
  void advance_connections(TimePoint now);
  void close_revoked_connections(TimePoint now);
  template <typename Function>
  void update_connection(DeviceId peer, const Function& update);
  template <typename Function>
  void update_connections(const Function& update);

  Tuning tuning_;
  InjectedDefects defects_;
  HandshakeKeys keys_;
  DropCounters drops_;
  std::string peer_version_error_;
  EventQueue events_;
  EventQueue call_events_;  ///< They reach `events_` through `groups_`.
  CrewGateway gateway_;
  InputClock input_clock_;
  CoreContext core_context_;
  LocalLinks links_;
  DirectoryClient directory_;
  CandidatePublisher publisher_;
  PeerDirectory peers_;
  HandshakePacer pacer_{links_};
  ConnectionTable connections_;
  TransferManager transfers_;
  ConnectionContext context_{core_context_, keys_,        pacer_, peers_,   connections_,
                             transfers_,    call_events_, drops_, gateway_, peer_version_error_};
  DatagramDispatcher dispatcher_{context_};
  GroupTable groups_;
  bool has_link_change_ = false;
  bool has_sessions_ = false;
  std::size_t connection_count_ = 0;
};

}  // namespace roamlink
