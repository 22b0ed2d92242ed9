#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "crypto/fleet_authority.h"
#include "crypto/relay_authentication.h"
#include "sim/network/datagram.h"
#include "sim/workload/fleet.h"

namespace roamlink::load {

/// Presents a real pool to the phones of a World, at the addresses of the World's address plan.
/// Thread-safe.
class PoolMirror {
 public:
  /// A server, and one of its ports in the address plan.
  using Service = std::pair<sim::Index, std::uint16_t>;

  /// Issues identities to `phones`. Fails unless the pool has the World's server count and its
  /// first map.
  [[nodiscard]] static Result<PoolMirror> create(const sim::World& world,
                                                 const FleetAuthority& authority,
                                                 std::span<const sim::Index> phones);

  /// Has null for the phones of other shards.
  [[nodiscard]] const sim::Fleet& get_fleet() const { return fleet_; }
  /// `planned` is an address of `server` in the address plan.
  [[nodiscard]] SocketAddress get_real_address(sim::Index server,
                                               const SocketAddress& planned) const;
  [[nodiscard]] std::optional<Service> find_service(const SocketAddress& real_address) const;

  /// If `datagram` asks a relay to forward a packet, labels that packet and seals the request
  /// again.
  void label_request(const sim::World& world, sim::Datagram& datagram, sim::RunTime due_time) const;
  /// A relay reports the address of a real socket. If `datagram` is such a report to `phone`,
  /// replaces that address by the one that the phone's modelled NAT assigned, its destination.
  void correct_observed_address(sim::Datagram& datagram, sim::Index phone) const;

 private:
  /// Each returns the labeled request in `buffer`, or an empty view if `layers` has none.
  [[nodiscard]] ByteView label_relay_message(const sim::PacketLayers& layers,
                                             const sim::DatagramOrigin& origin,
                                             sim::RunTime due_time, DatagramBuffer& buffer) const;
  [[nodiscard]] ByteView label_flow_packet(const sim::World& world, const sim::PacketLayers& layers,
                                           const sim::DatagramOrigin& origin, sim::RunTime due_time,
                                           DatagramBuffer& buffer) const;

  sim::Fleet fleet_;
  SymmetricKey pool_secret_{};
  std::vector<SocketAddress> base_addresses_;
  absl::flat_hash_map<SocketAddress, Service> services_;
};

}  // namespace roamlink::load
