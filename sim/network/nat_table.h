#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "sim/world/sampler.h"
#include "sim/world/world.h"

namespace roamlink::sim {

/// The mappings and filters of any number of gateways. Only outbound datagrams refresh a mapping
/// (RFC 4787, REQ-6). All NATs but symmetric ones preserve the port.
class NatTable {
 public:
  explicit NatTable(const World& world) : world_(world) {}

  /// Returns the public source address of a datagram. Precondition: `source` has a gateway.
  [[nodiscard]] SocketAddress translate_outbound(const LinkAddress& source,
                                                 const SocketAddress& remote, RunTime now,
                                                 Sampler& sampler);
  /// Returns the slot of the host that receives the datagram, or nothing if it is filtered.
  [[nodiscard]] std::optional<std::uint8_t> translate_inbound(Index gateway,
                                                              std::uint16_t public_port,
                                                              const SocketAddress& remote,
                                                              RunTime now) const;

 private:
  struct Entry {
    RunTime expiry_time{};
    std::uint16_t value = 0;
  };
  /// A gateway, a slot or public port, and a remote address.
  using Key = std::tuple<Index, std::uint16_t, SocketAddress>;

  void remove_expired_entries(RunTime now);

  const World& world_;
  absl::flat_hash_map<Key, Entry> slots_by_public_port_;
  absl::flat_hash_map<Key, Entry> symmetric_ports_by_slot_;
  RunTime next_cleanup_time_{};
};

}  // namespace roamlink::sim
