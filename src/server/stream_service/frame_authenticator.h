#pragma once

#include <vector>

#include "crypto/primitives.h"

namespace roamlink {

/// Tells the relay requests of a pool's devices from forged and replayed ones. Performs no I/O.
class FrameAuthenticator {
 public:
  explicit FrameAuthenticator(const SymmetricKey& pool_secret);

  /// Returns whether `datagram` is a request to a relay with a valid tag that was not seen
  /// recently.
  [[nodiscard]] bool authenticate_request(ByteView datagram);

 private:
  SymmetricKey pool_secret_;
  /// The hashes of recent tags, each at the index of its low bits.
  std::vector<std::size_t> tag_hashes_;
};

/// Returns whether `datagram`, to or from a relay, carries frames or file bytes.
[[nodiscard]] bool carries_media(ByteView datagram);

}  // namespace roamlink
