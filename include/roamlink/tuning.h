#pragma once

#include <cstdint>

namespace roamlink {

/// How frames are sent while the active path works. Every mode rescues frames after a failure.
/// bench/sim/redundancy_bench.py measures the gap and the bytes of each.
enum class RedundancyMode : std::uint8_t {
  /// Copies frames to a standby link that is neither full nor metered. A copy on a direct path
  /// carries the frame's fallback payload if it has one.
  kAdaptive,
  /// Sends no copies. Saves bytes but lengthens gaps; for links that are billed by the byte.
  kSinglePath,
  /// Copies every frame. Gives the shortest gaps on idle links, but overloads a shared fallback
  /// link; for a few calls on ample links.
  kAlwaysDuplicate,
  /// Repeats the previous frame in each packet. Repairs single losses but not a path failure; for
  /// one lossy link with spare capacity.
  kRepeatPrevious,
  /// As kAdaptive, but ignores fallback payloads. Costs more bytes; for applications that need the
  /// full quality in every copy.
  kFullCopies,
};

enum class FileCongestionControl : std::uint8_t {
  kDelayTarget,
  /// Allows 50 ms more of queue, which keeps a link busy whose capacity varies. Off because calls
  /// get that delay too; use it where no call shares the links. See
  /// journal/file-congestion-control.md.
  kDeliveryRate,
};

/// Switches for experiments. The defaults are the best measured choice.
struct Tuning {
  RedundancyMode redundancy_mode = RedundancyMode::kAdaptive;
  /// In RedundancyMode::kAdaptive: the most consecutive frames that the failure of a path on a LAN
  /// or mesh should cost.
  std::uint32_t max_gap_frames = 4;
  /// Sends up to three frames per packet where the deadline allows, while links are congested or
  /// have just changed. Turn off only to measure its gain; see journal/second-core-scheduling.md.
  bool pairs_frames = true;
  /// Refuses whole talkspurts when a link cannot carry all at their minimum bitrate. Turn off only
  /// to measure its gain; see journal/second-core-scheduling.md.
  bool refuses_talkspurts = true;
  /// A group call sends one packet for all listeners, which the pool copies. Turn off only to
  /// measure its gain; see journal/group-calls.md.
  bool uses_fan_out = true;
  FileCongestionControl file_congestion_control = FileCongestionControl::kDelayTarget;
};

}  // namespace roamlink
