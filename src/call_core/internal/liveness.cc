#include "call_core/internal/liveness.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace roamlink::call_core {
namespace {

// A connection expires 39 s after its last evidence, and must survive an outage of 30 s that starts
// before the next keepalive, with its stagger and one retry, is answered.
constexpr Duration kKeepaliveInterval = 6s;
constexpr Duration kKeepaliveStagger = 300ms;
// From here to the expiry, attempts are more frequent and rank as recovery.
constexpr Duration kFinalSearchAge = 30s;
constexpr Duration kFinalRetryInterval = 1s;
// Also the interval between attempts while a frame or a new call is waiting.
constexpr Duration kMinAttemptInterval = 200ms;
constexpr Duration kCongestedAttemptInterval = 1s;
constexpr Duration kMinSilentRetryInterval = 500ms;
constexpr Duration kMaxRetryInterval = 2s;
// Outlasts two lost attempts.
constexpr Duration kSilentCheckTimeout = 1500ms;
// A recovery that takes longer than this and two RTTs is reported as a hold.
constexpr Duration kHoldReportDelay = 700ms;
// Without a session, only the closing of the last call remains to be announced.
constexpr std::uint32_t kMaxIdleAttemptCount = 6;

/// Returns the path number `index`, modulo their count, of those that satisfy `predicate`. Paths
/// whose link or relay is in doubt count only if all are.
template <typename Predicate>
std::optional<PathId> select_in_turn(std::span<const PathSnapshot> paths, std::size_t index,
                                     const Predicate& predicate) {
  const auto is_promising = [&](const PathSnapshot& path) {
    return predicate(path) && path.kind == PathKind::kRelayed && path.state < PathState::kSuspect &&
           !path.is_relay_in_doubt;
  };
  const bool has_promising_path = std::ranges::any_of(paths, is_promising);
  absl::InlinedVector<PathId, 16> ids;
  for (const PathSnapshot& path : paths) {
    if (has_promising_path ? is_promising(path) : predicate(path)) ids.push_back(path.id);
  }
  if (ids.empty()) return std::nullopt;
  // The order of `paths` changes with their states.
  std::ranges::sort(ids);
  return ids[index % ids.size()];
}

bool is_relayed(const PathSnapshot& path) { return path.kind == PathKind::kRelayed; }

}  // namespace

Liveness::Liveness(const CoreContext& context, DeviceId peer, PathSet& paths,
                   PacketBuilder& builder, TimePoint now)
    : input_clock_(context.input_clock),
      links_(get_link_table(context.links)),
      paths_(paths),
      builder_(builder),
      evidence_time_(now),
      recovery_time_(now),
      has_lower_id_(context.own_id < peer) {}

TimePoint Liveness::get_evidence_time() const {
  return std::max(evidence_time_, paths_.get_answer_time());
}

TimePoint Liveness::get_hold_time() const {
  if (has_confirmed_path()) return kNever;
  return recovery_time_ + kHoldReportDelay + 2 * rtt_ +
         input_clock_.get_stall_duration_since(recovery_time_);
}

PathId Liveness::handle_challenge(const RealtimePayload& payload, std::optional<ServerId> relay,
                                  PathId reverse_path, TimePoint now) {
  if (!payload.is_urgent) {
    // The peer's previous check was answered, so one keepalive serves both ends.
    evidence_time_ = now;
    return reverse_path;
  }
  // The relay of an earlier response may have failed. That of the challenge works, and may be a
  // home of the peer too.
  const std::optional<PathSnapshot> reverse = paths_.find_snapshot(reverse_path, now);
  if (!relay || !reverse) return reverse_path;
  const auto has_same_link = [&](const PathSnapshot& path) {
    return is_relayed(path) && path.link == reverse->link;
  };
  const std::span<const PathSnapshot> paths = paths_.get_snapshots(now);
  for (const PathSnapshot& path : paths) {
    if (has_same_link(path) && std::get<ServerId>(path.far_end) == *relay) return path.id;
  }
  return select_in_turn(paths, reply_count_++, has_same_link).value_or(reverse_path);
}

void Liveness::apply_answer() {
  if (paths_.get_answer_time() <= answer_time_) return;
  answer_time_ = paths_.get_answer_time();
  check_time_ = kNever;
  attempt_count_ = 0;
  needs_answer_ = false;
}

void Liveness::apply_sessions(bool has_sessions, TimePoint now) {
  if (has_sessions && !has_sessions_) {
    // An idle connection sends no keepalives.
    needs_answer_ |= now > get_keepalive_time();
    evidence_time_ = now;
    if (needs_answer_) recovery_time_ = now;
  }
  has_sessions_ = has_sessions;
}

TimePoint Liveness::get_overdue_time(const Demand& demand) const {
  if (!has_check() || needs_answer_) return kNever;
  return check_time_ + (demand.needs_path ? kMinAttemptInterval : kSilentCheckTimeout) + 2 * rtt_;
}

void Liveness::update_recovery(const Demand& demand, TimePoint now) {
  needs_answer_ |= input_clock_.get_time(now) >= get_overdue_time(demand);
  const bool is_recovering = needs_answer_ || demand.lacks_path;
  recovery_time_ = is_recovering ? std::min(recovery_time_, now) : kNever;
}

TimePoint Liveness::get_keepalive_time() const {
  // The end that responded goes next, so that both clocks get round trips. If both ends have
  // challenged, the lower id does.
  const bool has_challenged = get_evidence_time() - answer_time_ < kKeepaliveInterval / 2;
  const int stagger_count = has_challenged ? (has_lower_id_ ? 1 : 2) : 0;
  return get_evidence_time() + kKeepaliveInterval + stagger_count * kKeepaliveStagger;
}

Duration Liveness::get_retry_interval(const Demand& demand) const {
  // Frames keep asking the relays, so a congested link spares the search beside them.
  if (demand.needs_path && is_congested_ && !demand.check && has_confirmed_path_before())
    return kCongestedAttemptInterval;
  if (demand.needs_path) return std::max(kMinAttemptInterval, rtt_ * 5 / 4);
  const bool is_final = attempt_time_ - get_evidence_time() >= kFinalSearchAge;
  const Duration min_interval =
      demand.check == Priority::kRecovery ? kMinAttemptInterval : kMinSilentRetryInterval;
  return std::min(std::max({(attempt_time_ - check_time_) / 2, min_interval, rtt_ * 3 / 2}),
                  is_final ? kFinalRetryInterval : kMaxRetryInterval);
}

TimePoint Liveness::get_attempt_time(const Demand& demand) const {
  if (!demand.has_sessions && (!demand.check || attempt_count_ >= kMaxIdleAttemptCount))
    return kNever;
  if (has_check()) return attempt_time_ + get_retry_interval(demand);
  if (demand.check || needs_answer_) return attempt_time_ + kMinAttemptInterval;
  // The sender's probes go first, and usually find a path.
  if (demand.lacks_path && demand.needs_path)
    return std::max(recovery_time_, attempt_time_) + kMinAttemptInterval;
  return get_keepalive_time();
}

Priority Liveness::select_priority(const Demand& demand, TimePoint now) const {
  const bool is_pressing =
      demand.needs_path || demand.reply_path || now - get_evidence_time() >= kFinalSearchAge;
  return is_pressing ? Priority::kRecovery : demand.check.value_or(Priority::kUpkeep);
}

void Liveness::send_attempt(const Demand& demand, TimePoint now) {
  const Priority priority = select_priority(demand, now);
  attempt_time_ = now;
  // An earlier attempt that still waits for the egress takes the new priority.
  if (!demand.reply_path && builder_.raise_priority(DueField::kLivenessCheck, priority)) {
    if (attempt_count_ <= 1) check_time_ = now;
    return;
  }
  std::optional<PathId> path = demand.reply_path;
  if (!has_check()) {
    check_time_ = now;
    if (!path) path = paths_.find_control_path(now);
    if (const auto snapshot = path ? paths_.find_snapshot(*path, now) : std::nullopt) {
      rtt_ = 2 * (snapshot->base_delay + snapshot->queue_delay);
      is_congested_ = snapshot->is_congested;
    }
  }
  const std::uint32_t index = attempt_count_++;
  if (path) return builder_.mark_field(DueField::kLivenessCheck, *path, priority, now);
  const std::span<const PathSnapshot> paths = paths_.get_snapshots(now);
  // PathSet retries the direct paths over the Internet by itself, though more rarely.
  const auto is_direct = [priority](const PathSnapshot& each) {
    return priority == Priority::kRecovery && !each.is_contended ? !is_relayed(each)
                                                                 : each.kind == PathKind::kLocal;
  };
  // Time is short in the first retry of a keepalive and at the end of a hold; see
  // `kKeepaliveInterval`. Those attempts go through all relays of the peer at once.
  // While a crew moves, a failed link explains the lost keepalives of half of its connections.
  // After an outage of this device's own links, one search per link serves all its connections.
  const bool is_final = !demand.needs_path && now - get_evidence_time() >= kFinalSearchAge;
  const bool has_own_outage = links_.has_outage_since(get_evidence_time());
  if (is_final && has_own_outage) links_.search_homes(now);
  const bool is_wide =
      !has_own_outage &&
      (is_final || (index == 1 && priority == Priority::kUpkeep && !demand.is_crew_moving));
  const std::size_t relay_count = is_wide ? kHomeServerCount : 1;
  const auto mark_path = [&](std::optional<PathId> each) {
    if (each) builder_.mark_field(DueField::kLivenessCheck, *each, priority, now);
  };
  for (std::size_t count = 0; count < relay_count; ++count)
    mark_path(select_in_turn(paths, next_relay_index_++, is_relayed));
  mark_path(select_in_turn(paths, index, is_direct));
}

void Liveness::advance(const Demand& demand, TimePoint now) {
  apply_answer();
  apply_sessions(demand.has_sessions, now);
  update_recovery(demand, now);
  if ((needs_answer_ && demand.reply_path) ||
      input_clock_.get_time(now) >= get_attempt_time(demand))
    send_attempt(demand, now);
  timeout_ = std::min(get_attempt_time(demand), get_overdue_time(demand));
}

}  // namespace roamlink::call_core
