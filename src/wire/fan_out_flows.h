#pragma once

#include <vector>

#include "wire/fan_out.h"
#include "wire/hop_messages.h"

// The entries of a fan-out request with `has_flows`: one long flow packet for each listener, less
// what they have in common (docs/formats/group.md). Views point into the datagram.

namespace roamlink {

/// Of `encode_flow_fields` with a report binding, which precedes the entries.
inline constexpr std::size_t kFanOutFlowFieldsSize = 13;
inline constexpr std::size_t kMaxFanOutFlowSize = 22 + kHandoverSize + kMaxTrailerSize;

struct FanOutFlow {
  ServerId server{};  ///< The listener's relay.
  /// Without its packet. Only the listener, the hop id, the request for a report and the handover
  /// can differ between the entries of a request.
  LongFlowPacket flow;
  SharedPacket packet;  ///< Empty in a request without a body, whose flow packets are probes.
};

/// Writes what precedes the entries. `flow` is any of them, and has a report binding.
void encode_fan_out_flow_fields(LongFlowPacket flow, ByteWriter& writer);
/// Omits the body. Precondition: `entry.packet` is valid or empty.
void encode_fan_out_flow(const FanOutFlow& entry, ByteWriter& writer);
/// Returns an empty list unless there are 1 to `kMaxFanOutEntryCount` valid entries for distinct
/// pairs of a relay and a listener.
[[nodiscard]] std::vector<FanOutFlow> decode_fan_out_flows(const FanOutRequest& request);

}  // namespace roamlink
