#include "crypto/hop_authentication.h"

#include <algorithm>
#include <cassert>

#include "wire/packet_header.h"

namespace roamlink {
namespace {

/// The end of a packet that a trailer's tag covers. It is part of the packet's own tag.
constexpr std::size_t kCoveredPacketSize = 8;

/// Holds a datagram and the context that its tag covers.
using TagInput = std::array<std::uint8_t, kMaxDatagramSize + sizeof(FlowContext)>;

std::uint64_t compute_tag(const SymmetricKey& key, const ByteWriter& input, std::size_t tag_size) {
  return compute_short_mac(key, input.get_written()) & ((std::uint64_t{1} << 8 * tag_size) - 1);
}

// The inputs under one key start with their message's type byte, which separates their domains.
std::uint64_t compute_flow_tag(ByteView message, const FlowContext& context,
                               const SymmetricKey& key) {
  TagInput buffer;  // NOLINT: only written bytes are read.
  ByteWriter input(buffer);
  input.write_bytes(message);
  input.write(context.listener);
  input.write(context.connection);
  input.write(context.time);
  return compute_tag(key, input, kShortFlowTagSize);
}

std::uint64_t compute_report_tag(ByteView message, WideHopTime packet_time,
                                 const SymmetricKey& key) {
  TagInput buffer;  // NOLINT: only written bytes are read.
  ByteWriter input(buffer);
  input.write_bytes(message);
  input.write(packet_time);
  return compute_tag(key, input, kRelayTagSize);
}

// A link id is below every type byte, so this input is never that of a link report.
std::uint64_t compute_trailer_tag(ByteView message, LinkId link, const SymmetricKey& key) {
  constexpr std::size_t kCoveredSize = kCoveredPacketSize + kHopTrailerSize - kHopTrailerTagSize;
  std::array<std::uint8_t, sizeof(link) + kCoveredSize> buffer{};
  ByteWriter input(buffer);
  input.write(link);
  input.write_bytes(message.last(std::min(message.size(), kCoveredSize)));
  return compute_tag(key, input, kHopTrailerTagSize);
}

ByteView append_tag(std::uint64_t tag, std::size_t tag_size, ByteWriter& writer) {
  writer.write(tag, tag_size);
  return writer.is_valid() ? writer.get_written() : ByteView();
}

/// Returns the message and the tag of `datagram`.
std::pair<ByteView, std::uint64_t> split_tag(ByteView datagram, std::size_t tag_size) {
  return {datagram.first(datagram.size() - tag_size),
          ByteReader(datagram.last(tag_size)).read<std::uint64_t>(tag_size)};
}

}  // namespace

SymmetricKey derive_hop_key(const SymmetricKey& route_table_key) {
  return derive_key(route_table_key, "hop");
}

ByteView seal_long_flow_packet(LongFlowPacket packet, const SymmetricKey& forwarding_key,
                               DatagramBuffer& buffer, TimePoint now) {
  packet.set_wide_time(make_wide_hop_time(now));
  ByteWriter writer(buffer);
  encode_hop_request(packet, writer);
  return append_relay_tag(forwarding_key, writer);
}

ByteView seal_short_flow_packet(DeviceId listener, FlowId flow, HopFields fields,
                                ByteView frame_packet, const SymmetricKey& forwarding_key,
                                DatagramBuffer& buffer, TimePoint now) {
  assert(frame_packet.size() >= kFramePacketOverhead);
  fields.time = make_hop_time(now);
  ByteReader reader(frame_packet);
  const auto first_byte = reader.read<std::uint8_t>();
  const FlowContext context{listener, reader.read<ConnectionId>(), make_wide_hop_time(now)};
  const auto shard = static_cast<std::uint8_t>(to_underlying(listener) >> 56);
  ByteWriter writer(buffer);
  encode_hop_request(ShortFlowPacket{shard, flow, fields, first_byte, reader.read_remaining()},
                     writer);
  return append_tag(compute_flow_tag(writer.get_written(), context, forwarding_key),
                    kShortFlowTagSize, writer);
}

bool verify_short_flow_tag(ByteView datagram, const FlowContext& context,
                           const SymmetricKey& forwarding_key) {
  const auto [message, tag] = split_tag(datagram, kShortFlowTagSize);
  return tag == compute_flow_tag(message, context, forwarding_key);
}

ByteView seal_flow_report(FlowReport report, WideHopTime packet_time,
                          const SymmetricKey& forwarding_key, DatagramBuffer& buffer) {
  report.echo = static_cast<HopTime>(packet_time);
  ByteWriter writer(buffer);
  encode_flow_report(report, writer);
  return append_tag(compute_report_tag(writer.get_written(), packet_time, forwarding_key),
                    kRelayTagSize, writer);
}

std::optional<FlowReport> open_flow_report(ByteView datagram, const SymmetricKey& forwarding_key,
                                           TimePoint now) {
  const std::optional<FlowReport> report = decode_flow_report(datagram);
  if (!report) return std::nullopt;
  const auto [message, tag] = split_tag(datagram, kRelayTagSize);
  const WideHopTime packet_time = make_wide_hop_time(expand_hop_time(report->echo, now));
  return tag == compute_report_tag(message, packet_time, forwarding_key) ? report : std::nullopt;
}

ByteView append_hop_trailer(const HopTrailer& trailer, const SymmetricKey* hop_key, LinkId link,
                            ByteWriter& writer) {
  encode_hop_trailer(trailer, writer);
  const std::uint64_t tag =
      hop_key != nullptr ? compute_trailer_tag(writer.get_written(), link, *hop_key) : 0;
  return append_tag(tag, kHopTrailerTagSize, writer);
}

std::optional<HopTrailer> open_hop_trailer(ByteView datagram, const SymmetricKey& hop_key,
                                           LinkId link) {
  const std::optional<HopTrailer> trailer = decode_hop_trailer(datagram);
  if (!trailer) return std::nullopt;
  const auto [message, tag] = split_tag(datagram, kHopTrailerTagSize);
  return tag == compute_trailer_tag(message, link, hop_key) ? trailer : std::nullopt;
}

ByteView seal_link_report(const LinkReport& report, const SymmetricKey& hop_key,
                          DatagramBuffer& buffer) {
  ByteWriter writer(buffer);
  encode_hop_request(report, writer);
  return append_relay_tag(hop_key, writer);
}

}  // namespace roamlink
