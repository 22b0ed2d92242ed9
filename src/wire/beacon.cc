#include "wire/beacon.h"

#include <algorithm>
#include <array>

#include "base/overloaded.h"
#include "wire/datagram_type.h"
#include "wire/extension_fields.h"

namespace roamlink {
namespace {

enum MessageType : std::uint8_t { kBeacon = 0x48, kPoolMapRequest = 0x49, kPoolMapResponse = 0x4a };
constexpr unsigned kMeteredBit = 0x80;
constexpr unsigned kSlowBit = 0x40;
constexpr std::uint64_t kMapFingerprintFieldType = 1;
constexpr std::uint64_t kOtherMapFingerprintFieldType = 2;

void encode_beacon(const Beacon& beacon, ByteWriter& writer) {
  writer.write(beacon.kind);
  if (beacon.kind == BeaconKind::kAnnouncement) {
    encode_uplink_offers(beacon.uplinks, writer);
  } else if (beacon.kind == BeaconKind::kUplinkSolicitation) {
    writer.write(beacon.attempt);
  } else {
    writer.write(beacon.target);
  }
  writer.write_varint(beacon.pool_map_epoch);
  if (beacon.wire_version == 1) return writer.write_bytes(beacon.certificate);
  writer.write_sized_bytes(beacon.certificate);
  if (beacon.wire_version < kFirstVersionWithBeaconNonce) return;
  writer.write(beacon.nonce);
  if (beacon.map_fingerprint != 0) {
    write_integer_field(writer, kMapFingerprintFieldType, beacon.map_fingerprint);
  }
  for (const std::uint64_t fingerprint : beacon.other_map_fingerprints) {
    write_integer_field(writer, kOtherMapFingerprintFieldType, fingerprint);
  }
}

Beacon decode_beacon(ByteReader& reader, std::uint8_t wire_version) {
  Beacon beacon{.kind = reader.read<BeaconKind>(), .wire_version = wire_version};
  if (beacon.kind == BeaconKind::kAnnouncement) {
    beacon.uplinks = decode_uplink_offers(reader);
  } else if (beacon.kind == BeaconKind::kUplinkSolicitation) {
    beacon.attempt = reader.read<std::uint8_t>();
  } else {
    beacon.target = reader.read<DeviceId>();
  }
  if (beacon.kind > BeaconKind::kUplinkSolicitation) reader.invalidate();
  beacon.pool_map_epoch = reader.read_varint();
  beacon.certificate = wire_version == 1 ? reader.read_remaining()
                                         : reader.read_sized_bytes(kMaxRecordCertificateSize);
  if (wire_version < kFirstVersionWithBeaconNonce) return beacon;
  beacon.nonce = reader.read<std::uint32_t>();
  read_extension_fields(reader, [&](std::uint64_t type, ByteView value) {
    const auto fingerprint = ByteReader(value).read<std::uint64_t>();
    if (type == kMapFingerprintFieldType) beacon.map_fingerprint = fingerprint;
    if (type == kOtherMapFingerprintFieldType &&
        beacon.other_map_fingerprints.size() < kMaxAnnouncedMapCount) {
      beacon.other_map_fingerprints.push_back(fingerprint);
    }
  });
  return beacon;
}

}  // namespace

SocketAddress get_beacon_group(AddressFamily family) {
  static constexpr std::array<std::uint8_t, 4> kIpv4Group{239, 255, 82, 76};
  static constexpr std::array<std::uint8_t, 16> kIpv6Group{0xff, 0x12, 0, 0, 0, 0, 0,    0,
                                                           0,    0,    0, 0, 0, 0, 0x52, 0x4c};
  if (family == AddressFamily::kIpv4) return {kIpv4Group, kBeaconPort};
  return {kIpv6Group, kBeaconPort};
}

void encode_local_message(const LocalMessage& message, ByteWriter& writer) {
  writer.write(kBeacon + message.index(), 1);
  const auto* own_beacon = std::get_if<Beacon>(&message);
  writer.write(own_beacon != nullptr ? own_beacon->wire_version : kWireVersion);
  std::visit(Overloaded{[&](const Beacon& beacon) { encode_beacon(beacon, writer); },
                        [&](const PoolMapRequest& request) {
                          encode_pool_map_range(request.range, writer);
                        },
                        [&](const PoolMapResponse& response) {
                          writer.write_varint(response.epoch);
                          encode_pool_map_chunk(response.chunk, writer);
                          writer.write(response.fingerprint);
                        }},
             message);
}

std::optional<LocalMessage> decode_local_message(ByteView datagram) {
  if (datagram.size() <= kBeaconTagSize) return std::nullopt;
  ByteReader reader(datagram.first(datagram.size() - kBeaconTagSize));
  const auto type = reader.read<std::uint8_t>();
  // A later version only appends extension fields, so that its devices are still discovered.
  const std::uint8_t version = std::min(reader.read<std::uint8_t>(), kWireVersion);
  if (version == 0 || (version < kWireVersion && type != kBeacon)) return std::nullopt;
  std::optional<LocalMessage> message;
  if (type == kBeacon) {
    message = decode_beacon(reader, version);
  } else if (type == kPoolMapRequest) {
    message = PoolMapRequest{decode_pool_map_range(reader)};
  } else if (type == kPoolMapResponse) {
    message = PoolMapResponse{reader.read_varint(), decode_pool_map_chunk(reader),
                              reader.read<std::uint64_t>()};
  }
  skip_extension_fields(reader);
  if (!reader.is_complete()) message.reset();
  return message;
}

void encode_uplink_offers(const UplinkOffers& offers, ByteWriter& writer) {
  writer.write(offers.size(), 1);
  for (const UplinkOffer& offer : offers) {
    writer.write(to_underlying(offer.kind) | (offer.is_metered ? kMeteredBit : 0) |
                     (offer.is_slow ? kSlowBit : 0),
                 1);
    writer.write(offer.network_hash);
  }
}

UplinkOffers decode_uplink_offers(ByteReader& reader) {
  UplinkOffers offers;
  const auto count = reader.read<std::uint8_t>();
  if (count > kMaxUplinkOfferCount) reader.invalidate();
  while (reader.is_valid() && offers.size() < count) {
    const auto flags = reader.read<std::uint8_t>();
    offers.push_back({static_cast<LinkKind>(flags & ~(kMeteredBit | kSlowBit)),
                      (flags & kMeteredBit) != 0, reader.read<std::uint16_t>(),
                      (flags & kSlowBit) != 0});
    if (offers.back().kind > LinkKind::kWired) reader.invalidate();
  }
  return offers;
}

}  // namespace roamlink
