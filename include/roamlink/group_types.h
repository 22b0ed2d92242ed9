#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "roamlink/call_types.h"

namespace roamlink {

/// The most members of a group call, including this device.
inline constexpr std::size_t kMaxGroupSize = 64;

enum class MemberState : std::uint8_t {
  kConnecting,
  kConnected,
  kHeld,          ///< No path to the member answers.
  kDisconnected,  ///< The call with the member has failed. It is opened again.
  kLeft,          ///< The member has hung up, declined, or was removed or revoked.
};

/// Returns the lowercase name of `state`, such as "connected".
[[nodiscard]] std::string_view to_string(MemberState state);

/// Another member of a group call.
struct MemberStatus {
  std::string name;
  MemberState state{};
  std::optional<CloseReason> reason;  ///< Set if `state` is kDisconnected or kLeft.
  /// The member is connected, this device's last frame to it was not refused, and its last report
  /// had at least half of the frames on time.
  bool can_hear = false;
};

}  // namespace roamlink
