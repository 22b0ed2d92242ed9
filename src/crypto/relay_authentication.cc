#include "crypto/relay_authentication.h"

#include <cassert>

namespace roamlink {

ByteView seal_relay_message(const RelayMessage& message, const SymmetricKey& key,
                            DatagramBuffer& buffer) {
  ByteWriter writer(buffer);
  encode_relay_message(message, writer);
  return append_relay_tag(key, writer);
}

ByteView append_relay_tag(const SymmetricKey& key, ByteWriter& writer) {
  writer.write(compute_short_mac(key, writer.get_written()), kRelayTagSize);
  return writer.is_valid() ? writer.get_written() : ByteView();
}

bool verify_relay_tag(ByteView datagram, const SymmetricKey& key) {
  assert(datagram.size() >= kRelayTagSize);
  constexpr std::uint64_t kTagMask = (std::uint64_t{1} << (8 * kRelayTagSize)) - 1;
  ByteReader reader(datagram);
  const ByteView message = reader.read_bytes(datagram.size() - kRelayTagSize);
  return reader.read<std::uint64_t>(kRelayTagSize) == (compute_short_mac(key, message) & kTagMask);
}

}  // namespace roamlink
