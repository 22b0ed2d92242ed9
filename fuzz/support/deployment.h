#pragma once

#include <array>
#include <bitset>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/time_util.h"
#include "crypto/fleet_authority.h"
#include "crypto/random_sources.h"
#include "registry/memory_registry_storage.h"
#include "registry/registry_server.h"
#include "relay/relay_server.h"
#include "roamlink/endpoint_core.h"
#include "support/application.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink::fuzz {

inline constexpr LinkId kMeshLinkId{0};
inline constexpr LinkId kUplinkId{1};
inline constexpr std::string_view kReceiveDirectory = "/received";
/// The modification stamp of every source file.
inline constexpr std::uint64_t kSourceStamp = 1;

struct Datagram {
  SocketAddress source;
  SocketAddress destination;
  Bytes payload;
};

struct Phone {
  std::shared_ptr<const DeviceIdentity> identity;
  std::vector<SocketAddress> addresses;  ///< By LinkId: the mesh, then the uplink if it has one.
  test::RecordingSink sink;
  test::MemoryStateCache cache;
  VirtualTransferStorage storage;
  std::optional<EndpointCore> core;  ///< Empty while the phone is off.
  Application application;
  std::bitset<2> failed_links;  ///< These silently drop every datagram.
};

struct Server {
  std::shared_ptr<const ServerIdentity> identity;
  SocketAddress address;  ///< With the base port.
  test::RecordingSink client_sink;
  test::RecordingSink replication_sink;
  MemoryRegistryStorage disk;
  std::optional<RegistryServer> registry;
  std::optional<RelayServer> relay;
};

/// Three servers and three phones on an in-memory network in virtual time. alice and bob have
/// uplinks. carol shares a mesh with alice and has no uplink, so alice is her gateway.
class Deployment {
 public:
  /// `restore_state` runs before any phone or server starts.
  explicit Deployment(const std::function<void(Deployment&)>& restore_state = [](Deployment&) {});

  /// These replace a running instance, as after a crash.
  void start_phone(Phone& phone);
  void start_server(Server& server);
  /// Gives a link of `phone` a new port.
  void move_link(Phone& phone, std::size_t link_index);
  /// alice calls bob and starts transfers to him, carol calls both, and the pool map changes.
  void start_workload();
  /// Sends a file, a directory and a stream.
  void start_transfers(Phone& phone, std::string_view peer);
  /// Submits a frame on every call at each step if `is_talking`.
  void run_for(Duration duration, bool is_talking = false);
  void deliver_datagram(const Datagram& datagram);

  SeededRandom random{1};
  std::array<Phone, 3> phones;
  std::array<Server, 3> servers;
  /// Runs before each delivery.
  std::function<void(const Datagram&)> on_datagram = [](const Datagram&) {};
  TimePoint now{1000s};

 private:
  void configure_link(Phone& phone, std::size_t link_index);
  void advance_phone(Phone& phone, bool is_talking);
  void advance_server(Server& server);
  void send_datagram(const SocketAddress& source, const SocketAddress& destination,
                     ByteView payload);

  std::vector<Datagram> in_flight_;
};

}  // namespace roamlink::fuzz
