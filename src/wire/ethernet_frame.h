#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "wire/byte_io.h"

// UDP over IPv4 or IPv6 over Ethernet, with no VLAN tag, IP option, extension header or fragment.

namespace roamlink {

using MacAddress = std::array<std::uint8_t, 6>;

inline constexpr std::size_t kEthernetHeaderSize = 14;

struct EthernetFrame {
  MacAddress destination_mac{};
  MacAddress source_mac{};
  SocketAddress destination;
  SocketAddress source;  ///< Has the family of `destination`.
  ByteView payload;      ///< Of UDP.
};

/// Writes `frame` with its checksums.
void encode_ethernet_frame(const EthernetFrame& frame, ByteWriter& writer);
/// Does not verify checksums: a frame from a virtual interface has none for UDP.
[[nodiscard]] std::optional<EthernetFrame> decode_ethernet_frame(ByteView encoded);

}  // namespace roamlink
