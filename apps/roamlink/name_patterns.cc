#include "name_patterns.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <string_view>

namespace roamlink {
namespace {

/// Returns the patterns of `text`, or nothing if one is invalid. A comma within brackets is part of
/// its pattern.
std::optional<std::vector<std::string>> split_patterns(std::string_view text) {
  constexpr std::string_view kPunctuation = "._-*?\\";
  std::vector<std::string> patterns(1);
  int bracket_depth = 0;
  for (const char character : text) {
    bracket_depth += character == '[' ? 1 : 0;
    if (bracket_depth == 0 && (character == ',' || character == ' ')) {
      patterns.emplace_back();
    } else if (bracket_depth > 0 || absl::ascii_isalnum(static_cast<unsigned char>(character)) ||
               kPunctuation.find(character) != std::string_view::npos) {
      patterns.back() += character;
    } else {
      return std::nullopt;
    }
    bracket_depth -= character == ']' ? 1 : 0;
  }
  std::erase(patterns, "");
  return bracket_depth == 0 && !patterns.empty() ? std::optional(patterns) : std::nullopt;
}

}  // namespace

void add_name_pattern_option(CLI::App& command, const std::string& name,
                             std::vector<std::string>& patterns, const std::string& description) {
  const auto append_patterns = [name, &patterns](const std::vector<std::string>& values) {
    for (const std::string& text : values) {
      const std::optional<std::vector<std::string>> parsed = split_patterns(text);
      if (!parsed) {
        throw CLI::ValidationError(
            name, fmt::format("'{}' is not a list of device names or shell patterns", text));
      }
      std::ranges::copy(*parsed, std::back_inserter(patterns));
    }
  };
  command.add_option_function<std::vector<std::string>>(name, append_patterns, description)
      ->type_name("PATTERN");
}

}  // namespace roamlink
