#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>

#include "base/time_util.h"
#include "crypto/route_key.h"

namespace roamlink {

/// The routes over which a device receives, by its own connection id.
using RouteMap = absl::btree_map<ConnectionId, RouteSecret>;
/// When each route was last in use, or added.
using RouteUseTimes = absl::flat_hash_map<ConnectionId, TimePoint>;

/// Keeps the route table of one relay equal to a RouteMap, with one update in flight.
class RouteRegistration {
 public:
  /// `routes` must outlive this object.
  explicit RouteRegistration(const RouteMap& routes) : routes_(&routes) { restart_table(); }

  /// Records that the route of `connection` was added or removed.
  void record_change(ConnectionId connection);
  /// Makes the next update start a new table with all routes.
  void restart_table();
  /// Seals the recorded changes, unless an update is unacknowledged. Returns whether it did.
  /// If not all additions fit, those with the latest `use_times` go first.
  bool start_update(const SymmetricKey& binding_key, RandomSource& random,
                    const RouteUseTimes& use_times = {});
  /// Applies the relay's answer to a proof that was sent at `revision`.
  void handle_answer(std::uint32_t revision, bool covers_routes);

  /// Sets the route proof of `request`, and the unacknowledged update if it has a cookie.
  void sign_request(BindRequest& request) const;
  /// Changes with the key. A link covers every route once it was proven at the newest revision.
  [[nodiscard]] std::uint32_t get_revision() const { return revision_; }
  /// Returns the key of trailers and link reports, or null without a table.
  [[nodiscard]] const SymmetricKey* find_hop_key() const { return key_ ? &hop_key_ : nullptr; }
  /// Returns whether the next `start_update` starts a table with routes.
  [[nodiscard]] bool awaits_new_table() const { return !key_ && !additions_.empty(); }
  /// Returns whether a route, or a full update of removals, waits. Fewer removals can wait for the
  /// next burst.
  [[nodiscard]] bool is_update_due() const {
    return !additions_.empty() || removals_.size() >= RouteUpdate::kMaxRouteCount;
  }

 private:
  const RouteMap* routes_;
  absl::btree_set<ConnectionId> additions_;
  absl::btree_set<ConnectionId> removals_;  ///< Only of routes that an update has added.
  std::optional<SymmetricKey> key_;         ///< After the last update; absent without a table.
  SymmetricKey hop_key_{};
  Bytes unacknowledged_update_;
  std::uint32_t revision_ = 0;
};

}  // namespace roamlink
