#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <vector>

#include "base/time_util.h"
#include "crypto/pool_map.h"
#include "relay/hop_link.h"
#include "relay/relay_types.h"
#include "relay/route_table.h"
#include "wire/relay_messages.h"

namespace roamlink {

/// The address that one link of a device has proven, and the routes for which it has.
struct Binding {
  UdpFlow flow;
  /// The table of the process that made the last proof, or null. Its links share it.
  std::shared_ptr<RouteTable> routes;
  /// Never null. It outlasts a renewal.
  std::unique_ptr<HopLink> hop;
  /// The earliest time at which the last proof can have reached this machine.
  TimePoint proof_time = kDistantPast;
  /// When the relay issued the cookie of the last proof. Orders the proofs of different processes.
  TimePoint cookie_time = kDistantPast;
  TimePoint proof_request_time = kDistantPast;
  DeviceId device{};
  std::uint32_t serial = 0;
  std::uint32_t route_revision = 0;  ///< The revision of `routes` that the last proof covered.
  std::uint32_t sequence = 0;        ///< That of the last request that changed the binding.
  LinkId link{};
  /// The device has sent from another address since, so `flow` may belong to somebody else.
  bool has_moved = false;
  /// The last route found since the proof. It saves a talkspurt's packets three cache misses each.
  mutable std::optional<ConnectionId> last_route;

  [[nodiscard]] BoundAddress get_address() const { return {device, serial, link, flow}; }
  [[nodiscard]] bool has_address(const UdpFlow& other) const {
    return flow.remote == other.remote && flow.channel == other.channel;
  }
  [[nodiscard]] bool covers_route(ConnectionId connection) const {
    if (last_route == connection) return true;
    if (routes == nullptr || !routes->has_route(connection, route_revision)) return false;
    last_route = connection;
    return true;
  }
};

/// The bindings of one relay, at most one per link of a device, with their devices' routes and
/// certificates. `apply_request` and the removals invalidate pointers and views.
class BindingTable {
 public:
  /// Outlasts one lost burst of an idle device, and the hold of a session.
  static constexpr Duration kLifetime = 60s;
  /// About 1 GB. A pool of three servers for 40,000 devices has 80,000 bindings on each.
  static constexpr std::size_t kMaxBindingCount = 2'000'000;

  /// An authentic bind request, and what the relay knows about its arrival.
  struct Proof {
    const BindRequest& request;
    const SymmetricKey& binding_key;
    const UdpFlow& flow;
    /// Absent unless the request has a valid cookie for `flow`.
    std::optional<TimePoint> cookie_time;
    TimePoint arrival_time;
    TimePoint now;
  };

  enum class Outcome : std::uint8_t {
    kChallenged,  ///< The address is not proven.
    kRenewed,
    kBound,  ///< The link had no address, or another one.
    kReplayed,
    kFull,
  };

  using BindingList = absl::InlinedVector<Binding*, 4>;

  BindingTable() = default;
  BindingTable(const BindingTable&) = delete;
  BindingTable& operator=(const BindingTable&) = delete;

  [[nodiscard]] Binding* find_binding(BindingId id);
  /// Returns the binding `id` or, if there is none, any other one of its device, or null.
  [[nodiscard]] Binding* find_binding_or_sibling(BindingId id);
  [[nodiscard]] BindingList list_bindings(DeviceId device);
  /// Applies the rules of docs/formats/relay.md. A proof with a newer certificate removes the
  /// device's other bindings.
  Outcome apply_request(const Proof& proof);
  [[nodiscard]] std::span<const BindingId> get_device_bindings(DeviceId device) const;
  /// Returns every binding, in ascending order of device and link.
  [[nodiscard]] std::vector<BoundAddress> list_addresses() const;

  /// Returns and forgets the addresses that `binding` had before its current one, at which other
  /// processes of the device may still be.
  [[nodiscard]] std::vector<BoundAddress> take_displaced_addresses(const Binding& binding);

  /// Returns an empty view if the certificate is unknown.
  [[nodiscard]] ByteView find_certificate(DeviceId device) const;
  /// Precondition: `device` has a binding.
  void store_certificate(DeviceId device, ByteView certificate);

  void remove_expired(TimePoint now);
  void remove_revoked(const PoolMap& pool_map);

  [[nodiscard]] std::size_t get_binding_count() const { return bindings_.size(); }
  [[nodiscard]] std::size_t get_device_count() const { return devices_.size(); }
  [[nodiscard]] std::size_t get_route_count() const { return route_count_; }

 private:
  struct Device {
    absl::InlinedVector<BindingId, 2> bindings;  ///< Never empty. All have the same serial.
    Bytes certificate;
  };

  struct DisplacedAddresses {
    static constexpr std::size_t kMaxCount = 8;

    std::vector<BoundAddress> addresses;  ///< Oldest first.
    TimePoint proof_time;
  };

  /// The table for which a route proof is valid: at `revision`, or else after `update`.
  struct RouteMatch {
    std::shared_ptr<RouteTable> table;  ///< Null if there is none.
    std::uint32_t revision = 0;
    std::optional<OpenedRouteUpdate> update;
  };

  [[nodiscard]] RouteMatch match_routes(const Proof& proof);
  /// Removes the device's bindings of an older serial. Returns false if it has a newer one.
  bool replace_older_serial(const BindRequest& request);
  Outcome bind_address(const Proof& proof, RouteMatch match);
  void remove_binding(BindingId id);
  template <typename Predicate>
  void remove_bindings_if(Predicate predicate);

  std::size_t route_count_ = 0;  ///< Outlives the tables in `bindings_`.
  absl::flat_hash_map<BindingId, Binding> bindings_;
  absl::flat_hash_map<DeviceId, Device> devices_;
  /// Each entry is kept for `kLifetime` from the last proof of its newest address.
  absl::flat_hash_map<BindingId, DisplacedAddresses> displaced_addresses_;
};

}  // namespace roamlink
