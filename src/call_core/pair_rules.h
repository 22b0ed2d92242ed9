#pragma once

#include <cstdint>
#include <optional>

#include "call_core/local_link.h"
#include "wire/candidate_set.h"

namespace roamlink {

/// How likely a direct pair is to work and to be needed, which sets how often it is checked.
enum class PairPriority : std::uint8_t { kLow, kNormal, kHigh };

/// Returns whether `link` has a socket that can send to `address`.
[[nodiscard]] bool can_reach_address(const LocalLink& link, const SocketAddress& address);

/// Returns the priority of the direct pair of `link` and `address`, an announced address of the
/// peer's link `remote`, or `std::nullopt` if the pair cannot work.
[[nodiscard]] std::optional<PairPriority> rate_direct_pair(const LocalLink& link,
                                                           const CandidateSet& local_set,
                                                           const SocketAddress& address,
                                                           const LinkCandidates& remote,
                                                           const CandidateSet& remote_set);

}  // namespace roamlink
