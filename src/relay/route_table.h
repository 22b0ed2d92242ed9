#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "crypto/hop_authentication.h"
#include "crypto/route_key.h"

namespace roamlink {

/// The routes that one process of a device has registered at this relay. Each update starts a new
/// revision with a new key. Revision 0 is the empty table.
class RouteTable {
 public:
  /// A device has up to 16,384 connections and 4,096 half-open handshakes.
  static constexpr std::size_t kMaxRouteCount = 32'768;
  /// For all tables of one thread; about 100 MB.
  static constexpr std::size_t kMaxTotalRouteCount = 8'000'000;

  /// `total_route_count` is shared by all tables of a relay, and must outlive them.
  RouteTable(const SymmetricKey& key, std::size_t& total_route_count)
      : keys_{key}, hop_key_(derive_hop_key(key)), total_route_count_(total_route_count) {}
  RouteTable(const RouteTable&) = delete;
  RouteTable& operator=(const RouteTable&) = delete;
  ~RouteTable() { total_route_count_ -= revisions_.size(); }

  /// Returns the recent revision under whose key the route proof of `request` is valid.
  [[nodiscard]] std::optional<std::uint32_t> find_proven_revision(const BindRequest& request) const;
  /// Returns the update of `request` if it is the next one, and the route proof is valid after it.
  [[nodiscard]] std::optional<OpenedRouteUpdate> open_update(const BindRequest& request) const;
  /// Returns the new revision, or `std::nullopt` if `opened` would exceed a limit.
  std::optional<std::uint32_t> apply_update(const OpenedRouteUpdate& opened);

  /// Returns whether the key of `revision` includes the route of `connection`.
  [[nodiscard]] bool has_route(ConnectionId connection, std::uint32_t revision) const {
    const auto entry = revisions_.find(connection);
    return entry != revisions_.end() && entry->second <= revision;
  }

  [[nodiscard]] const SymmetricKey& get_hop_key() const { return hop_key_; }

 private:
  /// A proof on a slow link can be overtaken by the updates on a fast one.
  static constexpr std::size_t kMaxKeyCount = 4;

  /// The revision that added each route.
  absl::flat_hash_map<ConnectionId, std::uint32_t> revisions_;
  absl::InlinedVector<SymmetricKey, kMaxKeyCount> keys_;  ///< Newest first.
  SymmetricKey hop_key_;
  std::uint32_t revision_ = 0;
  std::size_t& total_route_count_;
};

}  // namespace roamlink
