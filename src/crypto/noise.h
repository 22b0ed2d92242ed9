#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "crypto/noise_state.h"
#include "crypto/primitives.h"

// Noise_IK_25519_ChaChaPoly_BLAKE2b (revision 34). Message 1 is the initiation and message 2 the
// response. An initiation can be replayed: only a packet under the transport keys proves to the
// responder that the initiator is live.

namespace roamlink {

/// The size of each message minus the size of its payload.
inline constexpr std::size_t kNoiseInitiationOverhead = 2 * sizeof(PublicKey) + 2 * kAeadTagSize;
inline constexpr std::size_t kNoiseResponseOverhead = sizeof(PublicKey) + kAeadTagSize;

struct TransportKeys {
  SymmetricKey send_key{};
  SymmetricKey receive_key{};
};

class NoiseInitiator {
 public:
  struct Completion {
    TransportKeys keys;
    Bytes payload;
  };

  /// Writes the initiation. Fails only if `remote_static_key` has low order.
  [[nodiscard]] static std::optional<NoiseInitiator> start_handshake(
      const KeyPair& local_static_keys, const PublicKey& remote_static_key, ByteView prologue,
      ByteView payload, RandomSource& random);

  /// Returns the initiation, which may be retransmitted unchanged.
  [[nodiscard]] ByteView get_initiation() const { return initiation_; }
  /// Returns `std::nullopt` if `response` is not authentic. May be called any number of times.
  [[nodiscard]] std::optional<Completion> read_response(ByteView response) const;

 private:
  explicit NoiseInitiator(const NoiseState& state) : state_(state) {}

  NoiseState state_;
  PrivateKey static_key_{};
  PrivateKey ephemeral_key_{};
  Bytes initiation_;
};

class NoiseResponder {
 public:
  struct Completion {
    TransportKeys keys;
    Bytes response;
  };

  /// Returns `std::nullopt` if `initiation` is not authentic or is for another key or prologue.
  [[nodiscard]] static std::optional<NoiseResponder> read_initiation(
      const KeyPair& local_static_keys, ByteView prologue, ByteView initiation);

  /// The caller must check that a valid certificate names this key.
  [[nodiscard]] const PublicKey& get_remote_static_key() const { return remote_static_key_; }
  /// Identifies the initiation among its retransmissions. Also its first 32 bytes.
  [[nodiscard]] const PublicKey& get_remote_ephemeral_key() const { return remote_ephemeral_key_; }
  [[nodiscard]] ByteView get_payload() const { return payload_; }
  /// Each call uses a new ephemeral key and therefore gives new transport keys.
  [[nodiscard]] Completion write_response(ByteView payload, RandomSource& random) const;

 private:
  explicit NoiseResponder(const NoiseState& state) : state_(state) {}

  NoiseState state_;
  PublicKey remote_static_key_{};
  PublicKey remote_ephemeral_key_{};
  Bytes payload_;
};

}  // namespace roamlink
