#include "wire/beacon.h"

#include <array>

#include "wire/datagram_type.h"

namespace roamlink {

SocketAddress get_beacon_group(AddressFamily family) {
  static constexpr std::array<std::uint8_t, 4> kIpv4Group{239, 255, 82, 76};
  static constexpr std::array<std::uint8_t, 16> kIpv6Group{0xff, 0x12, 0, 0, 0, 0, 0,    0,
                                                           0,    0,    0, 0, 0, 0, 0x52, 0x4c};
  if (family == AddressFamily::kIpv4) return {kIpv4Group, kBeaconPort};
  return {kIpv6Group, kBeaconPort};
}

void encode_beacon(const Beacon& beacon, ByteWriter& writer) {
  writer.write(beacon.kind);
  writer.write(kWireVersion);
  if (beacon.kind == BeaconKind::kQuery) writer.write(beacon.target);
  writer.write_varint(beacon.pool_map_epoch);
  writer.write_bytes(beacon.certificate);
}

std::optional<Beacon> decode_beacon(ByteView datagram) {
  if (datagram.size() <= kBeaconTagSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kBeaconTagSize));
  Beacon beacon{.kind = reader.read<BeaconKind>()};
  if (reader.read<std::uint8_t>() != kWireVersion) return std::nullopt;
  if (beacon.kind == BeaconKind::kQuery) {
    beacon.target = reader.read<DeviceId>();
  } else if (beacon.kind != BeaconKind::kAnnouncement) {
    return std::nullopt;
  }
  beacon.pool_map_epoch = reader.read_varint();
  beacon.certificate = reader.read_remaining();
  if (!reader.is_valid()) return std::nullopt;
  return beacon;
}

}  // namespace roamlink
