#include "crypto/digest_serials.h"

#include <array>
#include <string_view>

namespace roamlink {
namespace {

std::uint32_t compute_digest_serial(std::string_view context, ByteView value) {
  constexpr std::uint64_t kSerialCount = (std::uint64_t{1} << 32) - kFirstDigestSerial;
  const Digest digest = compute_hash({as_byte_view(context), value});
  return kFirstDigestSerial +
         static_cast<std::uint32_t>(ByteReader(digest).read<std::uint64_t>() % kSerialCount);
}

}  // namespace

std::uint32_t compute_key_serial(const PublicKey& key) {
  return compute_digest_serial("roamlink revoked key", key);
}

std::uint32_t compute_replacement_serial(const NameRevocation& revocation) {
  std::array<std::uint8_t, kEncodedNameRevocationSize> encoded{};
  ByteWriter writer(encoded);
  writer.write(revocation.device);
  writer.write(revocation.time_ms, kRevocationTimeSize);
  return compute_digest_serial("roamlink replacement", encoded);
}

bool has_replacement(const RevocationSet& revocations, DeviceId device) {
  const std::uint64_t time_ms = revocations.get_revocation_time_ms(device);
  return time_ms != 0 && revocations.has_serial(compute_replacement_serial({device, time_ms}));
}

}  // namespace roamlink
