#include "call_core/internal/scheduling.h"

#include <algorithm>
#include <tuple>

#include "call_core/internal/relay_flow.h"
#include "call_core/internal/unanswered_media.h"

namespace roamlink::call_core {
namespace {

// A path replaces the primary if it is this much cheaper, which is more than jitter explains.
constexpr Duration kSwitchMargin = 10ms;
// A congested link at this level has no bytes to spare.
constexpr float kMaxScarceLevel = 0.15F;
// Jitter alone makes the queues of both links of a path seem up to this long.
constexpr Duration kMaxIdleQueueDelay = 6ms;
// A link with such a queue takes no optional copies.
constexpr Duration kLongQueueDelay = 20ms;

constexpr std::uint8_t kMaxFramesPerPacket = 3;
// For larger frames, the headers that packing saves are not worth its delay.
constexpr std::size_t kMaxPackedFrameSize = 200;
// Packing leaves this much of the deadline for a queue, and this many times the jitter.
constexpr Duration kPackingReserve = 6ms;
// A gateway leaves this much, because its neighbors cause such a queue before they are limited.
constexpr Duration kGatewayPackingReserve = 50ms;
constexpr double kPackingJitterFactor = 2.5;
// The transmission time of a further frame on a link of 80 kbit/s.
constexpr Duration kThinLinkPackingReserve = 8ms;
// The next second may have more jitter than that of the listener's report.
constexpr Duration kReportedSlackReserve = 4ms;
// Until the first report, for the transmission time and the error of the listener's clock.
constexpr Duration kUnreportedSlackReserve = 10ms;
// A frame that is this late for its packet has probably never been submitted.
constexpr Duration kLateFrameMargin = 1500us;
// A measured queue may consist of this many times the jitter.
constexpr int kQueueJitterFactor = 3;
// One packet in this time, or in the queue's, leaves although it will be late, so that the end of
// the queue shows.
constexpr Duration kMinMeasurementInterval = 100ms;
// The listener of a direct path reports a frame as overdue after about this long.
constexpr Duration kOverdueReportDelay = 8ms;
// Half of an RTT can be this far from the one-way delay, so a path with less slack may be late.
constexpr Duration kDelayUncertainty = 15ms;
// A LAN or mesh has bytes to spare. Two repeats cover a burst of 40 ms.
constexpr float kMaxLocalLossRatio = 0.01F;
constexpr std::uint8_t kLocalRepeatCount = 2;

/// In the order of preference.
enum class Health : std::uint8_t {
  kTimely,
  kMarginal,
  kShortage,
  kSlow,
  kUnshared,  ///< Direct, for a listener of a group whom a fan-out can serve.
  kSpeculative,
  kUndeliverable,
  kSuspect,
  kFailed
};
/// In the order of preference, among paths of equal health.
enum class Preference : std::uint8_t { kLocal, kDirect, kPreferredLink, kOtherLink, kCostlyDirect };

bool is_suspect(const PathSnapshot& path) {
  return path.state == PathState::kSuspect || path.state == PathState::kFailed;
}

/// Returns whether the relay of `path` answers, but reaches no link of the listener.
bool is_undeliverable(const PathSnapshot& path) {
  return path.kind == PathKind::kRelayed && path.answer_time >= path.suspect_time;
}

bool has_answered(const PathSnapshot& path, TimePoint time) {
  return path.state == PathState::kUsable && path.answer_time >= time;
}

bool is_scarce(const PathSnapshot& path) {
  return path.is_congested && path.level <= kMaxScarceLevel;
}

Duration get_slack(const PathSnapshot& path, const StreamNeeds& needs) {
  return needs.deadline - path.base_delay - path.queue_delay;
}

/// The inputs of one `select_paths`.
class PathSelection {
 public:
  PathSelection(std::span<const PathSnapshot> paths, std::span<const LinkSnapshot> links,
                const StreamNeeds& needs, std::optional<PathId> current)
      : paths_(paths), links_(links), needs_(needs), current_(current) {
    for (const PathSnapshot& path : paths) {
      const bool is_costly =
          path.kind == PathKind::kDirect && path.is_contended && !needs.has_late_frames;
      if (path.may_send_media && !is_suspect(path) && !path.is_speculative && !is_costly)
        least_delay_ = std::min(least_delay_, path.base_delay + path.queue_delay);
    }
    const PathSnapshot* relayed = find_best([](const PathSnapshot& path) {
      return path.kind == PathKind::kRelayed && !is_suspect(path);
    });
    if (relayed != nullptr) {
      relayed_cost_ = relayed->cost;
      relayed_delay_ = relayed->base_delay;
    }
    has_relayed_slack_ =
        relayed != nullptr && needs.deadline - relayed->base_delay >= kMinRelayedSlack;
    const PathSnapshot* backup =
        relayed == nullptr ? nullptr : find_other_relay(*relayed, relayed->link);
    has_backup_slack_ =
        backup == nullptr || needs.deadline - backup->base_delay >= kMinRelayedSlack;
  }

  /// `suspect_time` is the start of the current recovery, or `kNever`.
  [[nodiscard]] const PathSnapshot* select_primary(const PathSnapshot* current,
                                                   TimePoint suspect_time) const {
    const PathSnapshot* best = find_best([](const PathSnapshot&) { return true; });
    if (current == nullptr || !current->may_send_media) return best;
    if (suspect_time != kNever && !has_answered(*current, suspect_time)) {
      // The link, the relay or the listener may have failed, and only an answer tells which.
      const PathSnapshot* answered = find_best([&](const PathSnapshot& path) {
        const bool is_futile = current->state == PathState::kSuspect &&
                               path.base_delay > std::max(needs_.deadline, current->base_delay);
        return has_answered(path, suspect_time) && get_health(path) != Health::kUnshared &&
               !is_futile;
      });
      if (answered != nullptr) return answered;
      if (current->state == PathState::kSuspect && is_link_up(current->link)) return current;
    }
    // A preference is no reason to leave a working path for one that may not work. A move to a
    // relay may also wait for a proof, and its delay may still be that to a link that has failed.
    const bool is_risky =
        best->state != PathState::kUsable || (needs_.has_moved && best->kind == PathKind::kRelayed);
    const bool changes_only_relay = best->kind == PathKind::kRelayed &&
                                    best->link == current->link &&
                                    best->state != PathState::kUsable;
    if ((current->kind != PathKind::kRelayed || changes_only_relay) &&
        current->state == PathState::kUsable && is_risky &&
        get_health(*current) == get_health(*best)) {
      return current;
    }
    const bool is_held = needs_.has_moved && current->kind != PathKind::kRelayed &&
                         get_health(*current) == Health::kTimely;
    // Base delays are no more exact than the jitter, and a change of relays costs a handover.
    const Duration error = current->kind == PathKind::kRelayed ? current->jitter : Duration{};
    const Duration margin = is_held ? kMaxFrameDeadline : std::max(kSwitchMargin, error);
    return get_rank(*best, margin) < get_rank(*current) ? best : current;
  }

  /// Returns the link on another radio than `primary` that would take over, or null.
  [[nodiscard]] const LinkSnapshot* find_standby_link(const PathSnapshot& primary) const {
    const auto link = std::ranges::find_if(links_, [&](const LinkSnapshot& each) {
      return each.id != primary.link && each.role <= LinkRole::kStandby &&
             each.state != LinkState::kDown;
    });
    return link == links_.end() ? nullptr : &*link;
  }

  /// Returns the best working LAN or mesh path on another link than that of `primary`, or null.
  [[nodiscard]] const PathSnapshot* find_local_standby(const PathSnapshot& primary) const {
    return find_best([&](const PathSnapshot& path) {
      return path.kind == PathKind::kLocal && path.link != primary.link &&
             path.state == PathState::kUsable && path.base_delay <= needs_.deadline;
    });
  }

  /// Prefers the relay of `primary`, which removes the duplicates, then any relay, and then another
  /// link of the peer.
  [[nodiscard]] const PathSnapshot* find_copy_path(const PathSnapshot& primary, LinkId link) const {
    const PathSnapshot* best = nullptr;
    const auto get_order = [&](const PathSnapshot& path) {
      return std::tuple(path.state == PathState::kFailed,
                        primary.kind == PathKind::kRelayed && path.far_end != primary.far_end,
                        is_suspect(path), !is_direct_standby(path, primary),
                        path.kind != PathKind::kRelayed,
                        path.remote_link && path.remote_link == primary.remote_link);
    };
    for (const PathSnapshot& path : paths_) {
      if (path.link != link || path.id == primary.id || !path.may_send_media ||
          path.base_delay > needs_.deadline) {
        continue;
      }
      if (best == nullptr || get_order(path) < get_order(*best)) best = &path;
    }
    return best != nullptr && best->state != PathState::kFailed ? best : nullptr;
  }

  /// Returns the best path from `link` that may work and avoids the relay of `primary`, or null.
  [[nodiscard]] const PathSnapshot* find_other_relay(const PathSnapshot& primary,
                                                     LinkId link) const {
    return find_best([&](const PathSnapshot& path) {
      return path.kind == PathKind::kRelayed && path.link == link &&
             path.far_end != primary.far_end && !is_suspect(path);
    });
  }

  /// Returns the best direct path that has a lease and meets the deadline, or null.
  [[nodiscard]] const PathSnapshot* find_direct_standby() const {
    return find_best([&](const PathSnapshot& path) {
      return path.kind != PathKind::kRelayed && path.state == PathState::kUsable &&
             path.base_delay <= needs_.deadline;
    });
  }

  /// Returns one path per link through another relay than that of `primary`, and that relay's paths
  /// on the other links. Whether a link or a relay has failed, one of these avoids it.
  [[nodiscard]] absl::InlinedVector<PathId, 4> select_probes(const PathSnapshot& primary) const {
    absl::InlinedVector<PathId, 4> probes;
    for (const LinkSnapshot& link : links_) {
      for (const bool has_same_relay : {false, true}) {
        const PathSnapshot* probe = find_best([&](const PathSnapshot& path) {
          return path.kind == PathKind::kRelayed && path.link == link.id && &path != &primary &&
                 (path.far_end == primary.far_end) == has_same_relay;
        });
        if (probe != nullptr && link.state == LinkState::kUp) probes.push_back(probe->id);
      }
    }
    return probes;
  }

 private:
  template <typename Predicate>
  [[nodiscard]] const PathSnapshot* find_best(Predicate is_candidate) const {
    const PathSnapshot* best = nullptr;
    for (const PathSnapshot& path : paths_) {
      if (!path.may_send_media || !is_candidate(path)) continue;
      if (best == nullptr || get_rank(path) < get_rank(*best)) best = &path;
    }
    return best;
  }

  [[nodiscard]] std::tuple<Health, Preference, Duration> get_rank(const PathSnapshot& path,
                                                                  Duration penalty = {}) const {
    const Health health = get_health(path);
    // Of paths that are all too slow, the fastest is best.
    const Preference preference = health == Health::kSlow ? Preference{} : get_preference(path);
    if (path.state != PathState::kUsable) penalty += kSwitchMargin;
    return {health, preference, path.cost + penalty};
  }

  [[nodiscard]] Health get_health(const PathSnapshot& path) const {
    if (is_undeliverable(path) && is_link_up(path.link)) return Health::kUndeliverable;
    if (path.state == PathState::kFailed) return Health::kFailed;
    if (path.state == PathState::kSuspect) return Health::kSuspect;
    if (path.is_speculative) return Health::kSpeculative;
    // A packet for each listener would cause the queue that makes the relayed path look slow.
    if (needs_.prefers_fan_out && path.kind == PathKind::kDirect && has_relayed_slack_)
      return Health::kUnshared;
    if (get_slack(path, needs_) < Duration{}) return Health::kSlow;
    // Admission may refuse a talkspurt on such a path, so any timely path with room is better.
    if ((path.has_shortage || path.level < 0) &&
        (path.kind != PathKind::kLocal || needs_.has_low_priority))
      return Health::kShortage;
    return is_marginal(path) ? Health::kMarginal : Health::kTimely;
  }

  /// Returns whether `path` may be late while another is faster, whatever that one costs.
  [[nodiscard]] bool is_marginal(const PathSnapshot& path) const {
    const Duration min_slack = needs_.has_late_frames ? 2 * kDelayUncertainty : kDelayUncertainty;
    const Duration tolerance = path.id == current_ ? kSwitchMargin / 2 : kSwitchMargin / 4;
    return needs_.deadline - path.base_delay < min_slack &&
           path.base_delay - tolerance > least_delay_;
  }

  /// A direct path may spend a third of its slack to spare the relay.
  [[nodiscard]] bool is_much_slower(const PathSnapshot& direct) const {
    const Duration hysteresis = direct.id == current_ ? kSwitchMargin : Duration{};
    return relayed_cost_ &&
           direct.cost > *relayed_cost_ + get_slack(direct, needs_) / 3 + hysteresis;
  }

  [[nodiscard]] Preference get_preference(const PathSnapshot& path) const {
    if (path.kind != PathKind::kRelayed && is_much_slower(path)) return Preference::kCostlyDirect;
    if (path.kind == PathKind::kLocal) return Preference::kLocal;
    if (path.kind == PathKind::kDirect) {
      const bool is_decisive = path.base_delay + kDecisiveDelayGain <= relayed_delay_;
      const bool is_costly =
          path.is_contended && !is_decisive && has_relayed_slack_ && has_backup_slack_;
      return is_costly ? Preference::kCostlyDirect : Preference::kDirect;
    }
    const bool is_preferred = !links_.empty() && links_.front().id == path.link;
    return is_preferred ? Preference::kPreferredLink : Preference::kOtherLink;
  }

  /// Returns whether copies on `path` protect the direct `primary` as well as a relay would.
  [[nodiscard]] bool is_direct_standby(const PathSnapshot& path,
                                       const PathSnapshot& primary) const {
    const auto reaches_other_link = [&](const PathSnapshot& each) {
      return each.kind == PathKind::kDirect && each.remote_link != primary.remote_link;
    };
    return primary.kind == PathKind::kDirect && path.kind == PathKind::kDirect &&
           path.state == PathState::kUsable && !path.is_congested &&
           (reaches_other_link(path) ||
            (!primary.has_remote_standby && std::ranges::none_of(paths_, reaches_other_link)));
  }

  [[nodiscard]] bool is_link_up(LinkId id) const {
    const auto link = std::ranges::find(links_, id, &LinkSnapshot::id);
    return link != links_.end() && link->state == LinkState::kUp;
  }

  std::span<const PathSnapshot> paths_;
  std::span<const LinkSnapshot> links_;
  const StreamNeeds& needs_;
  std::optional<PathId> current_;
  std::optional<Duration> relayed_cost_;    ///< Of the best relayed path that may work.
  Duration least_delay_ = Duration::max();  ///< Of the paths that may work.
  Duration relayed_delay_{};
  bool has_relayed_slack_ = false;
  bool has_backup_slack_ = false;  ///< Of the relay that would replace the best.
};

/// Returns whether a working primary has a copy on a standby for which `has_room` holds.
bool sends_steady_copy(const StreamNeeds& needs, const Tuning& tuning, bool has_room) {
  switch (tuning.redundancy_mode) {
    case RedundancyMode::kSinglePath:
    case RedundancyMode::kRepeatPrevious:
      return needs.is_emergency;
    case RedundancyMode::kAlwaysDuplicate:
      return true;
    default:
      return needs.is_emergency || has_room;
  }
}

/// Returns whether a failure of `primary` would cost more frames than `tuning` allows, if they took
/// `standby` only after the listener had reported the overdue frame over it.
bool is_rescue_slow(const PathSnapshot& primary, const PathSnapshot& standby,
                    const StreamNeeds& needs, const Tuning& tuning) {
  const Duration rescue_delay = primary.base_delay + kOverdueReportDelay + 2 * standby.base_delay;
  return rescue_delay - needs.deadline > tuning.max_gap_frames * needs.frame_interval;
}

/// Returns whether the frames of `primary`, which is not local, need copies on `standby`: it loses
/// some, or after a failure their retransmissions there would be late.
bool needs_copies(const PathSnapshot& primary, const PathSnapshot* standby,
                  const StreamNeeds& needs) {
  if (primary.kind != PathKind::kRelayed || standby == nullptr || needs.has_late_frames ||
      primary.loss_ratio > kMaxLocalLossRatio) {
    return true;
  }
  // The speaker misses a report, which takes about one RTT of its link and so as long as a frame.
  const Duration detection_delay = kPrimaryRequestInterval + primary.base_delay;
  // A group's copies have an entry for each listener, and are not worth a single frame.
  const Duration tolerance = needs.prefers_fan_out ? needs.frame_interval : Duration{};
  return detection_delay + standby->base_delay > needs.deadline + tolerance;
}

void add_copies(const PathSelection& selection, const PathSnapshot& primary,
                const StreamNeeds& needs, const Tuning& tuning, PathPlan& plan) {
  const auto add_copy = [&](const PathSnapshot* path) {
    if (path == nullptr || (path->has_backlog && !needs.is_emergency)) return;
    if (std::ranges::count(plan.copies, path->id) == 0) plan.copies.push_back(path->id);
  };
  const bool is_recovering = plan.suspect_time != kNever;
  const bool is_confirmed = primary.state == PathState::kUsable && !is_recovering;
  const bool is_local = primary.kind == PathKind::kLocal;
  const LinkSnapshot* standby = selection.find_standby_link(primary);
  const bool has_standby_room =
      standby != nullptr &&
      (standby->takes_copies || (needs.has_late_frames && !standby->uplink.is_congested));
  bool is_protected = false;  // By retransmissions on the standby.
  if (const PathSnapshot* local = is_local ? selection.find_local_standby(primary) : nullptr) {
    const bool has_room = !local->is_congested && is_rescue_slow(primary, *local, needs, tuning);
    if (!is_confirmed || sends_steady_copy(needs, tuning, has_room)) add_copy(local);
  } else if (standby != nullptr) {
    const PathSnapshot* path = selection.find_copy_path(primary, standby->id);
    is_protected = !is_local && has_standby_room && !needs_copies(primary, path, needs);
    if (!is_confirmed ||
        sends_steady_copy(needs, tuning, has_standby_room && !is_local && !is_protected))
      add_copy(path);
  }
  // The relay may have failed, alone or with the link. On a full link, a queue is likelier.
  if (primary.state == PathState::kSuspect && !is_undeliverable(primary) &&
      (!is_scarce(primary) || primary.queue_delay < kMaxIdleQueueDelay)) {
    add_copy(selection.find_other_relay(primary, primary.link));
    // A standby whose copies are answered would carry every frame twice.
    const PathSnapshot* copy =
        has_standby_room && !is_local ? selection.find_copy_path(primary, standby->id) : nullptr;
    const bool has_copy = copy != nullptr && copy->state == PathState::kUsable;
    if (standby != nullptr && standby->state == LinkState::kUp && !has_copy &&
        standby->uplink.queue_delay < kLongQueueDelay)
      add_copy(selection.find_other_relay(primary, standby->id));
  }
  // All relays may have failed.
  if (is_recovering && primary.kind == PathKind::kRelayed && !primary.is_congested &&
      !needs.has_many_listeners) {
    add_copy(selection.find_direct_standby());
  }
  // A relay on the primary's own link reaches the listener's standby, which may also be faster.
  const bool covers_listener =
      primary.kind == PathKind::kDirect && plan.copies.empty() &&
      sends_steady_copy(needs, tuning,
                        (primary.has_remote_standby || needs.has_late_frames) &&
                            !primary.is_congested && !is_protected);
  if (covers_listener ||
      (is_recovering && primary.kind != PathKind::kRelayed && !primary.is_congested)) {
    const PathSnapshot* path = selection.find_copy_path(primary, primary.link);
    if (path != nullptr && !is_suspect(*path)) add_copy(path);
  }
}

/// For frames that have just left a link. If that is faster, it may have lost only a few packets,
/// and if it has failed, the copies load nothing.
void add_faster_copy(const PathSelection& selection, const PathSnapshot& primary, PathPlan& plan) {
  const LinkSnapshot* standby = selection.find_standby_link(primary);
  if (standby == nullptr || standby->uplink.is_congested) return;
  const PathSnapshot* path = selection.find_copy_path(primary, standby->id);
  if (path != nullptr && !path->has_backlog && path->base_delay < primary.base_delay &&
      std::ranges::count(plan.copies, path->id) == 0)
    plan.copies.push_back(path->id);
}

/// Returns the part of the deadline that packing leaves unused. The fuller the link, the more a
/// packet saved is worth, so behind a long queue even the oldest frame of a packet may be late.
Duration get_packing_reserve(const PathSnapshot& primary, const StreamNeeds& needs) {
  if (needs.has_thin_link) return -needs.deadline;
  // An emergency call is never refused, so only pairs end the queue that it causes alone.
  if (needs.is_emergency && !needs.is_in_crew && primary.has_full_link && needs.has_met_queue)
    return -needs.deadline;
  if (primary.shares_gateway_uplink) return kGatewayPackingReserve;
  if (primary.kind == PathKind::kLocal) return kPackingReserve;
  // A short queue that one device sees is mostly the transmission time of its own packets.
  if (!needs.is_in_crew) {
    if (primary.queue_delay > kLongQueueDelay) return kPackingReserve;
    return kPackingReserve + primary.queue_delay +
           (needs.has_met_queue ? kThinLinkPackingReserve : Duration{});
  }
  if (!is_scarce(primary) || !needs.has_met_queue) return kPackingReserve;
  return primary.queue_delay > kLongQueueDelay ? -needs.frame_interval : Duration{};
}

/// Returns whether the listener of a group takes two frames per packet at any level.
bool shares_pairs(const PathSnapshot& primary, const StreamNeeds& needs) {
  return needs.prefers_fan_out && primary.kind == PathKind::kRelayed &&
         (needs.has_many_listeners || needs.has_thin_link || primary.is_contended);
}

std::uint8_t get_max_frames_per_packet(const PathSnapshot& primary, const StreamNeeds& needs,
                                       const Tuning& tuning) {
  // A LAN or mesh needs the slack for its retransmissions more than it needs the bytes.
  const bool has_room = primary.kind == PathKind::kLocal && primary.level >= 0;
  // An emergency call keeps its slack for the queue of others, but may fill a link by itself.
  const bool keeps_slack = needs.is_emergency && (needs.is_in_crew || !primary.has_full_link);
  if (keeps_slack || has_room || !tuning.pairs_frames || needs.min_frame_size > kMaxPackedFrameSize)
    return 1;
  // Single frames nearly double the bytes of a fan-out, which would make every listener late.
  if (needs.has_thin_link) return 2;
  // The listeners of a group differ in their slack, so pairs often cost a second request.
  const bool has_idle_link = !primary.is_contended && !primary.is_congested && !needs.has_met_queue;
  if (needs.prefers_fan_out && !needs.has_many_listeners && primary.kind == PathKind::kRelayed &&
      has_idle_link)
    return 1;
  Duration slack = needs.deadline - primary.base_delay - get_packing_reserve(primary, needs) -
                   std::chrono::duration_cast<Duration>(kPackingJitterFactor * primary.jitter);
  // Packing shortens a queue, so it continues although the queue uses up its slack. Heavy jitter
  // only looks like one, but causes no shortage.
  const bool has_queue =
      ((is_scarce(primary) && needs.has_met_queue) ||
       (primary.is_congested && primary.has_full_link)) &&
      (primary.level < 0 || kQueueJitterFactor * primary.jitter < 2 * kLongQueueDelay);
  if (!has_queue) {
    slack = needs.reported_slack ? std::min(slack, *needs.reported_slack - kReportedSlackReserve)
                                 : slack - kUnreportedSlackReserve;
    // A report may be of a faster link of the listener, which its relay serves only at times.
    if (needs.prefers_fan_out && !needs.has_many_listeners && needs.previous_slack)
      slack = std::min(slack, *needs.previous_slack - kReportedSlackReserve);
  }
  const std::uint8_t max_count = primary.kind == PathKind::kLocal ? 2 : kMaxFramesPerPacket;
  return static_cast<std::uint8_t>(
      std::clamp<Duration::rep>(1 + slack / needs.frame_interval, 1, max_count));
}

std::uint8_t get_repeated_frame_count(const PathSnapshot& primary, const StreamNeeds& needs,
                                      const Tuning& tuning) {
  if (primary.kind == PathKind::kLocal && !primary.is_congested &&
      sends_steady_copy(needs, tuning, primary.loss_ratio > kMaxLocalLossRatio)) {
    return kLocalRepeatCount;
  }
  return (needs.is_emergency && !primary.is_congested) ||
                 tuning.redundancy_mode == RedundancyMode::kRepeatPrevious
             ? 1
             : 0;
}

}  // namespace

PathPlan select_paths(std::span<const PathSnapshot> paths, std::span<const LinkSnapshot> links,
                      const StreamNeeds& needs, const PathPlan& previous, const Tuning& tuning) {
  const PathSelection selection(paths, links, needs, previous.primary);
  const auto found = std::ranges::find(paths, previous.primary, &PathSnapshot::id);
  const PathSnapshot* current = found == paths.end() ? nullptr : &*found;
  TimePoint suspect_time = kNever;
  if (current != nullptr && current->state != PathState::kUnvalidated)
    suspect_time = std::min(previous.suspect_time, current->suspect_time);
  const PathSnapshot* primary = selection.select_primary(current, suspect_time);
  if (primary == nullptr) return {};

  PathPlan plan{.primary = primary->id,
                .suspect_time = has_answered(*primary, suspect_time) ? kNever : suspect_time};
  add_copies(selection, *primary, needs, tuning, plan);
  const bool changes_link = current != nullptr && primary->link != current->link;
  if (needs.has_failed_over || (changes_link && suspect_time != kNever))
    add_faster_copy(selection, *primary, plan);
  // Devices that fail over together would double the load of a link whose room nobody knows.
  const bool lacks_room = needs.has_failed_over || is_scarce(*primary) || needs.has_met_queue;
  if ((lacks_room && primary->state != PathState::kSuspect) || changes_link ||
      primary->queue_delay >= kLongQueueDelay) {
    const auto removed = std::ranges::remove(plan.copies, primary->link, [paths](PathId id) {
      return std::ranges::find(paths, id, &PathSnapshot::id)->link;
    });
    plan.copies.erase(removed.begin(), removed.end());
  }
  plan.needs_retransmission = primary != current && (current == nullptr || suspect_time != kNever);
  if (plan.suspect_time != kNever && previous.suspect_time == kNever) {
    plan.needs_retransmission = true;
    plan.probes = selection.select_probes(*primary);
  }
  return plan;
}

Encoding select_encoding(const PathSnapshot& primary, const StreamNeeds& needs,
                         const Tuning& tuning) {
  const auto header_size = static_cast<float>(primary.header_size);
  const auto min_size = static_cast<float>(needs.min_frame_size);
  const auto max_size = static_cast<float>(needs.max_frame_size);
  const float min_budget = min_size + header_size / kMaxFramesPerPacket;
  const float budget = min_budget + primary.level * (max_size + header_size - min_budget);

  // A third frame that is larger than the headers saves little, and is slow on a thin link.
  std::uint8_t count = kMaxFramesPerPacket;
  if (budget >= min_size + header_size / 2 || min_size > header_size)
    count = primary.level >= 1 ? 1 : 2;
  // A fan-out request has 24 bytes for each listener, and serves only those with the same count.
  if (shares_pairs(primary, needs)) count = 2;
  count = std::min(count, get_max_frames_per_packet(primary, needs, tuning));
  const float size =
      primary.level >= 1 ? max_size : budget - header_size / static_cast<float>(count);
  return {.frames_per_packet = count,
          .repeated_frame_count =
              count == 1 ? get_repeated_frame_count(primary, needs, tuning) : std::uint8_t{0},
          .target_frame_size = static_cast<std::size_t>(std::clamp(size, min_size, max_size))};
}

Duration predict_min_delay(const PathSnapshot& path) {
  return path.base_delay +
         std::max(Duration{}, path.queue_delay - kQueueJitterFactor * path.jitter);
}

FramePlan schedule_frame(std::span<const PendingFrame* const> waiting, const PathSnapshot& primary,
                         const StreamNeeds& needs, const Encoding& encoding,
                         const PacketHistory& history, TimePoint now) {
  const PendingFrame& oldest = *waiting.front();
  const PendingFrame& newest = *waiting.back();
  // Between frames, the feedback of one listener of a group must not give it a packet of its own.
  const bool keeps_count = needs.prefers_fan_out && !newest.is_new;
  const std::uint8_t frame_count =
      keeps_count ? history.announced_frame_count
                  : std::min(history.announced_frame_count, encoding.frames_per_packet);
  // A frame that was submitted with an age has less time to wait.
  const TimePoint due_time =
      std::min(oldest.enqueue_time + (frame_count - 1) * needs.frame_interval + kLateFrameMargin,
               oldest.submit_time + needs.deadline - primary.base_delay -
                   get_packing_reserve(primary, needs));
  // All listeners of a group end their packets with the same frames, so that they can share them.
  const bool ends_group_packet = needs.prefers_fan_out && newest.is_new &&
                                 (newest.sequence + needs.sequence_offset + 1) % frame_count == 0;
  const bool is_complete = waiting.size() >= frame_count || ends_group_packet;
  if (!is_complete && !newest.ends_talkspurt && now < due_time)
    return {.action = FramePlan::Action::kWait, .send_time = due_time};

  // The wait for a frame that never came is no reason to drop the others on an estimate.
  const Duration time_left =
      newest.submit_time + needs.deadline - (is_complete ? now : newest.enqueue_time);
  // On a link with room, a frame that may be in time, as on the listener's standby, is worth
  // sending.
  const Duration base_delay =
      primary.base_delay - (primary.is_congested ? Duration{} : kDelayUncertainty);
  const Duration delay = predict_min_delay(primary) - primary.base_delay + base_delay;
  // The answer to such a packet would come too late to keep a direct path's lease.
  const bool can_measure =
      primary.kind == PathKind::kRelayed || primary.base_delay < kUnansweredMediaLimit / 2;
  // A queue that has stood since the path's first packet is part of its base delay.
  const Duration measurement_interval =
      std::max({kMinMeasurementInterval, primary.queue_delay, delay - 2 * time_left});
  if (delay > time_left && (!can_measure || now - history.send_time < measurement_interval)) {
    return {.action = primary.base_delay > time_left ? FramePlan::Action::kDropInfeasible
                                                     : FramePlan::Action::kDropLate};
  }
  const auto expired_count =
      std::ranges::count_if(waiting.first(waiting.size() - 1), [&](const PendingFrame* frame) {
        return now + primary.base_delay > frame->submit_time + needs.deadline;
      });
  // The listener must not take the frames that are dropped next for a failure.
  const bool has_successor = is_complete && !newest.ends_talkspurt && delay <= time_left;
  return {.action = FramePlan::Action::kSend,
          .expired_frame_count = static_cast<std::size_t>(expired_count),
          .next_frame_count = has_successor ? encoding.frames_per_packet : std::uint8_t{0}};
}

}  // namespace roamlink::call_core
