#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "roamlink/call_types.h"
#include "wire/group_update.h"

namespace roamlink {

/// Identifies a call within one connection. The device with the lower DeviceId opens the even
/// numbers and its peer the odd ones, each in ascending order.
enum class CallNumber : std::uint32_t {};

struct CallEntry {
  CallNumber number{};
  /// Counts the changes of the deadline, which either end may make.
  std::uint32_t revision = 0;
  CallOptions options;
  std::optional<GroupFields> group;
};

/// All calls that one end of a connection has open. A list replaces any list with a lower version.
/// A call that is absent and below the limit of its parity is closed.
struct CallList {
  std::uint32_t version = 0;
  std::uint32_t own_number_limit = 0;   ///< Above every number that the sender opened.
  std::uint32_t peer_number_limit = 0;  ///< Above every number of the peer that the sender saw.
  std::vector<CallEntry> calls;
  /// The closed calls that the sender declined and that the peer's newest list still has.
  std::vector<CallNumber> declined_numbers;
};

/// Returns whether the bitrates of `options` are both 0, or a range within the limits.
[[nodiscard]] bool has_valid_bitrates(const CallOptions& options);

/// Omits the group updates that would make the list too large for a packet.
[[nodiscard]] Bytes encode_call_list(const CallList& list);
[[nodiscard]] std::optional<CallList> decode_call_list(ByteView encoded);

}  // namespace roamlink
