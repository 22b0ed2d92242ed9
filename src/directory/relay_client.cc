#include "directory/relay_client.h"

#include <algorithm>

#include "base/overloaded.h"
#include "crypto/relay_authentication.h"

namespace roamlink {
namespace {

// A device is bound to two of its three home servers, so any two include one that knows it.
constexpr std::size_t kCertificateServerCount = 2;
constexpr std::size_t kCertificatePaddingSize =
    kMaxCertificateSize - sizeof(DeviceId) - sizeof(std::uint32_t);

static_assert(kRelayHeaderSize == 1 + kBindingIdSize + sizeof(std::uint32_t) + kRelayTagSize);

}  // namespace

RelayClient::RelayClient(DirectoryContext& context) : context_(context) {
  pool_.home_servers = context.get_pool_map().get_home_servers(context.get_identity().device_id);
}

void RelayClient::set_pool_keys(const PoolKeys& keys, TimePoint now) {
  pool_.keys = keys;
  handle_pool_map_change(now);
}

void RelayClient::handle_pool_map_change(TimePoint now) {
  pool_.home_servers = context_.get_pool_map().get_home_servers(context_.get_identity().device_id);
  for (const auto& link : links_) {
    if (link) link->handle_pool_change(now);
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

void RelayClient::set_has_sessions(bool has_sessions, TimePoint now) {
  pool_.has_sessions = has_sessions;
  for (const auto& link : links_) {
    if (link) link->renew_spare(now);
  }
}

void RelayClient::send_burst(TimePoint now) {
  for (const auto& link : links_) {
    if (link) link->send_burst(now);
  }
}

void RelayClient::refresh_bindings(LinkId link, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) bindings->refresh_bindings(now);
}

void RelayClient::poll_relay(LinkId link, TimePoint now) {
  if (LinkBindings* bindings = find_link(link)) bindings->poll_relay(now);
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
  std::size_t first_index = certificate_request_count_++;
  for (std::size_t link_index = 0; link_index < kMaxLinkCount; ++link_index) {
    const auto link = static_cast<LinkId>(link_index);
    const LinkReachability& reachability = get_reachability(link);
    if (reachability.bindings.empty()) continue;  // The link has no route to the pool.
    if (is_gateway_link(link) && !uses_gateways) continue;
    for (std::size_t count = 0; count < std::min(kCertificateServerCount, servers.size());
         ++count) {
      send_message(link, servers[(first_index + count) % servers.size()],
                   TrafficClass::kRegistration, request);
    }
    ++first_index;
  }
}

bool RelayClient::send_to_binding(LinkId link, const RelayBinding& binding,
                                  TrafficClass traffic_class, ByteView packet) {
  return send_message(link, binding.server, traffic_class,
                      ForwardRequest{traffic_class, binding.id,
                                     context_.get_identity().certificate.serial, packet});
}

bool RelayClient::send_to_device(LinkId link, DeviceId peer, std::size_t home_index,
                                 TrafficClass traffic_class, ByteView packet) {
  const HomeServers servers = context_.get_pool_map().get_home_servers(peer);
  return !servers.empty() &&
         send_message(link, servers[home_index % servers.size()], traffic_class,
                      ForwardRequest{traffic_class, peer,
                                     context_.get_identity().certificate.serial, packet});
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
            if (link.handle_response(response, now)) {
              reported_epoch_ = std::max(reported_epoch_, response.pool_map_epoch);
            }
          },
          [&](const ProofRequest& request) { link.handle_proof_request(request.binding, now); },
          [&](const UnknownBinding& notice) {
            if (const std::optional<ServerId> server =
                    context_.get_pool_map().find_relay(route.remote)) {
              context_.raise_event(directory_event::BindingEnded{{*server, notice.binding}});
            }
          },
          [&](const CertificateResponse& response) {
            if (auto certificate = context_.verify_device_certificate(response.certificate)) {
              context_.raise_event(directory_event::CertificateFound{std::move(*certificate)});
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
