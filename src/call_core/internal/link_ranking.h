#pragma once

#include <span>

#include "call_core/internal/link_monitor.h"

namespace roamlink::call_core {

/// What the ranking needs to know of a link besides its snapshot.
struct RankedLink {
  LinkSnapshot snapshot;
  bool has_bindings = false;      ///< Also unconfirmed ones, as on a new link.
  bool has_reached_pool = false;  ///< A server has answered on its current address.
  bool is_dependent = false;
  bool is_metered = false;
  bool has_late_frames = false;  ///< The device has recently received late frames.
  /// It has, or its preferred link has recently had a downlink too slow or too thin for voice.
  bool needs_speed = false;
};

/// Sorts `links` from the best to the worst, and sets the `role` and `takes_copies` of their
/// snapshots. `incumbent` keeps its place against a link that is only slightly cheaper.
void rank_links(std::span<RankedLink> links, std::optional<LinkId> incumbent);

}  // namespace roamlink::call_core
