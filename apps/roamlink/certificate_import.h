#pragma once

#include <string>

#include "map_distribution.h"
#include "roamlink/error.h"

// A restored fleet directory lacks the certificates that were issued after its backup. The pool has
// those of the devices that have registered, the revoked ones and their replacements.

namespace roamlink {

/// Records every certificate of the pool, and signs the revocations that follow from them. Fails
/// afterwards if a server does not answer, or a wrong clock may have revoked a later replacement.
[[nodiscard]] Result<void> import_pool_certificates(const std::string& fleet_directory);

/// Compares the unverified revocations with the certificates in the pool, and gives the pool the
/// revoked ones. If the map lacks the serial of one, it signs and delivers another map. Fails if a
/// name has an unexpected valid phone, or unless a current quorum of its homes has answered and
/// stored them; the name then stays unverified.
[[nodiscard]] Result<void> verify_revocations(const std::string& fleet_directory);
/// Does the same for a command that has given the servers the map in passing, if one of `pool`
/// accepts it. A revocation that fails stays unverified, so that `verify_revocations` reports it.
/// The caller must not hold the directory's lock.
void store_pending_tombstones(const std::string& fleet_directory, const PoolSnapshot& pool);
/// Gives the pool the certificates of the verified revocations and their replacements again, in
/// case it has lost all copies of some. Fails if no majority of a name's homes stores them.
[[nodiscard]] Result<void> restore_tombstones(const std::string& fleet_directory);

}  // namespace roamlink
