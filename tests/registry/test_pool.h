#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "crypto/random_sources.h"
#include "directory/registry_client.h"
#include "registry/memory_registry_storage.h"
#include "registry/registry_server.h"
#include "sim/load/pool/history/pool_history.h"
#include "support/memory_state_cache.h"
#include "support/test_fleet.h"
#include "wire/replication_messages.h"

namespace roamlink::test {

/// A server's id, or `kFirstDeviceNode` plus a device's index.
using Node = int;
inline constexpr Node kFirstDeviceNode = 1000;

struct Packet {
  Node source = 0;
  Node destination = 0;
  LinkId device_link{};
  Bytes payload;

  [[nodiscard]] bool is_replication() const {
    return source < kFirstDeviceNode && destination < kFirstDeviceNode;
  }
  [[nodiscard]] bool has_endpoint(Node node) const { return source == node || destination == node; }
};
using PacketFilter = std::function<bool(const Packet&)>;

class TestPool;

class NodeSink final : public DatagramSink {
 public:
  NodeSink(TestPool& pool, Node node) : pool_(pool), node_(node) {}
  void send_datagram(const Route& route, TrafficClass traffic_class, ByteView payload) override;

 private:
  TestPool& pool_;
  Node node_;
};

struct TestServer {
  std::shared_ptr<const ServerIdentity> identity;
  NodeSink sink;
  MemoryRegistryStorage disk;
  std::unique_ptr<RegistryServer> process;  ///< Null while the server is down.
};

struct TestDevice {
  Node node = 0;
  std::shared_ptr<const DeviceIdentity> identity;
  NodeSink sink;
  MemoryStateCache cache;
  InjectedDefects defects;
  DropCounters drops;
  std::unique_ptr<RegistryClient> client;
  std::map<DeviceId, std::deque<TimePoint>> lookup_start_times;
  std::optional<Result<DirectoryRecord>> last_lookup;
  std::uint64_t acknowledged_version = 0;

  [[nodiscard]] DeviceId get_id() const { return identity->device_id; }
};

/// Real servers and clients on a scriptable network in virtual time. Records every update and
/// lookup for `check_histories`.
class TestPool {
 public:
  /// Starts the servers and lets them recover.
  explicit TestPool(std::size_t server_count = 3, std::uint64_t seed = 1);

  SeededRandom random;
  FleetAuthority fleet;
  TimePoint now = TimePoint(1h);
  RegistryOptions options;
  /// Packets that match are appended to `held_packets` instead of being delivered.
  PacketFilter should_hold;
  std::vector<Packet> held_packets;
  /// By default 1 ms between servers and 10 ms to or from a device.
  std::function<Duration(const Packet&)> get_delay;
  /// What servers are told that each request has waited.
  Duration queueing_delay{};

  [[nodiscard]] TestServer& get_server(Node node) { return servers_.at(node); }
  [[nodiscard]] RegistryStatus get_status(Node node) {
    return get_server(node).process->get_status();
  }
  void stop_server(Node node) { get_server(node).process.reset(); }
  /// Restarts a running server. The first start gives it the current map.
  void start_server(Node node);
  void restart_with_empty_disk(Node node);
  /// Signs `contents` and gives the map to the running server `node`.
  void publish_map(const PoolMapContents& contents, Node node);

  /// Enrolls and starts a device, with cached pool keys unless it `needs_handshake`.
  TestDevice& add_device(bool needs_handshake = false);
  void start_device(TestDevice& device);
  [[nodiscard]] std::vector<Node> get_homes(const TestDevice& device) const;

  void start_update(TestDevice& device, bool has_path = true);
  [[nodiscard]] bool is_acknowledged(const TestDevice& device);
  /// Returns the acknowledged version, or 0 after `timeout`.
  std::uint64_t run_update(TestDevice& device, Duration timeout = 1s);
  void start_lookup(TestDevice& reader, DeviceId peer);
  Result<DirectoryRecord> run_lookup(TestDevice& reader, DeviceId peer);

  void send_packet(Packet packet);
  void deliver_packet(Packet packet);
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  [[nodiscard]] load::RecordHistory& get_history(DeviceId device) { return histories_[device]; }
  /// Returns the invariants that were violated.
  [[nodiscard]] load::Violations check_histories() const;

  /// Decrypts a replication packet to see whether it has a message of that type.
  template <typename Message>
  [[nodiscard]] bool has_message(const Packet& packet) const {
    const std::vector<std::size_t> types = list_message_types(packet);
    return std::ranges::count(types, ReplicationMessage(Message{}).index()) > 0;
  }

 private:
  [[nodiscard]] std::vector<std::size_t> list_message_types(const Packet& packet) const;
  void poll_events(TestDevice& device);
  [[nodiscard]] TimePoint get_next_event_time() const;
  void run_due_events();

  std::map<Node, TestServer> servers_;
  std::deque<TestDevice> devices_;
  std::multimap<TimePoint, Packet> packets_;
  std::map<DeviceId, load::RecordHistory> histories_;
};

[[nodiscard]] LinkConfig make_link_config(LinkKind kind = LinkKind::kWifi);

}  // namespace roamlink::test
