#pragma once

#include <memory>

#include "crypto/certificate.h"
#include "crypto/pool_map.h"
#include "crypto/primitives.h"

namespace roamlink {

/// What every member of a fleet holds.
struct MemberIdentity {
  Certificate certificate;
  PrivateKey private_key{};
  AuthorityKey authority_key{};
  std::shared_ptr<const PoolMap> pool_map;  ///< Never null.

  [[nodiscard]] KeyPair get_key_pair() const { return {private_key, certificate.public_key}; }
};

struct DeviceIdentity : MemberIdentity {
  DeviceId device_id{};
  SymmetricKey beacon_key{};  ///< Shared by all devices of the fleet.
};

struct ServerIdentity : MemberIdentity {
  ServerId server_id{};
  SymmetricKey pool_secret{};  ///< Shared by all servers of the fleet.
};

/// Returns whether `certificate` has `role`, cannot be revoked according to `pool_map`, and is
/// signed by `authority_key`.
[[nodiscard]] inline bool is_trusted_certificate(const Certificate& certificate,
                                                 CertificateRole role,
                                                 const AuthorityKey& authority_key,
                                                 const PoolMap& pool_map) {
  return certificate.role == role && !pool_map.has_lost_revocations() &&
         !pool_map.is_revoked(certificate) && verify_certificate(certificate, authority_key);
}

}  // namespace roamlink
