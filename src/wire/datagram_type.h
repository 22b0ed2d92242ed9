#pragma once

#include <cstdint>

namespace roamlink {

/// The version of the wire protocol. Every handshake and beacon carries it.
inline constexpr std::uint8_t kWireVersion = 5;

/// The first byte of a datagram selects its protocol.
enum class DatagramProtocol : std::uint8_t {
  kStun,        ///< 0x00 to 0x3f, RFC 8489.
  kPeer,        ///< 0x40 to 0x47: handshakes and resets between devices.
  kLocal,       ///< 0x48 to 0x4f: beacons and crew gateways.
  kRegistry,    ///< 0x50 to 0x67.
  kRelay,       ///< 0x68 to 0x7f.
  kConnection,  ///< 0x80 to 0xff: packets under connection keys.
};

[[nodiscard]] constexpr DatagramProtocol classify_datagram(std::uint8_t first_byte) {
  if (first_byte >= 0x80) return DatagramProtocol::kConnection;
  if (first_byte >= 0x68) return DatagramProtocol::kRelay;
  if (first_byte >= 0x50) return DatagramProtocol::kRegistry;
  if (first_byte >= 0x48) return DatagramProtocol::kLocal;
  return first_byte >= 0x40 ? DatagramProtocol::kPeer : DatagramProtocol::kStun;
}

}  // namespace roamlink
