#include "wire/relay_messages.h"

#include <algorithm>

#include "base/overloaded.h"

namespace roamlink {
namespace {

enum MessageType : std::uint8_t {
  kBindRequest = 0x68,
  kBindResponse = 0x69,
  kProofRequest = 0x6a,
  kUnknownBinding = 0x6b,
  kCertificateRequest = 0x6c,
  kCertificateResponse = 0x6d,
  kGatewayEnvelope = 0x6e,
  // The low three bits of these two hold the traffic class.
  kForwardToBinding = 0x70,
  kForwardToDevice = 0x78,
};
constexpr unsigned kTrafficClassMask = 0x07;

void write_padding(std::size_t size, ByteWriter& writer) {
  std::ranges::fill(writer.reserve_bytes(size), 0);
}

void encode_forward_request(const ForwardRequest& request, ByteWriter& writer) {
  if (const auto* binding = std::get_if<BindingId>(&request.destination)) {
    writer.write(kForwardToBinding | to_underlying(request.traffic_class), 1);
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
  writer.write(request.binding, kBindingIdSize);
  writer.write(request.sequence);
  writer.write(request.link);
  writer.write(request.serial);
  writer.write(request.device);
  writer.write(request.cookie, kAddressCookieSize);
  writer.write_bytes(request.certificate);
  write_padding(request.padding_size, writer);
}

BindRequest decode_bind_request(ByteReader& reader) {
  BindRequest request{.binding = reader.read<BindingId>(kBindingIdSize),
                      .sequence = reader.read<std::uint16_t>(),
                      .link = reader.read<LinkId>(),
                      .serial = reader.read<std::uint32_t>(),
                      .device = reader.read<DeviceId>(),
                      .cookie = reader.read<AddressCookie>(kAddressCookieSize)};
  // A certificate starts with its version, which is not 0.
  const ByteView trailer = reader.read_remaining();
  if (!trailer.empty() && trailer.front() != 0) {
    request.certificate = trailer;
  } else {
    request.padding_size = trailer.size();
  }
  if (to_underlying(request.link) >= kMaxLinkCount) reader.invalidate();
  return request;
}

void encode_bind_response(const BindResponse& response, ByteWriter& writer) {
  writer.write(kBindResponse);
  writer.write(response.binding, kBindingIdSize);
  writer.write(response.sequence);
  writer.write(response.status);
  writer.write(response.cookie, kAddressCookieSize);
  writer.write_address(response.observed_address);
  writer.write_varint(response.pool_map_epoch);
}

BindResponse decode_bind_response(ByteReader& reader) {
  const BindResponse response{.binding = reader.read<BindingId>(kBindingIdSize),
                              .sequence = reader.read<std::uint16_t>(),
                              .status = reader.read<BindStatus>(),
                              .cookie = reader.read<AddressCookie>(kAddressCookieSize),
                              .observed_address = reader.read_address(),
                              .pool_map_epoch = reader.read_varint()};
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
    case kProofRequest:
      return ProofRequest{reader.read<BindingId>(kBindingIdSize)};
    case kUnknownBinding:
      return UnknownBinding{reader.read<BindingId>(kBindingIdSize)};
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
                   writer.write(request.binding, kBindingIdSize);
                 },
                 [&](const UnknownBinding& notice) {
                   writer.write(kUnknownBinding);
                   writer.write(notice.binding, kBindingIdSize);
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
