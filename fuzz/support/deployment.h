#pragma once

#include <array>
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
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink::fuzz {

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
  std::vector<CallId> calls;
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
  Deployment();

  /// These replace a running instance, as after a crash.
  void start_phone(Phone& phone);
  void start_server(Server& server);
  /// alice calls bob and sends him a file, carol calls both, and the pool map changes.
  void start_workload();
  /// Submits a frame on every call at each step if `is_talking`.
  void run_for(Duration duration, bool is_talking = false);
  void deliver_datagram(const Datagram& datagram);

  SeededRandom random{1};
  std::array<Phone, 3> phones;
  std::array<Server, 3> servers;
  /// Runs before each delivery, and may modify the datagram.
  std::function<void(Datagram&)> on_datagram = [](Datagram&) {};
  TimePoint now{1000s};

 private:
  void advance_phone(Phone& phone, bool is_talking);
  void advance_server(Server& server);
  void send_datagram(const SocketAddress& source, const SocketAddress& destination,
                     ByteView payload);

  std::vector<Datagram> in_flight_;
};

}  // namespace roamlink::fuzz
