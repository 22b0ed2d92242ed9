#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/time_util.h"
#include "crypto/random_sources.h"
#include "endpoint/local_pool.h"
#include "roamlink/endpoint_core.h"
#include "support/memory_state_cache.h"
#include "support/recording_sink.h"
#include "support/test_fleet.h"
#include "virtual_storage/virtual_transfer_storage.h"

namespace roamlink::test {

/// A broadcast domain. Every phone has one link on it, whose id is the segment's index.
struct Segment {
  LinkKind kind = LinkKind::kMesh;
  Duration delay = 5ms;
  bool is_up = true;
  std::size_t max_datagram_size = kMaxDatagramSize;  ///< Larger UDP payloads are dropped.
};

struct Delivery {
  CallId call{};
  std::uint64_t sequence = 0;
  TimePoint time;
  bool is_fallback = false;
  std::string speaker;
  Duration deadline{};
};

struct Phone {
  std::shared_ptr<const DeviceIdentity> identity;
  std::uint8_t host_number = 0;
  RecordingSink sink;
  MemoryStateCache cache;
  VirtualTransferStorage storage;
  EndpointSettings settings{.transfer = {.receive_directory = "/inbox"}};  ///< Of the next start.
  std::unique_ptr<EndpointCore> core;
  std::vector<Event> events;  ///< Except FrameReadyEvent.
  std::vector<Delivery> deliveries;
  Duration uplink_delay{};  ///< Added to each datagram that the phone sends directly to a phone.
  bool can_send = true;     ///< If false, the network drops the phone's datagrams.
  bool can_receive = true;  ///< If false, the network drops datagrams for the phone.
  TimePoint pool_return_time = kDistantPast;  ///< Until then, no server is reachable.
  Duration pool_delay{};                      ///< Added to each datagram from a server.
  bool has_ipv6 = false;  ///< For the links that are added next. IPv6 reaches only servers.
  /// The process does not run, and datagrams wait in `socket_backlog` with their arrival times.
  bool is_paused = false;
  std::vector<std::pair<TimePoint, RecordedDatagram>> socket_backlog;
  std::vector<std::pair<TimePoint, RecordedDatagram>> sent_datagrams;

  void set_connectivity(bool is_connected) { can_send = can_receive = is_connected; }

  template <typename EventType>
  [[nodiscard]] std::vector<EventType> get_events() const {
    std::vector<EventType> matches;
    for (const Event& event : events) {
      if (const auto* match = std::get_if<EventType>(&event)) matches.push_back(*match);
    }
    return matches;
  }
};

/// Runs phones in virtual time on segments that reach no server, unless `start_pool` is called.
class LocalNetwork {
 public:
  struct Transit {
    Phone* receiver = nullptr;
    RecordedDatagram datagram;  ///< With the route as the receiver sees it.
  };

  explicit LocalNetwork(std::vector<Segment> initial_segments = {Segment{}},
                        const Tuning& tuning = {},
                        const std::vector<ServerSpec>& servers = make_server_specs(3))
      : segments(std::move(initial_segments)),
        tuning_(tuning),
        fleet_(FleetAuthority::create(servers, random_).value()) {}

  Phone& add_phone(const std::string& name, DevicePermissions permissions = {});
  /// Replaces the phone's Endpoint, as after a crash.
  void restart_phone(Phone& phone);
  /// From now on, phones reach the servers and no longer each other. The way to a server takes no
  /// time.
  void start_pool();
  [[nodiscard]] LocalPool& get_pool() { return pool_.value(); }
  /// Without a pool, only phones that are added later get the pool map that revokes `phone`.
  void revoke_phone(const Phone& phone);
  /// Adds or replaces the phone's link on the segment `link`.
  void add_link(Phone& phone, LinkId link);
  void run_for(Duration duration);
  /// Submits one frame on `call` every 20 ms.
  void talk(Phone& phone, CallId call, int frame_count);
  /// Opens a call and runs until both ends have settled. Returns its id at the caller.
  CallId connect(Phone& caller, const Phone& callee);
  /// Returns every random value of the size of a key that any phone or server has drawn.
  [[nodiscard]] const std::vector<SymmetricKey>& get_generated_keys() const { return random_.keys; }

  std::function<void(Transit&)> modify_transit = [](Transit&) {};  ///< Precedes each delivery.
  /// Returns a further delay for a datagram from a server.
  std::function<Duration(const Transit&)> get_route_delay = [](const Transit&) { return 0ms; };
  /// Returns the delay of a datagram on its way to a server, or nothing if it is lost.
  std::function<std::optional<Duration>(const Phone&, const RecordedDatagram&)> find_uplink_delay =
      [](const Phone&, const RecordedDatagram&) { return 0ms; };
  bool keeps_direct_routes = false;  ///< Phones reach each other also after `start_pool`.
  std::vector<Segment> segments;
  TimePoint now{1000s};
  std::vector<Transit> history;  ///< Every datagram that was delivered.

 private:
  struct RecordingRandom final : RandomSource {
    void fill_bytes(MutableByteView output) override {
      source.fill_bytes(output);
      if (output.size() == sizeof(SymmetricKey))
        std::ranges::copy(output, keys.emplace_back().begin());
    }

    SeededRandom source{1};
    std::vector<SymmetricKey> keys;
  };

  void advance_phone(Phone& phone);
  void send_to_pool(const Phone& sender, const RecordedDatagram& datagram);
  void deliver_uplink_transits();
  void route_datagram(const Phone& sender, const RecordedDatagram& datagram);

  Tuning tuning_;
  RecordingRandom random_;
  FleetAuthority fleet_;
  std::optional<LocalPool> pool_;
  std::deque<Phone> phones_;
  std::multimap<TimePoint, Transit> transits_;
  /// The datagrams on their way to a server, with their source addresses.
  std::multimap<TimePoint, std::pair<SocketAddress, RecordedDatagram>> uplink_transits_;
};

}  // namespace roamlink::test
