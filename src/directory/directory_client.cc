#include "directory/directory_client.h"

#include <algorithm>

#include "base/overloaded.h"
#include "directory/beacon_client.h"
#include "directory/burst_timer.h"
#include "directory/neighbor_map_exchange.h"
#include "directory/registry_client.h"
#include "directory/relay_client.h"
#include "wire/datagram_type.h"

namespace roamlink {

class DirectoryClient::Implementation {
 public:
  Implementation(const std::shared_ptr<const DeviceIdentity>& identity, DatagramSink& sink,
                 RandomSource& random, StateCache& cache, const InjectedDefects& defects,
                 DropCounters& drop_counters, TimePoint now)
      : registry_(identity, sink, random, cache, defects, drop_counters, now),
        context_(identity, sink, random, cache, drop_counters,
                 [this]() -> const PoolMap& { return registry_.get_pool_map(); }),
        relays_(context_),
        beacons_(context_),
        map_exchange_(context_),
        burst_timer_(random, now) {
    if (const PoolKeys* keys = registry_.get_pool_keys()) relays_.set_pool_keys(*keys, now);
    finish_input(now);
  }

  bool handle_datagram(const Route& route, MutableByteView datagram, TimePoint now) {
    bool is_from_relay = false;
    switch (datagram.empty() ? DatagramProtocol::kStun : classify_datagram(datagram.front())) {
      case DatagramProtocol::kRegistry:
        registry_.handle_datagram(route, datagram, now);
        // The link may have returned while its bindings back off.
        if (!relays_.has_answering_relay(route.link)) relays_.handle_link_return(route.link, now);
        break;
      case DatagramProtocol::kRelay:
        is_from_relay = relays_.handle_datagram(route, datagram, now);
        report_link_health(route.link, now);
        burst_timer_.set_idle_limit(relays_.get_keepalive_interval());
        if (relays_.poll_epoch_decrease()) registry_.forget_reported_epochs();
        registry_.handle_pool_epoch(relays_.poll_reported_epoch(), now);
        if (relays_.poll_quorum_restart()) handle_quorum_restart(now);
        break;
      case DatagramProtocol::kLocal:
        handle_local_datagram(route, datagram, now);
        break;
      default:
        ++context_.get_drop_counters().malformed_count;
    }
    finish_input(now);
    return is_from_relay;
  }

  void handle_quorum_restart(TimePoint now) {
    if (!burst_timer_.has_sessions()) return registry_.repeat_update(now);
    // The links are busy restoring bindings and routes, and the record is rarely lost. It waits as
    // long as that of an idle device, which learns of the restart at its next keepalive.
    record_repeat_time_ = std::min(record_repeat_time_, now + BurstTimer::kMinIdleInterval);
  }

  void handle_neighbor_maps(const Route& route, const Beacon& beacon, TimePoint now) {
    // A map of a lower epoch usually precedes the own. If it does not, the neighbor finds that out,
    // and then announces both.
    if (!beacon.other_map_fingerprints.empty() ||
        beacon.pool_map_epoch == context_.get_pool_map().get_epoch()) {
      std::vector<std::uint64_t> fingerprints = beacon.other_map_fingerprints;
      fingerprints.insert(fingerprints.begin(), beacon.map_fingerprint);
      std::erase_if(fingerprints,
                    [&](std::uint64_t each) { return !registry_.is_unknown_map(each); });
      map_exchange_.handle_unknown_maps(route, std::move(fingerprints), now);
    }
    map_exchange_.handle_neighbor_epoch(route, beacon.pool_map_epoch, now);
  }

  void handle_local_datagram(const Route& route, ByteView datagram, TimePoint now) {
    const std::optional<LocalMessage> message = context_.open_local_message(datagram);
    if (!message) return;
    std::visit(
        Overloaded{[&](const Beacon& beacon) {
                     // A device that trusts no peer may need a neighbor's map to find the pool.
                     if (beacons_.handle_beacon(route, beacon, now) ||
                         (context_.get_pool_map().has_lost_revocations() &&
                          beacon.wire_version == kWireVersion)) {
                       handle_neighbor_maps(route, beacon, now);
                     }
                   },
                   [&](const PoolMapRequest& request) {
                     map_exchange_.handle_request(route, request, now);
                   },
                   [&](const PoolMapResponse& response) {
                     if (const auto encoded = map_exchange_.handle_response(route, response, now)) {
                       registry_.adopt_pool_map(*encoded, now);
                     }
                   }},
        *message);
  }

  void advance(TimePoint now) {
    if (now < next_timeout_) return;
    if (now >= relays_.get_next_timeout()) {
      relays_.advance(now);
      for (std::size_t index = 0; index < kMaxLinkCount; ++index) {
        report_link_health(static_cast<LinkId>(index), now);
      }
    }
    if (burst_timer_.poll_burst(now)) {
      relays_.send_burst(now);
      beacons_.send_burst(now);
      if (now >= record_repeat_time_) {
        record_repeat_time_ = kNever;
        registry_.repeat_update(now);
      }
    }
    beacons_.advance(now);
    map_exchange_.advance(now);
    registry_.advance(now);
    finish_input(now);
  }

  void report_link_health(LinkId link, TimePoint now) {
    const LinkReachability& reachability = relays_.get_reachability(link);
    if (reachability.server_rtt) {
      registry_.set_link_health(link, reachability.server_rtt, reachability.is_responsive, now);
    }
  }

  /// Routes the registry client's events and updates the timeout. Follows every change of state.
  void finish_input(TimePoint now) {
    while (std::optional<RegistryEvent> event = registry_.poll_event()) {
      std::visit(Overloaded{[&](registry_event::PoolKeysAcquired) {
                              relays_.set_pool_keys(*registry_.get_pool_keys(), now);
                            },
                            [&](directory_event::PoolMapChanged changed) {
                              relays_.handle_pool_map_change(now);
                              beacons_.announce_pool_map(now);
                              context_.raise_event(changed);
                            },
                            [&](auto other) { context_.raise_event(std::move(other)); }},
                 std::move(*event));
    }
    next_timeout_ = std::min({registry_.get_next_timeout(), relays_.get_next_timeout(),
                              beacons_.get_next_timeout(), map_exchange_.get_next_timeout(),
                              burst_timer_.get_next_timeout()});
    next_timeout_ = std::max(next_timeout_, now);
  }

 private:
  friend class DirectoryClient;

  RegistryClient registry_;
  DirectoryContext context_;
  RelayClient relays_;
  BeaconClient beacons_;
  NeighborMapExchange map_exchange_;
  BurstTimer burst_timer_;
  TimePoint record_repeat_time_ = kNever;
  TimePoint next_timeout_ = kNever;
};

DirectoryClient::DirectoryClient(const std::shared_ptr<const DeviceIdentity>& identity,
                                 DatagramSink& sink, RandomSource& random, StateCache& cache,
                                 const InjectedDefects& defects, DropCounters& drop_counters,
                                 TimePoint now)
    : implementation_(std::make_unique<Implementation>(identity, sink, random, cache, defects,
                                                       drop_counters, now)) {}

DirectoryClient::~DirectoryClient() = default;

void DirectoryClient::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  if (link == kCrewLinkId) return;  // It carries neither multicast nor datagrams to servers.
  implementation_->relays_.add_link(link, config, now);
  implementation_->registry_.add_link(link, config, now);
  implementation_->beacons_.add_link(link, config, now);
  implementation_->finish_input(now);
}

void DirectoryClient::remove_link(LinkId link, TimePoint now) {
  implementation_->relays_.remove_link(link);
  implementation_->registry_.remove_link(link);
  implementation_->beacons_.remove_link(link);
  implementation_->finish_input(now);
}

void DirectoryClient::set_link_rank(LinkId link, std::uint8_t rank) {
  implementation_->relays_.set_link_rank(link, rank);
}

void DirectoryClient::set_link_queue_delay(LinkId link, Duration queue_delay) {
  implementation_->relays_.set_link_queue_delay(link, queue_delay);
  implementation_->registry_.set_link_queue_delay(link, queue_delay);
}

void DirectoryClient::set_has_sessions(bool has_sessions, TimePoint now) {
  implementation_->burst_timer_.set_has_sessions(has_sessions);
  implementation_->finish_input(now);
}

void DirectoryClient::refresh_bindings(LinkId link, TimePoint now) {
  implementation_->relays_.refresh_bindings(link, now);
  implementation_->finish_input(now);
}

void DirectoryClient::poll_relay(LinkId link, TimePoint now) {
  implementation_->relays_.poll_relay(link, now);
}

void DirectoryClient::record_flow_report(LinkId link, TimePoint send_time) {
  implementation_->relays_.record_flow_report(link, send_time);
}

void DirectoryClient::record_flow_timeout(LinkId link, TimePoint send_time, TimePoint now) {
  implementation_->relays_.record_flow_timeout(link, send_time);
  implementation_->finish_input(now);
}

void DirectoryClient::handle_clock_discontinuity(TimePoint now) {
  implementation_->relays_.handle_clock_discontinuity(now);
  // An idle device resumes often, and its next burst is early enough.
  if (!implementation_->burst_timer_.has_sessions()) return;
  implementation_->relays_.refresh_all_bindings(now);
  implementation_->finish_input(now);
}

DeviceClock& DirectoryClient::get_clock() const { return implementation_->context_.get_clock(); }

const LinkReachability& DirectoryClient::get_reachability(LinkId link) const {
  return implementation_->relays_.get_reachability(link);
}

void DirectoryClient::add_route(ConnectionId connection, RouteSecret secret, TimePoint now) {
  implementation_->relays_.add_route(connection, secret, now);
  implementation_->finish_input(now);
}

void DirectoryClient::remove_route(ConnectionId connection) {
  implementation_->relays_.remove_route(connection);
}

void DirectoryClient::record_route_use(ConnectionId connection, TimePoint now) {
  implementation_->relays_.record_route_use(connection, now);
}

void DirectoryClient::publish_record(ByteView content, bool has_path, TimePoint now) {
  implementation_->registry_.publish_record(content, has_path, now);
  implementation_->finish_input(now);
}

void DirectoryClient::keep_existing_record() {
  implementation_->registry_.keep_existing_record();
  implementation_->relays_.keep_existing_certificate();
}

void DirectoryClient::set_start_time(std::chrono::system_clock::time_point time) {
  implementation_->registry_.set_start_time(time);
}

void DirectoryClient::start_lookup(DeviceId peer, TimePoint now, bool is_background) {
  implementation_->registry_.start_lookup(peer, now, is_background);
  implementation_->finish_input(now);
}

void DirectoryClient::request_certificate(DeviceId peer, bool uses_gateways, TimePoint now) {
  implementation_->relays_.request_certificate(peer, uses_gateways);
  query_local_links(peer, now);
}

void DirectoryClient::withdraw_certificate() { implementation_->relays_.withdraw_certificate(); }

void DirectoryClient::announce_device(TimePoint now) {
  implementation_->beacons_.announce_device(now);
  implementation_->finish_input(now);
}

void DirectoryClient::query_local_links(DeviceId peer, TimePoint now) {
  implementation_->beacons_.send_query(peer, now);
}

void DirectoryClient::send_version_1_query(DeviceId peer, TimePoint now) {
  implementation_->beacons_.send_version_1_query(peer, now);
}

std::optional<std::uint8_t> DirectoryClient::find_outdated_version(DeviceId peer,
                                                                   TimePoint min_time) const {
  return implementation_->beacons_.find_outdated_version(peer, min_time);
}

void DirectoryClient::solicit_member(DeviceId peer, TimePoint now) {
  implementation_->beacons_.solicit_member(peer, now);
}

void DirectoryClient::solicit_uplinks(std::uint8_t attempt, TimePoint now) {
  implementation_->beacons_.solicit_uplinks(attempt, now);
}

void DirectoryClient::set_offered_uplinks(LinkId link, const UplinkOffers& uplinks, TimePoint now) {
  implementation_->beacons_.set_offered_uplinks(link, uplinks, now);
  implementation_->finish_input(now);
}

std::optional<Certificate> DirectoryClient::verify_device_certificate(ByteView encoded) {
  return implementation_->context_.verify_device_certificate(encoded);
}

bool DirectoryClient::forward_packet(LinkId link, ServerId server, const ForwardRequest& request) {
  return implementation_->relays_.forward_packet(link, server, request);
}

void DirectoryClient::send_fan_out(LinkId link, const FanOutRequest& request) {
  implementation_->relays_.send_fan_out(link, request);
}

bool DirectoryClient::send_to_device(LinkId link, DeviceId peer, std::size_t home_index,
                                     TrafficClass traffic_class, ByteView packet,
                                     TimePoint /*now*/) {
  return implementation_->relays_.send_to_device(link, peer, home_index, traffic_class, packet);
}

std::optional<ServerId> DirectoryClient::find_relay(const SocketAddress& address) const {
  return get_pool_map().find_relay(address);
}

std::optional<SocketAddress> DirectoryClient::find_relay_address(LinkId link,
                                                                 ServerId server) const {
  return implementation_->relays_.find_relay_address(link, server);
}

TimePoint DirectoryClient::get_proof_time(ServerId server) const {
  return implementation_->relays_.get_proof_time(server);
}

const SymmetricKey* DirectoryClient::find_hop_key(ServerId server) const {
  return implementation_->relays_.find_hop_key(server);
}

void DirectoryClient::send_link_report(LinkId link, LinkId sending_link, ServerId server,
                                       const LinkReport& report) {
  implementation_->relays_.send_link_report(link, sending_link, server, report);
}

const SymmetricKey* DirectoryClient::find_forwarding_key() const {
  const PoolKeys* keys = implementation_->registry_.get_pool_keys();
  return keys != nullptr ? &keys->forwarding_key : nullptr;
}

std::uint32_t DirectoryClient::get_serial() const {
  return implementation_->context_.get_identity().certificate.serial;
}

const PoolMap& DirectoryClient::get_pool_map() const {
  return implementation_->registry_.get_pool_map();
}

PoolMapStatus DirectoryClient::get_pool_map_status() const {
  return implementation_->relays_.get_pool_map_status();
}

void DirectoryClient::request_pool_map_confirmation(TimePoint now) {
  implementation_->relays_.request_pool_map_confirmation(now);
  implementation_->finish_input(now);
}

bool DirectoryClient::is_revoked() const { return implementation_->registry_.is_revoked(); }

std::string_view DirectoryClient::get_pool_error() const {
  return implementation_->registry_.get_pool_error();
}

bool DirectoryClient::handle_datagram(const Route& route, MutableByteView datagram, TimePoint now) {
  return implementation_->handle_datagram(route, datagram, now);
}

void DirectoryClient::advance(TimePoint now) { implementation_->advance(now); }

TimePoint DirectoryClient::get_next_timeout() const { return implementation_->next_timeout_; }

std::optional<DirectoryEvent> DirectoryClient::poll_event() {
  return implementation_->context_.poll_event();
}

}  // namespace roamlink
