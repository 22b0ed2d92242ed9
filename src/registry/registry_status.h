#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "roamlink/status.h"

namespace roamlink {

/// The limit for each list of servers in an encoded status.
inline constexpr std::size_t kMaxListedServerCount = 96;

/// Totals since the server's start.
struct RegistryCounters {
  std::uint64_t handshake_count = 0;
  std::uint64_t update_count = 0;  ///< Updates that this server acknowledged.
  std::uint64_t lookup_count = 0;  ///< Lookups that it answered from a quorum.
  std::uint64_t stale_lookup_count = 0;
  std::uint64_t refused_count = 0;  ///< Requests that it refused for lack of a quorum.
  std::uint64_t shed_count = 0;     ///< Requests that it dropped or deferred under overload.
  std::uint64_t commit_count = 0;
  std::uint64_t unsupported_version_count = 0;  ///< Datagrams with no common wire version.
  std::uint64_t stun_response_count = 0;
  DropCounters dropped_datagrams;
};

/// The last pool map that was authentic and had no lower epoch, and that the server did not adopt.
struct RefusedMap {
  std::uint64_t epoch = 0;        ///< 0 if there was none.
  std::uint64_t fingerprint = 0;  ///< 0 if its format is unknown.
  std::string reason;

  friend bool operator==(const RefusedMap&, const RefusedMap&) = default;
};

struct RegistryStatus {
  std::uint64_t epoch = 0;
  std::uint64_t map_fingerprint = 0;
  RefusedMap refused_map;  ///< `reason` is not encoded.
  std::uint64_t record_count = 0;
  /// The servers that this start has not merged from yet. Until it has, the server neither votes
  /// nor answers for the records that it shares with them.
  std::vector<ServerId> unmerged_servers;
  /// The servers with which replication has made no progress for several seconds.
  std::vector<ServerId> unreachable_servers;
  /// The server and those that it reaches are not a majority of the pool.
  bool is_partitioned = false;
  /// The server has merged from all others, durably, under the current membership, and has
  /// announced that membership to the devices that it heard from recently.
  bool is_handoff_complete = false;
  bool is_map_durable = false;
  /// Why the last commit failed; empty if it succeeded.
  std::string storage_error;
  RegistryCounters counters;
  /// The unrevoked devices that sent a request since the start, by their highest wire version.
  std::map<std::uint8_t, std::uint64_t> device_counts;
  /// Describes the last sender that had no common wire version. Not encoded.
  std::string version_mismatch;

  [[nodiscard]] bool is_recovering() const { return !unmerged_servers.empty(); }
};

/// Truncates the lists and the error, so that the result fits in one datagram.
[[nodiscard]] Bytes encode_registry_status(const RegistryStatus& status);
/// Ignores trailing fields, which a later release may add.
[[nodiscard]] std::optional<RegistryStatus> decode_registry_status(ByteView encoded);

}  // namespace roamlink
