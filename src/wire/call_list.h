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

/// Chosen at random by the caller. Unlike the number, it stays when a new handshake offers the call
/// again.
enum class CallToken : std::uint32_t {};

/// With the other fields of a packet without frames, a list of this size fits an MTU of 576 bytes.
inline constexpr std::size_t kMaxCallListSize = 400;

struct CallEntry {
  CallNumber number{};
  /// Counts the changes of the deadline, which either end may make.
  std::uint32_t revision = 0;
  CallOptions options;
  std::optional<GroupFields> group;
  /// The peer may not have the call yet. Otherwise the entry has no `token`, and of `options` only
  /// the deadline.
  bool is_offer = true;
  CallToken token{};
};

/// All calls that one end of a connection has open. A list replaces any list with a lower version.
/// A call that is absent and below the limit of its parity is closed.
struct CallList {
  std::uint32_t version = 0;
  std::uint32_t own_number_limit = 0;   ///< Above every number that the sender has offered.
  std::uint32_t peer_number_limit = 0;  ///< Above every number of the peer that the sender saw.
  std::vector<CallEntry> calls;
  /// The closed calls that the sender declined and that the peer's newest list still has.
  std::vector<CallNumber> declined_numbers;
  /// Closed or declined invitations that the group's owner should repeat.
  std::vector<CallNumber> redial_numbers;
  /// Closed calls of either end whose frames the sender cannot use.
  std::vector<CallNumber> unsupported_numbers;
};

/// Returns whether the bitrates of `options` are both 0, or a range within the limits.
[[nodiscard]] bool has_valid_bitrates(const CallOptions& options);

[[nodiscard]] Bytes encode_call_list(const CallList& list);
[[nodiscard]] std::optional<CallList> decode_call_list(ByteView encoded);

}  // namespace roamlink
