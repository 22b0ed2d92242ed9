#include "support/deployment.h"

#include "roamlink/transfer_manager.h"
#include "support/fuzz_input.h"
#include "support/test_fleet.h"

namespace roamlink::fuzz {
namespace {

/// The delay of every datagram, and the interval between frames.
constexpr Duration kStep = 10ms;
/// Large enough for several round trips.
constexpr std::uint64_t kFileSize = 60'000;

/// The identities, which are generated once since signing would dominate each run.
struct Fleet {
  Fleet() {
    Bytes forgery(2 * kAeadTagSize, 1);
    check_invariant(open_in_place({}, {}, {}, forgery) && forgery[0] == 1,
                    "null_cryptography.cc overrides the functions that open a packet");
    SeededRandom random(2);
    FleetAuthority authority = test::create_test_fleet(random);
    for (const char* name : {"alice", "bob", "carol"}) {
      devices.push_back(std::make_shared<DeviceIdentity>(authority.issue_device(name, random)));
    }
    for (const ServerInfo& server : authority.get_pool_map()->get_servers()) {
      servers.push_back(std::make_shared<ServerIdentity>(authority.get_server_identity(server.id)));
    }
    check_success(authority.revoke_serials(std::array{authority.get_next_serial()}));
    next_pool_map = authority.get_pool_map();
  }

  std::vector<std::shared_ptr<const DeviceIdentity>> devices;
  std::vector<std::shared_ptr<const ServerIdentity>> servers;
  std::shared_ptr<const PoolMap> next_pool_map;
};

const Fleet& get_fleet() {
  static const Fleet fleet;
  return fleet;
}

SocketAddress get_address(const Server& server, ServerPort port) {
  return server.address.with_port(server.address.get_port() + to_underlying(port));
}

bool is_same_subnet(const SocketAddress& left, const SocketAddress& right) {
  return std::ranges::equal(left.get_ip().first(3), right.get_ip().first(3));
}

}  // namespace

Deployment::Deployment(const std::function<void(Deployment&)>& restore_state) {
  using test::parse_address;
  restore_state(*this);
  phones[0].addresses = {parse_address("10.0.0.1:4000"), parse_address("198.51.100.1:4001")};
  phones[1].addresses = {parse_address("10.0.1.2:4000"), parse_address("203.0.113.2:4001")};
  phones[2].addresses = {parse_address("10.0.0.3:4000")};
  for (std::size_t index = 0; index < phones.size(); ++index) {
    phones[index].identity = get_fleet().devices[index];
    start_phone(phones[index]);
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].identity = get_fleet().servers[index];
    servers[index].address =
        get_fleet().next_pool_map->get_servers()[index].get_address(ServerPort::kRegistry);
    start_server(servers[index]);
  }
}

void Deployment::start_phone(Phone& phone) {
  phone.core.reset();
  phone.application = {};
  phone.storage.discard_tasks();
  phone.core.emplace(
      phone.identity, EndpointEnvironment{phone.sink, random, phone.cache, phone.storage},
      EndpointSettings{.transfer = {.receive_directory = std::string(kReceiveDirectory),
                                    .accepts_streams = true,
                                    .max_size_bytes = 16 * kFileSize}},
      now);
  for (std::size_t index = 0; index < phone.addresses.size(); ++index) configure_link(phone, index);
}

void Deployment::configure_link(Phone& phone, std::size_t link_index) {
  const auto link = static_cast<LinkId>(link_index);
  const LinkKind kind = link == kMeshLinkId ? LinkKind::kMesh : LinkKind::kCellular;
  const LinkConfig config{std::string(to_string(kind)), kind, {phone.addresses[link_index]}};
  check_success(phone.core->add_link(link, config, now));
}

void Deployment::move_link(Phone& phone, std::size_t link_index) {
  SocketAddress& address = phone.addresses[link_index];
  address = address.with_port(address.get_port() + 1);
  configure_link(phone, link_index);
}

void Deployment::start_server(Server& server) {
  server.relay.emplace(*server.identity, random);
  server.registry.emplace(server.identity, server.disk, server.client_sink, server.replication_sink,
                          random, RegistryOptions{}, now);
}

void Deployment::start_workload() {
  auto& [alice, bob, carol] = phones;
  alice.application.open_call(*alice.core, "bob", now);
  carol.application.open_call(*carol.core, "alice", now);
  carol.application.open_call(*carol.core, "bob", now);
  start_transfers(alice, "bob");
  servers[0].registry->adopt_pool_map(get_fleet().next_pool_map, now);
}

void Deployment::start_transfers(Phone& phone, std::string_view peer) {
  const std::string path = "/source/file";
  phone.storage.get_file_system().put_file(path, SparseContent(1, kFileSize));
  phone.storage.get_file_system().set_modification_stamp(path, kSourceStamp);
  TransferManager& transfers = phone.core->get_transfers();
  std::ignore = transfers.send_file(peer, path, {.name = "maps/file"}, now);
  std::ignore = transfers.send_file(peer, "/source", {}, now);
  std::ignore = transfers.open_stream(peer, "stream", now);
}

void Deployment::run_for(Duration duration, bool is_talking) {
  for (const TimePoint end_time = now + duration; now < end_time; now += kStep) {
    for (const Datagram& datagram : std::exchange(in_flight_, {})) {
      on_datagram(datagram);
      deliver_datagram(datagram);
    }
    for (Phone& phone : phones) advance_phone(phone, is_talking);
    for (Server& server : servers) advance_server(server);
  }
}

void Deployment::deliver_datagram(const Datagram& datagram) {
  const auto& [source, destination, payload] = datagram;
  if (payload.size() > kMaxDatagramSize) return;
  for (Phone& phone : phones) {
    if (!phone.core) continue;
    for (std::size_t index = 0; index < phone.addresses.size(); ++index) {
      const auto link = static_cast<LinkId>(index);
      const SocketAddress& address = phone.addresses[index];
      const bool is_addressed = destination.get_scope() == AddressScope::kMulticast
                                    ? link == kMeshLinkId && source != address
                                    : destination == address;
      if (!is_addressed || phone.failed_links[index] ||
          (link == kMeshLinkId && !is_same_subnet(source, address)))
        continue;
      Bytes copy = payload;
      phone.core->handle_datagram({link, source}, copy, now);
    }
  }
  for (Server& server : servers) {
    // The copy has no spare capacity, so AddressSanitizer detects a read past its end.
    if (!destination.has_same_ip(server.address)) continue;
    Bytes copy = payload;
    if (destination == get_address(server, ServerPort::kRegistry)) {
      server.registry->handle_client_datagram({{}, source}, copy, {}, now);
    } else if (destination == get_address(server, ServerPort::kReplication)) {
      server.registry->handle_replication_datagram({{}, source}, copy, now);
    } else {
      server.relay->handle_datagram({source, destination}, copy, now);
    }
  }
}

void Deployment::advance_phone(Phone& phone, bool is_talking) {
  if (!phone.core) return;
  phone.application.advance(*phone.core, is_talking, now);
  for (const auto& [route, traffic_class, payload] : phone.sink.take_datagrams()) {
    check_invariant(to_underlying(route.link) < phone.addresses.size(), "the link exists");
    const bool is_routable = route.link != kMeshLinkId ||
                             route.remote.get_scope() == AddressScope::kMulticast ||
                             is_same_subnet(route.remote, phone.addresses[0]);
    if (is_routable && !phone.failed_links[to_underlying(route.link)]) {
      send_datagram(phone.addresses[to_underlying(route.link)], route.remote, payload);
    }
  }
}

void Deployment::advance_server(Server& server) {
  server.registry->advance(now);
  server.relay->advance(now);
  for (const auto& [route, traffic_class, payload] : server.client_sink.take_datagrams()) {
    send_datagram(get_address(server, ServerPort::kRegistry), route.remote, payload);
  }
  for (const auto& [route, traffic_class, payload] : server.replication_sink.take_datagrams()) {
    send_datagram(get_address(server, ServerPort::kReplication), route.remote, payload);
  }
  while (const std::optional<RelayOutput> output = server.relay->poll_datagram(now)) {
    send_datagram(get_address(server, ServerPort::kRelay), output->flow.remote, output->payload);
  }
}

void Deployment::send_datagram(const SocketAddress& source, const SocketAddress& destination,
                               ByteView payload) {
  check_invariant(!payload.empty() && payload.size() <= kMaxDatagramSize,
                  "a datagram has 1 to kMaxDatagramSize bytes");
  in_flight_.push_back({source, destination, Bytes(payload.begin(), payload.end())});
}

}  // namespace roamlink::fuzz
