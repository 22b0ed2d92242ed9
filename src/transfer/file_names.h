#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace roamlink {

/// Returns whether `name` is a relative path with no NUL and no empty, "." or ".." component.
[[nodiscard]] bool is_valid_transfer_name(std::string_view name);

/// Each form restricts a stored name more than the previous one.
enum class NameForm : std::uint8_t {
  kOriginal,
  kPortable,    ///< Without the characters and the endings that FAT, exFAT and NTFS forbid.
  kShortAscii,  ///< For a file system with a legacy character set or with encrypted names.
};
inline constexpr std::array kNameForms{NameForm::kOriginal, NameForm::kPortable,
                                       NameForm::kShortAscii};

/// Returns the name under which the path component `component` is stored: a leading dot, control
/// characters, invalid UTF-8 and what `form` excludes become '_', and the stem is shortened to fit.
/// A `collision_count` above 0 is inserted before the extension, as in "map (2).png".
[[nodiscard]] std::string make_stored_name(std::string_view component, NameForm form,
                                           unsigned collision_count);

/// Returns `name` below `directory`. Either may be empty.
[[nodiscard]] std::string join_path(std::string_view directory, std::string_view name);
/// Returns `path` without "." and ".." components and without a trailing slash.
[[nodiscard]] std::string normalize_path(const std::string& path);
/// Returns everything before the last '/', or "." if there is none.
[[nodiscard]] std::string get_parent_path(std::string_view path);
/// Returns the last component, ignoring trailing slashes.
[[nodiscard]] std::string_view get_base_name(std::string_view path);

}  // namespace roamlink
