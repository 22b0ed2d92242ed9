#pragma once

#include <optional>

#include "crypto/primitives.h"
#include "crypto/relay_authentication.h"
#include "wire/hop_messages.h"

// Seals and verifies the messages of wire/hop_messages.h. Long flow packets and link reports have
// the tag that `verify_relay_tag` checks. A function that returns a datagram returns an empty view
// if it does not fit.

namespace roamlink {

/// Returns the key of trailers and link reports. It differs between processes and between relays.
[[nodiscard]] SymmetricKey derive_hop_key(const SymmetricKey& route_table_key);

/// What the tag of a short flow packet covers besides the packet.
struct FlowContext {
  DeviceId listener{};
  ConnectionId connection{};
  WideHopTime time{};  ///< That of the packet.
};

/// Sets the times of `packet` from `now`.
[[nodiscard]] ByteView seal_long_flow_packet(LongFlowPacket packet,
                                             const SymmetricKey& forwarding_key,
                                             DatagramBuffer& buffer, TimePoint now);
/// Sets `fields.time` from `now`. Precondition: `frame_packet` is a whole one, outside `buffer`.
[[nodiscard]] ByteView seal_short_flow_packet(DeviceId listener, FlowId flow, HopFields fields,
                                              ByteView frame_packet,
                                              const SymmetricKey& forwarding_key,
                                              DatagramBuffer& buffer, TimePoint now);
/// Precondition: `datagram` decodes as a ShortFlowPacket.
[[nodiscard]] bool verify_short_flow_tag(ByteView datagram, const FlowContext& context,
                                         const SymmetricKey& forwarding_key);

/// `packet_time` is that of the packet that is answered. It replaces `report.echo`.
[[nodiscard]] ByteView seal_flow_report(FlowReport report, WideHopTime packet_time,
                                        const SymmetricKey& forwarding_key, DatagramBuffer& buffer);
/// Returns the report if it is authentic and answers a packet that was sent at
/// `expand_hop_time(echo, now)`.
[[nodiscard]] std::optional<FlowReport> open_flow_report(ByteView datagram,
                                                         const SymmetricKey& forwarding_key,
                                                         TimePoint now);

/// Appends `trailer` and its tag to the packet in `writer`, and returns the datagram. The tag is 0
/// if `hop_key` is null. `link` is that of the binding.
[[nodiscard]] ByteView append_hop_trailer(const HopTrailer& trailer, const SymmetricKey* hop_key,
                                          LinkId link, ByteWriter& writer);
/// Returns the trailer that ends `datagram` if its tag is valid for `link`.
[[nodiscard]] std::optional<HopTrailer> open_hop_trailer(ByteView datagram,
                                                         const SymmetricKey& hop_key, LinkId link);

[[nodiscard]] ByteView seal_link_report(const LinkReport& report, const SymmetricKey& hop_key,
                                        DatagramBuffer& buffer);

}  // namespace roamlink
