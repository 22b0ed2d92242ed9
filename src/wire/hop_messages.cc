#include "wire/hop_messages.h"

#include <algorithm>

#include "base/overloaded.h"
#include "wire/datagram_type.h"
#include "wire/packet_header.h"

namespace roamlink {
namespace {

enum MessageType : std::uint8_t {
  kReport = 0x6f,  // A link report to a relay, and a flow report from one.
  kShortFlowPacket = 0x7e,
  kLongFlowPacket = 0x7f,
};

// The byte of HopFields. Each message has its own use for the low four bits.
constexpr unsigned kRequestsReportBit = 0x80;
constexpr unsigned kIntervalShift = 4;
constexpr std::int64_t kMaxIntervalCode = 7;
constexpr unsigned kLowBitsMask = 0x0f;
constexpr unsigned kTrafficClassMask = 0x07;
constexpr unsigned kShortKeyPhaseBit = 0x08;

enum FlowOption : unsigned {
  kIsCopy = 1,
  kIsEmergency = 2,
  kAllowsLongTimeout = 4,
  kHasHandover = 8,
  kHasReportBinding = 16
};
enum FlowReportFlag : unsigned {
  kHasFlowId = 1,
  kHasMask = 2,
  kListenerIsCongested = 4,
  kListenerHasCopyStandby = 8,
  kHasListenerStatus = 16,
  kIsUndeliverable = 32,
  kHasSource = 64,
  kListenerIsContended = 128,
};
enum LinkReportFlag : unsigned {
  kIsOverdue = 1,
  kIsCongested = 2,
  kHasCopyStandby = 4,
  kIsFromOtherSource = 8,
  kIsContended = 16,
};

// Keeps the forward request with a report smaller than the packet that causes it.
constexpr std::size_t kMinPassedPacketSize = 16;

constexpr Duration kIntervalUnit = 20ms;
constexpr Duration kUnansweredAgeUnit = 4ms;
constexpr Duration kTransitUnit = std::chrono::microseconds(500);

std::int64_t divide_rounding_up(Duration duration, Duration unit) {
  return duration / unit + (duration % unit > Duration{} ? 1 : 0);
}

std::int64_t get_tick_count(TimePoint time) {
  return std::chrono::floor<TimestampTicks>(time.time_since_epoch()).count();
}

void write_fields(const HopFields& fields, unsigned low_bits, ByteWriter& writer) {
  std::int64_t code = divide_rounding_up(fields.interval, kIntervalUnit);
  if (code < 0 || code > kMaxIntervalCode) code = 0;
  writer.write(select_bit(fields.requests_report, kRequestsReportBit) | code << kIntervalShift |
                   (low_bits & kLowBitsMask),
               1);
  writer.write(fields.time);
}

std::pair<HopFields, unsigned> read_fields(ByteReader& reader) {
  const unsigned flags = reader.read<std::uint8_t>();
  return {{.requests_report = (flags & kRequestsReportBit) != 0,
           .interval = (flags >> kIntervalShift & kMaxIntervalCode) * kIntervalUnit,
           .time = reader.read<HopTime>()},
          flags & kLowBitsMask};
}

void write_link_pair(LinkId high, LinkId low, ByteWriter& writer) {
  writer.write(to_underlying(high) * kMaxLinkCount + to_underlying(low), 1);
}

std::pair<LinkId, LinkId> read_link_pair(ByteReader& reader) {
  const unsigned byte = reader.read<std::uint8_t>();
  return {static_cast<LinkId>(byte / kMaxLinkCount), static_cast<LinkId>(byte % kMaxLinkCount)};
}

void write_unanswered_age(Duration age, ByteWriter& writer) {
  writer.write(std::clamp<std::int64_t>(divide_rounding_up(age, kUnansweredAgeUnit), 0, UINT8_MAX),
               1);
}

Duration read_unanswered_age(ByteReader& reader) {
  const auto code = reader.read<std::uint8_t>();
  return code == UINT8_MAX ? kExpiredUnansweredAge : code * kUnansweredAgeUnit;
}

void write_transit_difference(std::optional<Duration> difference, ByteWriter& writer) {
  writer.write(difference
                   ? std::clamp<std::int64_t>(*difference / kTransitUnit, -INT8_MAX, INT8_MAX)
                   : INT8_MIN,
               1);
}

std::optional<Duration> read_transit_difference(ByteReader& reader) {
  const auto code = reader.read<std::int8_t>();
  if (code == INT8_MIN) return std::nullopt;
  return code * kTransitUnit;
}

void encode_long_packet(const LongFlowPacket& packet, ByteWriter& writer) {
  writer.write(kLongFlowPacket);
  writer.write(packet.listener);
  writer.write(packet.sender_serial);
  writer.write(packet.hop);
  encode_flow_fields(packet, writer);
  writer.write_bytes(packet.packet);
}

LongFlowPacket decode_long_packet(ByteReader& reader) {
  LongFlowPacket packet{.listener = reader.read<DeviceId>(),
                        .sender_serial = reader.read<std::uint32_t>(),
                        .hop = reader.read<HopId>()};
  decode_flow_fields(reader, packet);
  packet.packet = reader.read_remaining();
  if (packet.report_binding && packet.packet.size() < kMinPassedPacketSize) reader.invalidate();
  return packet;
}

void encode_short_packet(const ShortFlowPacket& packet, ByteWriter& writer) {
  writer.write(kShortFlowPacket);
  writer.write(packet.shard);
  writer.write(packet.flow);
  write_fields(packet.fields,
               select_bit((packet.first_byte & kKeyPhaseBit) != 0, kShortKeyPhaseBit) |
                   (packet.first_byte & kCallBitsMask),
               writer);
  writer.write_bytes(packet.body);
}

ShortFlowPacket decode_short_packet(ByteReader& reader) {
  ShortFlowPacket packet{.shard = reader.read<std::uint8_t>(), .flow = reader.read<FlowId>()};
  const auto [fields, low_bits] = read_fields(reader);
  packet.fields = fields;
  packet.first_byte = kFramePacketBits |
                      select_bit((low_bits & kShortKeyPhaseBit) != 0, kKeyPhaseBit) |
                      (low_bits & kCallBitsMask);
  packet.body = reader.read_remaining();
  // The lower bound also keeps every flow report smaller than the packet that causes it.
  if (kConnectionPrefixSize + packet.body.size() < kFramePacketOverhead) reader.invalidate();
  return packet;
}

void encode_link_report(const LinkReport& report, ByteWriter& writer) {
  writer.write(kReport);
  writer.write(report.binding, kBindingIdSize);
  writer.write(select_bit(report.is_overdue, kIsOverdue) |
                   select_bit(report.status.is_congested, kIsCongested) |
                   select_bit(report.status.has_copy_standby, kHasCopyStandby) |
                   select_bit(report.status.is_contended, kIsContended) |
                   select_bit(report.is_from_other_source, kIsFromOtherSource),
               1);
  writer.write(report.echo);
  write_milliseconds(report.echo_age, writer);
  write_downlink_values(report.status, writer);
  write_link_pair(report.preferred_link, report.standby_link, writer);
  writer.write(report.bind_sequence);
}

LinkReport decode_link_report(ByteReader& reader) {
  LinkReport report{.binding = reader.read<BindingId>(kBindingIdSize)};
  const unsigned flags = reader.read<std::uint8_t>();
  report.is_overdue = (flags & kIsOverdue) != 0;
  report.is_from_other_source = (flags & kIsFromOtherSource) != 0;
  report.echo = reader.read<HopTime>();
  report.echo_age = read_milliseconds(reader);
  report.status = read_downlink_values(reader, (flags & kIsCongested) != 0,
                                       (flags & kHasCopyStandby) != 0, (flags & kIsContended) != 0);
  std::tie(report.preferred_link, report.standby_link) = read_link_pair(reader);
  report.bind_sequence = reader.read<std::uint32_t>();
  return report;
}

/// Returns a reader of `datagram` without its type byte and its tag.
ByteReader read_body(ByteView datagram, std::size_t tag_size) {
  if (datagram.size() <= tag_size || datagram.size() > kMaxDatagramSize) return ByteReader({});
  return ByteReader(datagram.first(datagram.size() - tag_size).subspan(1));
}

}  // namespace

HopTime make_hop_time(TimePoint time) { return static_cast<HopTime>(get_tick_count(time)); }

WideHopTime make_wide_hop_time(TimePoint time) {
  return static_cast<WideHopTime>(get_tick_count(time));
}

TimePoint expand_hop_time(HopTime time, TimePoint now) {
  const std::int64_t tick_count = get_tick_count(now);
  const auto age = static_cast<std::uint16_t>(tick_count - to_underlying(time));
  return TimePoint((tick_count - age) * kTimestampTick);
}

WideHopTime widen_hop_time(HopTime time, WideHopTime reference) {
  return static_cast<WideHopTime>(
      expand_truncated(to_underlying(time), 8 * sizeof(HopTime), to_underlying(reference)));
}

bool is_hop_message(ByteView datagram) {
  const auto type = ByteReader(datagram).read<std::uint8_t>();
  return type == kReport || type == kShortFlowPacket || type == kLongFlowPacket;
}

void encode_handover(const Handover& handover, ByteWriter& writer) {
  writer.write(handover.suspended_links);
  write_unanswered_age(handover.unanswered_age, writer);
  writer.write(std::clamp<std::int64_t>(handover.pause / kIntervalUnit, 0, UINT8_MAX), 1);
}

Handover decode_handover(ByteReader& reader) {
  return {reader.read<LinkMask>(), read_unanswered_age(reader),
          reader.read<std::uint8_t>() * kIntervalUnit};
}

void encode_flow_fields(const LongFlowPacket& packet, ByteWriter& writer) {
  write_fields(packet.fields, to_underlying(packet.traffic_class), writer);
  writer.write(packet.time_wrap_count);
  write_link_pair(packet.sender_link,
                  packet.options.is_copy ? packet.options.primary_link : packet.file_link, writer);
  writer.write(select_bit(packet.options.is_copy, kIsCopy) |
                   select_bit(packet.options.is_emergency, kIsEmergency) |
                   select_bit(packet.options.allows_long_timeout, kAllowsLongTimeout) |
                   select_bit(packet.handover.has_value(), kHasHandover) |
                   select_bit(packet.report_binding.has_value(), kHasReportBinding),
               1);
  if (packet.handover) encode_handover(*packet.handover, writer);
  if (packet.report_binding) writer.write(*packet.report_binding, kBindingIdSize);
}

void decode_flow_fields(ByteReader& reader, LongFlowPacket& packet) {
  const auto [fields, low_bits] = read_fields(reader);
  packet.fields = fields;
  packet.traffic_class = static_cast<TrafficClass>(low_bits & kTrafficClassMask);
  packet.time_wrap_count = reader.read<std::uint16_t>();
  std::tie(packet.sender_link, packet.file_link) = read_link_pair(reader);
  const unsigned options = reader.read<std::uint8_t>();
  packet.options = {.is_copy = (options & kIsCopy) != 0,
                    .is_emergency = (options & kIsEmergency) != 0,
                    .allows_long_timeout = (options & kAllowsLongTimeout) != 0};
  if (packet.options.is_copy) packet.options.primary_link = std::exchange(packet.file_link, {});
  if ((options & kHasHandover) != 0) packet.handover = decode_handover(reader);
  if ((options & kHasReportBinding) != 0)
    packet.report_binding = reader.read<BindingId>(kBindingIdSize);
  if (packet.traffic_class > TrafficClass::kFile) reader.invalidate();
}

void encode_hop_request(const HopRequest& request, ByteWriter& writer) {
  std::visit(Overloaded{[&](const LongFlowPacket& packet) { encode_long_packet(packet, writer); },
                        [&](const ShortFlowPacket& packet) { encode_short_packet(packet, writer); },
                        [&](const LinkReport& report) { encode_link_report(report, writer); }},
             request);
}

std::optional<HopRequest> decode_hop_request(ByteView datagram) {
  if (!is_hop_message(datagram)) return std::nullopt;
  const std::uint8_t type = datagram.front();
  ByteReader reader =
      read_body(datagram, type == kShortFlowPacket ? kShortFlowTagSize : kRelayTagSize);
  std::optional<HopRequest> request;
  if (type == kShortFlowPacket) {
    request = decode_short_packet(reader);
  } else if (type == kLongFlowPacket) {
    request = decode_long_packet(reader);
  } else {
    request = decode_link_report(reader);
  }
  if (!reader.is_complete()) request.reset();
  return request;
}

AddressDigest compute_address_digest(const SocketAddress& address) {
  // An odd factor makes any change of one byte change the digest.
  constexpr unsigned kFactor = 31;
  AddressDigest digest{
      .port = static_cast<std::uint8_t>((address.get_port() >> 8) * kFactor + address.get_port())};
  for (const std::uint8_t byte : address.get_ip())
    digest.ip = static_cast<std::uint8_t>(digest.ip * kFactor + byte);
  return digest;
}

void encode_flow_report(const FlowReport& report, ByteWriter& writer) {
  const DownlinkStatus status = report.listener.value_or(DownlinkStatus{});
  const bool has_mask = report.unanswered.suspended_links != 0;
  writer.write(kReport);
  writer.write(select_bit(report.flow.has_value(), kHasFlowId) | select_bit(has_mask, kHasMask) |
                   select_bit(status.is_congested, kListenerIsCongested) |
                   select_bit(status.has_copy_standby, kListenerHasCopyStandby) |
                   select_bit(status.is_contended, kListenerIsContended) |
                   select_bit(report.listener.has_value(), kHasListenerStatus) |
                   select_bit(report.is_undeliverable, kIsUndeliverable) |
                   select_bit(report.source.has_value(), kHasSource),
               1);
  writer.write(report.hop);
  writer.write(report.echo);
  writer.write(report.arrival);
  for (const auto& difference : report.transit_differences) {
    write_transit_difference(difference, writer);
  }
  writer.write(report.packet_count);
  write_downlink_values(status, writer);
  write_unanswered_age(report.unanswered.unanswered_age, writer);
  if (report.flow) writer.write(*report.flow);
  if (has_mask) writer.write(report.unanswered.suspended_links);
  if (!report.source) return;
  writer.write(report.source->ip);
  writer.write(report.source->port);
}

std::optional<FlowReport> decode_flow_report(ByteView datagram) {
  if (datagram.empty() || datagram.front() != kReport) return std::nullopt;
  ByteReader reader = read_body(datagram, kRelayTagSize);
  const unsigned flags = reader.read<std::uint8_t>();
  FlowReport report{
      .hop = reader.read<HopId>(),
      .echo = reader.read<HopTime>(),
      .arrival = reader.read<HopTime>(),
      .transit_differences = {read_transit_difference(reader), read_transit_difference(reader)},
      .packet_count = reader.read<std::uint8_t>(),
      .listener = read_downlink_values(reader, (flags & kListenerIsCongested) != 0,
                                       (flags & kListenerHasCopyStandby) != 0,
                                       (flags & kListenerIsContended) != 0),
      .is_undeliverable = (flags & kIsUndeliverable) != 0,
      .unanswered = {.unanswered_age = read_unanswered_age(reader)}};
  if ((flags & kHasListenerStatus) == 0) report.listener.reset();
  if ((flags & kHasFlowId) != 0) report.flow = reader.read<FlowId>();
  if ((flags & kHasMask) != 0) report.unanswered.suspended_links = reader.read<LinkMask>();
  if ((flags & kHasSource) != 0)
    report.source = {reader.read<std::uint8_t>(), reader.read<std::uint8_t>()};
  if (!reader.is_complete()) return std::nullopt;
  return report;
}

void encode_hop_trailer(const HopTrailer& trailer, ByteWriter& writer) {
  write_fields(trailer.fields, trailer.count, writer);
}

std::optional<HopTrailer> decode_hop_trailer(ByteView datagram) {
  if (datagram.size() <= kHopTrailerSize ||
      classify_datagram(datagram.front()) != DatagramProtocol::kConnection) {
    return std::nullopt;
  }
  ByteReader reader(datagram.last(kHopTrailerSize));
  const auto [fields, count] = read_fields(reader);
  return HopTrailer{fields, static_cast<std::uint8_t>(count)};
}

void restore_frame_packet(const ShortFlowPacket& packet, ConnectionId connection,
                          ByteWriter& writer) {
  writer.write(packet.first_byte);
  writer.write(connection);
  writer.write_bytes(packet.body);
}

}  // namespace roamlink
