#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "roamlink/types.h"

namespace roamlink {

inline constexpr std::size_t kMaxFrameSize = 960;
inline constexpr std::size_t kMaxCallLabelSize = 32;
inline constexpr std::size_t kMaxCallsPerPeer = 16;
inline constexpr Duration kDefaultFrameDeadline = std::chrono::milliseconds(110);
inline constexpr Duration kMinFrameDeadline = std::chrono::milliseconds(40);
inline constexpr Duration kMaxFrameDeadline = std::chrono::seconds(2);

/// The limits of `CallOptions::min_bitrate` and `max_bitrate`, in bit/s. The upper one is a frame
/// of `kMaxFrameSize` bytes every 20 ms.
inline constexpr std::uint32_t kMinCallBitrate = 400;
inline constexpr std::uint32_t kMaxCallBitrate = 384'000;

/// When a link cannot carry every call at its minimum bitrate, talkspurts of lower priority are
/// refused first.
enum class CallPriority : std::uint8_t {
  kLow,
  kNormal,
  kHigh,
  kEmergency,  ///< Never refused. The caller's certificate must allow it.
};

/// Returns "low", "normal", "high" or "emergency".
[[nodiscard]] std::string_view to_string(CallPriority priority);
[[nodiscard]] std::optional<CallPriority> parse_call_priority(std::string_view text);

struct CallOptions {
  /// The longest time from `send_frame` to delivery, in both directions.
  Duration deadline = kDefaultFrameDeadline;
  /// Passed to the peer's application, for example to name the codec.
  std::string label;
  /// The bitrates, in bit/s, between which both applications encode at `get_target_bitrate`. If
  /// both are 0, frames have a fixed size.
  std::uint32_t min_bitrate = 0;
  std::uint32_t max_bitrate = 0;
  CallPriority priority = CallPriority::kNormal;
};

struct FrameOptions {
  /// Marks the last frame of a talkspurt. If it is never set, the end is inferred from the cadence.
  bool ends_talkspurt = false;
  /// The time that the frame waited before `send_frame`. It counts against the deadline.
  Duration age{};
  /// A second, smaller encoding of the frame, or empty. Copies on other paths carry it, and the
  /// peer receives it only if the frame itself does not arrive in time.
  ByteView fallback_payload;
};

struct ReceivedFrame {
  /// Counts the frames that the peer submitted, from 0. A skipped value is a lost frame.
  std::uint64_t sequence = 0;
  /// The estimated time since the peer submitted the frame.
  Duration age{};
  /// Valid until the next call of a method of the same Endpoint.
  ByteView payload;
  /// `payload` is the sender's `FrameOptions::fallback_payload`.
  bool is_fallback = false;
  /// The member that sent the frame of a group call, else empty. Valid as long as `payload`.
  std::string_view speaker;
  /// The call's deadline, which either end may have changed.
  Duration deadline{};
  /// A pause follows, which is no loss: the sender set `FrameOptions::ends_talkspurt`, or its path
  /// is too slow for the next frame. If the marked frame is lost, no other frame has the mark.
  bool ends_talkspurt = false;
  /// For how much longer the frame is certain to be within `deadline`, whatever the error of `age`.
  Duration remaining_time{};
};

struct CallStats {
  std::uint64_t submitted_frame_count = 0;
  /// Frames that expired at the sender because no leased path could meet their deadline.
  std::uint64_t unsent_frame_count = 0;
  /// Copies sent in addition to each frame's first.
  std::uint64_t redundant_copy_count = 0;
  std::uint64_t delivered_frame_count = 0;
  /// Frames of the peer that were skipped: lost, late, or not taken before their deadline. A frame
  /// that the audio library cannot start in time counts here, as a late copy and as delivered.
  std::uint64_t missed_frame_count = 0;
  /// Copies that were dropped because their deadline had passed.
  std::uint64_t late_copy_count = 0;
  /// Frames of refused talkspurts. They are not part of `unsent_frame_count`.
  std::uint64_t refused_frame_count = 0;
  /// The submitted frames that the peer has reported as on time. It reports once per second.
  std::uint64_t peer_on_time_frame_count = 0;
};

enum class CloseReason : std::uint8_t {
  kLocalClose,
  kPeerClose,
  kUnknownPeer,      ///< The pool has no device of that name.
  kPeerUnreachable,  ///< The peer did not answer the handshake.
  kHoldExpired,      ///< No path returned within the hold.
  kPeerRestarted,
  kRevoked,
  kDeclined,            ///< The callee declined the call. Both ends report it.
  kUnsupportedVersion,  ///< The two devices have no wire version in common.
  kUnsupportedFormat,   ///< One end cannot use the frames of the other. Both ends report it.
};

/// Returns the snake_case name of `reason`, such as "hold_expired".
[[nodiscard]] std::string_view to_string(CloseReason reason);

}  // namespace roamlink
