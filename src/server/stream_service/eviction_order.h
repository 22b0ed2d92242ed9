#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "roamlink/address.h"

namespace roamlink {

/// Selects the connection that a full server closes: the oldest of the host that has the most.
/// A host is an IPv4 address or an IPv6 /64. Every operation takes logarithmic time.
class EvictionOrder {
 public:
  /// Increases with each connection.
  using ConnectionId = std::uint64_t;

  void add_connection(const SocketAddress& source, ConnectionId id);
  /// Does nothing if the connection is absent.
  void remove_connection(const SocketAddress& source, ConnectionId id);
  [[nodiscard]] std::optional<ConnectionId> select_connection() const;

 private:
  using Connections = absl::btree_set<ConnectionId>;
  /// The negated number of a host's connections, and the oldest of them.
  using Rank = std::pair<std::ptrdiff_t, ConnectionId>;

  template <typename Update>
  void update_host(const SocketAddress& source, Update update);

  absl::flat_hash_map<SocketAddress, Connections> hosts_;
  absl::btree_set<Rank> ranks_;
};

}  // namespace roamlink
