#include "crypto/primitives.h"

#include <sodium.h>

#include "base/random.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

// Selects the implementations for this processor. The portable ones work before it has run.
[[maybe_unused]] const int kSodiumStatus = sodium_init();

Digest compute_blake2b(ByteView key, ByteViews parts) {
  Digest digest{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), digest.size());
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, digest.data(), digest.size());
  return digest;
}

}  // namespace

void apply_keystream(const SymmetricKey& key, std::uint64_t counter, MutableByteView buffer) {
  std::array<std::uint8_t, crypto_stream_chacha20_ietf_NONCEBYTES> nonce{};
  ByteWriter(MutableByteView(nonce).last(sizeof(counter))).write(counter);
  crypto_stream_chacha20_ietf_xor(buffer.data(), buffer.data(), buffer.size(), nonce.data(),
                                  key.data());
}

SymmetricKey derive_key(const SymmetricKey& key, std::string_view label, ByteView context) {
  constexpr std::array<std::uint8_t, 1> kLabelTerminator{};
  return compute_blake2b(key, {as_byte_view(label), kLabelTerminator, context});
}

std::uint64_t compute_short_mac(const SymmetricKey& key, ByteView message) {
  std::array<std::uint8_t, crypto_shorthash_BYTES> mac{};
  crypto_shorthash(mac.data(), message.data(), message.size(), key.data());
  return ByteReader(mac).read<std::uint64_t>();
}

Digest compute_mac(const SymmetricKey& key, ByteViews parts) { return compute_blake2b(key, parts); }

Digest compute_hash(ByteViews parts) { return compute_blake2b({}, parts); }

bool is_equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() &&
         (left.empty() || sodium_memcmp(left.data(), right.data(), left.size()) == 0);
}

PublicKey derive_public_key(const PrivateKey& private_key) {
  PublicKey public_key{};
  crypto_scalarmult_base(public_key.data(), private_key.data());
  return public_key;
}

KeyPair generate_key_pair(RandomSource& random) {
  const auto private_key = generate_random<PrivateKey>(random);
  return {private_key, derive_public_key(private_key)};
}

std::optional<SymmetricKey> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) {
  SymmetricKey secret{};
  if (crypto_scalarmult(secret.data(), private_key.data(), public_key.data()) != 0) {
    return std::nullopt;
  }
  return secret;
}

SigningKey::SigningKey(const SigningSeed& seed) {
  crypto_sign_seed_keypair(public_key_.data(), secret_key_.data(), seed.data());
}

Signature SigningKey::sign_message(ByteView message) const {
  Signature signature{};
  crypto_sign_detached(signature.data(), nullptr, message.data(), message.size(),
                       secret_key_.data());
  return signature;
}

bool verify_signature(const AuthorityKey& key, ByteView message, const Signature& signature) {
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     key.data()) == 0;
}

}  // namespace roamlink
