#include "call/shared_packet_opener.h"

#include <algorithm>

#include "crypto/shared_packet_protection.h"

namespace roamlink {
namespace {

/// Joins the frames in `body` and the listener's own `fields`. Returns nothing if one is malformed.
ByteView join_payload(ByteView body, ByteView fields, const CallState& call,
                      MutableByteView buffer) {
  const std::optional<RealtimePayload> shared = decode_realtime_payload(body);
  if (!shared) return {};
  std::array<std::uint8_t, kRealtimePrefixSize + kMaxTrailerSize> own_buffer{};
  ByteWriter own_writer(own_buffer);
  own_writer.write_bytes(body.first(kRealtimePrefixSize));
  own_writer.write_bytes(fields);
  std::optional<RealtimePayload> payload = decode_realtime_payload(own_writer.get_written());
  if (!payload) return {};
  payload->frames = shared->frames;
  for (VoiceFrame& frame : payload->frames) {
    frame.call = call.entry.number;
    frame.sequence -= call.member->peer_sequence_offset;
  }
  ByteWriter writer(buffer);
  encode_realtime_payload(*payload, writer);
  return writer.is_valid() ? writer.get_written() : ByteView{};
}

}  // namespace

tl::expected<OpenedPacket, OpenError> open_shared_packet(const PacketHeader& header,
                                                         MutableByteView packet,
                                                         const CallTable& calls,
                                                         PacketProtector& protector,
                                                         MutableByteView buffer, TimePoint now) {
  const std::optional<SharedPacket> parts = decode_shared_packet(packet);
  if (!parts) return tl::unexpected(OpenError::kMalformed);
  const MutableByteView trailer = packet.last(parts->trailer.size());
  const MutableByteView body =
      packet.first(packet.size() - trailer.size()).last(parts->body.size());
  ByteView payload;
  const auto try_open = [&](std::uint64_t number) {
    for (const CallState& call : calls.get_calls()) {
      if (!call.member) continue;
      for (const std::optional<SenderKey>& key : call.member->peer_keys) {
        if (!key || !matches_epoch(*key, body)) continue;
        const TrailerContext context{protector.get_shared_receive_key(), number,
                                     call.entry.group->id, key->epoch};
        if (!open_trailer(context, parts->header, body, trailer)) continue;
        payload = join_payload(decrypt_body(*key, body),
                               trailer.first(trailer.size() - kSharedTagSize), call, buffer);
        return true;
      }
    }
    return false;
  };
  return protector.accept_packet_number(header, try_open, now).map([&](std::uint64_t number) {
    return OpenedPacket{number, payload};
  });
}

}  // namespace roamlink
