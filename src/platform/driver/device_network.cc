#include "platform/driver/device_network.h"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "base/automatic_address.h"
#include "wire/datagram_type.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

// If false, LinkDiscovery and PortMapper are not linked. Only a discovered link has a known router.
constexpr bool kHasLinkDiscovery = ROAMLINK_LINK_DISCOVERY != 0;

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

/// Returns whether a server sent `datagram` in answer to a request. The others, such as a proof
/// request or a forwarded packet, also arrive while outgoing UDP is blocked.
bool is_server_response(ByteView datagram) {
  if (const auto envelope = decode_gateway_envelope(datagram)) datagram = envelope->datagram;
  return classify_datagram(datagram.front()) == DatagramProtocol::kRegistry ||
         find_relay_message<BindResponse>(datagram) ||
         find_relay_message<CertificateResponse>(datagram);
}

/// Returns the home servers' registry addresses as they appear on the wire, in both families.
std::vector<ProbeTarget> list_probe_targets(const ServerIndex& servers,
                                            const AddressTranslator& translator) {
  std::vector<ProbeTarget> targets;
  for (const ServerInfo& server : servers.get_servers()) {
    if (!servers.is_home_server(server.id)) continue;
    const auto add_target = [&](const std::optional<SocketAddress>& address, bool uses_nat64) {
      if (const auto wire =
              address ? translator.to_wire_address(*address, uses_nat64) : std::nullopt) {
        targets.push_back({*wire, server.tls_port != 0 ? server.tls_port : server.base_port});
      }
    };
    const auto ipv4 = server.find_address(AddressFamily::kIpv4, ServerPort::kRegistry);
    const auto ipv6 = server.find_address(AddressFamily::kIpv6, ServerPort::kRegistry);
    add_target(ipv4, /*uses_nat64=*/false);
    add_target(ipv6 ? ipv6 : ipv4, /*uses_nat64=*/true);
  }
  return targets;
}

/// Returns whether connections that were opened on `before` may still work on `after`.
bool continues_link(const OpenLink& before, const OpenLink& after) {
  const auto is_kept = [&](const SocketAddress& address) {
    return !is_automatic_address(address) &&
           std::ranges::count(after.config.addresses, address) > 0;
  };
  return before.interface_index == after.interface_index &&
         before.config.name == after.config.name &&
         (before.config.addresses == after.config.addresses ||
          std::ranges::any_of(before.config.addresses, is_kept));
}

}  // namespace

DeviceNetwork::DeviceNetwork(GuardedCore& core, EventLoop& media_loop, EventLoop& network_loop,
                             StateCache& cache, const DeviceIdentity& identity,
                             NetworkOptions options, LogFunction log)
    : core_(core),
      media_loop_(media_loop),
      network_loop_(network_loop),
      device_(identity.device_id),
      options_(std::move(options)),
      log_(std::move(log)),
      link_manager_(core, media_loop, network_loop, *this, log_),
      resolver_(media_loop, cache, identity,
                std::bind_front(&DeviceNetwork::handle_translator, this)) {}

Result<void> DeviceNetwork::start_discovery() {
  if constexpr (kHasLinkDiscovery) {
    Result<NetworkChangeSubscription> subscription = NetworkChangeSubscription::open();
    if (!subscription) return tl::unexpected(subscription.error());
    std::vector<SocketAddress> server_addresses;
    for (const ServerInfo& server : servers_->get_servers()) {
      std::ranges::copy(server.addresses, std::back_inserter(server_addresses));
    }
    const auto has_call_traffic = [this] {
      const auto read_links = [this](EndpointCore& core, TimePoint now) -> Result<bool> {
        const auto has_calls = [](const PeerStatus& peer) { return !peer.calls.empty(); };
        return core_.get_links().has_call_traffic(now) ||
               std::ranges::any_of(core.get_status(now).peers, has_calls);
      };
      return core_.read_core(read_links).value_or(false);
    };
    discovery_.emplace(
        network_loop_, std::move(*subscription), options_, std::move(server_addresses),
        LinkDiscovery::Listener{std::bind_front(&LinkManager::set_discovered_links, &link_manager_),
                                has_call_traffic},
        log_);
    return discovery_->update_links();
  }
  return {};
}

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
  Traversal& traversal = traversals_.at(route.link);
  check_loss(route.link, traversal);
  if (is_server_response(datagram)) traversal.fallback->handle_udp_response(read_clock());
  if constexpr (kHasLinkDiscovery) {
    const auto response = find_relay_message<BindResponse>(datagram);
    if (response && traversal.port_mapper) {
      traversal.port_mapper->handle_observed_address(route.remote, response->observed_address);
    }
  }
}

void DeviceNetwork::check_loss(LinkId id, Traversal& traversal) {
  constexpr Duration kCheckInterval = 250ms;
  const TimePoint now = read_clock();
  if (now - traversal.loss_check_time < kCheckInterval) return;
  traversal.loss_check_time = now;
  const auto is_lossy = [id](EndpointCore& core, TimePoint) -> Result<bool> {
    return core.is_link_lossy(id);
  };
  traversal.fallback->handle_udp_loss(core_.read_core(is_lossy).value_or(false));
}

void DeviceNetwork::handle_links_changed(const LinkManager::LinkMap& links) {
  std::erase_if(traversals_, [&](const auto& entry) {
    const auto link = links.find(entry.first);
    return link == links.end() || !continues_link(entry.second.link, link->second);
  });
  std::vector<OpenLink> udp_links;
  for (auto [id, link] : links) {
    if (link.config.is_relay_only) continue;
    link.sockets.clear();  // They must not be closed on this thread.
    if (!traversals_.contains(id) || traversals_.at(id).link != link) update_traversal(id, link);
    udp_links.push_back(std::move(link));
  }
  resolver_.set_links(std::move(udp_links));
}

void DeviceNetwork::update_traversal(LinkId id, const OpenLink& link) try {
  Traversal& traversal = traversals_[id];
  traversal.link = link;
  if (traversal.fallback) {
    traversal.fallback->set_link(link);
  } else {
    traversal.fallback = std::make_unique<StreamFallback>(
        media_loop_, static_cast<TraversalHost&>(*this), link, options_.uses_tcp_fallback);
  }
  if constexpr (kHasLinkDiscovery) {
    if (traversal.port_mapper && traversal.port_mapper->serves_link(link)) {
      if (traversal.mapped_address) refresh_link(id, traversal);
      return;
    }
    if (!options_.uses_port_mapping) return;
    traversal.mapped_address.reset();
    traversal.port_mapper = std::make_unique<PortMapper>(
        media_loop_, link, [this, id, &traversal](const std::optional<SocketAddress>& address) {
          log_(LogLevel::kInfo,
               fmt::format("link {:?} {} a port mapping", traversal.link.config.name,
                           address ? "has" : "no longer has"));
          traversal.mapped_address = address;
          refresh_link(id, traversal);
        });
  }
} catch (const std::system_error& error) {
  traversals_.erase(id);
  log_(LogLevel::kWarning, fmt::format("link {:?} has no TCP fallback and no port mapping: {}",
                                       link.config.name, error.what()));
}

void DeviceNetwork::refresh_link(LinkId id, const Traversal& traversal) {
  core_.update_core([&](EndpointCore& core, TimePoint now) {
    const OpenLink* const link = core_.get_links().find_link(id);
    if (link == nullptr || link->config != traversal.link.config) return;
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
  network_loop_.post([this, targets = list_probe_targets(*servers_, translator)] {
    if constexpr (kHasLinkDiscovery) {
      if (discovery_) discovery_->set_probe_targets(targets);
    }
  });
  if (translator == link_manager_.get_translator()) return;
  link_manager_.set_translator(std::move(translator));
  for (const auto& [id, traversal] : traversals_) {
    refresh_link(id, traversal);
    traversal.fallback->replace_outdated_connections();
  }
}

void DeviceNetwork::report_version_mismatch(const std::string& description) {
  constexpr Duration kReportInterval = 60s;
  const TimePoint now = read_clock();
  if (now - mismatch_report_time_ < kReportInterval) return;
  mismatch_report_time_ = now;
  log_(LogLevel::kWarning, description);
}

void DeviceNetwork::handle_unanswered_link(const OpenLink& link) {
  resolver_.handle_unanswered_link(link);
  network_loop_.post([this] {
    if constexpr (kHasLinkDiscovery) {
      if (discovery_) discovery_->probe_addresses();
    }
  });
}

Result<LinkId> DeviceNetwork::add_stream_link(OpenLink link) {
  return link_manager_.set_link(std::move(link));
}

void DeviceNetwork::remove_stream_link(LinkId id) {
  link_manager_.remove_link(id, [](const OpenLink& link) { return link.config.is_relay_only; });
}

}  // namespace roamlink
