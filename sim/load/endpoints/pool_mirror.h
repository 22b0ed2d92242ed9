#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <optional>

#include "crypto/fleet_authority.h"
#include "sim/network/datagram.h"
#include "sim/workload/fleet.h"

namespace roamlink::load {

/// Presents a real pool to the phones of a World, at the addresses of the World's address plan.
/// Thread-safe.
class PoolMirror {
 public:
  /// Issues the phones' identities from `first_serial` on. Fails unless the pool has the World's
  /// server count and its first map.
  [[nodiscard]] static Result<std::unique_ptr<PoolMirror>> create(const sim::World& world,
                                                                  const FleetAuthority& authority,
                                                                  std::uint32_t first_serial);

  [[nodiscard]] const sim::Fleet& get_fleet() const { return fleet_; }
  /// `planned` is an address of `server` in the address plan.
  [[nodiscard]] SocketAddress get_real_address(sim::Index server,
                                               const SocketAddress& planned) const;
  /// Returns the server and its port in the address plan.
  [[nodiscard]] std::optional<std::pair<sim::Index, std::uint16_t>> find_service(
      const SocketAddress& real_address) const;

  /// A relay reports the address of a real socket. If `datagram` is such a report to `phone`,
  /// replaces that address by the one that the phone's modelled NAT assigned, its destination.
  void correct_observed_address(sim::Datagram& datagram, sim::Index phone) const;

  /// Remembers the origin of a request, so that checkers can follow its packet through the relay.
  void store_origin(const sim::Datagram& request, sim::RunTime now);
  [[nodiscard]] std::optional<sim::DatagramOrigin> find_origin(ByteView forwarded_packet);

 private:
  static constexpr std::size_t kStripeCount = 64;

  /// Origins by packet key, for the current and the previous period.
  struct OriginStripe {
    std::mutex mutex;
    std::array<absl::flat_hash_map<std::uint64_t, sim::DatagramOrigin>, 2> generations;
    sim::RunTime period_end{};
  };

  sim::Fleet fleet_;
  SymmetricKey pool_secret_{};
  std::vector<SocketAddress> base_addresses_;
  absl::flat_hash_map<SocketAddress, std::pair<sim::Index, std::uint16_t>> services_;
  std::array<OriginStripe, kStripeCount> origins_;
};

}  // namespace roamlink::load
