#pragma once

#include "call_core/internal/check_situation.h"

// When the direct paths of a connection are challenged.

namespace roamlink::call_core {

/// The longest interval between two challenges of a pair that does not answer.
inline constexpr Duration kExplorationInterval = 120s;
/// A NAT keeps a mapping for at least this long.
inline constexpr Duration kMinMappingLifetime = 28s;

/// Returns whether `path` has answered so recently that it needs no hole punching.
[[nodiscard]] inline bool may_be_open(const Path& path, TimePoint now) {
  return now - path.answer_time < kMinMappingLifetime;
}
/// Returns whether `left` is tried before `right`.
[[nodiscard]] bool is_better_pair(const Path& left, const Path& right, TimePoint now);

/// Returns when the connection's sessions need a challenge of `path`, or `kNever`.
[[nodiscard]] TimePoint get_challenge_time(const Path& path, const CheckSituation& situation);
/// Returns when the backoff of `path` allows its next challenge.
[[nodiscard]] TimePoint get_backoff_time(const Path& path, const CheckSituation& situation);
[[nodiscard]] Priority select_challenge_priority(const Path& path, const CheckSituation& situation);

}  // namespace roamlink::call_core
