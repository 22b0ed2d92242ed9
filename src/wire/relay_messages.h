#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "wire/byte_io.h"

// The messages between devices and relays (docs/formats/relay.md). On the wire, each is followed by
// a tag of `kRelayTagSize` bytes; see crypto/relay_authentication.h. Views point into the datagram.

namespace roamlink {

inline constexpr std::size_t kBindingIdSize = 6;
inline constexpr std::size_t kRelayTagSize = 5;
/// How long after a proof media may be forwarded to an address. It must stop 5 s after the address
/// changes owner; the rest is for the transit of the last proof and of the last packet.
inline constexpr Duration kMediaLeaseDuration = std::chrono::milliseconds(4700);

/// A relay's proof that it sent a datagram to an address recently. Opaque to the device.
enum class AddressCookie : std::uint64_t { kNone = 0 };
inline constexpr std::size_t kAddressCookieSize = 7;

/// Asks the relay to send `packet`, with no header, to a binding or to every binding of a device.
struct ForwardRequest {
  TrafficClass traffic_class{};
  std::variant<BindingId, DeviceId> destination;
  std::uint32_t sender_serial = 0;
  ByteView packet;  ///< Not empty.
};

/// With a valid cookie, creates the binding or proves its address again. Otherwise asks for one.
struct BindRequest {
  BindingId binding{};
  std::uint16_t sequence = 0;  ///< Counts the requests for one binding.
  LinkId link{};
  std::uint32_t serial = 0;
  DeviceId device{};
  AddressCookie cookie{};
  ByteView certificate;  ///< Empty unless the relay asked for it.
  /// Trailing zeros, so that the response is not larger. Excludes `certificate`.
  std::size_t padding_size = 0;
};

enum class BindStatus : std::uint8_t {
  kChallenge,  ///< The source address is not proven; repeat the request with the cookie.
  kProven,
  kProvenWithoutCertificate,  ///< The relay lacks the device's certificate.
};

struct BindResponse {
  BindingId binding{};
  std::uint16_t sequence = 0;  ///< That of the request.
  BindStatus status{};
  AddressCookie cookie{};
  SocketAddress observed_address;
  std::uint64_t pool_map_epoch = 0;  ///< 0 in a challenge.
};

/// Tells a device that packets wait for a new proof of its binding.
struct ProofRequest {
  BindingId binding{};
};

/// Tells the sender of media that the destination does not exist.
struct UnknownBinding {
  BindingId binding{};
};

struct CertificateRequest {
  DeviceId peer{};
  std::uint32_t sender_serial = 0;
  std::size_t padding_size = 0;  ///< Trailing zeros, so that the response is not larger.
};

struct CertificateResponse {
  ByteView certificate;
};

using RelayMessage = std::variant<ForwardRequest, BindRequest, BindResponse, ProofRequest,
                                  UnknownBinding, CertificateRequest, CertificateResponse>;

/// Writes `message` without its tag.
void encode_relay_message(const RelayMessage& message, ByteWriter& writer);
/// Decodes a whole datagram. Does not verify the tag.
[[nodiscard]] std::optional<RelayMessage> decode_relay_message(ByteView datagram);

/// A datagram between a relay and a device behind a crew gateway. It has no tag of its own.
struct GatewayEnvelope {
  std::uint16_t channel = 0;  ///< Names the device among the gateway's clients. Never 0.
  ByteView datagram;          ///< Not empty.
};

void encode_gateway_envelope(const GatewayEnvelope& envelope, ByteWriter& writer);
[[nodiscard]] std::optional<GatewayEnvelope> decode_gateway_envelope(ByteView datagram);

/// The offset in a request of the first byte of the binding id or the device id that it concerns.
inline constexpr std::size_t kShardByteOffset = 1;
/// Returns that byte, also from within an envelope, or 0 if `datagram` is too short.
[[nodiscard]] std::uint8_t get_shard_byte(ByteView datagram);

/// Returns the binding id made of the first byte of `device` and 40 of `random_bits`. The second
/// byte of every request about a device is therefore the same, and selects the relay's thread.
[[nodiscard]] constexpr BindingId make_binding_id(DeviceId device, std::uint64_t random_bits) {
  return BindingId{(to_underlying(device) >> 56 << 40) | (random_bits >> 24)};
}

/// Returns false if `device` cannot have made `id`.
[[nodiscard]] constexpr bool may_own_binding(DeviceId device, BindingId id) {
  return make_binding_id(device, to_underlying(id) << 24) == id;
}

}  // namespace roamlink
