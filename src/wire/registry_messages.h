#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "wire/byte_io.h"
#include "wire/version_range.h"

// The messages between a device and the registry. See docs/formats/registry.md. Decoded messages
// point into their input.

namespace roamlink {

enum class RegistryDatagramType : std::uint8_t {
  kHandshakeRequest = 0x50,
  kHandshakeReply = 0x51,
  kCookie = 0x52,
  kRetryAfter = 0x53,
  kRequest = 0x54,
  kUrgentRequest = 0x55,  ///< From a device that has no path to its peers.
  kReply = 0x56,
  kReplication = 0x60,
};

/// A version is `generation * kVersionsPerGeneration + sequence`, which is readable in decimal.
inline constexpr std::uint64_t kVersionsPerGeneration = 1'000'000;
/// The highest generation that a device derives from its wall clock. Versions stay below 2^53, so
/// that every JSON reader gets them exactly.
inline constexpr std::uint64_t kMaxClockGeneration = 9'000'000'000;
inline constexpr std::size_t kMaxRecordContentSize = 640;
inline constexpr std::size_t kMaxRecordCertificateSize = 255;
/// Keeps every registry datagram within the minimum IPv6 MTU.
inline constexpr std::size_t kMaxPoolMapChunkSize = 1100;
/// The first version of a generation has no candidates. Its content identifies the claimant.
[[nodiscard]] constexpr bool is_generation_claim(std::uint64_t version) {
  return version % kVersionsPerGeneration == 0;
}
/// The Noise prologue of the pool key handshake.
inline constexpr std::string_view kPoolHandshakePrologue = "roamlink pool key 1";

/// The datagrams that are not sealed under a registry key. Their layout is the same in every wire
/// version, so that the two ends can authenticate a mismatch.
struct UnsealedRegistryDatagram {
  RegistryDatagramType type{};
  std::uint64_t request_id = 0;
  std::uint64_t cookie = 0;  ///< kHandshakeRequest (0 if the device has none) and kCookie.
  Duration retry_delay{};    ///< kRetryAfter.
  ByteView noise_message;    ///< kHandshakeRequest and kHandshakeReply.
};

/// The cleartext prefix of a sealed request.
struct RegistryRequestHeader {
  bool is_urgent = false;
  ServerId server{};
  std::uint32_t serial = 0;
  DeviceId device{};
};
inline constexpr std::size_t kRegistryRequestHeaderSize = 15;

enum class RegistryRequestKind : std::uint8_t { kUpdate, kLookup, kReadVersion, kReadPoolMap };

/// No map has an even fingerprint. As a base fingerprint, an even value above 0 is a selector: it
/// requests the one of a server's conflicting maps that has the next higher fingerprint.
inline constexpr std::uint64_t kFirstMapSelector = 2;

[[nodiscard]] constexpr bool is_map_selector(std::uint64_t base_fingerprint) {
  return base_fingerprint != 0 && base_fingerprint % 2 == 0;
}

/// The chunk of a pool map that a request asks for.
struct PoolMapRange {
  std::uint64_t offset = 0;
  std::uint64_t max_size = kMaxPoolMapChunkSize;
  /// Of the sender's map, or 0. The reply may then be a delta from that map, in one chunk.
  std::uint64_t base_fingerprint = 0;
};

struct RegistryRequest {
  RegistryRequestKind kind{};
  std::uint64_t version = 0;  ///< kUpdate.
  ByteView certificate;       ///< kUpdate. If empty, the server keeps the one that it has.
  ByteView content;           ///< kUpdate.
  DeviceId peer{};            ///< kLookup.
  PoolMapRange range;         ///< kReadPoolMap.
  /// The device's. If they do not overlap `kSupportedVersions`, no other field is decoded.
  VersionRange versions;
};

/// A part of an encoded pool map. The enclosing message has the epoch.
struct PoolMapChunk {
  std::uint64_t total_size = 0;
  std::uint64_t offset = 0;
  ByteView bytes;
};

enum class RegistryReplyStatus : std::uint8_t {
  kVersion,  ///< `version` is durable on a quorum. For kReadVersion it is 0 without a record.
  kRecord,
  kStaleRecord,
  kNotFound,
  kUnavailable,
  kWrongServer,
  kCertificateRequired,
  kSuperseded,  ///< The pool holds a higher version than that of the update.
  kRevoked,
  kPoolMapChunk,
  kEpochNotice,  ///< Answers no request: the pool map has changed.
  kPeerRevoked,  ///< The record of the peer has a revoked certificate.
  kUnsupportedVersion,
};

/// The cleartext prefix of a sealed reply has the request id: the counter of the request's nonce.
inline constexpr std::size_t kRegistryReplyHeaderSize = 9;

struct RegistryReply {
  RegistryReplyStatus status{};
  std::uint64_t epoch = 0;
  std::uint64_t version = 0;
  Duration age{};         ///< kStaleRecord: the age when the request arrived.
  ByteView certificate;   ///< kRecord and kStaleRecord.
  ByteView content;       ///< kRecord and kStaleRecord.
  PoolMapChunk chunk;     ///< kPoolMapChunk.
  VersionRange versions;  ///< kUnsupportedVersion: the server's.
  /// Of the map of `epoch`; 0 in epoch 1, which has only one map.
  std::uint64_t map_fingerprint = 0;
  bool is_unreplicated = false;  ///< In the map of `epoch`, no other server holds records.
  /// kEpochNotice: the placement is unchanged, so no server stops before the download ends.
  bool allows_paced_download = false;
};

/// Durations are whole milliseconds on the wire, rounded up so that an age is never understated.
void encode_duration(Duration duration, ByteWriter& writer);
[[nodiscard]] Duration decode_duration(ByteReader& reader);

void encode_pool_map_range(const PoolMapRange& range, ByteWriter& writer);
[[nodiscard]] PoolMapRange decode_pool_map_range(ByteReader& reader);

void encode_pool_map_chunk(const PoolMapChunk& chunk, ByteWriter& writer);
[[nodiscard]] PoolMapChunk decode_pool_map_chunk(ByteReader& reader);

[[nodiscard]] Bytes encode_unsealed_datagram(const UnsealedRegistryDatagram& datagram);
[[nodiscard]] std::optional<UnsealedRegistryDatagram> decode_unsealed_datagram(ByteView bytes);

void encode_request_header(const RegistryRequestHeader& header, ByteWriter& writer);
[[nodiscard]] std::optional<RegistryRequestHeader> decode_request_header(ByteView datagram);

void encode_reply_header(std::uint64_t request_id, ByteWriter& writer);
/// Returns the request id.
[[nodiscard]] std::optional<std::uint64_t> decode_reply_header(ByteView datagram);

void encode_registry_request(const RegistryRequest& request, ByteWriter& writer);
[[nodiscard]] std::optional<RegistryRequest> decode_registry_request(ByteView plaintext);

void encode_registry_reply(const RegistryReply& reply, ByteWriter& writer);
[[nodiscard]] std::optional<RegistryReply> decode_registry_reply(ByteView plaintext);

}  // namespace roamlink
