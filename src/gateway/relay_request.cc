#include "gateway/relay_request.h"

#include "wire/hop_messages.h"
#include "wire/packet_header.h"
#include "wire/relay_messages.h"

namespace roamlink {
namespace {

RelayRequestKind classify_packet(ByteView packet) {
  if (is_file_packet(packet)) return RelayRequestKind::kFile;
  return is_media_packet(packet) ? RelayRequestKind::kVoice : RelayRequestKind::kOther;
}

}  // namespace

std::optional<RelayRequestKind> classify_relay_request(ByteView datagram) {
  if (const std::optional<HopRequest> request = decode_hop_request(datagram)) {
    if (const auto* flow = std::get_if<LongFlowPacket>(&*request))
      return classify_packet(flow->packet);
    return std::holds_alternative<ShortFlowPacket>(*request) ? RelayRequestKind::kVoice
                                                             : RelayRequestKind::kOther;
  }
  const std::optional<RelayMessage> message = decode_relay_message(datagram);
  if (!message) return std::nullopt;
  if (const auto* forward = std::get_if<ForwardRequest>(&*message))
    return classify_packet(forward->packet);
  return std::holds_alternative<BindRequest>(*message) ? RelayRequestKind::kBind
                                                       : RelayRequestKind::kOther;
}

}  // namespace roamlink
