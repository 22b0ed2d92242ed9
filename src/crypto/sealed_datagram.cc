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
  if ((!base_ || base_->domain != nonce.domain) && !switch_sequence(nonce)) return false;
  const auto number = static_cast<std::int64_t>(nonce.counter - base_->counter);
  if (number < 0 || !window_.is_fresh(number)) return false;
  window_.record_number(number);
  next_counter_ = std::max(next_counter_, nonce.counter + 1);
  return true;
}

bool NonceWindow::switch_sequence(AeadNonce nonce) {
  std::uint64_t first_counter = nonce.counter - kInitialReorderCount;
  const auto known = std::ranges::find(inactive_sequences_, nonce.domain, &AeadNonce::domain);
  if (known != inactive_sequences_.end()) {
    if (nonce.counter < known->counter) return false;
    first_counter = known->counter;
    inactive_sequences_.erase(known);
  } else if (inactive_sequences_.size() == kMaxInactiveSequenceCount) {
    inactive_sequences_.erase(inactive_sequences_.begin());
  }
  if (base_) inactive_sequences_.push_back({base_->domain, next_counter_});
  base_ = {nonce.domain, first_counter};
  next_counter_ = 0;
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
