#pragma once

#include <vector>

#include "sim/world/world.h"

// Which paths exist between two phones, from the topology alone.

namespace roamlink::sim {

/// The largest base one-way delay of a feasible path, at the default deadline of 110 ms.
inline constexpr Duration kMaxFeasibleDelay = 80ms;

enum class PathKind : std::uint8_t { kLocal, kDirect, kRelayed };

/// A link, and the LAN or gateway through which a path uses it. A new address has a new `network`.
struct PathEnd {
  LinkId link{};
  Index network = kNoIndex;

  friend bool operator==(const PathEnd&, const PathEnd&) = default;
};

/// A path that passes datagrams in both directions.
struct TruePath {
  PathKind kind{};
  PathEnd sender;
  PathEnd receiver;
  Duration delay{};  ///< The base delay from the sender to the receiver.
  Duration return_delay{};

  [[nodiscard]] bool has_same_ends(const TruePath& other) const {
    return (kind == PathKind::kLocal) == (other.kind == PathKind::kLocal) &&
           sender == other.sender && receiver == other.receiver;
  }
  [[nodiscard]] bool is_link_disjoint(const TruePath& other) const {
    return sender.link != other.sender.link && receiver.link != other.receiver.link;
  }
};

using PathList = std::vector<TruePath>;

[[nodiscard]] inline bool has_path(const PathList& paths, const TruePath& path) {
  return std::ranges::any_of(paths,
                             [&](const TruePath& other) { return path.has_same_ends(other); });
}

/// An interval in which the paths between two phones do not change.
struct PathPeriod {
  Interval interval;
  PathList paths;  ///< Only the feasible ones.
  /// Whether any path exists, at any delay. False while either phone is suspended or off.
  bool is_reachable = false;
  bool has_relay = false;   ///< Whether both phones reach a home server that works.
  Duration relay_detour{};  ///< 0 without a relay.
};

/// Returns what the nearest working home server adds to a path, for the worst choice of home
/// servers. Returns nothing if that choice leaves none that both phones reach.
[[nodiscard]] std::optional<Duration> find_relay_detour(const World& world, Index sender,
                                                        Index receiver, RunTime time);

/// Returns every path from `sender` to `receiver` at `time`, at any delay. Of the direct and the
/// relayed path between the same ends, only the direct one is listed.
[[nodiscard]] PathList list_paths(const World& world, Index sender, Index receiver, RunTime time);

/// Returns consecutive periods that cover the whole run.
[[nodiscard]] std::vector<PathPeriod> list_path_periods(const World& world, Index sender,
                                                        Index receiver);

[[nodiscard]] bool has_local_path(const World& world, Index sender, Index receiver, RunTime time);

/// Returns whether a working link of `phone` reaches the core.
[[nodiscard]] bool has_core_access(const World& world, Index phone, RunTime time);

}  // namespace roamlink::sim
