#include "transfer/file_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <filesystem>

namespace roamlink {
namespace {

constexpr std::size_t kMaxComponentSize = 255;  // NAME_MAX on Linux.
/// Below the 143 bytes of eCryptfs.
constexpr std::size_t kMaxShortComponentSize = 100;
constexpr std::string_view kUnportableCharacters = R"("*:<>?\|)";
/// A longer suffix after the last '.' is part of the stem.
constexpr std::size_t kMaxExtensionSize = 16;

bool is_continuation_byte(char byte) { return (static_cast<std::uint8_t>(byte) & 0xc0) == 0x80; }

bool is_printable(char32_t code_point) {
  const bool is_control = code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  // These reverse the displayed text, which can disguise an extension.
  const bool is_direction_override = code_point == 0x202d || code_point == 0x202e;
  return !is_control && !is_surrogate && !is_direction_override && code_point <= 0x10ffff;
}

/// Returns the size of the printable UTF-8 character at the start of `text`, or 0.
std::size_t get_printable_size(std::string_view text) {
  constexpr std::array<char32_t, 5> kMinCodePointBySize{0, 0, 0x80, 0x800, 0x10000};
  const auto first_byte = static_cast<std::uint8_t>(text.front());
  const auto size = static_cast<std::size_t>(std::countl_one(first_byte));
  if (size == 0) return is_printable(first_byte) ? 1 : 0;
  if (size == 1 || size > 4 || size > text.size()) return 0;
  char32_t code_point = first_byte & (0x7fU >> size);
  for (const char byte : text.substr(1, size - 1)) {
    if (!is_continuation_byte(byte)) return 0;
    code_point = code_point << 6 | (static_cast<std::uint8_t>(byte) & 0x3fU);
  }
  return code_point >= kMinCodePointBySize.at(size) && is_printable(code_point) ? size : 0;
}

template <typename Replace>
std::string replace_unprintable_bytes(std::string_view text, Replace replace) {
  std::string result;
  while (!text.empty()) {
    const std::size_t size = get_printable_size(text);
    if (size == 0 || text.front() == '\\') {
      result += replace(static_cast<std::uint8_t>(text.front()));
    } else {
      result += text.substr(0, size);
    }
    text.remove_prefix(std::max<std::size_t>(size, 1));
  }
  return result;
}

void restrict_characters(std::string& name, NameForm form) {
  if (form == NameForm::kOriginal) return;
  std::ranges::replace_if(
      name,
      [form](char byte) {
        return kUnportableCharacters.find(byte) != std::string_view::npos ||
               (form == NameForm::kShortAscii && !absl::ascii_isascii(byte));
      },
      '_');
  if (name.ends_with('.') || name.ends_with(' ')) name.back() = '_';
}

}  // namespace

std::string escape_transfer_name(std::string_view name) {
  return replace_unprintable_bytes(name, [](std::uint8_t byte) {
    return byte == '\\' ? std::string(R"(\\)") : fmt::format("\\x{:02x}", byte);
  });
}

bool is_valid_transfer_name(std::string_view name) {
  if (name.find('\0') != std::string_view::npos) return false;
  const std::vector<std::string> components = absl::StrSplit(std::string(name), '/');
  return std::ranges::none_of(components, [](const std::string& component) {
    return component.empty() || component == "." || component == "..";
  });
}

std::string make_stored_name(std::string_view component, NameForm form, unsigned collision_count) {
  std::string stem = replace_unprintable_bytes(
      component, [](std::uint8_t byte) { return byte == '\\' ? '\\' : '_'; });
  restrict_characters(stem, form);
  // Programs read their configuration from hidden entries, and partial files are hidden too.
  if (stem.starts_with('.')) stem.front() = '_';
  std::string suffix = collision_count > 0 ? fmt::format(" ({})", collision_count) : "";
  const std::size_t dot_index = stem.rfind('.');
  if (dot_index != std::string::npos && dot_index > 0 &&
      stem.size() - dot_index <= kMaxExtensionSize) {
    suffix += stem.substr(dot_index);
    stem.resize(dot_index);
  }
  const std::size_t max_size =
      form == NameForm::kShortAscii ? kMaxShortComponentSize : kMaxComponentSize;
  std::size_t stem_size = std::min(stem.size(), max_size - suffix.size());
  while (stem_size < stem.size() && is_continuation_byte(stem[stem_size])) --stem_size;
  std::string name = stem.substr(0, stem_size) + suffix;
  restrict_characters(name, form);  // Shortening may have exposed a forbidden ending.
  return name;
}

std::string join_path(std::string_view directory, std::string_view name) {
  const bool needs_slash = !directory.empty() && !name.empty() && !directory.ends_with('/');
  return fmt::format("{}{}{}", directory, needs_slash ? "/" : "", name);
}

std::string normalize_path(const std::string& path) {
  std::string result = std::filesystem::path(path).lexically_normal();
  if (result.ends_with('/')) result.pop_back();
  return result;
}

std::string get_parent_path(std::string_view path) {
  const std::size_t slash_index = path.rfind('/');
  if (slash_index == std::string_view::npos) return ".";
  return std::string(path.substr(0, std::max<std::size_t>(slash_index, 1)));
}

std::string_view get_base_name(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return path.substr(path.rfind('/') + 1);
}

}  // namespace roamlink
