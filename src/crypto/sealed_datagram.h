#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "crypto/primitives.h"
#include "crypto/replay_window.h"
#include "wire/byte_io.h"

// Datagrams under a long-lived key that many senders share: a cleartext prefix, a nonce, the
// ciphertext and the tag. The prefix is authenticated.

namespace roamlink {

inline constexpr std::size_t kSealedNonceSize = 12;
inline constexpr std::size_t kSealedOverhead = kSealedNonceSize + kAeadTagSize;

/// Counts up from a random 95-bit value, so that no nonce depends on stored state. Two sequences
/// of 2^32 nonces overlap with probability 2^-62.
class NonceSequence {
 public:
  explicit NonceSequence(RandomSource& random);

  AeadNonce generate_nonce() { return {next_.domain, next_.counter++}; }
  [[nodiscard]] std::uint64_t get_next_counter() const { return next_.counter; }

 private:
  AeadNonce next_;
};

/// Rejects repeated nonces of one sender, whose every start has another NonceSequence. The latest
/// sequence has a window for reordering; the others accept only counters above their highest.
class NonceWindow {
 public:
  /// Past this count of sequences, the one that has been inactive for longest is forgotten.
  static constexpr std::size_t kMaxInactiveSequenceCount = 255;

  /// Records `nonce`, whose datagram was authenticated. Returns false if it is a replay.
  [[nodiscard]] bool accept_nonce(AeadNonce nonce);

 private:
  /// Makes the sequence of `nonce` the latest. Returns false if `nonce` is a replay.
  [[nodiscard]] bool switch_sequence(AeadNonce nonce);

  /// Returns whether any nonce was accepted, which makes `base_` valid.
  [[nodiscard]] bool has_sequence() const { return window_.get_next_expected() != 0; }

  AeadNonce base_;
  ReplayWindow window_;
  /// Their next nonces, oldest first. A pointer, because a server has this for every device and few
  /// devices have one.
  std::unique_ptr<std::vector<AeadNonce>> inactive_sequences_;
};

/// Builds one sealed datagram: write the prefix, call `begin_plaintext`, write it, and seal.
class SealedDatagramWriter {  // NOLINT(*-member-init): `buffer_` is written before it is read.
 public:
  SealedDatagramWriter()
      : writer_(MutableByteView(buffer_).first(kMaxDatagramSize - kAeadTagSize)) {}
  SealedDatagramWriter(const SealedDatagramWriter&) = delete;
  SealedDatagramWriter& operator=(const SealedDatagramWriter&) = delete;

  [[nodiscard]] ByteWriter& get_writer() { return writer_; }
  void begin_plaintext(AeadNonce nonce);
  /// Returns the datagram, which points into this object.
  [[nodiscard]] ByteView seal_datagram(const SymmetricKey& key);

 private:
  std::array<std::uint8_t, kMaxDatagramSize> buffer_;
  ByteWriter writer_;
  std::size_t prefix_size_ = 0;
  AeadNonce nonce_;
};

/// Returns the nonce without authenticating it, or nothing if `datagram` is too short to be sealed.
[[nodiscard]] std::optional<AeadNonce> read_sealed_nonce(ByteView datagram,
                                                         std::size_t prefix_size);
/// Decrypts in place and returns the plaintext.
[[nodiscard]] std::optional<ByteView> open_sealed_datagram(const SymmetricKey& key,
                                                           MutableByteView datagram,
                                                           std::size_t prefix_size);

}  // namespace roamlink
