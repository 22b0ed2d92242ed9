#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "platform/fleet/enrollment.h"

namespace roamlink {

/// Room for 256 bytes per row at `kMaxDeviceCount`.
inline constexpr std::size_t kMaxRosterSize = std::size_t{256} << 20;

/// Reads the devices of a CSV file in any ASCII-compatible encoding. The header is the first row
/// with a cell `name_column`, under whichever of comma, semicolon, tab and '|' finds it earliest;
/// rows above it are ignored. The columns "public key" and "emergency priority" are optional.
/// Column names are compared without regard to letter case, spaces, '_' and '-'. The error message
/// has a further line per invalid row.
[[nodiscard]] Result<std::vector<Enrollment>> parse_roster(std::string_view text,
                                                           std::string_view name_column);

}  // namespace roamlink
