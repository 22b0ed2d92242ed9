#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace roamlink {

/// Returns whether `name` is a relative path with no NUL and no empty, "." or ".." component.
[[nodiscard]] bool is_valid_transfer_name(std::string_view name);

/// Returns the name under which the path component `component` is stored: control characters and
/// invalid UTF-8 become '_', and the stem is shortened to fit 255 bytes. A `collision_count` above
/// 0 is inserted before the extension, as in "map (2).png".
[[nodiscard]] std::string make_stored_name(std::string_view component, unsigned collision_count);

/// Returns everything before the last '/', or "." if there is none.
[[nodiscard]] std::string get_parent_path(std::string_view path);
/// Returns the last component, ignoring trailing slashes.
[[nodiscard]] std::string_view get_base_name(std::string_view path);

}  // namespace roamlink
