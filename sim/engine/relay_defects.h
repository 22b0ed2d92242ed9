#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "crypto/identity.h"
#include "sim/network/datagram.h"

namespace roamlink::sim {

/// Makes a correct relay act as one that lacks a rule of P1, to test the checkers. It does nothing
/// unless `PoolSettings` plants a defect.
class RelayDefects {
 public:
  struct Output {
    SocketAddress destination;
    DatagramOrigin origin;
    Bytes payload;
  };

  RelayDefects(const PoolSettings& pool, const ServerIdentity& identity)
      : pool_(pool), identity_(identity) {}

  /// Call it before the relay handles `datagram`.
  void modify_input(Datagram& datagram) const;
  void observe_output(const SocketAddress& destination, const DatagramOrigin& origin);
  /// Returns what the defective relay sends for the input `datagram` beyond the correct one, which
  /// has forwarded its packet if `is_forwarded`.
  [[nodiscard]] std::vector<Output> list_extra_outputs(const Datagram& datagram, bool is_forwarded,
                                                       RunTime now);

 private:
  [[nodiscard]] std::vector<SocketAddress> list_flow_destinations(const DatagramOrigin& origin,
                                                                  bool is_forwarded) const;

  const PoolSettings& pool_;
  const ServerIdentity& identity_;
  /// The source of the last bind request of each binding.
  absl::flat_hash_map<BindingId, SocketAddress> unproven_addresses_;
  /// Where the last media of each connection went.
  absl::flat_hash_map<ConnectionId, SocketAddress> media_addresses_;
};

}  // namespace roamlink::sim
