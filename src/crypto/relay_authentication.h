#pragma once

#include <array>

#include "crypto/primitives.h"
#include "wire/relay_messages.h"

namespace roamlink {

using DatagramBuffer = std::array<std::uint8_t, kMaxDatagramSize>;

/// Appends the tag of everything written, and returns the datagram, or an empty view on overflow.
[[nodiscard]] ByteView append_relay_tag(const SymmetricKey& key, ByteWriter& writer);
/// Encodes `message` and its tag into `buffer`. Returns an empty view if they do not fit.
[[nodiscard]] ByteView seal_relay_message(const RelayMessage& message, const SymmetricKey& key,
                                          DatagramBuffer& buffer);
/// Precondition: `datagram` is at least as large as a tag.
[[nodiscard]] bool verify_relay_tag(ByteView datagram, const SymmetricKey& key);

}  // namespace roamlink
