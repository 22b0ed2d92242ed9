#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>

#include "call_core/internal/direct_meter.h"
#include "call_core/internal/fan_out_router.h"
#include "call_core/internal/path_types.h"
#include "call_core/internal/relay_flow.h"
#include "call_core/internal/unanswered_media.h"
#include "call_core/pair_rules.h"

namespace roamlink::call_core {

/// A path fails, and loses its lease, after this many unanswered challenges.
inline constexpr std::uint8_t kMaxUnansweredCount = 3;

/// Where the far end of a path comes from.
enum class PathOrigin : std::uint8_t {
  kCandidate,  ///< The peer's candidate set.
  kUnlisted,   ///< A home of the peer, at which one end lists no binding.
  kLearned,    ///< A hint, or the source of a packet.
};

/// The state of a path that is needed only while it carries media or probes.
struct PathTraffic {
  TimePoint send_time = kDistantPast;  ///< Of the last media or probe.
  TimePoint request_time = kDistantPast;
  TimePoint media_time = kDistantPast;
  TimePoint voice_time = kDistantPast;

  // Of a relayed path.
  std::optional<RelayFlow> flow;
  /// Until this send time, the relay may still await the proof that the first handover needs.
  TimePoint proof_end_time = kDistantPast;
  /// The last report shows that the relay still awaits the listener's answer to the last media.
  bool awaits_listener = false;
  RelayFlow::Packet next_packet;  ///< As `PathSet::prepare_flow` has described it.

  // Of a direct path.
  std::unique_ptr<DirectMeter> meter;
  TimePoint unanswered_request_time = kNever;  ///< The oldest that no feedback has followed.
};

struct Path {
  PathId id{};
  LinkId link{};
  std::optional<LinkId> remote_link;
  PathKind kind{};
  PathOrigin origin{};
  PathState state = PathState::kUnvalidated;
  PairPriority priority = PairPriority::kNormal;
  bool is_public = true;  ///< The far end is no host address, or the pool observes it too.
  /// A challenge is due whatever the backoff, because the peer has just opened its NAT.
  bool is_triggered = false;
  /// The challenges since the last response. Saturates.
  std::uint8_t challenge_count = 0;
  std::variant<ServerId, SocketAddress> far_end;
  /// The packets with media whose fate is known, and the lost ones among them.
  std::uint32_t packet_count = 0;
  std::uint32_t lost_packet_count = 0;

  TimePoint suspect_time = kNever;
  TimePoint answer_time = kDistantPast;
  TimePoint check_time = kDistantPast;  ///< Of the last challenge or probe.
  std::unique_ptr<PathTraffic> traffic;

  /// Of a relayed path; see `RelayTrials::kAvoidanceDuration`.
  TimePoint avoidance_end_time = kDistantPast;

  // Of a direct path.
  TimePoint lease_time = kDistantPast;  ///< The send time of the newest answered challenge.
  /// All media to the peer's link, on any path, because each may have gone to this address. Only an
  /// answer at this address clears it: another one may be the link's new address.
  UnansweredMedia unanswered;
  Duration base_rtt{};  ///< The least since the lease began. Zero until measured.
  Duration latest_rtt{};
  LeaseRtt lease_rtt;
  DirectBaseline baseline;

  void mark_usable(TimePoint now) {
    state = PathState::kUsable;
    suspect_time = kNever;
    answer_time = now;
  }
  void mark_suspect(TimePoint now) {
    if (is_in_doubt()) return;
    state = PathState::kSuspect;
    suspect_time = now;
  }

  [[nodiscard]] bool is_relayed() const { return kind == PathKind::kRelayed; }
  [[nodiscard]] ServerId get_relay() const { return std::get<ServerId>(far_end); }
  /// Returns the relay that gets the packet which is being sent. Precondition: it has `traffic`.
  [[nodiscard]] ServerId get_first_relay() const {
    return traffic->next_packet.fan_out_relay.value_or(get_relay());
  }
  [[nodiscard]] const SocketAddress& get_address() const {
    return std::get<SocketAddress>(far_end);
  }
  [[nodiscard]] bool is_in_doubt() const {
    return state == PathState::kSuspect || state == PathState::kFailed;
  }
  [[nodiscard]] bool has_lease(TimePoint now) const {
    return is_relayed() || now < lease_time + kLeaseDuration;
  }
  /// Returns the route of the oldest unanswered request for a report, if that was in a fan-out.
  [[nodiscard]] std::optional<FanOutRoute> find_unanswered_fan_out() const {
    const std::optional<ServerId> first_relay =
        traffic && traffic->flow ? traffic->flow->find_unanswered_fan_out_relay() : std::nullopt;
    return first_relay ? std::optional(FanOutRoute{*first_relay, get_relay()}) : std::nullopt;
  }
  /// Returns when unanswered media suspends this direct path, or `kNever`.
  [[nodiscard]] TimePoint get_suspension_time() const { return unanswered.get_end_time(lease_rtt); }
  /// Returns whether this direct path has itself carried some of `unanswered`.
  [[nodiscard]] bool has_unanswered_media() const {
    return traffic && traffic->media_time >= unanswered.get_first_time();
  }
};

}  // namespace roamlink::call_core
