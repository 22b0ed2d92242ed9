#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "wire/byte_io.h"
#include "wire/datagram_type.h"

namespace roamlink {

/// The wire versions that one end supports, both bounds included.
struct VersionRange {
  std::uint8_t min_version = kWireVersion;
  std::uint8_t max_version = kWireVersion;

  [[nodiscard]] constexpr bool overlaps(VersionRange other) const {
    return min_version <= other.max_version && other.min_version <= max_version;
  }

  friend bool operator==(VersionRange, VersionRange) = default;
};

inline constexpr VersionRange kSupportedVersions{};

inline void write_version_range(VersionRange range, ByteWriter& writer) {
  writer.write(range.min_version);
  writer.write(range.max_version);
}

[[nodiscard]] inline VersionRange read_version_range(ByteReader& reader) {
  const VersionRange range{reader.read<std::uint8_t>(), reader.read<std::uint8_t>()};
  if (range.min_version > range.max_version) reader.invalidate();
  return range;
}

/// Names the other end (`noun` is "device" or "server"), both ranges and the end to upgrade.
[[nodiscard]] inline std::string describe_version_mismatch(std::string_view noun,
                                                           std::string_view name,
                                                           VersionRange remote) {
  const bool is_remote_older = remote.max_version < kSupportedVersions.min_version;
  return fmt::format(
      "{} '{}' supports wire versions {} to {}, and this release {} to {}; upgrade {}", noun, name,
      remote.min_version, remote.max_version, kSupportedVersions.min_version,
      kSupportedVersions.max_version,
      is_remote_older ? fmt::format("that {}", noun) : "Roamlink on this machine");
}

}  // namespace roamlink
