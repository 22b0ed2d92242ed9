#pragma once

#include <cstdint>

#include "path/path_selector.h"

namespace roamlink {

/// The renewal interval of selected paths. It leaves time for a retry within a direct lease.
inline constexpr Duration kRenewalInterval = 4350ms;
/// A path whose file bytes are this recent is kept leased.
inline constexpr Duration kFileUseDuration = 2s;

/// In descending order of priority.
enum class CheckPurpose : std::uint8_t {
  kRenewal,      ///< Keeps a selected path leased. Usually exempt from the budget.
  kUrgent,       ///< Voice depends on it. Exempt from the budget.
  kHolePunch,    ///< Opens a direct path that the next talkspurt may need. Usually takes a token.
  kValidation,   ///< Confirms a path, or lifts the suspension of a relay lease.
  kExploration,  ///< Looks for a direct path.
};

struct PlannedCheck {
  TimePoint time = kNever;
  CheckPurpose purpose = CheckPurpose::kExploration;
};

/// Decides when each path of one connection is challenged next.
class CheckPolicy {
 public:
  /// `follows_peer` delays renewals, so that they ride on the responses to the peer's challenges.
  /// `exploration_jitter` delays the checks that have waited for spare capacity, since the phones
  /// of a crew have it at the same time.
  CheckPolicy(const PathTable& table, const PathSelector& selector, const PathDemand& demand,
              bool follows_peer, Duration exploration_jitter, TimePoint now)
      : table_(table),
        selector_(selector),
        demand_(demand),
        follows_peer_(follows_peer),
        exploration_jitter_(exploration_jitter),
        now_(now) {}

  /// Precondition: `path` awaits no response.
  [[nodiscard]] PlannedCheck plan_check(const Path& path) const;

 private:
  [[nodiscard]] PlannedCheck plan_selected_check(const Path& path) const;
  [[nodiscard]] PlannedCheck plan_relay_check(const Path& path) const;
  [[nodiscard]] TimePoint plan_exploration(const Path& path) const;
  /// Returns whether a link of `path` is silent, and an outage of the pool does not explain that.
  [[nodiscard]] bool has_failed_link(const Path& path) const;
  /// Returns whether voice depends on the pool alone, and the direct `path` would keep its links.
  [[nodiscard]] bool may_replace_pool(const Path& path) const;
  /// Postpones an optional check of `path` until its bottlenecks have room for it.
  [[nodiscard]] TimePoint defer_exploration(const Path& path, TimePoint time) const;
  /// Returns kUrgent if voice lacks a working path or a standby, otherwise `purpose`.
  [[nodiscard]] CheckPurpose escalate_purpose(CheckPurpose purpose) const;

  const PathTable& table_;
  const PathSelector& selector_;
  const PathDemand& demand_;
  bool follows_peer_;
  Duration exploration_jitter_;
  TimePoint now_;
};

}  // namespace roamlink
