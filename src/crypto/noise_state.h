#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "crypto/primitives.h"

namespace roamlink {

/// The SymmetricState of the Noise specification (section 5.2) for IK, ChaChaPoly and BLAKE2b.
class NoiseState {
 public:
  using Hash = std::array<std::uint8_t, 64>;

  /// Initializes the state, and mixes in the prologue and the IK pre-message.
  NoiseState(ByteView prologue, const PublicKey& responder_static_key);

  void mix_hash(ByteView data);
  /// Performs MixKey(DH(...)). Returns false if `public_key` has low order.
  bool mix_shared_secret(const PrivateKey& private_key, const PublicKey& public_key);
  /// Appends the ciphertext to `output`. Precondition: a shared secret was mixed in.
  void encrypt_and_hash(ByteView plaintext, Bytes& output);
  [[nodiscard]] std::optional<Bytes> decrypt_and_hash(ByteView ciphertext);
  /// Returns the initiator's and the responder's send key.
  [[nodiscard]] std::pair<SymmetricKey, SymmetricKey> split_keys() const;

 private:
  Hash chaining_key_{};
  Hash handshake_hash_{};
  SymmetricKey key_{};
  std::uint64_t nonce_ = 0;
};

}  // namespace roamlink
