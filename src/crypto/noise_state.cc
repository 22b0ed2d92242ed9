#include "crypto/noise_state.h"

#include <sodium.h>

#include <algorithm>
#include <cassert>
#include <string_view>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

using Hash = NoiseState::Hash;

constexpr std::string_view kProtocolName = "Noise_IK_25519_ChaChaPoly_BLAKE2b";
constexpr std::size_t kHashBlockSize = 128;

Hash compute_blake2b_512(ByteView first, ByteView second, ByteView third = {}) {
  Hash hash{};
  crypto_generichash_state state;
  crypto_generichash_init(&state, nullptr, 0, hash.size());
  for (const ByteView part : {first, second, third}) {
    crypto_generichash_update(&state, part.data(), part.size());
  }
  crypto_generichash_final(&state, hash.data(), hash.size());
  return hash;
}

// RFC 2104. Noise uses HMAC, not the keyed mode of BLAKE2b, and libsodium has no HMAC-BLAKE2b.
Hash compute_hmac(const Hash& key, ByteView first, ByteView second = {}) {
  const auto pad_key = [&](std::uint8_t padding) {
    std::array<std::uint8_t, kHashBlockSize> block{};
    std::ranges::copy(key, block.begin());
    for (std::uint8_t& byte : block) byte ^= padding;
    return block;
  };
  return compute_blake2b_512(pad_key(0x5c), compute_blake2b_512(pad_key(0x36), first, second));
}

// Section 4.3, with two outputs.
std::pair<Hash, Hash> compute_hkdf(const Hash& chaining_key, ByteView input_key_material) {
  const Hash temporary_key = compute_hmac(chaining_key, input_key_material);
  const Hash first = compute_hmac(temporary_key, as_byte_view("\x01"));
  return {first, compute_hmac(temporary_key, first, as_byte_view("\x02"))};
}

SymmetricKey truncate_to_key(const Hash& hash) {
  return ByteReader(hash).read_array<sizeof(SymmetricKey)>();
}

}  // namespace

NoiseState::NoiseState(ByteView prologue, const PublicKey& responder_static_key) {
  std::ranges::copy(as_byte_view(kProtocolName), handshake_hash_.begin());
  chaining_key_ = handshake_hash_;
  mix_hash(prologue);
  mix_hash(responder_static_key);
}

void NoiseState::mix_hash(ByteView data) {
  handshake_hash_ = compute_blake2b_512(handshake_hash_, data);
}

bool NoiseState::mix_shared_secret(const PrivateKey& private_key, const PublicKey& public_key) {
  const std::optional<SymmetricKey> secret = compute_shared_secret(private_key, public_key);
  if (!secret) return false;
  const auto [chaining_key, key] = compute_hkdf(chaining_key_, *secret);
  chaining_key_ = chaining_key;
  key_ = truncate_to_key(key);
  nonce_ = 0;
  return true;
}

void NoiseState::encrypt_and_hash(ByteView plaintext, Bytes& output) {
  assert(key_ != SymmetricKey{});
  const std::size_t offset = output.size();
  output.resize(offset + plaintext.size() + kAeadTagSize);
  const MutableByteView buffer = MutableByteView(output).subspan(offset);
  std::ranges::copy(plaintext, buffer.begin());
  seal_in_place(key_, {.counter = nonce_++}, handshake_hash_, buffer);
  mix_hash(buffer);
}

std::optional<Bytes> NoiseState::decrypt_and_hash(ByteView ciphertext) {
  Bytes buffer(ciphertext.begin(), ciphertext.end());
  const auto plaintext = open_in_place(key_, {.counter = nonce_}, handshake_hash_, buffer);
  if (!plaintext) return std::nullopt;
  ++nonce_;
  mix_hash(ciphertext);
  buffer.resize(plaintext->size());
  return buffer;
}

std::pair<SymmetricKey, SymmetricKey> NoiseState::split_keys() const {
  const auto [first, second] = compute_hkdf(chaining_key_, {});
  return {truncate_to_key(first), truncate_to_key(second)};
}

}  // namespace roamlink
