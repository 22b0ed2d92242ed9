#include "crypto/shared_packet_protection.h"

#include <algorithm>
#include <functional>

#include "wire/byte_io.h"

namespace roamlink {
namespace {

constexpr std::size_t kNonceSize = kBodyPrefixSize - 1;

/// The keystream of one trailer. As in RFC 8439, its start is a MAC key for that packet alone.
class TrailerCipher {
 public:
  explicit TrailerCipher(const TrailerContext& context) : context_(context) {
    apply_keystream(context.connection_key, context.packet_number, keystream_);
  }

  void apply_to(MutableByteView text) const {
    std::transform(text.begin(), text.end(), keystream_.begin() + sizeof(SymmetricKey),
                   text.begin(), std::bit_xor<>());
  }

  [[nodiscard]] std::uint64_t compute_tag(ByteView header, ByteView body,
                                          ByteView ciphertext) const {
    std::array<std::uint8_t, 2 * kMaxDatagramSize> buffer;  // NOLINT: only written bytes are read.
    ByteWriter writer(buffer);
    writer.write(context_.group);
    writer.write(context_.epoch);
    encode_shared_packet({header, body, ciphertext}, writer);
    return compute_short_mac(ByteReader(keystream_).read_array<sizeof(SymmetricKey)>(),
                             writer.get_written());
  }

 private:
  const TrailerContext& context_;
  std::array<std::uint8_t, sizeof(SymmetricKey) + kMaxTrailerSize> keystream_{};
};

}  // namespace

void seal_body(const SenderKey& key, std::uint32_t nonce, MutableByteView body) {
  ByteWriter writer(body);
  writer.write(key.epoch, 1);
  writer.write(nonce, kNonceSize);
  apply_keystream(key.secret, nonce, body.subspan(kBodyPrefixSize));
}

bool matches_epoch(const SenderKey& key, ByteView body) {
  return body.size() >= kBodyPrefixSize && body.front() == static_cast<std::uint8_t>(key.epoch);
}

ByteView decrypt_body(const SenderKey& key, MutableByteView body) {
  const MutableByteView text = body.subspan(kBodyPrefixSize);
  apply_keystream(key.secret, ByteReader(body.subspan(1)).read<std::uint32_t>(kNonceSize), text);
  return text;
}

void seal_trailer(const TrailerContext& context, ByteView header, ByteView body,
                  MutableByteView trailer) {
  const TrailerCipher cipher(context);
  const MutableByteView text = trailer.first(trailer.size() - kSharedTagSize);
  cipher.apply_to(text);
  ByteWriter(trailer.last(kSharedTagSize)).write(cipher.compute_tag(header, body, text));
}

bool open_trailer(const TrailerContext& context, ByteView header, ByteView body,
                  MutableByteView trailer) {
  const TrailerCipher cipher(context);
  const MutableByteView text = trailer.first(trailer.size() - kSharedTagSize);
  const auto tag = ByteReader(trailer.last(kSharedTagSize)).read<std::uint64_t>();
  if (tag != cipher.compute_tag(header, body, text)) return false;
  cipher.apply_to(text);
  return true;
}

}  // namespace roamlink
