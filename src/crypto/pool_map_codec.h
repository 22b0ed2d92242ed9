#pragma once

#include "crypto/pool_map.h"

// The encoding of a pool map without its signature. Use `PoolMap` instead of these functions.

namespace roamlink {

/// Checks the limits, the ordering, and that no two servers share a name or a port.
[[nodiscard]] Result<void> validate_pool_map_contents(const PoolMapContents& contents);
/// Checks that `server` can replicate with each of `others`. A stored map need not satisfy this.
[[nodiscard]] Result<void> validate_address_families(const ServerInfo& server,
                                                     std::span<const ServerInfo> others);
/// Precondition: `contents` is valid.
[[nodiscard]] Bytes encode_pool_map_contents(const PoolMapContents& contents);
/// Decodes and validates.
[[nodiscard]] Result<PoolMapContents> decode_pool_map_contents(ByteView encoded);

/// Encodes the differences of `contents` from `base`. Precondition: both are valid.
[[nodiscard]] Bytes encode_pool_map_delta(const PoolMapContents& base,
                                          const PoolMapContents& contents);
/// Returns nothing if `delta` is no delta, or does not give valid contents.
[[nodiscard]] std::optional<PoolMapContents> apply_pool_map_delta(const PoolMapContents& base,
                                                                  ByteView delta);

}  // namespace roamlink
