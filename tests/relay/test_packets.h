#pragma once

#include "wire/packet_header.h"

namespace roamlink::test {

/// Returns a packet with a connection header and `size` bytes in all.
inline Bytes make_packet(bool has_media, std::size_t size = 100, ConnectionId connection = {}) {
  Bytes packet(size, 0x5a);
  ByteWriter writer(packet);
  encode_packet_header({.has_media = has_media, .connection_id = connection}, writer);
  return packet;
}

}  // namespace roamlink::test
