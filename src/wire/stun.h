#pragma once

#include "roamlink/address.h"
#include "wire/byte_io.h"

namespace roamlink {

inline constexpr std::size_t kMaxStunResponseSize = 48;

/// Writes the response to a STUN Binding request (RFC 8489) from `source`: its XOR-MAPPED-ADDRESS,
/// or error 420 if the request has an attribute that requires comprehension. Returns false and
/// writes nothing if `datagram` is not a Binding request.
[[nodiscard]] bool write_stun_response(ByteView datagram, const SocketAddress& source,
                                       ByteWriter& writer);

}  // namespace roamlink
