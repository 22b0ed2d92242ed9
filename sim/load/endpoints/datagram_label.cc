#include "sim/load/endpoints/datagram_label.h"

#include "wire/relay_messages.h"

namespace roamlink::load {
namespace {

using sim::Index;
using sim::PathKind;

constexpr std::size_t kMaxLabelSize = 1500 - kLinkMtu;
constexpr std::size_t kPacketKeySize = 8;
constexpr std::size_t kTimeSize = 7;   // 2 years of nanoseconds.
constexpr std::size_t kIndexSize = 3;  // As in the address plan.

enum Flag : std::uint8_t {
  kIsIpv6 = 1 << 0,
  kHasMedia = 1 << 1,
  kIsAddressedToDevice = 1 << 2,
  kHasRelayHeader = 1 << 3,
  kIsForGateway = 1 << 4,
  kIsFromGateway = 1 << 5,
  kHasConnection = 1 << 6,
  kHasFirstHop = 1 << 7,
};

unsigned pack_flags(const sim::DatagramOrigin& origin) {
  const auto select_flag = [](bool is_set, Flag flag) { return is_set ? unsigned{flag} : 0U; };
  return select_flag(origin.family == AddressFamily::kIpv6, kIsIpv6) |
         select_flag(origin.has_media, kHasMedia) |
         select_flag(origin.is_addressed_to_device, kIsAddressedToDevice) |
         select_flag(origin.has_relay_header, kHasRelayHeader) |
         select_flag(origin.is_for_gateway, kIsForGateway) |
         select_flag(origin.is_from_gateway, kIsFromGateway) |
         select_flag(origin.connection_id.has_value(), kHasConnection) |
         select_flag(origin.first_hop.has_value(), kHasFirstHop);
}

void write_link(Index phone, const sim::PathEnd& end, ByteWriter& writer) {
  writer.write(phone, kIndexSize);
  writer.write(end.link, 1);
  writer.write(end.network + 1, kIndexSize);  // kNoIndex becomes 0.
}

void read_link(const sim::World& world, ByteReader& reader, Index& phone, sim::PathEnd& end) {
  phone = reader.read<Index>(kIndexSize);
  end.link = reader.read<LinkId>(1);
  end.network = reader.read<Index>(kIndexSize) - 1;
  if (phone >= world.phones.size() || to_underlying(end.link) >= world.phones[phone].links.size()) {
    reader.invalidate();
  }
}

/// `Sender` is DatagramOrigin or FirstHop.
template <typename Sender>
void write_sender(const Sender& sender, ByteWriter& writer) {
  writer.write(sender.send_time.count(), kTimeSize);
  write_link(sender.phone, sender.path_end, writer);
  writer.write(sender.path_kind);
}

template <typename Sender>
void read_sender(const sim::World& world, ByteReader& reader, Sender& sender) {
  sender.send_time = reader.read<sim::RunTime>(kTimeSize);
  read_link(world, reader, sender.phone, sender.path_end);
  sender.path_kind = reader.read<PathKind>();
  if (sender.path_kind > PathKind::kRelayed) reader.invalidate();
}

void read_origin(const sim::World& world, ByteReader& reader, sim::DatagramOrigin& origin) {
  const auto flags = reader.read<std::uint8_t>();
  origin.family = (flags & kIsIpv6) != 0 ? AddressFamily::kIpv6 : AddressFamily::kIpv4;
  origin.has_media = (flags & kHasMedia) != 0;
  origin.is_addressed_to_device = (flags & kIsAddressedToDevice) != 0;
  origin.has_relay_header = (flags & kHasRelayHeader) != 0;
  origin.is_for_gateway = (flags & kIsForGateway) != 0;
  origin.is_from_gateway = (flags & kIsFromGateway) != 0;
  origin.traffic_class = reader.read<TrafficClass>(1);
  if (to_underlying(origin.traffic_class) >= sim::kTrafficClassNames.size()) reader.invalidate();
  read_sender(world, reader, origin);
  if ((flags & kHasFirstHop) != 0) read_sender(world, reader, origin.first_hop.emplace());
  if ((flags & kHasConnection) == 0) return;
  origin.connection_id = reader.read<ConnectionId>();
  origin.lease_key = reader.read<std::uint64_t>();
}

}  // namespace

void append_label(sim::Datagram& datagram, const Hop& hop) {
  std::array<std::uint8_t, kMaxLabelSize> buffer{};
  ByteWriter writer(buffer);
  const sim::DatagramOrigin& origin = datagram.origin;
  writer.write(hop.kind);
  writer.write(hop.due_time.count(), kTimeSize);
  writer.write(pack_flags(origin), 1);
  writer.write(origin.traffic_class, 1);
  write_sender(origin, writer);
  if (origin.first_hop) write_sender(*origin.first_hop, writer);
  if (origin.connection_id) {
    writer.write(*origin.connection_id);
    writer.write(origin.lease_key);
  }
  if (hop.kind != HopKind::kRelay) {
    writer.write_address(datagram.source);
    writer.write_address(datagram.destination);
  }
  if (hop.kind == HopKind::kLan) {
    write_link(datagram.target_phone, datagram.target_end, writer);
  }
  writer.write(writer.get_size() + 1, 1);
  const ByteView label = writer.get_written();
  datagram.payload.insert(datagram.payload.end(), label.begin(), label.end());
}

std::optional<Hop> remove_label(const sim::World& world, sim::Datagram& datagram) {
  auto& payload = datagram.payload;
  if (payload.empty() || payload.back() >= payload.size()) return std::nullopt;
  const std::size_t label_size = payload.back();
  ByteReader reader(ByteView(payload).last(label_size));
  const Hop hop{reader.read<HopKind>(), reader.read<sim::RunTime>(kTimeSize)};
  read_origin(world, reader, datagram.origin);
  if (hop.kind != HopKind::kRelay) {
    datagram.source = reader.read_address();
    datagram.destination = reader.read_address();
  }
  if (hop.kind == HopKind::kLan) {
    read_link(world, reader, datagram.target_phone, datagram.target_end);
  }
  reader.read_bytes(1);
  if (!reader.is_complete()) return std::nullopt;
  payload.erase(payload.end() - label_size, payload.end());
  return hop;
}

Bytes insert_relay_label(ByteView packet, const sim::DatagramOrigin& origin,
                         sim::RunTime due_time) {
  if (const std::optional<SharedPacket> shared = decode_shared_packet(packet)) {
    sim::Datagram body{.origin = origin, .payload = {shared->body.begin(), shared->body.end()}};
    append_label(body, {HopKind::kRelay, due_time});
    Bytes labeled(packet.size() + kMaxLabelSize);
    ByteWriter writer(labeled);
    encode_shared_packet({shared->header, body.payload, shared->trailer}, writer);
    labeled.resize(writer.get_size());
    return labeled;
  }
  const ByteView key = packet.last(kPacketKeySize);
  sim::Datagram head{.origin = origin, .payload = {packet.begin(), key.begin()}};
  append_label(head, {HopKind::kRelay, due_time});
  Bytes labeled(head.payload.begin(), head.payload.end());
  labeled.insert(labeled.end(), key.begin(), key.end());
  return labeled;
}

std::optional<Hop> remove_relay_label(const sim::World& world, sim::Datagram& datagram,
                                      std::size_t trailer_size) {
  const std::optional<GatewayEnvelope> envelope = decode_gateway_envelope(datagram.payload);
  const ByteView content = envelope ? envelope->datagram : datagram.payload;
  if (content.size() < trailer_size + kPacketKeySize) return std::nullopt;
  const ByteView packet = content.first(content.size() - trailer_size);
  const std::optional<SharedPacket> shared = decode_shared_packet(packet);
  const ByteView labeled = shared ? shared->body : packet.first(packet.size() - kPacketKeySize);
  sim::Datagram part{.origin = datagram.origin, .payload = {labeled.begin(), labeled.end()}};
  const std::optional<Hop> hop = remove_label(world, part);
  datagram.origin = part.origin;

  Bytes payload(datagram.payload.begin(), datagram.payload.end());
  ByteWriter writer(payload);
  writer.reserve_bytes(payload.size() - content.size());
  if (shared) {
    sim::inspect_shared_packet(shared->header, datagram.origin);
    encode_shared_packet({shared->header, part.payload, shared->trailer}, writer);
  } else {
    writer.write_bytes(part.payload);
    writer.write_bytes(packet.last(kPacketKeySize));
  }
  writer.write_bytes(content.last(trailer_size));
  datagram.payload.assign(writer.get_written().begin(), writer.get_written().end());
  return hop;
}

}  // namespace roamlink::load
