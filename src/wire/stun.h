#pragma once

#include <array>
#include <optional>

#include "roamlink/address.h"
#include "wire/byte_io.h"

// The Binding method of STUN (RFC 8489), without authentication.

namespace roamlink {

/// An error response lists at most this many attributes, and is never over twice its request.
inline constexpr std::size_t kMaxStunUnknownAttributeCount = 32;
inline constexpr std::size_t kMaxStunResponseSize = 32 + 2 * kMaxStunUnknownAttributeCount;

using StunTransactionId = std::array<std::uint8_t, 12>;

[[nodiscard]] Bytes encode_stun_request(const StunTransactionId& id);
/// Returns the transaction id if `datagram` is a Binding success response.
[[nodiscard]] std::optional<StunTransactionId> decode_stun_response(ByteView datagram);

/// Writes the response to a Binding request from `source`: its XOR-MAPPED-ADDRESS, or error 420 if
/// the request has unknown attributes that require comprehension. Returns false and writes nothing
/// if `datagram` is not a Binding request.
[[nodiscard]] bool write_stun_response(ByteView datagram, const SocketAddress& source,
                                       ByteWriter& writer);

}  // namespace roamlink
