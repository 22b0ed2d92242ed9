#include "crypto/name_revocation_checker.h"

namespace roamlink {

NameRevocationChecker::Verdict NameRevocationChecker::check_sender(const PoolMap& pool_map,
                                                                   DeviceId device,
                                                                   std::uint32_t serial,
                                                                   ByteView encoded_certificate) {
  const std::uint64_t time_ms = pool_map.get_revocations().get_revocation_time_ms(device);
  if (time_ms == 0) return Verdict::kValid;
  auto entry = certificate_times_ms_.find(std::pair(device, serial));
  if (entry == certificate_times_ms_.end()) {
    const std::optional<Certificate> certificate = decode_certificate(encoded_certificate);
    if (!certificate) return Verdict::kCertificateRequired;
    const bool is_authentic = certificate->serial == serial &&
                              compute_device_id(certificate->name) == device &&
                              verify_certificate(*certificate, authority_key_);
    entry = certificate_times_ms_
                .emplace(std::pair(device, serial),
                         is_authentic ? certificate->last_revocation_time_ms : 0)
                .first;
  }
  return entry->second < time_ms ? Verdict::kRevoked : Verdict::kValid;
}

}  // namespace roamlink
