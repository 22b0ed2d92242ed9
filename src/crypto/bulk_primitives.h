#pragma once

#include "crypto/primitives.h"

// ChaCha20 and Poly1305 from OpenSSL. They cost more per call than libsodium's and half as much per
// byte, which suits file packets (journal/transfer-throughput.md).

namespace roamlink {

/// The size from which these functions are the faster ones.
inline constexpr std::size_t kMinBulkSize = 768;

/// Loads the algorithms, which takes milliseconds and would otherwise happen at their first use.
void load_bulk_primitives();

/// Fills `output` with the keystream from block 0. `nonce` has 12 bytes.
void generate_bulk_keystream(const SymmetricKey& key, ByteView nonce, MutableByteView output);

/// Writes 16 bytes to `tag`. `key` has 32 bytes.
void compute_bulk_tag(ByteView key, ByteView input, MutableByteView tag);

}  // namespace roamlink
