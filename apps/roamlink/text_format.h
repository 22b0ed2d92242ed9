#pragma once

#include <string>
#include <vector>

#include "common/output.h"

namespace roamlink {

/// Returns a size with a decimal unit, such as "12.5 MB".
[[nodiscard]] std::string format_size(double byte_count);

/// Returns `value` as escaped text for people: "-" for null, "yes" or "no" for a boolean, and a
/// comma-separated list for an array.
[[nodiscard]] std::string format_cell(const Json& value);

/// Returns a header and one aligned line per object of `rows`, without a final newline.
[[nodiscard]] std::string format_table(const Json& rows, const std::vector<std::string>& columns);

}  // namespace roamlink
