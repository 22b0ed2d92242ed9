#pragma once

#include "base/random.h"
#include "wire/packet_header.h"

namespace roamlink::test {

/// Returns a packet with a connection header and `size` bytes in all.
inline Bytes make_packet(bool has_media, std::size_t size = 100, ConnectionId connection = {}) {
  Bytes packet(size, 0x5a);
  ByteWriter writer(packet);
  encode_packet_header({.has_media = has_media, .connection_id = connection}, writer);
  return packet;
}

/// Replaces the last bytes of `packet`, by which a relay detects duplicates.
inline void randomize_tag(Bytes& packet, RandomSource& random) {
  random.fill_bytes(MutableByteView(packet).last(sizeof(std::uint64_t)));
}

}  // namespace roamlink::test
