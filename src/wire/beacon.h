#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "roamlink/beacon_group.h"
#include "wire/byte_io.h"

// Local discovery (docs/formats/relay.md). A beacon leaves from the link's unicast socket, so its
// source is the sender's host candidate. On the wire it is followed by a MAC under the beacon key.

namespace roamlink {

inline constexpr std::size_t kBeaconTagSize = 16;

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
