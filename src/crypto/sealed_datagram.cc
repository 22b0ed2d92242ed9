#include "crypto/sealed_datagram.h"

#include <algorithm>

#include "base/random.h"

namespace roamlink {
namespace {

/// How far the first nonce that arrives may be ahead of one that arrives later.
constexpr std::uint64_t kInitialReorderCount = 128;

}  // namespace

NonceSequence::NonceSequence(RandomSource& random)
    : next_{generate_random<std::uint32_t>(random), generate_random<std::uint64_t>(random) >> 1} {}

bool NonceWindow::accept_nonce(AeadNonce nonce) {
  if (!has_sequence()) {
    base_ = {nonce.domain, nonce.counter - kInitialReorderCount};
  } else if (base_.domain != nonce.domain && !switch_sequence(nonce)) {
    return false;
  }
  const auto number = static_cast<std::int64_t>(nonce.counter - base_.counter);
  if (number < 0 || !window_.is_fresh(number)) return false;
  window_.record_number(number);
  return true;
}

bool NonceWindow::switch_sequence(AeadNonce nonce) {
  if (!inactive_sequences_) inactive_sequences_ = std::make_unique<std::vector<AeadNonce>>();
  std::vector<AeadNonce>& sequences = *inactive_sequences_;
  std::uint64_t first_counter = nonce.counter - kInitialReorderCount;
  const auto known = std::ranges::find(sequences, nonce.domain, &AeadNonce::domain);
  if (known != sequences.end()) {
    if (static_cast<std::int64_t>(nonce.counter - known->counter) < 0) return false;
    first_counter = known->counter;
    sequences.erase(known);
  } else if (sequences.size() == kMaxInactiveSequenceCount) {
    sequences.erase(sequences.begin());
  }
  sequences.push_back({base_.domain, base_.counter + window_.get_next_expected()});
  base_ = {nonce.domain, first_counter};
  window_ = {};
  return true;
}

void SealedDatagramWriter::begin_plaintext(AeadNonce nonce) {
  prefix_size_ = writer_.get_size();
  nonce_ = nonce;
  writer_.write(nonce.domain);
  writer_.write(nonce.counter);
}

ByteView SealedDatagramWriter::seal_datagram(const SymmetricKey& key) {
  const MutableByteView datagram(buffer_.data(), writer_.get_size() + kAeadTagSize);
  seal_in_place(key, nonce_, datagram.first(prefix_size_),
                datagram.subspan(prefix_size_ + kSealedNonceSize));
  return datagram;
}

std::optional<AeadNonce> read_sealed_nonce(ByteView datagram, std::size_t prefix_size) {
  if (datagram.size() < prefix_size + kSealedOverhead) return std::nullopt;
  ByteReader reader(datagram.subspan(prefix_size));
  return AeadNonce{reader.read<std::uint32_t>(), reader.read<std::uint64_t>()};
}

std::optional<ByteView> open_sealed_datagram(const SymmetricKey& key, MutableByteView datagram,
                                             std::size_t prefix_size) {
  const std::optional<AeadNonce> nonce = read_sealed_nonce(datagram, prefix_size);
  if (!nonce) return std::nullopt;
  return open_in_place(key, *nonce, datagram.first(prefix_size),
                       datagram.subspan(prefix_size + kSealedNonceSize));
}

}  // namespace roamlink
