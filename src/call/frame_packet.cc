#include "call/frame_packet.h"

#include <algorithm>
#include <cassert>

namespace roamlink {

ByteView seal_frame_packet(const RealtimePayload& payload, PacketProtector& protector,
                           DatagramBuffer& buffer) {
  ByteWriter writer(buffer);
  writer.reserve_bytes(get_packet_header_size(PacketSpace::kRealtime));
  encode_frame_payload(payload, writer);
  writer.reserve_bytes(kFramePacketTagSize);
  assert(writer.is_valid());
  protector.seal_frames(payload.frames.front().call, writer.get_written());
  return writer.get_written();
}

tl::expected<OpenedPacket, OpenError> open_frame_packet(const PacketHeader& header, ByteView packet,
                                                        const CallTable& calls,
                                                        PacketProtector& protector,
                                                        DatagramBuffer& buffer, TimePoint now) {
  DatagramBuffer copy;  // NOLINT: only written bytes are read.
  ByteWriter copy_writer(copy);
  copy_writer.write_bytes(packet);
  const MutableByteView frames = copy_writer.get_written();
  if (frames.size() < kFramePacketOverhead) return tl::unexpected(OpenError::kMalformed);

  CallNumber call_number{};
  const auto try_open = [&](std::uint64_t number) {
    return std::ranges::any_of(calls.get_calls(), [&](const CallState& call) {
      call_number = call.entry.number;
      return (to_underlying(call_number) & kCallBitsMask) == header.call_bits &&
             protector.open_frames(header, number, call_number, frames);
    });
  };
  const auto number = protector.accept_packet_number(header, try_open, now);
  if (!number) return tl::unexpected(number.error());

  const std::optional<RealtimePayload> payload =
      decode_frame_payload(get_frame_text(frames), call_number);
  if (!payload) return tl::unexpected(OpenError::kMalformed);
  ByteWriter writer(buffer);
  encode_realtime_payload(*payload, writer);
  if (!writer.is_valid()) return tl::unexpected(OpenError::kMalformed);
  return OpenedPacket{*number, writer.get_written()};
}

}  // namespace roamlink
