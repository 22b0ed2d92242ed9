#pragma once

#include <array>
#include <cstdint>

#include "crypto/pool_map.h"
#include "wire/candidate_set.h"

namespace roamlink {

/// The indexes of a peer's home servers, in the order in which to try them.
using HomeOrder = std::array<std::uint8_t, kHomeServerCount>;

/// Puts the relays that `candidates` lists first, and among them the nearest.
[[nodiscard]] HomeOrder rank_home_servers(const HomeServers& servers,
                                          const CandidateSet& candidates);

}  // namespace roamlink
