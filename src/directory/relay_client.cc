#include "directory/relay_client.h"

#include <algorithm>

#include "base/overloaded.h"
#include "base/random.h"
#include "crypto/hop_authentication.h"
#include "crypto/relay_authentication.h"

namespace roamlink {
namespace {

// Two of the three home servers, so that one dead server or one lost datagram costs no retry.
constexpr std::size_t kCertificateServerCount = 2;
constexpr std::size_t kCertificatePaddingSize =
    kMaxCertificateSize - sizeof(DeviceId) - sizeof(std::uint32_t);
constexpr Duration kConfirmationRequestLifetime = 1s;

static_assert(kRelayHeaderSize == 1 + kBindingIdSize + sizeof(std::uint32_t) + kRelayTagSize);

constexpr std::size_t kMaxProofRequestCookieCount = 1024;

}  // namespace

RelayClient::RelayClient(DirectoryContext& context)
    : context_(context),
      proof_request_cookies_(context.get_cache(), "proof-request-cookies",
                             kMaxProofRequestCookieCount) {
  pool_.next_sequence = generate_random<std::uint16_t>(context.get_random());
  handle_pool_map_change(kDistantPast);
}

void RelayClient::set_pool_keys(const PoolKeys& keys, TimePoint now) {
  pool_.keys = keys;
  handle_pool_map_change(now);
}

void RelayClient::handle_pool_map_change(TimePoint now) {
  const DeviceId device = context_.get_identity().device_id;
  const HomeServers homes = context_.get_pool_map().get_home_servers(device);
  // Sessions move during a membership change, while the map still has the former homes.
  const HomeServers next_homes = context_.get_pool_map().get_next_home_servers(device);
  HomeServers servers = next_homes;
  std::ranges::copy_if(homes, std::back_inserter(servers),
                       [&](ServerId home) { return std::ranges::count(next_homes, home) == 0; });
  std::vector<HomeRelay> relays;
  for (const ServerId server : servers) {
    HomeRelay* known = pool_.find_relay(server);
    relays.push_back(known != nullptr ? std::move(*known)
                                      : HomeRelay{{server}, RouteRegistration(routes_)});
    relays.back().is_departing = std::ranges::count(next_homes, server) == 0;
    relays.back().is_arriving = std::ranges::count(homes, server) == 0;
  }
  pool_.relays = std::move(relays);
  for (const auto& link : links_) {
    if (link) link->handle_pool_change(now);
  }
  register_routes(now);
}

void RelayClient::add_route(ConnectionId connection, RouteSecret secret, TimePoint now) {
  routes_[connection] = secret;
  route_use_times_[connection] = now;
  for (HomeRelay& relay : pool_.relays) relay.routes.record_change(connection);
  register_routes(now);
}

void RelayClient::remove_route(ConnectionId connection) {
  if (routes_.erase(connection) == 0) return;
  route_use_times_.erase(connection);
  for (HomeRelay& relay : pool_.relays) relay.routes.record_change(connection);
}

void RelayClient::record_route_use(ConnectionId connection, TimePoint now) {
  const auto entry = route_use_times_.find(connection);
  if (entry != route_use_times_.end()) entry->second = now;
}

void RelayClient::register_routes(TimePoint now) {
  for (HomeRelay& relay : pool_.relays) {
    if (!pool_.keys || !relay.routes.is_update_due() ||
        !relay.routes.start_update(pool_.keys->binding_key, context_.get_random(),
                                   route_use_times_)) {
      continue;
    }
    for (const auto& link : links_) {
      if (link) link->prove_routes(relay.binding.server, now);
    }
  }
}

void RelayClient::add_link(LinkId link, const LinkConfig& config, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) {
    bindings->set_config(config, now);
  } else {
    links_.at(to_underlying(link)) =
        std::make_unique<LinkBindings>(link, config, context_, pool_, now);
  }
}

void RelayClient::remove_link(LinkId link) { links_.at(to_underlying(link)).reset(); }

bool RelayClient::poll_epoch_decrease() {
  bool has_decreased = false;
  for (HomeRelay& relay : pool_.relays)
    has_decreased |= std::exchange(relay.has_epoch_decreased, false);
  return has_decreased;
}

bool RelayClient::poll_quorum_restart() {
  const auto restart_count = std::ranges::count_if(pool_.relays, &HomeRelay::may_have_restarted);
  if (2 * restart_count <= std::ssize(pool_.relays)) return false;
  for (HomeRelay& relay : pool_.relays) relay.may_have_restarted = false;
  return true;
}

void RelayClient::send_burst(TimePoint now) {
  proof_request_cookies_.store_values_within_budget(now);
  for (HomeRelay& relay : pool_.relays) {
    if (pool_.keys)
      relay.routes.start_update(pool_.keys->binding_key, context_.get_random(), route_use_times_);
  }
  for (const auto& link : links_) {
    if (link) link->send_burst(now);
  }
}

Duration RelayClient::get_keepalive_interval() const {
  Duration interval = Duration::max();
  for (const auto& link : links_) {
    if (link) interval = std::min(interval, link->get_keepalive_interval());
  }
  return interval;
}

void RelayClient::refresh_bindings(LinkId link, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) bindings->refresh_bindings(now);
}

void RelayClient::handle_link_return(LinkId link, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) bindings->handle_link_return(now);
}

void RelayClient::poll_relay(LinkId link, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) bindings->poll_relay(now);
}

void RelayClient::record_flow_report(LinkId link, TimePoint send_time) {
  if (LinkBindings* bindings = find_link(link)) bindings->record_flow_report(send_time);
}

void RelayClient::record_flow_timeout(LinkId link, TimePoint send_time) {
  if (LinkBindings* bindings = find_link(link)) bindings->expect_answer(send_time);
}

PoolMapStatus RelayClient::get_pool_map_status() const {
  PoolMapStatus status;
  for (const HomeRelay& relay : pool_.relays) {
    status.is_outdated |= relay.epoch > context_.get_pool_map().get_epoch();
    const auto later_count = std::ranges::count_if(
        pool_.relays, [&](const HomeRelay& other) { return other.epoch_time >= relay.epoch_time; });
    if (2 * later_count > std::ssize(pool_.relays) && relay.epoch_time >= discontinuity_time_)
      status.confirmation_time = std::max(status.confirmation_time, relay.epoch_time);
  }
  return status;
}

void RelayClient::request_pool_map_confirmation(TimePoint now) {
  confirmation_request_end_ = now + kConfirmationRequestLifetime;
  if (!get_pool_map_status().is_outdated) refresh_all_bindings(now);
}

void RelayClient::handle_clock_discontinuity(TimePoint now) {
  discontinuity_time_ = now;
  context_.get_clock().handle_discontinuity(now);
}

void RelayClient::refresh_all_bindings(TimePoint now) {
  for (const auto& bindings : links_) {
    if (bindings) bindings->refresh_bindings(now);
  }
}

const LinkReachability& RelayClient::get_reachability(LinkId link) const {
  static const LinkReachability kUnknown;
  const LinkBindings* bindings = find_link(link);
  return bindings != nullptr ? bindings->get_reachability() : kUnknown;
}

bool RelayClient::has_answering_relay(LinkId link) const {
  const LinkBindings* bindings = find_link(link);
  return bindings != nullptr && bindings->has_answering_relay();
}

void RelayClient::request_certificate(DeviceId peer, bool uses_gateways) {
  const HomeServers servers = context_.get_pool_map().get_home_servers(peer);
  const CertificateRequest request{peer, context_.get_identity().certificate.serial,
                                   kCertificatePaddingSize};
  absl::InlinedVector<LinkId, 4> links;
  for (std::size_t link_index = 0; link_index < kMaxLinkCount; ++link_index) {
    const auto link = static_cast<LinkId>(link_index);
    const LinkReachability& reachability = get_reachability(link);
    if (reachability.bindings.empty()) continue;  // The link has no route to the pool.
    if (!is_gateway_link(link) || uses_gateways) links.push_back(link);
  }
  // Each link starts at another server, so two links reach two with one request each.
  const std::size_t server_count = links.size() > 1 ? 1 : kCertificateServerCount;
  std::size_t first_index = certificate_request_count_++;
  for (const LinkId link : links) {
    for (std::size_t count = 0; count < std::min(server_count, servers.size()); ++count) {
      send_message(link, servers[(first_index + count) % servers.size()],
                   TrafficClass::kRegistration, request);
    }
    ++first_index;
  }
}

void RelayClient::withdraw_certificate() {
  for (const auto& link : links_) {
    if (link) link->withdraw_certificate();
  }
}

bool RelayClient::forward_packet(LinkId link, ServerId server, ForwardRequest request) {
  request.sender_serial = context_.get_identity().certificate.serial;
  return send_message(link, server, request.traffic_class, request);
}

void RelayClient::send_fan_out(LinkId link, FanOutRequest request) {
  request.sender_serial = context_.get_identity().certificate.serial;
  send_message(link, request.relay,
               request.body.empty() ? TrafficClass::kCheck : TrafficClass::kVoice, request);
}

bool RelayClient::send_to_device(LinkId link, DeviceId peer, std::size_t home_index,
                                 TrafficClass traffic_class, ByteView packet) {
  const HomeServers servers = context_.get_pool_map().get_home_servers(peer);
  return !servers.empty() &&
         forward_packet(link, servers[home_index % servers.size()],
                        {.traffic_class = traffic_class, .destination = peer, .packet = packet});
}

bool RelayClient::send_message(LinkId link, ServerId server, TrafficClass traffic_class,
                               const RelayMessage& message) {
  const std::optional<SocketAddress> relay = find_relay_address(link, server);
  if (!relay || !pool_.keys) return false;
  DatagramBuffer buffer;
  const ByteView datagram = seal_relay_message(message, pool_.keys->forwarding_key, buffer);
  if (datagram.empty()) return false;
  context_.get_sink().send_datagram({link, *relay}, traffic_class, datagram);
  return true;
}

std::optional<SocketAddress> RelayClient::find_relay_address(LinkId link, ServerId server) const {
  const LinkBindings* bindings = find_link(link);
  return bindings != nullptr ? bindings->find_relay_address(server) : std::nullopt;
}

const SymmetricKey* RelayClient::find_hop_key(ServerId server) {
  const HomeRelay* relay = pool_.find_relay(server);
  return relay != nullptr ? relay->routes.find_hop_key() : nullptr;
}

void RelayClient::send_link_report(LinkId link, LinkId sending_link, ServerId server,
                                   LinkReport report) {
  const SymmetricKey* key = find_hop_key(server);
  LinkBindings* bindings = find_link(sending_link);
  if (key == nullptr || bindings == nullptr) return;
  const std::optional<SocketAddress> relay = bindings->find_binding_address(server);
  if (!relay) return;
  report.binding = make_binding_id(context_.get_identity().device_id, link);
  report.bind_sequence = pool_.next_sequence - 1;
  report.is_from_other_source = sending_link != link;
  DatagramBuffer buffer;
  context_.get_sink().send_datagram({sending_link, *relay}, TrafficClass::kFeedback,
                                    seal_link_report(report, *key, buffer));
}

bool RelayClient::handle_datagram(const Route& route, ByteView datagram, TimePoint now) {
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  if (!message || find_link(route.link) == nullptr) {
    ++context_.get_drop_counters().malformed_count;
    return false;
  }
  const bool concerns_own_binding = std::holds_alternative<BindResponse>(*message) ||
                                    std::holds_alternative<ProofRequest>(*message);
  if (!pool_.keys ||
      !verify_relay_tag(
          datagram, concerns_own_binding ? pool_.keys->binding_key : pool_.keys->forwarding_key)) {
    ++context_.get_drop_counters().unauthenticated_count;
    return false;
  }
  handle_message(*message, route, now);
  return concerns_own_binding;
}

void RelayClient::handle_message(const RelayMessage& message, const Route& route, TimePoint now) {
  LinkBindings& link = *find_link(route.link);
  std::visit(
      Overloaded{
          [&](const BindResponse& response) {
            const TimePoint confirmation_time =
                now < confirmation_request_end_ ? get_pool_map_status().confirmation_time : kNever;
            if (!link.handle_response(response, now)) {
              ++context_.get_drop_counters().replayed_count;
              return;
            }
            reported_epoch_ = std::max(reported_epoch_, response.pool_map_epoch);
            if (confirmation_time != kNever &&
                get_pool_map_status().confirmation_time > confirmation_time)
              context_.raise_event(directory_event::PoolMapConfirmed{});
            register_routes(now);
          },
          [&](const ProofRequest& request) {
            if (proof_request_cookies_.contains_value(to_underlying(request.cookie))) {
              ++context_.get_drop_counters().replayed_count;
            } else if (const auto server = context_.get_pool_map().find_relay(route.remote)) {
              proof_request_cookies_.add_value(to_underlying(request.cookie));
              proof_request_cookies_.store_values_within_budget(now);
              link.handle_proof_request(*server, request, now);
            }
          },
          [&](const CertificateResponse& response) {
            if (auto certificate = context_.verify_device_certificate(response.certificate)) {
              context_.raise_event(directory_event::CertificateFound{
                  .certificate = std::move(*certificate),
                  .is_bound = true,
                  .relay = context_.get_pool_map().find_relay(route.remote)});
            }
          },
          [&](const auto& /*request*/) { ++context_.get_drop_counters().malformed_count; }},
      message);
}

void RelayClient::advance(TimePoint now) {
  for (const auto& link : links_) {
    if (link) link->advance(now);
  }
}

TimePoint RelayClient::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const auto& link : links_) {
    if (link) timeout = std::min(timeout, link->get_next_timeout());
  }
  return timeout;
}

}  // namespace roamlink
