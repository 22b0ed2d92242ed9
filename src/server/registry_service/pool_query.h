#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/identity.h"
#include "registry/registry_status.h"

// An operator's blocking requests to the servers of `identity.pool_map`. Each also gives that map
// to the servers that have an older one. `identity` may be that of any server.

namespace roamlink {

/// In the order of `PoolMap::get_servers()`, with no value for a server that did not answer.
using ServerStatuses = std::vector<std::optional<RegistryStatus>>;

/// Returns when every server has stored the map, has failed to, or has refused it or a later one,
/// or when no download of the map has advanced for `timeout`.
[[nodiscard]] Result<ServerStatuses> query_pool_status(const ServerIdentity& identity,
                                                       Duration timeout);
/// Returns the ids of those of `servers` that answer at one of their addresses within `timeout`.
[[nodiscard]] Result<std::vector<ServerId>> find_reachable_servers(
    const ServerIdentity& identity, std::span<const ServerInfo> servers, Duration timeout);
/// Returns the encoded map, unverified, of each of `servers` that answers within `timeout`. One
/// with the id `kAnyServerId` stands for whichever server has its address.
/// With `selects_other_maps`, returns the peers' maps whose revocations they have taken instead.
[[nodiscard]] Result<std::vector<Bytes>> download_pool_maps(const ServerIdentity& identity,
                                                            std::span<const ServerInfo> servers,
                                                            Duration timeout,
                                                            bool selects_other_maps = false);

/// The device certificates in the records of the pool, revoked ones included.
struct RegisteredCertificates {
  std::vector<Certificate> certificates;
  /// The devices or servers for which `certificates` may be incomplete.
  std::vector<std::string> unanswered_names;
};

/// Reads each copy of the records of `names`, from the replicas that have an entry in `statuses`,
/// until none has answered for `timeout`. A name is unanswered unless a current quorum answered:
/// replicas that had stored the map and recovered the record. Those have every certificate that has
/// registered, and refuse each that the map revokes.
[[nodiscard]] Result<RegisteredCertificates> find_registered_certificates(
    const ServerIdentity& identity, const ServerStatuses& statuses,
    std::span<const std::string> names, Duration timeout);
/// Returns whether the replicas of `name` that have an entry in `statuses` are a quorum, but not a
/// current one.
[[nodiscard]] bool is_quorum_recovering(const PoolMap& map, const ServerStatuses& statuses,
                                        std::string_view name);
/// Gives revoked `certificates` to the servers that have an entry in `statuses`, so that
/// `list_registered_certificates` returns them. Returns the names of those that no quorum stored.
[[nodiscard]] Result<std::vector<std::string>> store_tombstones(
    const ServerIdentity& identity, const ServerStatuses& statuses,
    std::span<const Certificate> certificates, Duration timeout);
/// Reads all records of every server that is not lost, until none has answered for `timeout`.
[[nodiscard]] Result<RegisteredCertificates> list_registered_certificates(
    const ServerIdentity& identity, Duration timeout);

}  // namespace roamlink
