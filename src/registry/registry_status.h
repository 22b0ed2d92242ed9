#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "roamlink/status.h"

namespace roamlink {

/// Totals since the server's start.
struct RegistryCounters {
  std::uint64_t handshake_count = 0;
  std::uint64_t update_count = 0;  ///< Updates that this server acknowledged.
  std::uint64_t lookup_count = 0;  ///< Lookups that it answered from a quorum.
  std::uint64_t stale_lookup_count = 0;
  std::uint64_t refused_count = 0;  ///< Requests that it refused for lack of a quorum.
  std::uint64_t shed_count = 0;     ///< Requests that it dropped or deferred under overload.
  std::uint64_t commit_count = 0;
  DropCounters dropped_datagrams;
};

struct RegistryStatus {
  std::uint64_t epoch = 0;
  std::uint64_t record_count = 0;
  /// The servers that this start has not merged from yet. Until it has, the server neither votes
  /// nor answers for the records that it shares with them.
  std::vector<ServerId> unmerged_servers;
  /// The server has merged from all others, durably, under the current membership, and has
  /// announced that membership to the devices that it heard from recently.
  bool is_handoff_complete = false;
  /// Why the last commit failed; empty if it succeeded.
  std::string storage_error;
  RegistryCounters counters;

  [[nodiscard]] bool is_recovering() const { return !unmerged_servers.empty(); }
};

/// Truncates the list of servers and the error, so that the result fits in one datagram.
[[nodiscard]] Bytes encode_registry_status(const RegistryStatus& status);
/// Ignores trailing fields, which a later release may add.
[[nodiscard]] std::optional<RegistryStatus> decode_registry_status(ByteView encoded);

}  // namespace roamlink
