#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace roamlink {

/// Adds a repeatable option whose values are comma-separated shell patterns of device names. A
/// pattern that is empty or has a character that no name has is a usage error, because a filter
/// with it would fail open.
void add_name_pattern_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& patterns, const std::string& description);

}  // namespace roamlink
