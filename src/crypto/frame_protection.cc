#include "crypto/frame_protection.h"

#include <algorithm>

#include "wire/packet_header.h"

namespace roamlink {
namespace {

constexpr std::size_t kHeaderSize = get_packet_header_size(PacketSpace::kRealtime);

// Only the ciphertext has a variable size, so the input is unambiguous without length fields.
Digest compute_frame_mac(const FrameKeys& keys, std::uint64_t packet_number, CallNumber call,
                         ByteView packet) {
  std::array<std::uint8_t, sizeof(packet_number) + sizeof(call)> context{};
  ByteWriter writer(context);
  writer.write(packet_number);
  writer.write(call);
  return compute_mac(keys.mac_key, {context, packet.first(packet.size() - kFramePacketTagSize)});
}

}  // namespace

FrameKeys derive_frame_keys(const SymmetricKey& generation_key) {
  return {derive_key(generation_key, "roamlink frame cipher"),
          derive_key(generation_key, "roamlink frame mac")};
}

void seal_frames_in_place(const FrameKeys& keys, std::uint64_t packet_number, CallNumber call,
                          MutableByteView packet) {
  apply_keystream(keys.cipher_key, packet_number, get_frame_text(packet));
  const Digest mac = compute_frame_mac(keys, packet_number, call, packet);
  std::copy_n(mac.begin(), kFramePacketTagSize, packet.last(kFramePacketTagSize).begin());
}

bool open_frames_in_place(const FrameKeys& keys, std::uint64_t packet_number, CallNumber call,
                          MutableByteView packet) {
  const Digest mac = compute_frame_mac(keys, packet_number, call, packet);
  if (!is_equal_in_constant_time(ByteView(mac).first(kFramePacketTagSize),
                                 packet.last(kFramePacketTagSize))) {
    return false;
  }
  apply_keystream(keys.cipher_key, packet_number, get_frame_text(packet));
  return true;
}

MutableByteView get_frame_text(MutableByteView packet) {
  return packet.first(packet.size() - kFramePacketTagSize).subspan(kHeaderSize);
}

}  // namespace roamlink
