#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "roamlink/beacon_group.h"
#include "wire/datagram_type.h"
#include "wire/registry_messages.h"

// Local discovery (docs/formats/local.md). A message leaves from the link's unicast socket, so its
// source is the sender's host candidate. On the wire it is followed by a MAC under the beacon key.

namespace roamlink {

inline constexpr std::size_t kBeaconTagSize = 16;
inline constexpr std::size_t kMaxUplinkOfferCount = 3;
inline constexpr std::size_t kMaxAnnouncedMapCount = 8;

/// A link over which a gateway reaches the pool.
struct UplinkOffer {
  LinkKind kind{};
  bool is_metered = false;
  /// A hash of the link's public IP address. Links with the same value probably fail together.
  std::uint16_t network_hash = 0;
  bool is_slow = false;  ///< For voice. Only beacons set it.

  friend bool operator==(const UplinkOffer&, const UplinkOffer&) = default;
};
using UplinkOffers = std::vector<UplinkOffer>;

enum class BeaconKind : std::uint8_t {
  kAnnouncement,  ///< Multicast, or unicast in answer to one of the others, which are multicast.
  kQuery,         ///< Asks `target` for an announcement.
  kMemberSolicitation,  ///< As kQuery, and asks every other device to forward to `target`.
  kUplinkSolicitation,  ///< Asks the devices that have an uplink to offer for an announcement.
};

/// From this wire version on, beacons have one format.
inline constexpr std::uint8_t kFirstVersionWithBeaconNonce = 3;

struct Beacon {
  BeaconKind kind{};
  DeviceId target{};         ///< kQuery and kMemberSolicitation.
  std::uint8_t attempt = 0;  ///< kUplinkSolicitation: how many before this one had no answer.
  UplinkOffers uplinks;      ///< kAnnouncement.
  std::uint64_t pool_map_epoch = 0;
  ByteView certificate;     ///< The sender's.
  std::uint32_t nonce = 0;  ///< Differs between any two beacons, so that replays are recognized.
  std::uint64_t map_fingerprint = 0;  ///< 0 in epoch 1.
  /// Of the sender's other maps; at most `kMaxAnnouncedMapCount`.
  std::vector<std::uint64_t> other_map_fingerprints;
  /// At most `kWireVersion`. Below `kFirstVersionWithBeaconNonce`, no field follows `certificate`.
  std::uint8_t wire_version = kWireVersion;
};

struct PoolMapRequest {
  PoolMapRange range;
};

struct PoolMapResponse {
  std::uint64_t epoch = 0;
  PoolMapChunk chunk;
  std::uint64_t fingerprint = 0;  ///< Of the map that `chunk` is from.
};

using LocalMessage = std::variant<Beacon, PoolMapRequest, PoolMapResponse>;

/// Writes `message` without its tag.
void encode_local_message(const LocalMessage& message, ByteWriter& writer);
/// Decodes a whole datagram, into which the result points. Does not verify the tag.
[[nodiscard]] std::optional<LocalMessage> decode_local_message(ByteView datagram);

void encode_uplink_offers(const UplinkOffers& offers, ByteWriter& writer);
[[nodiscard]] UplinkOffers decode_uplink_offers(ByteReader& reader);

}  // namespace roamlink
