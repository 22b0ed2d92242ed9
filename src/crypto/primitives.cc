#include "crypto/primitives.h"

#include <sodium.h>

#include "base/random.h"
#include "wire/byte_io.h"

namespace roamlink {
namespace {

// Selects the implementations for this processor. The portable ones work before it has run.
[[maybe_unused]] const int kSodiumStatus = sodium_init();

// Block 0 of the ChaCha20 stream is the Poly1305 key.
constexpr std::uint32_t kFirstPayloadBlock = 1;

auto encode_nonce(AeadNonce nonce) {
  std::array<std::uint8_t, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> bytes{};
  for (std::size_t index = 0; index < sizeof(nonce.domain); ++index) {
    bytes[index] = static_cast<std::uint8_t>(nonce.domain >> (8 * index));
  }
  for (std::size_t index = 0; index < sizeof(nonce.counter); ++index) {
    bytes[sizeof(nonce.domain) + index] = static_cast<std::uint8_t>(nonce.counter >> (8 * index));
  }
  return bytes;
}

Digest compute_blake2b(ByteView key, ByteViews parts) {
  Digest digest{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), digest.size());
  for (const ByteView part : parts) crypto_generichash_update(&state, part.data(), part.size());
  crypto_generichash_final(&state, digest.data(), digest.size());
  return digest;
}

}  // namespace

void seal_in_place(const SymmetricKey& key, AeadNonce nonce, ByteView associated_data,
                   MutableByteView buffer) {
  crypto_aead_chacha20poly1305_ietf_encrypt(
      buffer.data(), nullptr, buffer.data(), buffer.size() - kAeadTagSize, associated_data.data(),
      associated_data.size(), nullptr, encode_nonce(nonce).data(), key.data());
}

std::optional<MutableByteView> open_in_place(const SymmetricKey& key, AeadNonce nonce,
                                             ByteView associated_data, MutableByteView buffer) {
  if (buffer.size() < kAeadTagSize) return std::nullopt;
  const MutableByteView text = buffer.first(buffer.size() - kAeadTagSize);
  const auto nonce_bytes = encode_nonce(nonce);
  // libsodium clears its output when the tag is wrong, so verify without an output first.
  if (crypto_aead_chacha20poly1305_ietf_decrypt_detached(
          nullptr, nullptr, text.data(), text.size(), &buffer[text.size()], associated_data.data(),
          associated_data.size(), nonce_bytes.data(), key.data()) != 0) {
    return std::nullopt;
  }
  crypto_stream_chacha20_ietf_xor_ic(text.data(), text.data(), text.size(), nonce_bytes.data(),
                                     kFirstPayloadBlock, key.data());
  return text;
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
