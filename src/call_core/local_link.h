#pragma once

#include "base/time_util.h"
#include "roamlink/link.h"
#include "wire/candidate_set.h"

namespace roamlink {

/// What is known of one link of this device outside the call core, which alone modifies it.
struct LocalLink {
  LinkConfig config;
  /// What peers are told about the link. Updated by `LocalLinks::advance`.
  LinkCandidates candidates;
  /// When a peer or a server was last heard on the link.
  TimePoint receive_time = kDistantPast;

  [[nodiscard]] LinkId get_id() const { return candidates.id; }
  /// Returns whether the link is considered to have failed although the system still reports it.
  [[nodiscard]] bool is_silent() const { return candidates.is_silent; }
  [[nodiscard]] bool reaches_pool() const { return !candidates.bindings.empty(); }
};

}  // namespace roamlink
