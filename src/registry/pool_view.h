#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "crypto/identity.h"
#include "crypto/pool_map_download.h"
#include "wire/version_range.h"

namespace roamlink {

using ServerSet = absl::InlinedVector<ServerId, 2 * kHomeServerCount>;

/// Adds `server` unless `servers` has it.
void insert_server(ServerSet& servers, ServerId server);

/// The replicas of one record. During a membership change they are the old and the new homes.
struct Placement {
  HomeServers old_homes;
  HomeServers new_homes;  ///< Empty if they are the old homes.

  [[nodiscard]] bool has_replica(ServerId server) const;
  [[nodiscard]] ServerSet get_replicas() const;
  /// Returns whether `voters` holds a majority of the old homes and a majority of the new homes.
  [[nodiscard]] bool is_quorum(const ServerSet& voters) const;
};

/// One server's view of the pool under its current map.
class PoolView {
 public:
  explicit PoolView(std::shared_ptr<const ServerIdentity> identity);

  /// Keeps all known revocations, and drops the other maps that `map` makes redundant.
  void set_map(std::shared_ptr<const PoolMap> map);
  /// Takes the revocations of a conflicting map. Returns whether that changed the map.
  bool add_other_map(const PoolMap& map);
  /// Returns the XOR of the fingerprints of the other maps.
  [[nodiscard]] std::uint64_t get_other_maps_fingerprint() const;
  /// Returns the fingerprint that devices see, which covers all maps.
  [[nodiscard]] std::uint64_t get_offered_fingerprint() const {
    return map_->get_fingerprint() ^ get_other_maps_fingerprint();
  }
  /// A device that has the own map gets the first other one. A selector also covers the own map, so
  /// that all servers with one offered fingerprint give the same answer.
  [[nodiscard]] PoolMapChunk get_device_map_chunk(const PoolMapRange& range) const;

  [[nodiscard]] const ServerIdentity& get_identity() const { return *identity_; }
  [[nodiscard]] ServerId get_own_id() const { return identity_->server_id; }
  [[nodiscard]] const std::shared_ptr<const PoolMap>& get_map() const { return map_; }
  /// Splits no delta, because a server joins the chunks of all its peers, and some may lack the
  /// base.
  [[nodiscard]] PoolMapChunk get_map_chunk(const PoolMapRange& range) const {
    return source_.get_chunk(range, /*splits_delta=*/false);
  }
  [[nodiscard]] std::uint64_t get_epoch() const { return map_->get_epoch(); }
  /// Records that `epoch`, which this server has left, had the placement of the current map.
  void add_equivalent_epoch(std::uint64_t epoch) { equivalent_epochs_.push_back(epoch); }
  void clear_equivalent_epochs() { equivalent_epochs_.clear(); }
  /// Returns whether the votes and merges of a peer in `epoch` count.
  [[nodiscard]] bool is_equivalent_epoch(std::uint64_t epoch) const {
    return epoch == get_epoch() || std::ranges::binary_search(equivalent_epochs_, epoch);
  }
  [[nodiscard]] bool is_membership_changing() const { return is_membership_changing_; }
  /// Returns false if this server was removed or declared lost.
  [[nodiscard]] bool is_member() const { return is_member_; }
  /// Returns whether this server is the only one that holds records.
  [[nodiscard]] bool is_only_replica() const { return is_only_replica_; }
  /// Returns the other servers that are not lost, in ascending order; none for a non-member.
  [[nodiscard]] const std::vector<ServerId>& get_peers() const { return peers_; }
  /// Returns whether `server` is a peer that may hold records. A pending server is not.
  [[nodiscard]] bool is_merge_source(ServerId server) const;
  [[nodiscard]] bool is_peer(ServerId server) const;
  [[nodiscard]] Placement compute_placement(DeviceId device) const;
  /// Returns whether the census counts `device`. Only its replicas learn that it was upgraded.
  [[nodiscard]] bool is_counted(DeviceId device, VersionRange versions) const {
    return versions.overlaps(kSupportedVersions) ||
           compute_placement(device).has_replica(get_own_id());
  }
  /// Only an old home coordinates: a voter that loses its disk may fall back to the old map, and
  /// must still find the coordinator among the servers that it merges from.
  [[nodiscard]] bool may_coordinate(const Placement& placement) const;

 private:
  std::shared_ptr<const ServerIdentity> identity_;
  std::shared_ptr<const PoolMap> map_;
  PoolMapSource source_;
  std::vector<ServerId> peers_;
  std::vector<std::uint64_t> equivalent_epochs_;  ///< In ascending order.
  bool is_membership_changing_ = false;
  bool is_member_ = false;
  bool is_only_replica_ = false;
};

}  // namespace roamlink
