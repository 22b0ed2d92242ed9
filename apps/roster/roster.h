#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleet/enrollment.h"

namespace roamlink {

/// Room for 256 bytes per row at `kMaxDeviceCount`.
inline constexpr std::size_t kMaxRosterSize = std::size_t{256} << 20;

struct RosterOptions {
  std::string name_column = "name";
  /// The expected number of devices. Without it, a row that may not be a device is an error.
  std::optional<std::size_t> device_count;
};

/// Reads the devices of a CSV file in any ASCII-compatible encoding. The header is the first row
/// with a cell `name_column`, under whichever of comma, semicolon, tab and '|' finds it earliest;
/// rows above it are ignored. The columns "public key" and "emergency priority" are optional.
/// Column names are compared without regard to letter case, spaces, '_' and '-'. The error message
/// has a further line per invalid row.
[[nodiscard]] Result<std::vector<Enrollment>> parse_roster(std::string_view text,
                                                           const RosterOptions& options);

}  // namespace roamlink
