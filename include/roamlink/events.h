#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "roamlink/call_types.h"
#include "roamlink/error.h"
#include "roamlink/group_types.h"
#include "roamlink/status.h"
#include "roamlink/transfer_types.h"
#include "roamlink/types.h"

namespace roamlink {

/// The pool durably acknowledged this device's current addresses.
struct RegisteredEvent {
  std::uint64_t version = 0;  ///< generation * 1,000,000 + sequence.
};

/// A peer opened a call. Frames flow at once; `Call::decline` declines it.
struct IncomingCallEvent {
  CallId call{};
  std::string peer;
  CallOptions options;
  bool is_group = false;  ///< `call` is a group call, and `peer` is its owner.
};

/// The peer knows of a call that this device opened, and a path has a lease.
struct CallConnectedEvent {
  CallId call{};
};

/// `receive_frame` has at least one frame for `call`.
struct FrameReadyEvent {
  CallId call{};
};

/// No path answers. The call stays open for the hold.
struct CallHeldEvent {
  CallId call{};
};

struct CallResumedEvent {
  CallId call{};
};

/// Paths work, but none meets the call's deadline, so frames are dropped.
struct DeadlineUnreachableEvent {
  CallId call{};
  Duration required_deadline{};  ///< A deadline that the best path would meet.
};

/// The target bitrate of an elastic call differs by a quarter from the last one reported, or has
/// reached an end of its range.
struct TargetBitrateEvent {
  CallId call{};
  std::uint32_t bitrate = 0;  ///< In bit/s.
};

/// A link cannot carry the call even at its minimum bitrate. Frames are dropped until the next
/// talkspurt, or for a few seconds if there is no pause.
struct TalkspurtRefusedEvent {
  CallId call{};
};

/// The share of this device's frames that reach the peer on time has changed.
struct ReceptionReportEvent {
  CallId call{};
  double on_time_ratio = 1;  ///< Over about the last second of talk.
};

/// A group call has a new member, or a member's status has changed.
struct GroupMemberEvent {
  CallId call{};
  MemberStatus member;
};

/// The last event of a call.
struct CallClosedEvent {
  CallId call{};
  CloseReason reason{};
};

struct PeerRecord {
  std::uint64_t version = 0;
  bool is_stale = false;  ///< True if no quorum confirmed the record.
  Duration age{};         ///< For a stale record, an upper bound of the time since it was current.
  std::vector<CandidateStatus> candidates;
};

struct LookupCompletedEvent {
  LookupId lookup{};
  std::string peer;
  /// kNotFound if a quorum has no record; kUnavailable if the pool refused or did not answer.
  Result<PeerRecord> record;
};

using Event = std::variant<RegisteredEvent, IncomingCallEvent, CallConnectedEvent, FrameReadyEvent,
                           CallHeldEvent, CallResumedEvent, DeadlineUnreachableEvent,
                           CallClosedEvent, LookupCompletedEvent, TransferEvent, TargetBitrateEvent,
                           TalkspurtRefusedEvent, ReceptionReportEvent, GroupMemberEvent>;

}  // namespace roamlink
