#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "roamlink/link.h"
#include "wire/byte_io.h"

// Local discovery (docs/formats/relay.md). A beacon leaves from the link's unicast socket, so its
// source is the sender's host candidate. On the wire it is followed by a MAC under the beacon key.

namespace roamlink {

inline constexpr std::uint16_t kBeaconPort = 47'474;
inline constexpr std::size_t kBeaconTagSize = 16;

/// Returns whether the driver must join the beacon groups on a link of this kind.
[[nodiscard]] constexpr bool has_beacons(LinkKind kind) { return kind != LinkKind::kCellular; }

/// Returns 239.255.82.76 (RFC 2365 local scope) or ff12::524c (RFC 4291 transient, link-local),
/// with `kBeaconPort`. Datagrams to them must have a hop limit of 1.
[[nodiscard]] SocketAddress get_beacon_group(AddressFamily family);

enum class BeaconKind : std::uint8_t {
  kAnnouncement = 0x48,  ///< Multicast, or unicast in answer to a query.
  kQuery = 0x49,         ///< Multicast. Asks `target` for an announcement.
};

struct Beacon {
  BeaconKind kind{};
  DeviceId target{};  ///< Only in a query.
  std::uint64_t pool_map_epoch = 0;
  ByteView certificate;  ///< The sender's. Points into the datagram.
};

/// Writes `beacon` without its tag.
void encode_beacon(const Beacon& beacon, ByteWriter& writer);
/// Decodes a whole datagram. Does not verify the tag.
[[nodiscard]] std::optional<Beacon> decode_beacon(ByteView datagram);

}  // namespace roamlink
