// ChaCha20-Poly1305 (RFC 8439, section 2.8) from libsodium's ChaCha20 and Poly1305. Its own
// composition requests the Poly1305 key and the keystream separately, so it computes the blocks of
// a short packet one by one, at twice the cost (journal/frame-cost.md).

#include <absl/container/fixed_array.h>
#include <sodium.h>

#include <algorithm>

#include "crypto/bulk_primitives.h"
#include "crypto/primitives.h"

namespace roamlink {
namespace {

constexpr std::size_t kBlockSize = 64;
#ifdef __x86_64__
// libsodium computes four blocks in parallel, in less time than two single ones.
constexpr std::size_t kBatchSize = 4 * kBlockSize;
#else
constexpr std::size_t kBatchSize = kBlockSize;
#endif
constexpr std::size_t kMacAlignment = 16;

/// Holds the keystream or the MAC input of the largest datagram without an allocation.
using Buffer = absl::FixedArray<std::uint8_t, 24 * kBlockSize>;
using Tag = std::array<std::uint8_t, kAeadTagSize>;

template <typename Value>
void store_little_endian(Value value, std::uint8_t* output) {
  for (std::size_t index = 0; index < sizeof(value); ++index) {
    output[index] = static_cast<std::uint8_t>(value >> (8 * index));
  }
}

constexpr std::size_t round_up(std::size_t size, std::size_t alignment) {
  return (size + alignment - 1) / alignment * alignment;
}

/// Writes `bytes` and zeros up to the next multiple of `kMacAlignment`, and returns their end.
std::uint8_t* write_padded(ByteView bytes, std::uint8_t* output) {
  std::fill_n(output + bytes.size(), kMacAlignment, 0);
  std::ranges::copy(bytes, output);
  return output + round_up(bytes.size(), kMacAlignment);
}

/// The keystream for one message. Block 0 holds the Poly1305 key.
class Keystream {
 public:
  Keystream(const SymmetricKey& key, AeadNonce nonce, std::size_t text_size)
      : bytes_(round_up(kBlockSize + text_size, kBatchSize)) {
    std::array<std::uint8_t, crypto_stream_chacha20_ietf_NONCEBYTES> encoded_nonce{};
    store_little_endian(nonce.domain, encoded_nonce.data());
    store_little_endian(nonce.counter, &encoded_nonce[sizeof(nonce.domain)]);
    if (text_size >= kMinBulkSize) {
      generate_bulk_keystream(key, encoded_nonce, bytes_);
    } else {
      crypto_stream_chacha20_ietf(bytes_.data(), bytes_.size(), encoded_nonce.data(), key.data());
    }
  }
  Keystream(const Keystream&) = delete;
  Keystream& operator=(const Keystream&) = delete;
  ~Keystream() { sodium_memzero(bytes_.data(), bytes_.size()); }

  /// Encrypts or decrypts `text`.
  void apply_to(MutableByteView text) const {
    const std::uint8_t* keystream = bytes_.data() + kBlockSize;
    for (std::size_t index = 0; index < text.size(); ++index) text[index] ^= keystream[index];
  }

  [[nodiscard]] Tag compute_tag(ByteView associated_data, ByteView ciphertext) const {
    Buffer input(round_up(associated_data.size(), kMacAlignment) +
                 round_up(ciphertext.size(), kMacAlignment) + 2 * sizeof(std::uint64_t));
    std::uint8_t* sizes = write_padded(ciphertext, write_padded(associated_data, input.data()));
    store_little_endian<std::uint64_t>(associated_data.size(), sizes);
    store_little_endian<std::uint64_t>(ciphertext.size(), sizes + sizeof(std::uint64_t));
    Tag tag{};
    if (ciphertext.size() >= kMinBulkSize) {
      compute_bulk_tag({bytes_.data(), crypto_onetimeauth_poly1305_KEYBYTES}, input, tag);
    } else {
      crypto_onetimeauth_poly1305(tag.data(), input.data(), input.size(), bytes_.data());
    }
    return tag;
  }

 private:
  Buffer bytes_;
};

}  // namespace

void seal_in_place(const SymmetricKey& key, AeadNonce nonce, ByteView associated_data,
                   MutableByteView buffer) {
  const MutableByteView text = buffer.first(buffer.size() - kAeadTagSize);
  const Keystream keystream(key, nonce, text.size());
  keystream.apply_to(text);
  std::ranges::copy(keystream.compute_tag(associated_data, text), &buffer[text.size()]);
}

std::optional<MutableByteView> open_in_place(const SymmetricKey& key, AeadNonce nonce,
                                             ByteView associated_data, MutableByteView buffer) {
  if (buffer.size() < kAeadTagSize) return std::nullopt;
  const MutableByteView text = buffer.first(buffer.size() - kAeadTagSize);
  const Keystream keystream(key, nonce, text.size());
  const Tag tag = keystream.compute_tag(associated_data, text);
  if (crypto_verify_16(tag.data(), &buffer[text.size()]) != 0) return std::nullopt;
  keystream.apply_to(text);
  return text;
}

}  // namespace roamlink
