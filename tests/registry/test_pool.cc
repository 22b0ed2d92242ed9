#include "test_pool.h"

#include "crypto/sealed_datagram.h"
#include "directory/pool_handshake.h"

namespace roamlink::test {
namespace {

constexpr std::size_t kContentSize = 100;
/// The minimum IPv6 MTU, less the IP and UDP headers.
constexpr std::size_t kMaxPayloadSize = 1280 - 48;

/// Servers have the addresses of `make_server_specs`, and a device's port is its node.
SocketAddress get_node_address(Node node) {
  return parse_address(node < kFirstDeviceNode ? fmt::format("192.0.2.{}:7400", node + 1)
                                               : fmt::format("198.51.100.1:{}", node));
}

Node find_node(const SocketAddress& address) {
  return address.get_ip()[0] == 192 ? address.get_ip()[3] - 1 : address.get_port();
}

}  // namespace

LinkConfig make_link_config(LinkKind kind) {
  return {.kind = kind, .addresses = {parse_address("10.0.0.2:5000")}};
}

void NodeSink::send_datagram(const Route& route, TrafficClass /*traffic_class*/, ByteView payload) {
  pool_.send_packet({node_, find_node(route.remote), route.link, {payload.begin(), payload.end()}});
}

TestPool::TestPool(std::size_t server_count, std::uint64_t seed)
    : random(seed),
      fleet(create_test_fleet(random, server_count)),
      get_delay([](const Packet& packet) { return packet.is_replication() ? 1ms : 10ms; }) {
  for (Node node = 0; node < static_cast<Node>(server_count); ++node) start_server(node);
  run_for(100ms);
}

void TestPool::start_server(Node node) {
  if (!servers_.contains(node)) {
    const auto identity = std::make_shared<const ServerIdentity>(
        fleet.get_server_identity(static_cast<ServerId>(node)));
    servers_.emplace(node, TestServer{identity, NodeSink(*this, node), MemoryRegistryStorage()});
  }
  TestServer& server = get_server(node);
  server.process = std::make_unique<RegistryServer>(server.identity, server.disk, server.sink,
                                                    server.sink, random, options, now);
}

void TestPool::restart_with_empty_disk(Node node) {
  get_server(node).disk = MemoryRegistryStorage();
  start_server(node);
}

void TestPool::publish_map(const PoolMapContents& contents, Node node) {
  if (const auto result = fleet.publish_pool_map(contents); !result) {
    throw std::logic_error(result.error().message);
  }
  get_server(node).process->adopt_pool_map(fleet.get_pool_map(), now);
}

TestDevice& TestPool::add_device(bool needs_handshake) {
  const Node node = kFirstDeviceNode + static_cast<Node>(devices_.size());
  const auto identity = std::make_shared<const DeviceIdentity>(
      fleet.issue_device(fmt::format("device{}", node), random));
  TestDevice& device = devices_.emplace_back(TestDevice{node, identity, NodeSink(*this, node)});
  if (!needs_handshake) {
    store_pool_keys(device.cache, identity->certificate,
                    derive_pool_keys(get_server(0).identity->pool_secret,
                                     identity->certificate.serial, identity->device_id));
  }
  start_device(device);
  return device;
}

void TestPool::start_device(TestDevice& device) {
  device.lookup_start_times.clear();
  device.client = std::make_unique<RegistryClient>(device.identity, device.sink, random,
                                                   device.cache, device.defects, device.drops, now);
  device.client->add_link(LinkId{0}, make_link_config(), now);
}

std::vector<Node> TestPool::get_homes(const TestDevice& device) const {
  std::vector<Node> homes;
  for (const ServerId id : fleet.get_pool_map()->get_home_servers(device.get_id())) {
    homes.push_back(to_underlying(id));
  }
  return homes;
}

void TestPool::start_update(TestDevice& device, bool has_path) {
  std::vector<load::WriteEvent>& writes = get_history(device.get_id()).writes;
  device.client->publish_record(load::make_content(device.get_id(), writes.size(), kContentSize),
                                has_path, now);
  writes.push_back({now});
}

bool TestPool::is_acknowledged(const TestDevice& device) {
  return get_history(device.get_id()).writes.back().acknowledgement_time != kNever;
}

std::uint64_t TestPool::run_update(TestDevice& device, Duration timeout) {
  start_update(device);
  run_until([&] { return is_acknowledged(device); }, timeout);
  return get_history(device.get_id()).writes.back().version;
}

void TestPool::start_lookup(TestDevice& reader, DeviceId peer) {
  reader.lookup_start_times[peer].push_back(now);
  reader.last_lookup.reset();
  reader.client->start_lookup(peer, now);
  poll_events(reader);
}

Result<DirectoryRecord> TestPool::run_lookup(TestDevice& reader, DeviceId peer) {
  start_lookup(reader, peer);
  run_until([&] { return reader.lookup_start_times[peer].empty(); }, 10s);
  return reader.last_lookup.value();
}

void TestPool::send_packet(Packet packet) {
  if (packet.payload.size() > kMaxPayloadSize) throw std::logic_error("the packet exceeds the MTU");
  if (should_hold && should_hold(packet)) {
    held_packets.push_back(std::move(packet));
  } else {
    const TimePoint arrival_time = now + get_delay(packet);
    packets_.emplace(arrival_time, std::move(packet));
  }
}

void TestPool::deliver_packet(Packet packet) {
  const Route route{packet.device_link, get_node_address(packet.source)};
  if (packet.destination >= kFirstDeviceNode) {
    TestDevice& device = devices_.at(packet.destination - kFirstDeviceNode);
    if (!device.client) return;
    device.client->handle_datagram(route, packet.payload, now);
    return poll_events(device);
  }
  const auto server = servers_.find(packet.destination);
  if (server == servers_.end() || !server->second.process) return;
  if (packet.is_replication()) {
    server->second.process->handle_replication_datagram(route, packet.payload, now);
  } else {
    server->second.process->handle_client_datagram(route, packet.payload, queueing_delay, now);
  }
}

void TestPool::poll_events(TestDevice& device) {
  while (const std::optional<RegistryEvent> event = device.client->poll_event()) {
    if (const auto* acknowledged = std::get_if<directory_event::RecordAcknowledged>(&*event)) {
      device.acknowledged_version = acknowledged->version;
      load::WriteEvent& write = get_history(device.get_id()).writes.back();
      write = {write.start_time, now, acknowledged->version};
    } else if (const auto* lookup = std::get_if<directory_event::LookupCompleted>(&*event)) {
      std::deque<TimePoint>& start_times = device.lookup_start_times.at(lookup->peer);
      get_history(lookup->peer)
          .reads.push_back(load::make_read_event(*lookup, start_times.at(0), now));
      start_times.pop_front();
      device.last_lookup = lookup->record;
    }
  }
}

TimePoint TestPool::get_next_event_time() const {
  TimePoint time = packets_.empty() ? kNever : packets_.begin()->first;
  for (const auto& [node, server] : servers_) {
    if (server.process) time = std::min(time, server.process->get_next_timeout());
  }
  for (const TestDevice& device : devices_) {
    if (device.client) time = std::min(time, device.client->get_next_timeout());
  }
  return std::max(time, now);
}

void TestPool::run_due_events() {
  while (!packets_.empty() && packets_.begin()->first <= now) {
    deliver_packet(std::move(packets_.extract(packets_.begin()).mapped()));
  }
  for (auto& [node, server] : servers_) {
    if (server.process && server.process->get_next_timeout() <= now) server.process->advance(now);
  }
  for (TestDevice& device : devices_) {
    if (!device.client || device.client->get_next_timeout() > now) continue;
    device.client->advance(now);
    poll_events(device);
  }
}

void TestPool::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestPool::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now + timeout;
  while (!condition()) {
    const TimePoint time = get_next_event_time();
    now = std::min(time, deadline);
    if (time > deadline) return false;
    run_due_events();
  }
  return true;
}

load::Violations TestPool::check_histories() const {
  load::Violations violations;
  for (const auto& [device, history] : histories_) load::check_history(history, violations);
  std::erase_if(violations, [](const auto& entry) { return entry.second == 0; });
  return violations;
}

std::vector<std::size_t> TestPool::list_message_types(const Packet& packet) const {
  if (!packet.is_replication()) return {};
  Bytes datagram = packet.payload;
  const SymmetricKey key = derive_key(servers_.at(0).identity->pool_secret, "replication");
  const ByteView plaintext = open_sealed_datagram(key, datagram, kReplicationHeaderSize).value();
  std::vector<ReplicationMessage> messages;
  if (!decode_replication_messages(plaintext, messages)) throw std::logic_error("malformed packet");
  std::vector<std::size_t> types(messages.size());
  std::ranges::transform(messages, types.begin(), &ReplicationMessage::index);
  return types;
}

}  // namespace roamlink::test
