#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/ids.h"
#include "wire/byte_io.h"
#include "wire/candidate_set.h"
#include "wire/features.h"
#include "wire/version_range.h"

// The datagrams of DatagramProtocol::kPeer. Views point into the datagram.

namespace roamlink {

/// Proves that a reset comes from the device that chose the connection id.
using ResetToken = std::array<std::uint8_t, 12>;

/// Chosen at random when an Endpoint starts. It tells a restart from the loss of one connection.
enum class InstanceId : std::uint32_t {};

/// The layout of an initiation and of its Noise prologue. It stays when the wire version changes,
/// so that devices without a common version can still name each other.
inline constexpr std::uint8_t kHandshakeFormat = 2;

struct HandshakeInitiation {
  /// A tag of `noise_message` under a key of the fleet, checked before any public-key operation.
  std::uint64_t fleet_tag = 0;
  ByteView noise_message;
};

struct HandshakeResponse {
  ConnectionId initiator_connection_id{};
  ByteView noise_message;
};

/// Says that the sender has no connection with this id.
struct StatelessReset {
  ConnectionId connection_id{};
  ResetToken token{};
  InstanceId instance{};
};

/// A packet that a relay copies to all bindings of a device. It names its sender so that a
/// StatelessReset can return. The name is not authenticated.
struct AddressedPacket {
  DeviceId sender{};
  ByteView packet;
};

/// A padded datagram that a device sends to its own relay binding.
struct MtuProbe {
  std::uint64_t nonce = 0;
  std::size_t padding_size = 0;
};
inline constexpr std::size_t kMtuProbeOverhead = 1 + sizeof(MtuProbe::nonce);

using PeerDatagram =
    std::variant<HandshakeInitiation, HandshakeResponse, StatelessReset, AddressedPacket, MtuProbe>;

[[nodiscard]] Bytes encode_peer_datagram(const PeerDatagram& datagram);
[[nodiscard]] std::optional<PeerDatagram> decode_peer_datagram(ByteView encoded);

/// The payload of both Noise messages. The first three fields are the same in every wire version;
/// the others are decoded only if `versions` overlaps `kSupportedVersions`.
struct HandshakePayload {
  VersionRange versions;
  ConnectionId connection_id{};  ///< For packets to the sender.
  Bytes certificate;             ///< Encoded. Empty in a response.
  ResetToken reset_token{};
  CandidateSet candidates;
  InstanceId instance{};
  bool may_be_copy = false;    ///< Another process may run as the initiator's device.
  std::uint64_t features = 0;  ///< The sender's; see wire/features.h.
};

[[nodiscard]] Bytes encode_handshake_payload(const HandshakePayload& payload);
[[nodiscard]] std::optional<HandshakePayload> decode_handshake_payload(ByteView encoded);
/// Returns why this release cannot connect to the device `peer_name`, which has sent
/// `payload`, or `std::nullopt` if it can.
[[nodiscard]] std::optional<std::string> describe_handshake_mismatch(
    std::string_view peer_name, const HandshakePayload& payload);

}  // namespace roamlink
