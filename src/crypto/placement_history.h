#pragma once

#include <cstdint>
#include <vector>

#include "crypto/pool_map.h"

// A map lists the hashes of its last placements in an extension field, so that a server can tell
// a later map from one that an outdated copy of the fleet directory signed. A placement is the list
// of the servers that are not pending, with their states.

namespace roamlink {

enum class Ancestry : std::uint8_t {
  kDescendant,
  kDiverged,
  kExpired,      ///< The history is full, and begins after the earlier map.
  kNotRecorded,  ///< No history was maintained at the time of the earlier map.
};

[[nodiscard]] bool has_same_placement(const PoolMapContents& first, const PoolMapContents& second);
/// Sets `contents.servers`, and records the change for the epoch after `contents.epoch`.
void replace_servers(PoolMapContents& contents, std::vector<ServerInfo> servers);
/// Returns whether the history of `later` has the placement of `earlier`.
[[nodiscard]] Ancestry find_ancestry(const PoolMapContents& later, const PoolMapContents& earlier);

}  // namespace roamlink
