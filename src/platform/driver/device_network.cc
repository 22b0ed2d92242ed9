#include "platform/driver/device_network.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

template <typename Message>
std::optional<Message> find_relay_message(ByteView datagram) {
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  return message && std::holds_alternative<Message>(*message)
             ? std::optional(std::get<Message>(*message))
             : std::nullopt;
}

bool expects_server_response(TrafficClass traffic_class, ByteView datagram) {
  return (traffic_class == TrafficClass::kRegistration &&
          classify_datagram(datagram.front()) == DatagramProtocol::kRegistry) ||
         (traffic_class == TrafficClass::kCheck && find_relay_message<BindRequest>(datagram));
}

}  // namespace

DeviceNetwork::DeviceNetwork(GuardedCore& core, EventLoop& media_loop, EventLoop& network_loop,
                             StateCache& cache, DeviceId device, NetworkOptions options,
                             LogFunction log)
    : core_(core),
      media_loop_(media_loop),
      device_(device),
      options_(std::move(options)),
      log_(std::move(log)),
      link_manager_(core, media_loop, network_loop, *this, log_),
      resolver_(media_loop, cache, std::bind_front(&DeviceNetwork::handle_translator, this)) {}

void DeviceNetwork::close() {
  traversals_.clear();
  link_manager_.remove_receivers();
}

void DeviceNetwork::send_datagram(const Route& route, TrafficClass traffic_class,
                                  ByteView payload) {
  const OpenLink* const link = core_.get_links().find_link(route.link);
  if (link != nullptr && link->config.is_relay_only) {
    media_loop_.post([this, route, traffic_class, queue_time = read_clock(),
                      copy = Bytes(payload.begin(), payload.end())] {
      for (const auto& [id, traversal] : traversals_) {
        if (traversal.fallback->get_stream_link() != route.link) continue;
        traversal.fallback->send_datagram(route.remote, traffic_class, copy, queue_time);
      }
    });
    return;
  }
  core_.get_links().send_datagram(route, traffic_class, payload);
  if (!expects_server_response(traffic_class, payload)) return;
  media_loop_.post([this, route, send_time = read_clock()] {
    if (!traversals_.contains(route.link)) return;
    traversals_.at(route.link).fallback->handle_udp_request(route.remote, send_time);
  });
}

void DeviceNetwork::handle_server_datagram(const Route& route, ByteView datagram) {
  if (!traversals_.contains(route.link) || servers_->find_service(route.remote) == nullptr) return;
  const Traversal& traversal = traversals_.at(route.link);
  traversal.fallback->handle_udp_response(read_clock());
  const auto response = find_relay_message<BindResponse>(datagram);
  if (response && traversal.port_mapper) {
    traversal.port_mapper->handle_observed_address(response->observed_address);
  }
}

void DeviceNetwork::handle_links_changed(const LinkManager::LinkMap& links) {
  std::erase_if(traversals_, [&](const auto& entry) {
    const auto link = links.find(entry.first);
    return link == links.end() || link->second.config != entry.second.config ||
           link->second.gateways != entry.second.gateways;
  });
  for (const auto& [id, link] : links) {
    if (link.config.is_relay_only || traversals_.contains(id)) continue;
    start_traversal(id, link);
    resolver_.handle_link_change(
        std::ranges::any_of(links, [](const auto& entry) { return entry.second.uses_nat64(); }));
  }
}

void DeviceNetwork::start_traversal(LinkId id, const OpenLink& link) try {
  Traversal& traversal = traversals_[id];
  traversal.config = link.config;
  traversal.gateways = link.gateways;
  traversal.fallback = std::make_unique<StreamFallback>(
      media_loop_, static_cast<TraversalHost&>(*this), link, options_.uses_tcp_fallback);
  if (!options_.uses_port_mapping) return;
  traversal.port_mapper = std::make_unique<PortMapper>(
      media_loop_, link, [this, id, &traversal](const std::optional<SocketAddress>& address) {
        log_(LogLevel::kInfo, fmt::format("link {:?} {} a port mapping", traversal.config.name,
                                          address ? "has" : "no longer has"));
        traversal.mapped_address = address;
        refresh_link(id, traversal);
      });
} catch (const std::system_error& error) {
  traversals_.erase(id);
  log_(LogLevel::kWarning, fmt::format("link {:?} has no TCP fallback and no port mapping: {}",
                                       link.config.name, error.what()));
}

void DeviceNetwork::refresh_link(LinkId id, const Traversal& traversal) {
  core_.update_core([&](EndpointCore& core, TimePoint now) {
    const OpenLink* const link = core_.get_links().find_link(id);
    if (link == nullptr || link->config != traversal.config) return;
    LinkConfig config = link->get_core_config();
    if (traversal.mapped_address) config.mapped_address = traversal.mapped_address;
    core.add_link(id, config, now);
  });
}

void DeviceNetwork::handle_pool_map(const PoolMap& pool_map) {
  if (servers_ && servers_->get_servers() == pool_map.get_servers()) return;
  servers_ = std::make_shared<const ServerIndex>(pool_map, device_);
  const auto has_tls_port = [](const ServerInfo& server) { return server.tls_port != 0; };
  if (!tls_context_ && std::ranges::any_of(pool_map.get_servers(), has_tls_port)) {
    const Result<TlsContext> context = create_tls_client_context();
    if (!context) log_(LogLevel::kWarning, context.error().message);
    tls_context_ = context.value_or(nullptr);
  }
  resolver_.set_servers(servers_);
}

void DeviceNetwork::handle_translator(AddressTranslator translator) {
  if (translator == link_manager_.get_translator()) return;
  link_manager_.set_translator(std::move(translator));
  for (const auto& [id, traversal] : traversals_) refresh_link(id, traversal);
}

Result<LinkId> DeviceNetwork::add_stream_link(OpenLink link) {
  return link_manager_.set_link(std::move(link));
}

void DeviceNetwork::remove_stream_link(LinkId id) {
  link_manager_.remove_link(id, [](const OpenLink& link) { return link.config.is_relay_only; });
}

}  // namespace roamlink
