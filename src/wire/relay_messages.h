#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "roamlink/environment.h"
#include "wire/byte_io.h"
#include "wire/clock_report.h"
#include "wire/fan_out.h"
#include "wire/features.h"

// The messages between devices and relays (docs/formats/relay.md). On the wire, each is followed by
// a tag of `kRelayTagSize` bytes; see crypto/relay_authentication.h. Views point into the datagram.

namespace roamlink {

inline constexpr std::size_t kBindingIdSize = 6;
inline constexpr std::size_t kRelayTagSize = 5;
/// How long after a proof media may be forwarded to an address. It must stop 5 s after the address
/// changes owner; the rest is for the transit of the last proof and of the last packet.
inline constexpr Duration kMediaLeaseDuration = std::chrono::milliseconds(4700);
inline constexpr std::size_t kRouteProofSize = 5;
/// As `BindRequest::certificate`, makes the relay forget the certificate of a device that stops.
inline constexpr std::array<std::uint8_t, 1> kWithdrawnCertificate{0xff};

/// A relay's proof that it sent a datagram to an address recently. Opaque to the device.
enum class AddressCookie : std::uint64_t { kNone = 0 };
inline constexpr std::size_t kAddressCookieSize = 7;

/// Asks the relay to send `packet`, with no header, to a binding or to every binding of a device.
struct ForwardRequest {
  TrafficClass traffic_class{};
  std::variant<BindingId, DeviceId> destination;
  std::uint32_t sender_serial = 0;
  ByteView packet;  ///< Not empty.
  /// The sender's media went unanswered, so the relay must have proven the address just now. Only
  /// for voice and files to a binding.
  bool needs_recent_proof = false;
};

/// With a valid cookie, binds a link to the source address. Otherwise asks for a cookie.
/// A relay needs no more exact value of a shorter RTT, so that takes no bytes.
inline constexpr std::chrono::milliseconds kMinReportedBaseRtt{120};

struct BindRequest {
  DeviceId device{};
  LinkId link{};
  std::uint32_t serial = 0;
  std::uint32_t sequence = 0;  ///< Counts the requests of one process.
  AddressCookie cookie{};
  std::uint64_t route_proof = 0;  ///< See crypto/route_key.h. 0 if the device has no route table.
  ByteView route_update;          ///< Sealed. Empty if the relay has acknowledged every update.
  ByteView certificate;           ///< Empty unless the relay asked for it.
  /// Trailing zeros, so that the response is not larger. Excludes `certificate`.
  std::size_t padding_size = 0;
  std::uint64_t features = 0;  ///< The device's; see wire/features.h.
  /// 0 is the preferred link, 1 the standby, 2 another link and 3 a last resort.
  std::uint8_t link_rank = 0;
  /// Of this binding; see `LeaseRtt`. The encoder rounds it down to a multiple of 8 ms, from
  /// `kMinReportedBaseRtt` to 2,040 ms.
  Duration base_rtt = kMinReportedBaseRtt;
};

enum class BindStatus : std::uint8_t {
  kChallenge,  ///< The source address is not proven; repeat the request with the cookie.
  kProven,
  kProvenWithoutCertificate,  ///< The relay lacks the device's certificate.
};

struct BindResponse {
  LinkId link{};
  std::uint32_t sequence = 0;  ///< That of the request.
  BindStatus status{};
  AddressCookie cookie{};
  SocketAddress observed_address;
  std::uint64_t pool_map_epoch = 0;  ///< 0 in a challenge.
  bool covers_routes = false;        ///< The address is proven, and so was `route_proof`.
  ServerTime time;                   ///< Not in a challenge.
  /// Those that both the request and the relay list, so the response grows no more than the
  /// request.
  std::uint64_t features = 0;
};

/// Tells a device that packets wait for a new proof of `link`.
struct ProofRequest {
  LinkId link{};
  AddressCookie cookie{};        ///< Newly issued, so it also tells a request from its replay.
  bool requires_cookie = false;  ///< The packets wait for a proof that returns `cookie`.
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
                                  CertificateRequest, CertificateResponse, FanOutRequest>;

/// Writes `message` without its tag.
void encode_relay_message(const RelayMessage& message, ByteWriter& writer);
/// Decodes a whole datagram. Does not verify the tag.
[[nodiscard]] std::optional<RelayMessage> decode_relay_message(ByteView datagram);

/// Derived from the keys of one connection. Reveals none of them.
enum class RouteSecret : std::uint64_t {};

struct AddedRoute {
  ConnectionId connection{};
  RouteSecret secret{};
};

/// The plaintext of `BindRequest::route_update`.
struct RouteUpdate {
  /// With a certificate, a request then fits the smallest MTU of a gateway's tunnel.
  static constexpr std::size_t kMaxRouteCount = 64;

  std::vector<AddedRoute> added;
  std::vector<ConnectionId> removed;
};

/// Precondition: `update` has at most `kMaxRouteCount` routes.
[[nodiscard]] Bytes encode_route_update(const RouteUpdate& update);
[[nodiscard]] std::optional<RouteUpdate> decode_route_update(ByteView encoded);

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

/// Returns the first 44 bits of `device`, followed by `link`. The second byte of every request
/// about a device is therefore the same, and selects the relay's thread.
[[nodiscard]] constexpr BindingId make_binding_id(DeviceId device, LinkId link) {
  return BindingId{(to_underlying(device) >> 20) * kMaxLinkCount + to_underlying(link)};
}

}  // namespace roamlink
