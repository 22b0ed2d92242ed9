#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "roamlink/error.h"
#include "sim/scenario/scenario.h"

namespace roamlink::sim {

struct LoadOptions {
  /// Each is "dotted.key=VALUE", where VALUE is a TOML value or a bare string.
  std::vector<std::string> overrides;
  /// Multiplies the counts of phones, sessions, lookups and fault victims. The pool, the size of a
  /// region and the load of each link stay the same.
  double scale = 1;
};

/// Reads a scenario file and the files that it extends. An error names the file, line and key.
[[nodiscard]] Result<Scenario> load_scenario(const std::filesystem::path& path,
                                             const LoadOptions& options = {});

/// As `load_scenario`, for a document in memory. `path` names it and locates `extends`.
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view text,
                                              const std::filesystem::path& path,
                                              const LoadOptions& options = {});

}  // namespace roamlink::sim
