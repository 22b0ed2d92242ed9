#pragma once

#include <cstdint>
#include <optional>

#include "crypto/primitives.h"
#include "wire/relay_messages.h"

// The key under which a device proves an address for its routes. It absorbs each update of the
// table, and so the secret of every route (docs/formats/relay.md).

namespace roamlink {

/// Random, so that a restarted or cloned device has other keys.
enum class RouteTableId : std::uint64_t {};

[[nodiscard]] RouteSecret derive_route_secret(const SymmetricKey& receive_key);
/// Returns the key of an empty table.
[[nodiscard]] SymmetricKey derive_route_table_key(const SymmetricKey& binding_key, RouteTableId id);
/// Returns the value of `request.route_proof` under `key`. It is never 0.
[[nodiscard]] std::uint64_t compute_route_proof(const SymmetricKey& key,
                                                const BindRequest& request);

struct SealedRouteUpdate {
  Bytes sealed;
  SymmetricKey next_key{};
};

struct OpenedRouteUpdate {
  RouteUpdate update;
  SymmetricKey next_key{};
};

/// `new_table` is set for the first update of a table. Precondition: `key` seals no other update.
[[nodiscard]] SealedRouteUpdate seal_route_update(const SymmetricKey& key,
                                                  std::optional<RouteTableId> new_table,
                                                  const RouteUpdate& update);
/// Returns the id of the table that `sealed` starts, if it is a first update.
[[nodiscard]] std::optional<RouteTableId> read_route_table_id(ByteView sealed);
[[nodiscard]] std::optional<OpenedRouteUpdate> open_route_update(const SymmetricKey& key,
                                                                 ByteView sealed);

}  // namespace roamlink
