#pragma once

#include <cstdint>

#include "crypto/primitives.h"
#include "wire/call_list.h"

// Encrypt-then-MAC with a short tag, as in RFC 9605, section 4.5.1, with ChaCha20 and keyed BLAKE2b
// (docs/formats/packet-protection.md). Precondition of each function: `packet` has at least
// `kFramePacketOverhead` bytes.

namespace roamlink {

/// The keys of one direction and one generation of a connection.
struct FrameKeys {
  SymmetricKey cipher_key{};
  SymmetricKey mac_key{};
};

[[nodiscard]] FrameKeys derive_frame_keys(const SymmetricKey& generation_key);

/// `packet` holds the header, the plaintext and `kFramePacketTagSize` bytes, which receive the tag.
void seal_frames_in_place(const FrameKeys& keys, std::uint64_t packet_number, CallNumber call,
                          MutableByteView packet);
/// Decrypts `packet` if its tag is valid, and otherwise returns false and leaves it unchanged.
[[nodiscard]] bool open_frames_in_place(const FrameKeys& keys, std::uint64_t packet_number,
                                        CallNumber call, MutableByteView packet);
/// Returns the part of `packet` between its header and its tag.
[[nodiscard]] MutableByteView get_frame_text(MutableByteView packet);

}  // namespace roamlink
