#include "endpoint/device.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>

#include "base/automatic_address.h"
#include "base/overloaded.h"
#include "base/random.h"

namespace roamlink {
namespace {

/// Returns whether the paths of at least one address family survive the change.
bool keeps_paths(const LinkConfig& before, const LinkConfig& after) {
  const auto is_kept = [&](const SocketAddress& address) {
    return std::ranges::count(after.addresses, address) > 0 &&
           (after.is_relay_only || !is_wildcard_address(address)) && !is_automatic_address(address);
  };
  return before.kind == after.kind &&
         (before.addresses == after.addresses || std::ranges::any_of(before.addresses, is_kept));
}

}  // namespace

Device::Device(const std::shared_ptr<const DeviceIdentity>& identity,
               const EndpointEnvironment& environment, const EndpointSettings& settings,
               TimePoint now)
    : tuning_(settings.tuning),
      defects_(settings.defects != nullptr ? *settings.defects : InjectedDefects{}),
      keys_(identity, generate_random<InstanceId>(environment.random),
            settings.keeps_existing_record),
      gateway_({*identity, settings.gateway, environment.sink, environment.random, drops_,
                directory_, links_, *this},
               now),
      core_context_{identity->device_id, tuning_,    defects_, environment.random,
                    input_clock_,        directory_, links_},
      links_(core_context_, {.routed = gateway_, .physical = environment.sink}),
      directory_(identity, links_.get_sink(), environment.random, environment.cache, defects_,
                 drops_, now),
      publisher_(directory_, links_, environment.random),
      peers_(*identity, directory_, environment.cache, events_),
      connections_(environment.random),
      transfers_(settings.transfer, tuning_, *this, environment.transfer_storage,
                 environment.random, now),
      groups_(context_, events_, environment.cache, settings) {
  directory_.set_start_time(settings.start_time);
  if (settings.keeps_existing_record) directory_.keep_existing_record();
  transfers_.handle_revocations([this](DeviceId peer) { return peers_.is_revoked(peer); });
}

template <typename Function>
void Device::update_connection(DeviceId peer, const Function& update) {
  if (Connection* connection = connections_.find_by_peer(peer)) {
    update(*connection);
    connections_.request_advance(*connection);
  }
}

template <typename Function>
void Device::update_connections(const Function& update) {
  for (Connection* connection : connections_.list_connections()) {
    update(*connection);
    connections_.request_advance(*connection);
  }
}

Result<void> Device::validate_peer_name(std::string_view name) const {
  if (name == keys_.get_identity().certificate.name) {
    return make_error(
        ErrorCode::kInvalidArgument,
        fmt::format("peer {:?} is this device; name another device of the fleet", name));
  }
  return validate_device_name(name);
}

Result<Connection*> Device::ensure_connection(std::string_view peer) {
  return validate_peer_name(peer).and_then(
      [&] { return connections_.ensure_connection(context_, peer); });
}

Result<void> Device::retain_peer(std::string_view peer, bool is_retry, TimePoint /*now*/) {
  return ensure_connection(peer).map(
      [is_retry](Connection* connection) { connection->set_retained(true, is_retry); });
}

void Device::release_peer(DeviceId peer, TimePoint /*now*/) {
  update_connection(peer, [](Connection& connection) { connection.set_retained(false); });
}

bool Device::needs_path(DeviceId peer, TimePoint now) const {
  const Connection* connection = connections_.find_by_peer(peer);
  return connection != nullptr && connection->needs_path(now);
}

void Device::handle_certificate(const Certificate& certificate, const std::optional<Route>& route,
                                TimePoint now) {
  update_connection(compute_device_id(certificate.name), [&](Connection& connection) {
    connection.handle_certificate(certificate, now);
    if (route) connection.record_local_route(*route, now);
  });
}

void Device::add_link(LinkId id, const LinkConfig& config, TimePoint now) {
  assert(to_underlying(id) < kMaxLinkCount && !config.addresses.empty());
  const LocalLink* link = links_.find_link(id);
  if (link != nullptr && keeps_paths(link->config, config)) {
    has_link_change_ |= link->config.addresses != config.addresses;
    links_.update_link(id, config, now);
    for (Connection* connection : connections_.list_connections())
      connection->handle_link_update(id, now);
    connections_.schedule_advances(now);
    return;
  }
  if (link != nullptr) remove_link(id, now);
  links_.add_link(id, config, has_sessions_, now);
  has_link_change_ = true;
}

void Device::remove_link(LinkId id, TimePoint now) {
  if (links_.find_link(id) == nullptr) return;
  for (Connection* connection : connections_.list_connections()) {
    if (Channel* channel = connection->get_channel()) channel->handle_link_removal(id);
  }
  connections_.schedule_advances(now);
  links_.remove_link(id, now);
}

void Device::handle_clock_discontinuity(TimePoint now) {
  input_clock_.record_discontinuity(now);
  directory_.handle_clock_discontinuity(now);
  update_connections([now](Connection& connection) { connection.handle_clock_discontinuity(now); });
}

void Device::close_revoked_connections(TimePoint now) {
  update_connections([&](Connection& connection) {
    const std::optional<std::uint32_t> serial = connection.get_peer_serial();
    if (serial && peers_.is_revoked(connection.get_peer(), *serial)) {
      connection.handle_revocation(now);
    }
  });
  transfers_.handle_revocations([this](DeviceId peer) { return peers_.is_revoked(peer); });
}

bool Device::process_directory_events(TimePoint now) {
  using namespace directory_event;  // NOLINT(google-build-using-namespace)
  const Overloaded visitor{
      [&](const ReachabilityChanged&) {
        links_.handle_reachability_change();
        gateway_.request_review();
      },
      [&](const RecordAcknowledged& event) {
        publisher_.handle_acknowledgement();
        events_.emplace_back(RegisteredEvent{event.version});
      },
      [&](const LookupCompleted& event) {
        peers_.handle_lookup(event);
        update_connection(event.peer, [&](Connection& connection) {
          connection.handle_record(event.record, now);
        });
      },
      [&](const CertificateFound& event) {
        gateway_.handle_beacon(event, now);
        if (event.local_route) {
          peers_.record_neighbor({compute_device_id(event.certificate.name), event.certificate,
                                  *event.local_route, now});
        }
        handle_certificate(event.certificate, event.local_route, now);
        if (!event.is_bound) return;
        update_connection(compute_device_id(event.certificate.name), [&](Connection& connection) {
          connection.record_peer_binding(event.relay, now);
        });
      },
      [&](const PoolMapConfirmed&) {
        for (Connection* connection : connections_.list_connections()) {
          if (connection->awaits_pool_map()) connections_.request_advance(*connection);
        }
      },
      [&](const DeviceRevoked&) {
        update_connections([](Connection&) {});
        groups_.close_revoked_groups(now);
      },
      [&](const PoolMapChanged&) {
        close_revoked_connections(now);
        update_connections([](Connection& connection) { connection.handle_pool_map_change(); });
        groups_.close_revoked_groups(now);
        gateway_.request_review();
      }};
  bool has_event = false;
  while (const std::optional<DirectoryEvent> event = directory_.poll_event()) {
    std::visit(visitor, *event);
    has_event = true;
  }
  return has_event;
}

void Device::process_candidate_change(TimePoint now) {
  const CandidateChange change = links_.advance(connections_.has_calls(), now);
  const bool has_link_change = std::exchange(has_link_change_, false);
  if (change == CandidateChange::kNone) return;
  gateway_.request_review();
  publisher_.handle_candidate_change(has_link_change || change == CandidateChange::kReachability,
                                     now);
  for (Connection* connection : connections_.list_connections())
    connection->handle_candidate_change(change, now);
  connections_.schedule_advances(now);
}

void Device::advance_connections(TimePoint now) {
  groups_.advance(now);
  connections_.advance(input_clock_.get_time(now), now);
  pacer_.advance(now);
  if (!peer_version_error_.empty()) {
    // The error quotes the name of its peer, and a channel shows that the peer was upgraded.
    const std::string_view name =
        std::string_view(peer_version_error_).substr(peer_version_error_.find('\'') + 1);
    const Connection* connection =
        connections_.find_by_peer(compute_device_id(name.substr(0, name.find('\''))));
    if (connection != nullptr && connection->get_channel() != nullptr) peer_version_error_.clear();
  }
  links_.flush_packets(now);
  groups_.advance(now);
}

void Device::advance(TimePoint now) {
  input_clock_.begin_advance(now);
  directory_.advance(now);
  dispatcher_.advance(now);
  process_directory_events(now);
  do {
    gateway_.advance(now);
    process_candidate_change(now);
    advance_connections(now);
    publisher_.advance(now);
    transfers_.advance(now);
    if (std::exchange(has_sessions_, connections_.has_sessions()) != connections_.has_sessions()) {
      directory_.set_has_sessions(has_sessions_, now);
    }
    gateway_.set_demand({has_sessions_, connections_.has_transfers(), connections_.has_calls(),
                         connections_.has_late_calls(), connections_.has_timely_calls()});
    if (std::exchange(connection_count_, connections_.get_count()) != connections_.get_count()) {
      links_.set_connection_count(connection_count_, now);
    }
    if (connections_.has_requests()) advance_connections(now);
  } while (process_directory_events(now));
  input_clock_.end_advance(find_earliest_timeout(), now);
}

TimePoint Device::get_next_timeout() const {
  return input_clock_.defer_timeout(find_earliest_timeout());
}

TimePoint Device::find_earliest_timeout() const {
  return std::min({directory_.get_next_timeout(), dispatcher_.get_next_timeout(),
                   links_.get_next_timeout(), connections_.get_next_timeout(),
                   publisher_.get_next_timeout(), transfers_.get_next_timeout(),
                   gateway_.get_next_timeout(), groups_.get_next_timeout(),
                   pacer_.get_next_timeout(), connections_.has_requests() ? kDistantPast : kNever});
}

std::optional<Event> Device::poll_event() {
  if (events_.empty()) return transfers_.poll_event();
  std::optional<Event> event = std::move(events_.front());
  events_.pop_front();
  if (const auto* ready = std::get_if<FrameReadyEvent>(&*event)) {
    if (const auto open = connections_.find_call(ready->call)) open->call.has_frame_event = false;
    if (GroupSession* group = groups_.find_group(ready->call)) group->clear_frame_event();
  }
  return event;
}

EndpointStatus Device::get_status(TimePoint now) const {
  EndpointStatus status{.name = keys_.get_identity().certificate.name,
                        .dropped_datagrams = drops_,
                        .pool_error = std::string(get_pool_error()),
                        .peer_version_error = peer_version_error_};
  for (const LocalLink* link : links_.get_links()) {
    status.links.push_back(
        {.id = link->get_id(),
         .config = link->config,
         .is_responsive = !link->is_silent(),
         .has_symmetric_nat = directory_.get_reachability(link->get_id()).has_symmetric_nat,
         .server_rtt = directory_.get_reachability(link->get_id()).server_rtt,
         .returned_probe_size = dispatcher_.get_mtu_prober().get_returned_size(link->get_id()),
         .candidates = list_candidates(link->candidates, directory_.get_pool_map()),
         .returned_probe_count = dispatcher_.get_mtu_prober().get_returned_count(link->get_id())});
  }
  std::ranges::sort(status.links, {}, &LinkStatus::id);
  for (const Connection* connection : connections_.list_connections()) {
    if (connection->is_in_use()) status.peers.push_back(connection->get_status(now));
  }
  return status;
}

}  // namespace roamlink
