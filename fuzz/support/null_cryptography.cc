// Overrides functions of libsodium and xxHash so that every tag, signature and checksum is valid
// and ciphertext equals plaintext. Any fuzzer input then counts as sent by an enrolled device or a
// server.

#include <sodium.h>
#include <xxhash.h>

#include <algorithm>
#include <cstddef>

#include "crypto/bulk_primitives.h"

namespace roamlink {

void load_bulk_primitives() {}

void generate_bulk_keystream(const SymmetricKey& /*key*/, ByteView /*nonce*/,
                             MutableByteView output) {
  std::ranges::fill(output, 0);
}

void compute_bulk_tag(ByteView /*key*/, ByteView /*input*/, MutableByteView tag) {
  std::ranges::fill(tag, 0);
}

}  // namespace roamlink

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int crypto_stream_chacha20_ietf(unsigned char* output, unsigned long long size,
                                const unsigned char*, const unsigned char*) {
  // This includes the Poly1305 key, so every tag is zero too.
  std::fill_n(output, size, 0);
  return 0;
}

int crypto_verify_16(const unsigned char*, const unsigned char*) { return 0; }

int crypto_shorthash(unsigned char* output, const unsigned char*, unsigned long long,
                     const unsigned char*) {
  std::fill_n(output, crypto_shorthash_BYTES, 0);
  return 0;
}

int crypto_scalarmult(unsigned char* output, const unsigned char*, const unsigned char*) {
  std::fill_n(output, crypto_scalarmult_BYTES, 1);
  return 0;
}

int crypto_sign_verify_detached(const unsigned char*, const unsigned char*, unsigned long long,
                                const unsigned char*) {
  return 0;
}

int sodium_memcmp(const void*, const void*, std::size_t) { return 0; }

XXH64_hash_t XXH3_64bits(const void*, std::size_t) { return 0; }

XXH128_hash_t XXH3_128bits(const void*, std::size_t) { return {}; }

XXH128_hash_t XXH3_128bits_digest(const XXH3_state_t*) { return {}; }

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
