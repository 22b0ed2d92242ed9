#include "wire/fan_out_flows.h"

#include <algorithm>

#include "wire/packet_header.h"

namespace roamlink {
namespace {

// These share a byte with the size of the trailer's fields, which excludes its tag.
constexpr unsigned kRequestsReportBit = 0x80;
constexpr unsigned kHasHandoverBit = 0x40;
constexpr unsigned kFieldsSizeMask = 0x3f;
static_assert(kMaxTrailerSize - kSharedTagSize <= kFieldsSizeMask);

}  // namespace

void encode_fan_out_flow_fields(LongFlowPacket flow, ByteWriter& writer) {
  flow.fields.requests_report = false;
  flow.handover.reset();
  encode_flow_fields(flow, writer);
}

void encode_fan_out_flow(const FanOutFlow& entry, ByteWriter& writer) {
  const LongFlowPacket& flow = entry.flow;
  const ByteView trailer = entry.packet.trailer;
  writer.write_varint(to_underlying(entry.server));
  writer.write(flow.listener);
  writer.write(flow.hop);
  writer.write(select_bit(flow.fields.requests_report, kRequestsReportBit) |
                   select_bit(flow.handover.has_value(), kHasHandoverBit) |
                   (trailer.empty() ? 0 : trailer.size() - kSharedTagSize),
               1);
  if (flow.handover) encode_handover(*flow.handover, writer);
  writer.write_bytes(entry.packet.header);
  writer.write_bytes(trailer);
}

std::vector<FanOutFlow> decode_fan_out_flows(const FanOutRequest& request) {
  ByteReader reader(request.entries);
  LongFlowPacket flow{.sender_serial = request.sender_serial};
  decode_flow_fields(reader, flow);
  if (!flow.report_binding) return {};
  std::vector<FanOutFlow> entries;
  do {
    const auto server = static_cast<ServerId>(reader.read_varint());
    flow.listener = reader.read<DeviceId>();
    flow.hop = reader.read<HopId>();
    const unsigned flags = reader.read<std::uint8_t>();
    flow.fields.requests_report = (flags & kRequestsReportBit) != 0;
    flow.handover.reset();
    if ((flags & kHasHandoverBit) != 0) flow.handover = decode_handover(reader);
    SharedPacket packet;
    if (!request.body.empty()) {
      packet = {reader.read_bytes(get_packet_header_size(PacketSpace::kRealtime)), request.body,
                reader.read_bytes((flags & kFieldsSizeMask) + kSharedTagSize)};
    }
    const bool is_valid = request.body.empty() ? reader.is_valid() && (flags & kFieldsSizeMask) == 0
                                               : is_valid_shared_packet(packet);
    const bool is_repeated = std::ranges::any_of(entries, [&](const FanOutFlow& other) {
      return other.server == server && other.flow.listener == flow.listener;
    });
    if (!is_valid || is_repeated || entries.size() == kMaxFanOutEntryCount) return {};
    entries.push_back({server, flow, packet});
  } while (reader.get_remaining_size() > 0);
  return entries;
}

}  // namespace roamlink
