#pragma once

#include <array>

#include "crypto/primitives.h"
#include "wire/relay_messages.h"

namespace roamlink {

using DatagramBuffer = std::array<std::uint8_t, kMaxDatagramSize>;

/// Encodes `message` and its tag into `buffer`. Returns an empty view if they do not fit.
[[nodiscard]] ByteView seal_relay_message(const RelayMessage& message, const SymmetricKey& key,
                                          DatagramBuffer& buffer);
/// Precondition: `decode_relay_message(datagram)` succeeds.
[[nodiscard]] bool verify_relay_tag(ByteView datagram, const SymmetricKey& key);

}  // namespace roamlink
