#include "wire/peer_datagram.h"

#include "base/overloaded.h"
#include "roamlink/environment.h"
#include "wire/extension_fields.h"

namespace roamlink {
namespace {

/// The extension fields of the handshake payload.
enum HandshakeField : std::uint8_t { kMayBeCopyField = 1, kFeaturesField = 2 };
constexpr std::size_t kMaxVarintSize = 10;

enum class PeerType : std::uint8_t { kInitiation = 0x40, kResponse, kReset, kAddressed, kMtuProbe };

template <typename Encoder>
Bytes encode_to_bytes(const Encoder& encode_fields) {
  std::array<std::uint8_t, kMaxDatagramSize> buffer{};
  ByteWriter writer(buffer);
  encode_fields(writer);
  return {buffer.begin(), buffer.begin() + writer.get_size()};
}

std::optional<PeerDatagram> decode_fields(ByteReader& reader) {
  switch (reader.read<PeerType>()) {
    case PeerType::kInitiation:
      if (reader.read<std::uint8_t>() != kHandshakeFormat) return std::nullopt;
      return HandshakeInitiation{reader.read<std::uint64_t>(), reader.read_remaining()};
    case PeerType::kResponse:
      return HandshakeResponse{reader.read<ConnectionId>(), reader.read_remaining()};
    case PeerType::kReset:
      return StatelessReset{reader.read<ConnectionId>(), reader.read_array<sizeof(ResetToken)>(),
                            reader.read<InstanceId>()};
    case PeerType::kAddressed:
      return AddressedPacket{reader.read<DeviceId>(), reader.read_remaining()};
    case PeerType::kMtuProbe:
      return MtuProbe{reader.read<std::uint64_t>(), reader.read_remaining().size()};
  }
  return std::nullopt;
}

}  // namespace

Bytes encode_peer_datagram(const PeerDatagram& datagram) {
  return encode_to_bytes([&](ByteWriter& writer) {
    std::visit(Overloaded{[&](const HandshakeInitiation& initiation) {
                            writer.write(PeerType::kInitiation);
                            writer.write(kHandshakeFormat);
                            writer.write(initiation.fleet_tag);
                            writer.write_bytes(initiation.noise_message);
                          },
                          [&](const HandshakeResponse& response) {
                            writer.write(PeerType::kResponse);
                            writer.write(response.initiator_connection_id);
                            writer.write_bytes(response.noise_message);
                          },
                          [&](const StatelessReset& reset) {
                            writer.write(PeerType::kReset);
                            writer.write(reset.connection_id);
                            writer.write_bytes(reset.token);
                            writer.write(reset.instance);
                          },
                          [&](const AddressedPacket& addressed) {
                            writer.write(PeerType::kAddressed);
                            writer.write(addressed.sender);
                            writer.write_bytes(addressed.packet);
                          },
                          [&](const MtuProbe& probe) {
                            writer.write(PeerType::kMtuProbe);
                            writer.write(probe.nonce);
                            writer.write_bytes(Bytes(probe.padding_size));
                          }},
               datagram);
  });
}

std::optional<PeerDatagram> decode_peer_datagram(ByteView encoded) {
  ByteReader reader(encoded);
  const std::optional<PeerDatagram> datagram = decode_fields(reader);
  return reader.is_complete() ? datagram : std::nullopt;
}

Bytes encode_handshake_payload(const HandshakePayload& payload) {
  return encode_to_bytes([&](ByteWriter& writer) {
    write_version_range(payload.versions, writer);
    writer.write(payload.connection_id);
    writer.write_sized_bytes(payload.certificate);
    writer.write_bytes(payload.reset_token);
    writer.write(payload.instance);
    writer.write_sized_bytes(encode_candidate_set(payload.candidates));
    if (payload.may_be_copy) write_extension_field(writer, kMayBeCopyField, {});
    if (payload.features == 0) return;
    std::array<std::uint8_t, kMaxVarintSize> features{};
    ByteWriter features_writer(features);
    features_writer.write_varint(payload.features);
    write_extension_field(writer, kFeaturesField, features_writer.get_written());
  });
}

std::optional<HandshakePayload> decode_handshake_payload(ByteView encoded) {
  ByteReader reader(encoded);
  HandshakePayload payload{read_version_range(reader), reader.read<ConnectionId>()};
  const ByteView certificate = reader.read_sized_bytes(kMaxDatagramSize);
  payload.certificate.assign(certificate.begin(), certificate.end());
  if (reader.is_valid() && !payload.versions.overlaps(kSupportedVersions)) return payload;
  payload.reset_token = reader.read_array<sizeof(ResetToken)>();
  payload.instance = reader.read<InstanceId>();
  std::optional<CandidateSet> candidates =
      decode_candidate_set(reader.read_sized_bytes(kMaxCandidateSetSize));
  read_extension_fields(reader, [&](std::uint64_t type, ByteView value) {
    payload.may_be_copy |= type == kMayBeCopyField;
    if (type == kFeaturesField) payload.features = ByteReader(value).read_varint();
  });
  if (!candidates || !reader.is_valid()) return std::nullopt;
  payload.candidates = std::move(*candidates);
  return payload;
}

std::optional<std::string> describe_handshake_mismatch(std::string_view peer_name,
                                                       const HandshakePayload& payload) {
  if (!payload.versions.overlaps(kSupportedVersions)) {
    return describe_version_mismatch("device", peer_name, payload.versions);
  }
  if ((payload.features & kHopFeature) != 0) return std::nullopt;
  return fmt::format(
      "device '{}' has wire features {:#x}, and this release requires {:#x}, so upgrade that "
      "device",
      peer_name, payload.features, kHopFeature);
}

}  // namespace roamlink
