#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "base/ids.h"
#include "base/time_util.h"
#include "roamlink/address.h"
#include "roamlink/link.h"

namespace roamlink::call_core {

/// A direct path that is this much faster than a relayed one is preferred also on a contended link.
inline constexpr Duration kDecisiveDelayGain = 20ms;

/// A relay fails over faster and costs a contended link fewer bytes than a direct path does. It is
/// preferred there if it and another one leave this much of the deadline for jitter.
inline constexpr Duration kMinRelayedSlack = 8ms;

/// Voice that has met no queue for this long after a move shows that the new link has room.
inline constexpr Duration kMeasuredMoveAge = 600ms;

enum class PathState : std::uint8_t {
  kUnvalidated,  ///< Relayed and not in use, or direct without a lease.
  kValidating,   ///< The first request is not yet answered, and not overdue.
  kUsable,
  kSuspect,  ///< An answer is overdue, the link is not up, or the relay cannot deliver.
  kFailed,   ///< Suspect for too long. An answer makes it usable again.
};

enum class PathKind : std::uint8_t {
  kLocal,  ///< Direct, on a LAN or mesh.
  kDirect,
  kRelayed,
};

/// What a connection carries, in ascending order of its demand on paths.
enum class Activity : std::uint8_t {
  kIdle,    ///< No session.
  kSilent,  ///< Sessions, but this end sends no media.
  kTransferring,
  kTalking,
};

struct PathSnapshot {
  PathId id{};
  PathKind kind{};
  PathState state{};
  LinkId link{};
  std::variant<ServerId, SocketAddress> far_end;
  std::optional<LinkId> remote_link;  ///< Absent if the relay selects it, or if it is unknown.
  bool may_send_media = false;
  bool is_congested = false;
  bool is_contended = false;   ///< A link at either end is; see `LinkLimit::is_contended`.
  bool has_backlog = false;    ///< The local link has more than `kMaxHarmlessBacklog`.
  bool has_full_link = false;  ///< The local one; see `kMinSpareCeiling`.
  /// The last feedback on this direct path showed a queue that its level cannot drain.
  bool has_shortage = false;
  /// Relayed, from a link on which no relay has answered yet, as on a LAN without servers.
  bool is_speculative = false;
  /// Relayed and not in use, and the relay or another server of its zone has stopped answering.
  bool is_relay_in_doubt = false;
  bool shares_gateway_uplink = false;  ///< See `LinkSnapshot::is_forwarding`.
  bool has_remote_standby = false;
  bool is_metered = false;  ///< At either end.
  /// The worst of the uplink, the path and the peer's downlink.
  float level = 0;
  float loss_ratio = 0;
  /// One way, end to end.
  Duration base_delay{};
  Duration queue_delay{};
  Duration jitter{};
  Duration cost{};
  std::size_t header_size = 0;  ///< From IP to the tag.
  /// When the path last became suspect; `kNever` unless it is suspect or has failed.
  TimePoint suspect_time = kNever;
  TimePoint answer_time = kDistantPast;  ///< When the last answer arrived.
};

}  // namespace roamlink::call_core
