#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>

#include "roamlink/environment.h"
#include "roamlink/types.h"

// The libsodium operations that Roamlink uses. All functions are thread-safe.

namespace roamlink {

using SymmetricKey = std::array<std::uint8_t, 32>;
using PublicKey = std::array<std::uint8_t, 32>;     ///< X25519.
using PrivateKey = std::array<std::uint8_t, 32>;    ///< X25519.
using AuthorityKey = std::array<std::uint8_t, 32>;  ///< An Ed25519 public key.
using SigningSeed = std::array<std::uint8_t, 32>;   ///< An Ed25519 private key.
using Signature = std::array<std::uint8_t, 64>;
using Digest = std::array<std::uint8_t, 32>;
/// Byte strings that are processed as their concatenation.
using ByteViews = std::initializer_list<ByteView>;

inline constexpr std::size_t kAeadTagSize = 16;

/// Must not repeat under one key. Domain 0 gives the nonce layout of Noise.
struct AeadNonce {
  std::uint32_t domain = 0;
  std::uint64_t counter = 0;
};

/// Encrypts with ChaCha20-Poly1305 (RFC 8439). `buffer` holds the plaintext followed by
/// `kAeadTagSize` bytes, which receive the tag.
void seal_in_place(const SymmetricKey& key, AeadNonce nonce, ByteView associated_data,
                   MutableByteView buffer);
/// Decrypts `buffer` (ciphertext and tag) and returns the plaintext, a prefix of `buffer`. On
/// failure, including a `buffer` shorter than a tag, `buffer` is unchanged.
[[nodiscard]] std::optional<MutableByteView> open_in_place(const SymmetricKey& key, AeadNonce nonce,
                                                           ByteView associated_data,
                                                           MutableByteView buffer);

/// Adds the ChaCha20 keystream of `key` and `counter` to `buffer`. Authenticates nothing.
void apply_keystream(const SymmetricKey& key, std::uint64_t counter, MutableByteView buffer);

/// Derives a key with keyed BLAKE2b. Distinct pairs of `label` and `context` give independent keys.
[[nodiscard]] SymmetricKey derive_key(const SymmetricKey& key, std::string_view label,
                                      ByteView context = {});
/// Returns SipHash-2-4 of `message` under the first 16 bytes of `key`.
[[nodiscard]] std::uint64_t compute_short_mac(const SymmetricKey& key, ByteView message);
/// Returns keyed BLAKE2b-256. Any prefix of the result is a shorter MAC.
[[nodiscard]] Digest compute_mac(const SymmetricKey& key, ByteViews parts);
/// Returns BLAKE2b-256.
[[nodiscard]] Digest compute_hash(ByteViews parts);
[[nodiscard]] bool is_equal_in_constant_time(ByteView left, ByteView right);

struct KeyPair {
  PrivateKey private_key{};
  PublicKey public_key{};
};

[[nodiscard]] PublicKey derive_public_key(const PrivateKey& private_key);
[[nodiscard]] KeyPair generate_key_pair(RandomSource& random);
/// Returns the X25519 result, or `std::nullopt` if `public_key` has low order.
[[nodiscard]] std::optional<SymmetricKey> compute_shared_secret(const PrivateKey& private_key,
                                                                const PublicKey& public_key);

/// An Ed25519 key pair.
class SigningKey {
 public:
  explicit SigningKey(const SigningSeed& seed);

  [[nodiscard]] const AuthorityKey& get_public_key() const { return public_key_; }
  [[nodiscard]] Signature sign_message(ByteView message) const;

 private:
  std::array<std::uint8_t, 64> secret_key_{};
  AuthorityKey public_key_{};
};

[[nodiscard]] bool verify_signature(const AuthorityKey& key, ByteView message,
                                    const Signature& signature);

}  // namespace roamlink
