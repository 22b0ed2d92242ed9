#pragma once

#include <cstdint>

#include "crypto/primitives.h"
#include "wire/fan_out.h"
#include "wire/group_update.h"

// The body of a shared packet is encrypted once, under the speaker's sender key. Every listener
// knows that key, so each authenticates the packet with a tag under a key of its own connection.

namespace roamlink {

/// The low byte of the key's epoch, and the nonce.
inline constexpr std::size_t kBodyPrefixSize = 4;

/// What the trailer of one packet is bound to.
struct TrailerContext {
  SymmetricKey connection_key{};
  std::uint64_t packet_number = 0;
  GroupId group{};
  std::uint32_t epoch = 0;
};

/// Writes the prefix of `body` and encrypts the rest. Precondition: `nonce` is below 2^24 and new.
void seal_body(const SenderKey& key, std::uint32_t nonce, MutableByteView body);
/// Returns whether `body` has a prefix that fits `key`.
[[nodiscard]] bool matches_epoch(const SenderKey& key, ByteView body);
/// Returns the plaintext, which replaces the end of `body`. Precondition: `matches_epoch`.
ByteView decrypt_body(const SenderKey& key, MutableByteView body);

/// Encrypts `trailer`, except for its last `kSharedTagSize` bytes, which receive the tag.
/// Precondition of both functions: `trailer` has more than that, and at most `kMaxTrailerSize`.
void seal_trailer(const TrailerContext& context, ByteView header, ByteView body,
                  MutableByteView trailer);
/// Decrypts `trailer` if its tag is valid, and otherwise returns false.
[[nodiscard]] bool open_trailer(const TrailerContext& context, ByteView header, ByteView body,
                                MutableByteView trailer);

}  // namespace roamlink
