#include "wire/relay_messages.h"

#include <algorithm>

#include "base/overloaded.h"

namespace roamlink {
namespace {

constexpr std::uint8_t kBaseRttMarker = 0xfe;
constexpr Duration kBaseRttUnit = std::chrono::milliseconds(8);

enum MessageType : std::uint8_t {
  kBindRequest = 0x68,
  kBindResponse = 0x69,
  kProofRequest = 0x6a,
  kFanOutRequest = 0x6b,
  kCertificateRequest = 0x6c,
  kCertificateResponse = 0x6d,
  kGatewayEnvelope = 0x6e,
  // The low three bits of these two hold the traffic class.
  kForwardToBinding = 0x70,
  kForwardToDevice = 0x78,
};
constexpr unsigned kTrafficClassMask = 0x07;
// These replace the traffic class of media that needs a recent proof.
constexpr unsigned kConditionalVoiceClass = 6;
constexpr unsigned kConditionalFileClass = 7;
// These share a byte with the link id.
constexpr unsigned kRouteFlag = 0x10;
constexpr unsigned kFeaturesFlag = 0x20;
constexpr unsigned kRankShift = 6;

struct LinkField {
  LinkId link{};
  bool has_route_flag = false;
  std::uint64_t features = 0;
  std::uint8_t rank = 0;
};

void write_link(const LinkField& field, ByteWriter& writer) {
  writer.write(to_underlying(field.link) | select_bit(field.has_route_flag, kRouteFlag) |
                   select_bit(field.features != 0, kFeaturesFlag) | field.rank << kRankShift,
               1);
  if (field.features != 0) writer.write_varint(field.features);
}

LinkField read_link(ByteReader& reader) {
  const unsigned byte = reader.read<std::uint8_t>();
  return {.link = static_cast<LinkId>(byte % kMaxLinkCount),
          .has_route_flag = (byte & kRouteFlag) != 0,
          .features = (byte & kFeaturesFlag) != 0 ? reader.read_varint() : 0,
          .rank = static_cast<std::uint8_t>(byte >> kRankShift)};
}

unsigned encode_class(const ForwardRequest& request) {
  if (!request.needs_recent_proof) return to_underlying(request.traffic_class);
  return request.traffic_class == TrafficClass::kFile ? kConditionalFileClass
                                                      : kConditionalVoiceClass;
}

void write_padding(std::size_t size, ByteWriter& writer) {
  std::ranges::fill(writer.reserve_bytes(size), 0);
}

void encode_forward_request(const ForwardRequest& request, ByteWriter& writer) {
  if (const auto* binding = std::get_if<BindingId>(&request.destination)) {
    writer.write(kForwardToBinding | encode_class(request), 1);
    writer.write(*binding, kBindingIdSize);
  } else {
    writer.write(kForwardToDevice | to_underlying(request.traffic_class), 1);
    writer.write(std::get<DeviceId>(request.destination));
  }
  writer.write(request.sender_serial);
  writer.write_bytes(request.packet);
}

ForwardRequest decode_forward_request(std::uint8_t type, ByteReader& reader) {
  ForwardRequest request{.traffic_class = static_cast<TrafficClass>(type & kTrafficClassMask)};
  if (type < kForwardToDevice) {
    request.destination = reader.read<BindingId>(kBindingIdSize);
    if (const unsigned code = type & kTrafficClassMask; code >= kConditionalVoiceClass) {
      request.needs_recent_proof = true;
      request.traffic_class =
          code == kConditionalFileClass ? TrafficClass::kFile : TrafficClass::kVoice;
    }
  } else {
    request.destination = reader.read<DeviceId>();
  }
  request.sender_serial = reader.read<std::uint32_t>();
  request.packet = reader.read_remaining();
  if (request.traffic_class > TrafficClass::kFile || request.packet.empty()) reader.invalidate();
  return request;
}

void encode_bind_request(const BindRequest& request, ByteWriter& writer) {
  writer.write(kBindRequest);
  writer.write(request.device);
  write_link({request.link, !request.route_update.empty(), request.features, request.link_rank},
             writer);
  writer.write(request.serial);
  writer.write(request.sequence);
  writer.write(request.cookie, kAddressCookieSize);
  writer.write(request.route_proof, kRouteProofSize);
  if (!request.route_update.empty()) writer.write_sized_bytes(request.route_update);
  if (request.base_rtt > kMinReportedBaseRtt) {
    writer.write(kBaseRttMarker);
    writer.write(std::min<std::int64_t>(request.base_rtt / kBaseRttUnit, UINT8_MAX), 1);
  }
  writer.write_bytes(request.certificate);
  write_padding(request.padding_size, writer);
}

BindRequest decode_bind_request(ByteReader& reader) {
  const auto device = reader.read<DeviceId>();
  const auto [link, has_update, features, rank] = read_link(reader);
  BindRequest request{.device = device,
                      .link = link,
                      .serial = reader.read<std::uint32_t>(),
                      .sequence = reader.read<std::uint32_t>(),
                      .cookie = reader.read<AddressCookie>(kAddressCookieSize),
                      .route_proof = reader.read<std::uint64_t>(kRouteProofSize),
                      .features = features,
                      .link_rank = rank};
  if (has_update) request.route_update = reader.read_sized_bytes(kMaxDatagramSize);
  // A certificate starts with its version, which is neither 0 nor `kBaseRttMarker`.
  ByteView trailer = reader.read_remaining();
  if (trailer.size() >= 2 && trailer.front() == kBaseRttMarker) {
    request.base_rtt = std::max<Duration>(trailer[1] * kBaseRttUnit, kMinReportedBaseRtt);
    trailer = trailer.subspan(2);
  }
  if (!trailer.empty() && trailer.front() != 0) {
    request.certificate = trailer;
  } else {
    request.padding_size = trailer.size();
  }
  return request;
}

void encode_bind_response(const BindResponse& response, ByteWriter& writer) {
  writer.write(kBindResponse);
  write_link({response.link, response.covers_routes, response.features}, writer);
  writer.write(response.sequence);
  writer.write(response.status);
  writer.write(response.cookie, kAddressCookieSize);
  writer.write_address(response.observed_address);
  writer.write_varint(response.pool_map_epoch);
  if (response.status != BindStatus::kChallenge) encode_server_time(response.time, writer);
}

BindResponse decode_bind_response(ByteReader& reader) {
  const LinkField field = read_link(reader);
  BindResponse response{.link = field.link,
                        .sequence = reader.read<std::uint32_t>(),
                        .status = reader.read<BindStatus>(),
                        .cookie = reader.read<AddressCookie>(kAddressCookieSize),
                        .observed_address = reader.read_address(),
                        .pool_map_epoch = reader.read_varint(),
                        .covers_routes = field.has_route_flag,
                        .features = field.features};
  if (response.status != BindStatus::kChallenge) response.time = decode_server_time(reader);
  if (response.status > BindStatus::kProvenWithoutCertificate) reader.invalidate();
  return response;
}

RelayMessage decode_body(ByteReader& reader) {
  const auto type = reader.read<std::uint8_t>();
  switch (type) {
    case kBindRequest:
      return decode_bind_request(reader);
    case kBindResponse:
      return decode_bind_response(reader);
    case kProofRequest: {
      const LinkField field = read_link(reader);
      return ProofRequest{field.link, reader.read<AddressCookie>(kAddressCookieSize),
                          field.has_route_flag};
    }
    case kFanOutRequest:
      return decode_fan_out_request(reader);
    case kCertificateRequest:
      return CertificateRequest{.peer = reader.read<DeviceId>(),
                                .sender_serial = reader.read<std::uint32_t>(),
                                .padding_size = reader.read_remaining().size()};
    case kCertificateResponse:
      return CertificateResponse{reader.read_remaining()};
    default:
      if (type < kForwardToBinding || type > (kForwardToDevice | kTrafficClassMask)) {
        reader.invalidate();
      }
      return decode_forward_request(type, reader);
  }
}

}  // namespace

void encode_relay_message(const RelayMessage& message, ByteWriter& writer) {
  std::visit(
      Overloaded{[&](const ForwardRequest& request) { encode_forward_request(request, writer); },
                 [&](const BindRequest& request) { encode_bind_request(request, writer); },
                 [&](const BindResponse& response) { encode_bind_response(response, writer); },
                 [&](const ProofRequest& request) {
                   writer.write(kProofRequest);
                   write_link({request.link, request.requires_cookie}, writer);
                   writer.write(request.cookie, kAddressCookieSize);
                 },
                 [&](const FanOutRequest& request) {
                   writer.write(kFanOutRequest);
                   encode_fan_out_request(request, writer);
                 },
                 [&](const CertificateRequest& request) {
                   writer.write(kCertificateRequest);
                   writer.write(request.peer);
                   writer.write(request.sender_serial);
                   write_padding(request.padding_size, writer);
                 },
                 [&](const CertificateResponse& response) {
                   writer.write(kCertificateResponse);
                   writer.write_bytes(response.certificate);
                 }},
      message);
}

std::optional<RelayMessage> decode_relay_message(ByteView datagram) {
  if (datagram.size() <= kRelayTagSize || datagram.size() > kMaxDatagramSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kRelayTagSize));
  const RelayMessage message = decode_body(reader);
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

Bytes encode_route_update(const RouteUpdate& update) {
  Bytes encoded(1 + update.added.size() * (sizeof(ConnectionId) + sizeof(RouteSecret)) +
                update.removed.size() * sizeof(ConnectionId));
  ByteWriter writer(encoded);
  writer.write(update.added.size(), 1);
  for (const AddedRoute& route : update.added) {
    writer.write(route.connection);
    writer.write(route.secret);
  }
  for (const ConnectionId connection : update.removed) writer.write(connection);
  return encoded;
}

std::optional<RouteUpdate> decode_route_update(ByteView encoded) {
  ByteReader reader(encoded);
  RouteUpdate update;
  update.added.resize(reader.read<std::uint8_t>());
  for (AddedRoute& route : update.added) {
    route = {reader.read<ConnectionId>(), reader.read<RouteSecret>()};
  }
  while (reader.get_remaining_size() > 0) update.removed.push_back(reader.read<ConnectionId>());
  if (!reader.is_valid() ||
      update.added.size() + update.removed.size() > RouteUpdate::kMaxRouteCount) {
    return std::nullopt;
  }
  return update;
}

std::uint8_t get_shard_byte(ByteView datagram) {
  if (const auto envelope = decode_gateway_envelope(datagram)) datagram = envelope->datagram;
  return datagram.size() > kShardByteOffset ? datagram[kShardByteOffset] : 0;
}

void encode_gateway_envelope(const GatewayEnvelope& envelope, ByteWriter& writer) {
  writer.write(kGatewayEnvelope);
  writer.write(envelope.channel);
  writer.write_bytes(envelope.datagram);
}

std::optional<GatewayEnvelope> decode_gateway_envelope(ByteView datagram) {
  ByteReader reader(datagram);
  if (reader.read<std::uint8_t>() != kGatewayEnvelope) return std::nullopt;
  const GatewayEnvelope envelope{reader.read<std::uint16_t>(), reader.read_remaining()};
  if (envelope.channel == 0 || envelope.datagram.empty()) return std::nullopt;
  return envelope;
}

}  // namespace roamlink
